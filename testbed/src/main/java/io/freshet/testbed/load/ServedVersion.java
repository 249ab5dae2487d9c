package io.freshet.testbed.load;

import tools.jackson.databind.JsonNode;

/** A version as Freshet serves it, which gains a part when a value changes without a higher one. */
public final class ServedVersion {
  private ServedVersion() {}

  /** Whether it is {@code [n, 1]}, as after a stream has won a tie with a bulk row. */
  public static boolean followsATie(JsonNode version) {
    return version.size() == 2 && version.path(1).asLong(0) == 1;
  }

  /** The number that its source gave; 0 if there is none, or if it has other parts than a tie's. */
  public static long number(JsonNode version) {
    return (followsATie(version) ? version.path(0) : version).asLong(0);
  }
}
