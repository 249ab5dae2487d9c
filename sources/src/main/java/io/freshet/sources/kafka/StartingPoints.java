package io.freshet.sources.kafka;

import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Starts a partition at its oldest event if the group has no offset for it, or one from an earlier
 * life of the topic. Whatever may have been missed by then is reported as a dead letter first.
 *
 * @param sink for this alone, on the consumer's thread
 */
record StartingPoints(
    KafkaConsumer<byte[], byte[]> consumer,
    Topics topics,
    Checkpoint checkpoint,
    Sink sink,
    int group)
    implements ConsumerRebalanceListener {
  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    // Before any fetch, so that a topic that is replaced later is noticed.
    partitions.forEach(partition -> topics.stamp(partition.topic()));
    Map<TopicPartition, OffsetAndMetadata> committed =
        topics.committed(consumer.groupMetadata().groupId());
    List<TopicPartition> adrift =
        partitions.stream()
            .filter(partition ->
                committed.get(partition) == null
                    || topics.isForeign(partition.topic(), committed.get(partition).metadata()))
            .toList();
    try {
      if (!adrift.isEmpty()) {
        rewind(adrift, committed);
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private void rewind(
      List<TopicPartition> partitions, Map<TopicPartition, OffsetAndMetadata> committed)
      throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> saved = checkpoint.offsets();
    Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
    for (Map.Entry<TopicPartition, Long> oldest :
        consumer.beginningOffsets(partitions).entrySet()) {
      TopicPartition partition = oldest.getKey();
      OffsetAndMetadata last =
          committed.get(partition) != null ? committed.get(partition) : saved.get(partition);
      if (last != null && topics.isForeign(partition.topic(), last.metadata())) {
        report(partition, last, "the topic was deleted and created again");
      } else if (last != null && last.offset() < oldest.getValue()) {
        report(partition, last, "the broker has dropped the group's offset, and events after it");
      }
      starts.put(
          partition, new OffsetAndMetadata(oldest.getValue(), topics.stamp(partition.topic())));
    }
    sink.flush();
    consumer.commitSync(starts);
    starts.forEach(consumer::seek);
  }

  private void report(TopicPartition partition, OffsetAndMetadata last, String cause)
      throws InterruptedException {
    sink.reject(
        new Gap(partition, last.offset()),
        new Rejection(null, group, null, cause + ", so changes may have been missed" + Gap.ADVICE));
  }
}
