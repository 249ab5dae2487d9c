package io.freshet.model;

import org.jspecify.annotations.Nullable;

/**
 * Tells apart the items that have had one id. It is a value of the owner's row that never changes
 * while the item exists, and is higher for each later item, such as its time of creation.
 */
public record Life(Version start) {
  /**
   * Quoted for a row that belongs to whichever item has its id, until a delete. It has more parts
   * than any that a source can name.
   */
  public static final Life ANY = new Life(Version.of(0, 0, 0, 0, 0, 1));

  /** Stands for {@link #ANY} while the id is deleted. On an item it is none, and takes no room. */
  public static final Life NEXT = new Life(Version.of(0, 0, 0, 0, 0, 2));

  /** Every life is later than none. */
  public boolean isAfter(@Nullable Life other) {
    return other == null || start.isAfter(other.start);
  }
}
