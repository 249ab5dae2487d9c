package io.freshet.sources.kafka.position;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What a reader knew at an offset. It is committed as the offset's metadata, and so is in backups
 * too. Releases up to 0.2.0 wrote only the first part, and 0.3.0 named no reader.
 *
 * @param life names the life of the topic; empty if the offset is not from Freshet
 * @param reader names the cluster and the source that staged the events before the offset
 * @param sweepOwed whether a sweep was called for, and has not ended
 */
public record Bookmark(String life, long reader, Filling filling, Trail trail, boolean sweepOwed) {
  public static final String LIFE = "freshet-topic:";
  public static final long UNKNOWN_READER = 0;

  private static final String FORMAT = " v1 ";
  private static final int HEX = 16;

  /**
   * What the events just before the offset mean for those after it. It holds nowhere else.
   *
   * @param beganAt when reading began at the oldest event, or the last sweep was called for
   * @param eventAt a time up to which every event was read. Both are milliseconds since 1970
   * @param deletedKey the hash of the last event's key if it was Debezium's delete, which is odd;
   *     one less if it could not be read; and else 0
   * @param snapshot as in {@code KafkaEvent.Past}
   * @param origin likewise
   * @param clockLead likewise
   * @param holeAt the first offset that compaction took unread, when it last did
   * @param holeUntil where the partition ended then
   * @param hasMarkers whether a hole in a compacted topic was taken for a transaction's marker
   * @param hasOtherKeys as in {@code KafkaEvent.Past}
   */
  public record Trail(
      long beganAt,
      long eventAt,
      long deletedKey,
      long snapshot,
      long origin,
      long clockLead,
      long holeAt,
      long holeUntil,
      boolean hasMarkers,
      boolean hasOtherKeys,
      Gtids gtids) {
    public static final Trail NONE = beginningAt(0);

    public static Trail beginningAt(long millis) {
      return new Trail(millis, 0, 0, 0, 0, 0, 0, 0, false, false, Gtids.NONE);
    }
  }

  public static long readerOf(String cluster, String source) {
    return hash(cluster + "/" + source);
  }

  /** Names a partition in one life of its topic. It is never 0. */
  public static long streamOf(String life, int partition) {
    return hash(life + "/" + partition);
  }

  private static long hash(String name) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(name).asLong() >>> 1 | 1;
  }

  public static Bookmark parse(String metadata) {
    boolean isOurs = metadata.startsWith(LIFE);
    List<String> parts = Splitter.on(FORMAT).splitToList(metadata);
    if (!isOurs || parts.size() == 1) {
      return new Bookmark(
          isOurs ? metadata : "", UNKNOWN_READER, Filling.UNKNOWN, Trail.NONE, false);
    }
    Map<String, String> values = Splitter.on(',').withKeyValueSeparator('=').split(parts.get(1));
    ToLongFunction<String> number = key -> Long.parseLong(values.getOrDefault(key, "0"));
    return new Bookmark(
        parts.getFirst(),
        number.applyAsLong("reader"),
        new Filling(
            (int) number.applyAsLong("group"),
            new BigInteger(values.getOrDefault("fields", "0"), HEX),
            new BigInteger(values.getOrDefault("lost", "0"), HEX),
            number.applyAsLong("lost_at")),
        new Trail(
            number.applyAsLong("began"),
            number.applyAsLong("event"),
            number.applyAsLong("deleted"),
            number.applyAsLong("blocked"),
            number.applyAsLong("origin"),
            number.applyAsLong("lead"),
            number.applyAsLong("hole"),
            number.applyAsLong("hole_until"),
            Boolean.parseBoolean(values.get("markers")),
            values.containsKey("keys"),
            values.containsKey("gtids") ? Gtids.parse(values.get("gtids")) : Gtids.NONE),
        Boolean.parseBoolean(values.get("sweep")));
  }

  Bookmark with(Filling otherFilling, Trail otherTrail) {
    return new Bookmark(life, reader, otherFilling, otherTrail, sweepOwed);
  }

  public String metadata() {
    return life
        + FORMAT
        + ("reader=" + reader + ",group=" + filling.group())
        + (",fields=" + filling.fields().toString(HEX) + ",lost=" + filling.lost().toString(HEX))
        + (",lost_at=" + filling.lostAt() + ",began=" + trail.beganAt)
        + (",event=" + trail.eventAt + ",deleted=" + trail.deletedKey)
        + (",blocked=" + trail.snapshot + ",origin=" + trail.origin + ",hole=" + trail.holeAt)
        + (trail.hasOtherKeys ? ",keys=other" : "")
        + (trail.clockLead == 0 ? "" : ",lead=" + trail.clockLead)
        + (trail.gtids.equals(Gtids.NONE) ? "" : ",gtids=" + trail.gtids.text())
        + (",hole_until="
            + trail.holeUntil
            + ",markers="
            + trail.hasMarkers
            + ",sweep="
            + sweepOwed);
  }
}
