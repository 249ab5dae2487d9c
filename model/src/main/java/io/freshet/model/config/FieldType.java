package io.freshet.model.config;

import java.util.Locale;

/** A field's type. {@link io.freshet.model.Fields} lists the Java value of each. */
public enum FieldType {
  TEXT,
  KEYWORD,
  LONG,
  DOUBLE,
  BOOLEAN,
  TIMESTAMP,
  VECTOR,
  JSON,
  GEO_POINT;

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether its values are strings of JSON, which are shown as they are. */
  public boolean isHeldAsJson() {
    return this == JSON || this == GEO_POINT;
  }
}
