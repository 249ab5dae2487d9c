package io.freshet.sources.kafka.read;

import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.kafka.position.Checkpoint;
import io.freshet.sources.kafka.position.Filling;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.sweep.Gaps;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds where each partition starts, which is never past what this cluster's source has staged.
 * Anyone may commit to a consumer group, so an offset there counts only if its bookmark names this
 * reader, or if it is lower. Whatever has been missed is reported first.
 */
final class StartingPoints {
  private final KafkaSettings source;
  private final Topics topics;
  private final Checkpoint checkpoint;
  private final Gaps gaps;
  private final long reader;
  private final Collection<Integer> hidingFields;
  private final boolean isGroupOfItsOwn;
  private final boolean isRestored;
  private final boolean isRestoring;
  private final Map<TopicPartition, OffsetAndMetadata> saved;
  private final Map<TopicPartition, OffsetAndMetadata> committed;

  StartingPoints(
      KafkaSettings source,
      Context context,
      Topics topics,
      Checkpoint checkpoint,
      Gaps gaps,
      String consumerGroup)
      throws InterruptedException {
    this.source = source;
    this.topics = topics;
    this.checkpoint = checkpoint;
    this.gaps = gaps;
    hidingFields = context.configuration().hidingFields(source.group);
    reader = Bookmark.readerOf(context.clusterId(), source.name);
    isGroupOfItsOwn = consumerGroup.equals(source.groupId(context));
    Checkpoint.Saved copy = checkpoint.load();
    isRestored = !copy.offsets().isEmpty() && !copy.cluster().equals(context.clusterId());
    isRestoring = context.configuration().restoring().isRestore();
    saved = copy.readBy(context.clusterId());
    committed = topics.committed(consumerGroup).orElse(saved);
  }

