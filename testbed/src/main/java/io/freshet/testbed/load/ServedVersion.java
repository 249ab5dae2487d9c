package io.freshet.testbed.load;

import tools.jackson.databind.JsonNode;

/** A version as Freshet serves it, which gains a part when a value changes without a higher one. */
public final class ServedVersion {
  private ServedVersion() {}

  /** The number that its source gave; 0 if there is none. */
  public static long number(JsonNode version) {
    return (version.isArray() ? version.path(0) : version).asLong(0);
  }
}
