package io.freshet.control;

/** What a node may be asked to do. */
public enum Role {
  CONTROL,
  STAGING,
  ASSEMBLER,
  SEARCH,
  GATEWAY,
  SOURCE
}
