package io.freshet.staging;

import io.freshet.model.ItemId;
import io.freshet.model.Version;
import org.jspecify.annotations.Nullable;

/**
 * A shard's most recent notices, one for each sequence. Older ones are not lost: a scan for rows
 * past a sequence finds the same items.
 */
final class NoticeRing {
  private final @Nullable ItemId[] ids;
  private final @Nullable Version[] versions;
  private final int[] groups;
  private final long[] appliedAt;
  private final long openedAt;
  private long head;

  /**
   * @param capacity a power of two
   */
  NoticeRing(int capacity, long head) {
    this.ids = new ItemId[capacity];
    this.versions = new Version[capacity];
    this.groups = new int[capacity];
    this.appliedAt = new long[capacity];
    this.openedAt = head;
    this.head = head;
  }

  /** The sequence of the shard's last change. */
  long head() {
    return head;
  }

  /** The ring holds every notice after this sequence. */
  long tail() {
    return Math.max(openedAt, head - ids.length);
  }

  /** Takes the next sequence. A change of the configuration or of a parent has no item. */
  void add(@Nullable ItemId id, int group, @Nullable Version version, long nowNanos) {
    int at = place(++head);
    ids[at] = id;
    versions[at] = version;
    groups[at] = group;
    appliedAt[at] = nowNanos;
  }

  @Nullable ItemId item(long sequence) {
    return ids[place(sequence)];
  }

  int group(long sequence) {
    return groups[place(sequence)];
  }

  @Nullable Version version(long sequence) {
    return versions[place(sequence)];
  }

  /**
   * When this replica applied the sequence; for one that the ring no longer holds, when it applied
   * the oldest that it does.
   */
  long appliedAtNanos(long sequence) {
    return appliedAt[place(Math.max(sequence, tail() + 1))];
  }

  private int place(long sequence) {
    return (int) (sequence & (ids.length - 1));
  }
}
