package io.freshet.model.config;

/** A field's type. {@link io.freshet.model.Fields} lists the Java value of each. */
public enum FieldType {
  TEXT,
  KEYWORD,
  LONG,
  DOUBLE,
  BOOLEAN,
  TIMESTAMP,
  VECTOR,
  JSON
}
