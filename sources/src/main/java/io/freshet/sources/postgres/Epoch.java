package io.freshet.sources.postgres;

import io.freshet.model.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The life of one replication slot, as the control group keeps it.
 *
 * @param number the first part of its versions; no two epochs of a cluster share one
 * @param origin the server's identity and timeline, and the fingerprint of the tables
 * @param start the position at which the slot began, which is the snapshot's version
 * @param acknowledged a recent position, to notice a server that was put back in time
 * @param note in a paused phase, what happened; until the sweep, why it may remove nothing unasked
 */
record Epoch(
    long number,
    String origin,
    long start,
    long acknowledged,
    Phase phase,
    Cursor cursor,
    String note) {

  /** In an origin, comes before the fingerprint of the tables' partitions. */
  static final String PARTITIONS = "+";

  /** Passes from epoch to epoch until a sweep has ended, or the user has approved it. */
  private static final String PARTITION_DOUBT = "A partition was truncated, detached or dropped. ";

  enum Phase {
    /** It has no slot, or is not to be used any more. */
    VOID,
    SNAPSHOT,
    SWEEP,
    SWEEP_PAUSED,
    SWEEP_APPROVED,
    STREAM,
    TRUNCATED
  }

  /**
   * How far the snapshot has come.
   *
   * @param done the ids of the groups that are complete
   * @param after the last id read for the next group; null if none was
   */
  record Cursor(List<Integer> done, @Nullable String after) {}

  static Epoch unborn(long number, String origin, @Nullable Epoch before) {
    boolean doubtful =
        before != null
            && (!partitionsOf(before.origin).equals(partitionsOf(origin))
                || before.note.startsWith(PARTITION_DOUBT));
    String note = doubtful ? PARTITION_DOUBT : "";
    return new Epoch(number, origin, 0, 0, Phase.VOID, new Cursor(List.of(), null), note);
  }

  private static String partitionsOf(String origin) {
    int start = origin.indexOf(PARTITIONS);
    return start < 0 ? "" : origin.substring(start);
  }

  Version snapshotVersion() {
    return Version.of(number, start, 0);
  }

  Epoch startedAt(long position) {
    return new Epoch(number, origin, position, position, Phase.SNAPSHOT, cursor, note);
  }

  Epoch acknowledgedTo(long position) {
    return new Epoch(number, origin, start, Math.max(acknowledged, position), phase, cursor, note);
  }

  Epoch at(Cursor next) {
    return new Epoch(number, origin, start, acknowledged, phase, next, note);
  }

  Epoch in(Phase next, String why) {
    return new Epoch(number, origin, start, acknowledged, next, cursor, why);
  }

  Epoch voided() {
    return in(Phase.VOID, note);
  }

  /** Moves to a phase, unless something else has moved the epoch since it was in {@code from}. */
  Epoch moved(Phase from, Phase to, String why) {
    return phase == from ? in(to, why) : this;
  }
}
