package io.freshet.model;

/**
 * An item's complete record, as an assembler publishes it and a query returns it.
 *
 * <p>Its row names the version of every group. The cell of a pending group has only {@code owed}:
 * the older value is gone. A group that serves stale values keeps both.
 *
 * <p>In a generation, a large value that did not change is left out, since the receiver holds it.
 * So a search replica keeps the values of hidden items too. What a view returns has every value.
 */
public record ItemRecord(ItemId id, Visibility visibility, Row row) {
  /** Whether queries see the item. */
  public enum Visibility {
    VISIBLE,
    /** Taken down, waiting for a group that could hide it, or missing a required group. */
    HIDDEN,
    DELETED
  }
}
