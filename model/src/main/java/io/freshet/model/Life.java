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

  /** That of an item which ended before anything had named its life. */
  public static final Life UNNAMED = new Life(Version.of(0, 0, 0, 0, 1));

  private static final int UNNAMED_PART = 4;
  private static final int KIND_PART = 5;
  private static final int OUTLIVED = 3;

  /** Whether a source has named this very life. */
  public static boolean isNamed(@Nullable Life life) {
    return life != null && life.start.part(UNNAMED_PART) == 0 && life.start.part(KIND_PART) == 0;
  }

  /** The mark of a value that was written in this life, and is served with later items too. */
  public Life outlived() {
    return new Life(start.withPart(KIND_PART, OUTLIVED));
  }

  public boolean isOutlived() {
    return start.part(KIND_PART) == OUTLIVED;
  }

  /** The life in which a value with this mark was written. */
  public Life ofWriting() {
    return isOutlived() ? new Life(start.withPart(KIND_PART, 0)) : this;
  }

  /** Every life is later than none. */
  public boolean isAfter(@Nullable Life other) {
    return other == null || start.isAfter(other.start);
  }
}
