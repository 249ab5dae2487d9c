package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Starts a partition at its oldest event if the consumer group has no offset for it, or one from an
 * earlier life of the topic, or one of events that went to another group. Whatever may have been
 * missed by then is reported as a dead letter first.
 *
 * @param sink for this alone, on the consumer's thread
 * @param started hears where each partition starts
 */
record StartingPoints(
    KafkaConsumer<byte[], byte[]> consumer,
    Topics topics,
    Checkpoint checkpoint,
    Sink sink,
    int group,
    BiConsumer<TopicPartition, OffsetAndMetadata> started)
    implements ConsumerRebalanceListener {
  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    // Before any fetch, so that a topic that is replaced later is noticed.
    if (partitions.stream().map(TopicPartition::topic).distinct().anyMatch(topics::isReplacedNow)) {
      throw new KafkaException("a topic was created again, which takes a new reader");
    }
    Map<TopicPartition, OffsetAndMetadata> starts =
        new HashMap<>(topics.committed(consumer.groupMetadata().groupId()));
    List<TopicPartition> adrift =
        partitions.stream().filter(each -> isAdrift(each, starts.get(each))).toList();
    try {
      if (!adrift.isEmpty()) {
        starts.putAll(rewind(adrift, starts));
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    partitions.forEach(each -> started.accept(each, requireNonNull(starts.get(each))));
  }

  private boolean isAdrift(TopicPartition partition, @Nullable OffsetAndMetadata committed) {
    return committed == null
        || topics.isForeign(partition.topic(), committed.metadata())
        || Bookmark.parse(committed.metadata()).isOfAnotherGroup(group);
  }

  private Map<TopicPartition, OffsetAndMetadata> rewind(
      List<TopicPartition> partitions, Map<TopicPartition, OffsetAndMetadata> committed)
      throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> saved = checkpoint.offsets();
    Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
    for (Map.Entry<TopicPartition, Long> oldest :
        consumer.beginningOffsets(partitions).entrySet()) {
      TopicPartition partition = oldest.getKey();
      OffsetAndMetadata last =
          committed.get(partition) != null ? committed.get(partition) : saved.get(partition);
      boolean replaced = last != null && topics.isForeign(partition.topic(), last.metadata());
      if (last != null && replaced) {
        report(partition, last, "the topic was deleted and created again");
      } else if (last != null && last.offset() < oldest.getValue()) {
        report(partition, last, "the broker has dropped the group's offset, and events after it");
      } else if (last != null
          && oldest.getValue() > 0
          && Bookmark.parse(last.metadata()).isOfAnotherGroup(group)) {
        report(
            partition, last, "the source fills another group now, and its first events are gone");
      }
      // If the topic was read before, staging may hold items whose tombstones have expired since.
      long beganAt = last == null || replaced ? System.currentTimeMillis() : 0;
      Bookmark start = new Bookmark(topics.stamp(partition.topic()), group, beganAt, 0, 0, false);
      starts.put(partition, new OffsetAndMetadata(oldest.getValue(), start.metadata()));
    }
    sink.flush();
    consumer.commitSync(starts);
    starts.forEach(consumer::seek);
    return starts;
  }

  private void report(TopicPartition partition, OffsetAndMetadata last, String cause)
      throws InterruptedException {
    sink.reject(
        new Gap(partition, last.offset()),
        new Rejection(null, group, null, cause + ", so changes may have been missed" + Gap.ADVICE));
  }
}
