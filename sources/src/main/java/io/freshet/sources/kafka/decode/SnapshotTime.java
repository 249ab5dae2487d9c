package io.freshet.sources.kafka.decode;

/**
 * When a snapshot's row was read, by the database.
 *
 * @param position where MySQL's log goes on after a connector's initial snapshot; else 0
 */
public record SnapshotTime(long millis, long position) {
  public static final SnapshotTime UNKNOWN = new SnapshotTime(0, 0);

  public static SnapshotTime later(SnapshotTime one, SnapshotTime other) {
    return one.millis >= other.millis ? one : other;
  }

  /** Within the snapshot's own second, only its position dates a change in MySQL's log. */
  public boolean isBeforeInBinaryLog(long second, long changedAt) {
    return second > millis / 1000
        || (second == millis / 1000 && position != 0 && changedAt > position);
  }
}
