package io.freshet.sources.kafka;

import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A recent copy of a source's committed offsets, kept in the control group so that a backup holds
 * it. A restored cluster finds another cluster's copy there, and winds its consumer group to it.
 */
public final class Checkpoint {
  /** Each source's copy is under its name. */
  public static final String PREFIX = "sources/checkpoint/";

  /** Set by a restore. A source that then has no copy starts from the oldest events. */
  public static final String RESTORED = "sources/restored";

  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final Duration READ_PATIENCE = Duration.ofMillis(200);

  /** Every event before {@code next} is in staging, or a dead letter. */
  record Offset(String topic, int partition, long next, String metadata) {}

  /** The stored copy. */
  public record Saved(String cluster, List<Offset> offsets) {}

  private final Context context;
  private final String key;
  private final Map<TopicPartition, OffsetAndMetadata> remembered = new HashMap<>();
  private volatile @Nullable Saved saved;
  private long triedAt = System.nanoTime();

  Checkpoint(Context context, String source) {
    this.context = context;
    key = PREFIX + source;
  }

  /**
   * A group that the user has named outlives a restore, with offsets past events that the backup
   * lacks. So even a partition without a saved offset is wound back.
   *
   * @param outsider connects under the group's id without joining it
   */
  void rewindIfRestored(KafkaSource source, Supplier<KafkaConsumer<byte[], byte[]>> outsider)
      throws InterruptedException {
    Stored<Saved> stored = new Stored<>(context.metadata(), key, Saved.class);
    Saved found = stored.get();
    if (found == null
        ? Task.await(context.metadata().get(RESTORED)).isEmpty()
        : found.cluster().equals(context.clusterId())) {
      return;
    }
    List<Offset> offsets = found == null ? List.of() : found.offsets();
    KafkaConsumer<byte[], byte[]> consumer = outsider.get();
    try {
      List<TopicPartition> partitions = source.partitions(consumer);
      Map<TopicPartition, OffsetAndMetadata> targets = new HashMap<>();
      consumer
          .beginningOffsets(partitions, KafkaSource.BROKER_PATIENCE)
          .forEach((partition, oldest) -> targets.put(partition, new OffsetAndMetadata(oldest)));
      for (Offset offset : offsets) {
        targets.replace(
            new TopicPartition(offset.topic(), offset.partition()),
            new OffsetAndMetadata(
                offset.next(), Bookmark.parse(offset.metadata()).withoutGroup().metadata()));
      }
      consumer.commitSync(targets, KafkaSource.BROKER_PATIENCE);
    } finally {
      KafkaSource.close(consumer);
    }
    stored.update(_ -> new Saved(context.clusterId(), offsets));
  }

  /** Notes durable offsets for this node's next reader. The broker drops them with their topic. */
  void remember(Map<TopicPartition, OffsetAndMetadata> offsets) {
    remembered.putAll(offsets);
  }

  /** The last offsets that this node or the stored copy knows of. */
  Map<TopicPartition, OffsetAndMetadata> offsets() throws InterruptedException {
    Saved found = new Stored<>(context.metadata(), key, Saved.class).get();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (Offset offset : found == null ? List.<Offset>of() : found.offsets()) {
      offsets.put(
          new TopicPartition(offset.topic(), offset.partition()),
          new OffsetAndMetadata(offset.next(), offset.metadata()));
    }
    offsets.putAll(remembered);
    return offsets;
  }

  /** A copy that fails to be made leaves an older one, which only costs a longer replay. */
  void saveNowAndThen(KafkaConsumer<byte[], byte[]> consumer) {
    if (System.nanoTime() - triedAt < PERIOD.toNanos() || consumer.assignment().isEmpty()) {
      return;
    }
    triedAt = System.nanoTime();
    List<Offset> offsets = new ArrayList<>();
    try {
      consumer
          .committed(consumer.assignment(), READ_PATIENCE)
          .forEach((partition, offset) -> {
            if (offset != null) {
              offsets.add(
                  new Offset(
                      partition.topic(),
                      partition.partition(),
                      offset.offset(),
                      offset.metadata()));
            }
          });
    } catch (TimeoutException brokersAway) {
      return;
    }
    offsets.sort(Comparator.comparing(Offset::topic).thenComparingInt(Offset::partition));
    Saved now = new Saved(context.clusterId(), offsets);
    if (!now.equals(saved)) {
      context.metadata().put(key, Stored.encode(now)).thenRun(() -> saved = now);
    }
  }
}
