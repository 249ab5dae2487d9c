package io.freshet.sources.kafka.read;

import com.google.common.hash.Hashing;
import io.freshet.model.LogEvent;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.decode.ClockLead;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.kafka.position.Gtids;
import io.freshet.sources.kafka.rows.Bases;
import io.freshet.sources.kafka.sweep.Sweeper;
import io.freshet.sources.stream.Event;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * How far one partition has been read, and what may have left it unread. The consumer's thread uses
 * it.
 *
 * <p>Compaction leaves a hole in the offsets, and spares a tombstone for the topic's {@code
 * delete.retention.ms}. A tombstone in a hole came after the event before the hole, and after the
 * reader last stood at the end. So none is lost unless both are older than the retention.
 */
final class Progress {
  /** A connector that is running proves more often than this that it has read everything. */
  private static final long SHORTEST_OUTAGE_MILLIS = 10_000;

  private final long stream;
  private final TopicPartition partition;
  private final Bookmark start;

  /** The reader's partitions share it. */
  private final ClockLead clockLead;

  private long next;
  private Optional<Integer> leaderEpoch;
  private long beganAt;
  private long eventAt;
  private long deletedKey;
  private long snapshot;
  private long origin;
  private long holeAt;
  private long holeUntil;
  private boolean hasMetAHole;
  private boolean hasMarkers;
  private boolean hasOtherKeys;
  private Gtids gtids;
  private boolean mayHaveLostAnId;
  private long lastEnd;
  private boolean wasRead;

  Progress(TopicPartition partition, OffsetAndMetadata offset, ClockLead clockLead) {
    this.partition = partition;
    this.clockLead = clockLead;
    start = Bookmark.parse(offset.metadata());
    stream = Bookmark.streamOf(start.life(), partition.partition());
    next = offset.offset();
    leaderEpoch = offset.leaderEpoch();
    beganAt = start.trail().beganAt();
    eventAt = start.trail().eventAt();
    deletedKey = start.trail().deletedKey();
    snapshot = start.trail().snapshot();
    origin = start.trail().origin();
    clockLead.adopt(start.trail().clockLead());
    holeAt = start.trail().holeAt();
    holeUntil = start.trail().holeUntil();
    hasMarkers = start.trail().hasMarkers();
    hasOtherKeys = start.trail().hasOtherKeys();
    gtids = start.trail().gtids();
  }

  boolean beganOwingASweep() {
    return start.sweepOwed();
  }

  /** A partition that was added may begin with a snapshot which is not its topic's first. */
  void beginBeside(Progress older) {
    if (next == 0 && older.origin != 0) {
      origin = origin == 0 ? older.origin : Math.min(origin, older.origin);
    }
  }

  Gtids gtids() {
    return gtids;
  }

  long next() {
    return next;
  }

  /** How many offsets are known to be unread. */
  long backlog() {
    return Math.max(0, lastEnd - next);
  }

  /** Whether its {@link #offset} says all that another reader must know. */
  boolean isPastAnyHole() {
    return next >= holeUntil && !mayHaveLostAnId;
  }

  /** Whether it has {@linkplain #pass passed} any records since the last call. */
  boolean takeWasRead() {
    boolean answer = wasRead;
    wasRead = false;
    return answer;
  }

  /** Passes one record, before which nothing can be missing. */
  void step(ConsumerRecord<byte[], byte[]> record) {
    next = record.offset() + 1;
    leaderEpoch = record.leaderEpoch();
    hasReadAllUpTo(Math.min(System.currentTimeMillis(), record.timestamp()));
  }

  void moveTo(OffsetAndMetadata reached) {
    next = reached.offset();
    leaderEpoch = reached.leaderEpoch();
  }

  /** Goes on where another reader has come, which began at this one's offset and met no hole. */
  void adopt(OffsetAndMetadata reached) {
    Bookmark.Trail trail = Bookmark.parse(reached.metadata()).trail();
    moveTo(reached);
    hasReadAllUpTo(trail.eventAt());
    deletedKey = trail.deletedKey();
    hasOtherKeys = trail.hasOtherKeys();
    snapshot = trail.snapshot();
    origin = trail.origin();
    clockLead.adopt(trail.clockLead());
    gtids = trail.gtids();
  }

  /**
   * Call it before the records are read.
   *
   * @param end where the partition ends now
   * @return whether compaction has taken events that came after this reader had caught up
   */
  boolean pass(
      List<ConsumerRecord<byte[], byte[]>> records,
      OffsetAndMetadata reached,
      long end,
      Topics topics,
      Bases bases,
      Sweeper sweeper)
      throws InterruptedException {
    lastEnd = end;
    wasRead = true;
    long now = System.currentTimeMillis();
    boolean hadCaughtUp = beganAt > 0 && eventAt >= beganAt;
    boolean isCompacted = false;
    if (reached.offset() - next > records.size()) {
      long expected = next;
      for (ConsumerRecord<byte[], byte[]> record : records) {
        isCompacted |= noteHole(expected, record.offset(), end, topics, bases);
        expected = record.offset() + 1;
      }
      isCompacted |= noteHole(expected, reached.offset(), end, topics, bases);
      long retention = topics.tombstoneMillis(partition.topic());
      // Half of it, since the producers' clocks are not this node's.
      if (now - Math.max(beganAt, eventAt) > retention / 2) {
        if (hasMetAHole
            && hadCaughtUp
            && now - eventAt > Math.max(retention, SHORTEST_OUTAGE_MILLIS)) {
          sweeper.callForAfterGap(partition, next);
        }
        callForSweep(sweeper);
      }
    }
    moveTo(reached);
    if (!records.isEmpty()) {
      hasReadAllUpTo(Math.min(now, records.getLast().timestamp()));
    }
    return isCompacted && hadCaughtUp;
  }

