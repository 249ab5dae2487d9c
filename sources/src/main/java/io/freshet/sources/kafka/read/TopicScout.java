package io.freshet.sources.kafka.read;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.client.KafkaClients;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.stream.EarlyHolds;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads ahead of a reader that staging keeps throttling, or that waits for a schema, and hides the
 * items whose takedowns and deletes wait in the topic. It stages no value and moves no offset, so
 * the reader still takes every event in its turn.
 */
final class TopicScout {
  private static final Duration PERIOD = Duration.ofMillis(250);

  private final KafkaSettings source;
  private final Activity activity;
  private final EarlyHolds holds;
  private final RegistryWait registry;

  /** The reader has staged every event before these. */
  private volatile Map<TopicPartition, OffsetAndMetadata> staged = Map.of();

  /** Only its own thread uses these. */
  private final Map<TopicPartition, Long> scouted = new HashMap<>();

  private long followedAt = System.nanoTime() - PERIOD.toNanos();

  TopicScout(KafkaSettings source, Activity activity, EarlyHolds holds, RegistryWait registry) {
    this.registry = registry;
    this.source = source;
    this.activity = activity;
    this.holds = holds;
  }

  Task start(BooleanSupplier isHeldUp, Predicate<Reading> hides) {
    return Task.heavy(
        "kafka-scout",
        activity,
        () -> {
          while (true) {
            Thread.sleep(PERIOD);
            // A child's event does not say which item it belongs to by now.
            if (isHeldUp.getAsBoolean() && !staged.isEmpty() && !source.group.isOfChildRows()) {
              readWhile(isHeldUp, hides);
            }
          }
        });
  }

  /**
   * Takes the offsets that the reader has staged, on its thread.
   *
   * @return the rows whose takedowns it has passed, and which may have holds left
   */
  List<Target> follow(Map<TopicPartition, OffsetAndMetadata> offsets) {
    if (System.nanoTime() - followedAt < PERIOD.toNanos()) {
      return List.of();
    }
    followedAt = System.nanoTime();
    staged = Map.copyOf(offsets);
    Map<Long, Long> byStream = new HashMap<>();
    if (!holds.isEmpty()) {
      offsets.forEach((partition, at) -> byStream.put(streamOf(partition, at), at.offset()));
    }
    return holds.takePassed(byStream);
  }

  private void readWhile(BooleanSupplier isHeldUp, Predicate<Reading> hides)
      throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> starts = staged;
    // Events that have expired meanwhile are the reader's to report.
    KafkaConsumer<byte[], byte[]> consumer =
        source.clients.connectAlone(activity.secrets(), Map.of("auto.offset.reset", "earliest"));
    try {
      consumer.assign(starts.keySet());
      starts.forEach((partition, at) ->
          consumer.seek(partition, Math.max(at.offset(), scouted.getOrDefault(partition, 0L))));
      while (isHeldUp.getAsBoolean()) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(PERIOD);
        List<Reading> hiding = new ArrayList<>();
        for (TopicPartition partition : records.partitions()) {
          KafkaEvent.Past past = pastOf(partition, requireNonNull(starts.get(partition)));
          for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
            read(record, past).stream().filter(hides).forEach(hiding::add);
          }
        }
        holds.place(hiding);
        records.nextOffsets().forEach((partition, next) -> scouted.put(partition, next.offset()));
      }
    } finally {
      KafkaClients.close(consumer);
    }
  }

  private static KafkaEvent.Past pastOf(TopicPartition partition, OffsetAndMetadata at) {
    boolean hasOtherKeys = Bookmark.parse(at.metadata()).trail().hasOtherKeys();
    return new KafkaEvent.Past(
        streamOf(partition, at), 0, 0, 0, KafkaEvent.Past.NO_HOLE, false, false, hasOtherKeys);
  }

  /** It passes the events whose schemas the registry does not give now. */
  private List<Reading> read(ConsumerRecord<byte[], byte[]> record, KafkaEvent.Past past) {
    KafkaEvent event = KafkaEvent.of(record, past, source.group.lookup() != null);
    if (registry.isWaiting() && source.framing.lacksSchemaOf(event)) {
      return List.of();
    }
    try {
      return source
          .reader
          .read(source.framing.translated(event, record.timestamp(), activity.secrets()))
          .parts();
    } catch (UnavailableException _) {
      return List.of();
    }
  }

  private static long streamOf(TopicPartition partition, OffsetAndMetadata at) {
    return Bookmark.streamOf(Bookmark.parse(at.metadata()).life(), partition.partition());
  }
}
