package io.freshet.testbed.faults.history;

import org.jspecify.annotations.Nullable;

/**
 * One group of one item: a thing that may only move forward. Its states are numbered as positions,
 * two for each version. The lower one is the version while it is pending, or as a bulk row stored
 * it. The higher one is the stream's value. Position 0 is "never written".
 *
 * @param creator for a linked group on an item, the creator whose value it shows
 */
public record Lane(Item item, Group group, @Nullable Item creator) {
  public static final long DELETED = Long.MAX_VALUE;

  public Lane(Item item, Group group) {
    this(item, group, null);
  }

  public static long provisional(long version) {
    return 2 * version;
  }

  public static long settled(long version) {
    return 2 * version + 1;
  }

  public static long version(long position) {
    return position / 2;
  }

  /** The lane that clients write in order to move this one. */
  public Lane source() {
    if (group.isDerived()) {
      return new Lane(item, Group.STORY);
    }
    return creator == null ? this : new Lane(creator, group);
  }

  public String describe(long position) {
    if (position == DELETED || position == 0) {
      return position == 0 ? "nothing" : "the delete";
    }
    String kind =
        position % 2 == 1 ? "" : group.isLookedUp() || group.isDerived() ? " (pending)" : " (bulk)";
    return "version " + version(position) + kind;
  }

  @Override
  public String toString() {
    return item + " " + group.key() + (creator == null ? "" : " from " + creator);
  }
}