  /**
   * Compaction takes a key's earlier events with any that it takes. So what is read from its first
   * hole on has no hole in its key's events behind it, unless compaction has run again.
   */
  private boolean noteHole(long from, long to, long end, Topics topics, Bases bases) {
    if (from == to || topics.tombstoneMillis(partition.topic()) == Long.MAX_VALUE) {
      return false;
    }
    boolean isFirst = !hasMetAHole || from >= holeUntil;
    if ((to - from == 1 && topics.hasTransactions(partition))
        || (isFirst && bases.isAborted(partition, from, to))) {
      hasMarkers = true;
      return false;
    }
    if (isFirst) {
      holeAt = from;
    }
    hasMetAHole = true;
    holeUntil = end;
    return true;
  }

  void hasReadAllUpTo(long millis) {
    eventAt = Math.max(eventAt, millis);
  }

  /** Goes on at another offset, after a gap that has been reported. */
  void skipTo(long offset) {
    if (offset < next) {
      snapshot = 0;
      holeUntil = 0;
    }
    next = offset;
    leaderEpoch = Optional.empty();
    deletedKey = 0;
  }

  /** What a current reader fetches is too new to have been compacted. */
  KafkaEvent eventOf(
      ConsumerRecord<byte[], byte[]> record,
      boolean isCurrent,
      boolean mayOvertake,
      boolean canBeReadAgain) {
    boolean followsAHole = record.offset() > holeAt && record.offset() < holeUntil;
    return KafkaEvent.of(
        record,
        new KafkaEvent.Past(
            stream,
            snapshot,
            origin,
            clockLead.millis(),
            followsAHole ? holeAt : KafkaEvent.Past.NO_HOLE,
            mayOvertake,
            hasMarkers && !isCurrent,
            hasOtherKeys),
        canBeReadAgain);
  }

  /** Notes the event that was just read. */
  void after(Event event, byte @Nullable [] key) {
    deletedKey = 0;
    if (event instanceof ReadEvent read) {
      deletedKey =
          read.is(ReadEvent.Trait.PRECEDES_TOMBSTONE)
              ? hash(key)
              : read.is(ReadEvent.Trait.UNREAD) ? hash(key) - 1 : 0;
      hasOtherKeys |= read.is(ReadEvent.Trait.HAS_OTHER_KEY);
      mayHaveLostAnId |= read.is(ReadEvent.Trait.ID_OUTSIDE_KEY) && read.event().followsAHole();
      Gtids.Gtid gtid = read.gtid();
      gtids = gtid != null ? gtids.after(gtid, read.inStream()) : gtids;
      if (read.log() != null) {
        clockLead.note(read.inStream(), read.sentAt());
        gtids =
            read.log().kind() == LogEvent.Kind.INITIAL_ROW
                ? gtids.afterSnapshot(read.inStream().sourceMillis())
                : gtids;
        snapshot = Math.max(snapshot, read.log().aheadUntil());
        boolean isLowest =
            read.event().offset() == 0 && (origin == 0 || read.log().position() < origin);
        origin = isLowest ? read.log().position() : origin;
      }
    }
  }

  /**
   * No tombstone marks the end of an id that is outside the key, so any hole may hide one. A single
   * sweep finds them all, once the compacted backlog is read.
   */
  void sweepForLostIds(Sweeper sweeper) {
    if (mayHaveLostAnId && next >= holeUntil) {
      mayHaveLostAnId = false;
      callForSweep(sweeper);
    }
  }

  /** Notes an event that is skipped. If it is a delete, so is its tombstone. */
  void expectTombstoneOf(ReadEvent skipped) {
    deletedKey = skipped.is(ReadEvent.Trait.PRECEDES_TOMBSTONE) ? hash(skipped.event().key()) : 0;
  }

  /** Whether a tombstone with this key only repeats the delete before it. */
  boolean hasJustDeleted(byte @Nullable [] key) {
    return deletedKey == hash(key);
  }

  /** Whether the event before had this key and could not be read, so that it may be a delete. */
  boolean hasJustMissed(byte @Nullable [] key) {
    return key != null && deletedKey == hash(key) - 1;
  }

  private void callForSweep(Sweeper sweeper) {
    beganAt = System.currentTimeMillis();
    sweeper.callFor();
  }

  /** The offset to commit once all that was read is durable. */
  OffsetAndMetadata offset(boolean isSweepOwed) {
    Bookmark.Trail trail =
        new Bookmark.Trail(
            beganAt,
            eventAt,
            deletedKey,
            snapshot,
            origin,
            clockLead.millis(),
            holeAt,
            holeUntil,
            hasMarkers,
            hasOtherKeys,
            gtids);
    Bookmark bookmark =
        new Bookmark(
            start.life(), start.reader(), start.filling(), trail, isSweepOwed || mayHaveLostAnId);
    return new OffsetAndMetadata(next, leaderEpoch, bookmark.metadata());
  }

  private static long hash(byte @Nullable [] key) {
    return key == null ? 1 : Hashing.farmHashFingerprint64().hashBytes(key).asLong() | 1;
  }
}
