package io.freshet.control;

import java.util.Locale;

/** What a node may be asked to do. */
public enum Role {
  CONTROL,
  STAGING,
  ASSEMBLER,
  SEARCH,
  GATEWAY,
  SOURCE;

  /** The name that users see. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
