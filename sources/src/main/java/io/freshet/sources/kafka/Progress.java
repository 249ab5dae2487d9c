package io.freshet.sources.kafka;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * How far one partition has been read, and whether deletes may have left it unread. The consumer's
 * thread uses it.
 *
 * <p>Compaction leaves a hole in the offsets, and spares a tombstone for the topic's {@code
 * delete.retention.ms}. A tombstone in a hole came after the event before the hole. So none is lost
 * unless that event is older than the retention.
 */
final class Progress {
  /** Names this partition in this life of its topic. It is never 0. */
  final long stream;

  private final TopicPartition partition;
  private final Topics topics;
  private final Sweep sweep;
  private long next;
  private Optional<Integer> leaderEpoch;
  private long beganAt;
  private long eventAt;
  private long deletedKey;

  Progress(TopicPartition partition, OffsetAndMetadata start, Topics topics, Sweep sweep) {
    this.partition = partition;
    this.topics = topics;
    this.sweep = sweep;
    String name = topics.stamp(partition.topic()) + "/" + partition.partition();
    stream = Hashing.farmHashFingerprint64().hashUnencodedChars(name).asLong() >>> 1 | 1;
    next = start.offset();
    leaderEpoch = start.leaderEpoch();
    Bookmark bookmark = Bookmark.parse(start.metadata());
    beganAt = bookmark.beganAt();
    eventAt = bookmark.eventAt();
    deletedKey = bookmark.deletedKey();
    if (bookmark.sweepOwed()) {
      sweep.callFor();
    }
  }

  /** Call it before the records are read. */
  void pass(List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata reached) {
    long now = System.currentTimeMillis();
    // Half of it, since the producers' clocks are not this node's.
    if (reached.offset() - next > records.size()
        && now - Math.max(beganAt, eventAt) > topics.tombstoneMillis(partition.topic()) / 2) {
      callForSweep();
    }
    next = reached.offset();
    leaderEpoch = reached.leaderEpoch();
    if (!records.isEmpty()) {
      eventAt = Math.min(now, records.getLast().timestamp());
    }
  }

  /** Notes the event that was just read. */
  void after(Reading reading, byte @Nullable [] key) {
    deletedKey = reading.isRemoval() ? hash(key) : 0;
  }

  /** Whether a tombstone with this key only repeats the delete before it. */
  boolean hasJustDeleted(byte @Nullable [] key) {
    return deletedKey == hash(key);
  }

  /** Notes a delete that cannot be staged. One from before the reading began has undone nothing. */
  void missedDeleteAt(long millis) {
    if (millis >= beganAt) {
      callForSweep();
    }
  }

  private void callForSweep() {
    beganAt = System.currentTimeMillis();
    sweep.callFor();
  }

  /** The offsets to commit once all that was read is durable. */
  static Map<TopicPartition, OffsetAndMetadata> offsets(
      Map<TopicPartition, Progress> partitions, int group) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    partitions.forEach((partition, progress) -> offsets.put(partition, progress.offset(group)));
    return offsets;
  }

  private OffsetAndMetadata offset(int group) {
    String life = topics.stamp(partition.topic());
    Bookmark bookmark = new Bookmark(life, group, beganAt, eventAt, deletedKey, sweep.isOwed());
    return new OffsetAndMetadata(next, leaderEpoch, bookmark.metadata());
  }

  private static long hash(byte @Nullable [] key) {
    return key == null ? 1 : Hashing.farmHashFingerprint64().hashBytes(key).asLong() | 1;
  }
}