  /** The start of each partition that can be read. The checkpoint begins there. */
  Map<TopicPartition, OffsetAndMetadata> find(KafkaConsumer<?, ?> consumer)
      throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
    for (Map.Entry<TopicPartition, Long> oldest :
        consumer.beginningOffsets(readable()).entrySet()) {
      starts.put(oldest.getKey(), start(oldest.getKey(), oldest.getValue()));
    }
    // The broker forgets the offsets of a topic that is deleted or unlisted, and these do not.
    Map<TopicPartition, OffsetAndMetadata> known = new HashMap<>(saved);
    known.putAll(checkpoint.remembered());
    topics.partitions().forEach(partition -> known.compute(partition, (_, _) -> last(partition)));
    known.putAll(starts);
    // A topic that was made again may have fewer partitions.
    Set<TopicPartition> existing = Set.copyOf(topics.partitions());
    known
        .keySet()
        .removeIf(each ->
            !existing.contains(each) && existing.contains(new TopicPartition(each.topic(), 0)));
    checkpoint.beginAt(known);
    if (!saved.keySet().containsAll(starts.keySet())) {
      // Before any event is staged, or a restore would take a later loss for a first read.
      Task.await(checkpoint.save());
    }
    return starts;
  }

  /** A topic is first read as a whole, since a partition without an offset counts as added. */
  private List<TopicPartition> readable() {
    List<TopicPartition> all = topics.partitions();
    Set<String> waiting = new HashSet<>();
    all.stream().filter(topics::isOffline).forEach(each -> waiting.add(each.topic()));
    all.stream().filter(each -> last(each) != null).forEach(each -> waiting.remove(each.topic()));
    return all.stream()
        .filter(each -> !topics.isOffline(each) && !waiting.contains(each.topic()))
        .toList();
  }

  private @Nullable OffsetAndMetadata last(TopicPartition partition) {
    OffsetAndMetadata own = own(partition);
    return own != null ? own : saved.get(partition);
  }

  private OffsetAndMetadata start(TopicPartition partition, long oldest)
      throws InterruptedException {
    String life = topics.life(partition.topic());
    OffsetAndMetadata own = own(partition);
    OffsetAndMetadata last = last(partition);
    if (last == null) {
      return withoutOffset(partition, life, oldest);
    }
    Bookmark bookmark = Bookmark.parse(last.metadata());
    if (!bookmark.life().isEmpty() && !bookmark.life().equals(life)) {
      gaps.report(partition, last.offset(), "the topic was deleted and created again");
      return first(life, oldest);
    }
    long lacking = bookmark.filling().firstLacking(source.group, last.offset());
    if (last.offset() < oldest) {
      gaps.report(partition, last.offset(), Gaps.DROPPED);
    } else if (lacking < oldest && bookmark.filling().hasLostAny(source.group, hidingFields)) {
      gaps.report(partition, lacking, "a field that can hide items is back, and " + Gaps.DROPPED);
    } else if (lacking < oldest) {
      gaps.reportUnfilled(partition, lacking);
    }
    long offset = Math.max(oldest, own != null ? lacking : Math.min(lacking, wanted(partition)));
    Filling filling = bookmark.filling().from(offset, source.group);
    // After a step back, staging may hold items whose tombstones have expired since.
    Bookmark.Trail trail = offset == last.offset() ? bookmark.trail() : Bookmark.Trail.NONE;
    String metadata = new Bookmark(life, reader, filling, trail, bookmark.sweepOwed()).metadata();
    return offset == last.offset()
        ? new OffsetAndMetadata(offset, last.leaderEpoch(), metadata)
        : new OffsetAndMetadata(offset, metadata);
  }

  /** A partition that its topic got while the source was reading that is owed from its start. */
  private OffsetAndMetadata withoutOffset(TopicPartition partition, String life, long oldest)
      throws InterruptedException {
    OptionalLong readUntil =
        Stream.concat(saved.entrySet().stream(), checkpoint.remembered().entrySet().stream())
            .filter(other -> other.getKey().topic().equals(partition.topic()))
            .map(other -> Bookmark.parse(other.getValue().metadata()))
            .filter(other -> other.life().equals(life))
            // A copy from before 0.4.0 may leave out an idle partition.
            .filter(other -> isRestored || other.reader() != Bookmark.UNKNOWN_READER)
            .mapToLong(other -> Math.max(other.trail().beganAt(), other.trail().eventAt()))
            .max();
    // The former cluster may have read a topic that it had not reached by its backup.
    if (readUntil.isEmpty() && !isRestoring) {
      return first(life, oldest);
    }
    if (oldest > 0) {
      gaps.report(partition, 0, Gaps.DROPPED);
    }
    return first(life, oldest, readUntil.orElseGet(System::currentTimeMillis));
  }

  private OffsetAndMetadata first(String life, long oldest) {
    return first(life, oldest, System.currentTimeMillis());
  }

  private OffsetAndMetadata first(String life, long oldest, long sinceMillis) {
    Bookmark.Trail trail = Bookmark.Trail.beginningAt(sinceMillis);
    return new OffsetAndMetadata(
        oldest, new Bookmark(life, reader, Filling.of(source.group), trail, false).metadata());
  }

  /** The last offset that is known to be this reader's, unless someone has replaced it. */
  private @Nullable OffsetAndMetadata own(TopicPartition partition) {
    OffsetAndMetadata remembered = checkpoint.remembered().get(partition);
    if (remembered != null || isRestored) {
      return remembered != null ? remembered : saved.get(partition);
    }
    OffsetAndMetadata commit = committed.get(partition);
    if (commit == null) {
      return null;
    }
    Bookmark bookmark = Bookmark.parse(commit.metadata());
    boolean isOwn =
        bookmark.reader() == Bookmark.UNKNOWN_READER
            ? isGroupOfItsOwn && !bookmark.life().isEmpty()
            : bookmark.reader() == reader;
    return isOwn ? further(commit, saved.get(partition)) : null;
  }

  /**
   * A broker that loses a partition's end may lose its commits too. The copy then shows the loss.
   */
  private static OffsetAndMetadata further(
      OffsetAndMetadata commit, @Nullable OffsetAndMetadata copy) {
    if (copy == null || copy.offset() <= commit.offset() || copy.leaderEpoch().isEmpty()) {
      return commit;
    }
    Bookmark ofCopy = Bookmark.parse(copy.metadata());
    Bookmark ofCommit = Bookmark.parse(commit.metadata());
    return ofCopy.life().equals(ofCommit.life()) && ofCopy.filling().equals(ofCommit.filling())
        ? copy
        : commit;
  }

  /** How far back an operator has set the consumer group, by a reset or by naming a new one. */
  private long wanted(TopicPartition partition) {
    OffsetAndMetadata commit = committed.get(partition);
    if (commit == null) {
      return 0;
    }
    return Bookmark.parse(commit.metadata()).life().isEmpty() ? commit.offset() : Long.MAX_VALUE;
  }
}
