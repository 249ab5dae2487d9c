package io.freshet.model;

/**
 * Tells apart the items that have had one id. It is a value of the owner's row that never changes
 * while the item exists, and is higher for each later item.
 *
 * @param start a declared column of the row, such as its time of creation, or its insert's position
 */
public record Life(Version start) implements Comparable<Life> {
  @Override
  public int compareTo(Life other) {
    return start.compareTo(other.start);
  }
}
