package io.freshet.search.vector;

/**
 * An item's entry in a vector field's column: the position in the log at which its vector was
 * written, and that vector's length. It is 0 for an item without one, and a merge never changes it.
 */
final class Location {
  static final long NONE = 0;
  private static final int DIMENSION_BITS = 16;

  private Location() {}

  static long of(long position, int dimensions) {
    return position << DIMENSION_BITS | dimensions;
  }

  static long position(long location) {
    return location >>> DIMENSION_BITS;
  }

  static int dimensions(long location) {
    return (char) location;
  }

  /** The width of its code, or 0 if there is no vector. */
  static int width(long location) {
    return location == NONE ? 0 : Code.widthFor(dimensions(location));
  }
}
