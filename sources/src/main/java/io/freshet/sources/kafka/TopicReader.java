package io.freshet.sources.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.InvalidInputException;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.header.Header;

/**
 * One consumer's life. It reads one poll's events while those of the last are being staged, and
 * commits only offsets whose events are durable. A commit that a rebalance loses costs a replay.
 */
final class TopicReader {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final long COMMIT_GAP_NANOS = Duration.ofMillis(500).toNanos();
  private static final int SMALL_BATCH = 500;

  private final KafkaSource source;
  private final Context context;
  private final Activity activity;
  private final Sink sink;
  private final Sink gaps;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Checkpoint checkpoint;
  private final String groupId;
  private final Map<TopicPartition, OffsetAndMetadata> uncommitted = new HashMap<>();
  private long committedAt = System.nanoTime();

  TopicReader(KafkaSource source, Context context, Activity activity) {
    this.source = source;
    this.context = context;
    this.activity = activity;
    checkpoint = new Checkpoint(context, activity.name());
    sink = new Sink(context, Origin.live(activity.name()), activity);
    groupId = "freshet-" + context.clusterId() + "-" + activity.name();
    gaps = new Sink(context, Origin.live(activity.name()), activity);
    // As a static member, a successor replaces a dead node at once, not after its session ends.
    consumer =
        source.connect(
            activity.secrets(),
            Map.of(
                "group.id", groupId,
                "group.instance.id", "freshet-" + activity.name(),
                "client.id", "freshet-" + activity.name()));
  }

  /** Reads until something fails, or until a topic is found to have been replaced. */
  void run() throws InterruptedException {
    ExecutorService stager = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    try (Topics topics = new Topics(source.admin(activity.secrets()), source.topics, activity)) {
      checkpoint.rewindIfRestored(
          source.topics, () -> source.connect(activity.secrets(), Map.of("group.id", groupId)));
      consumer.subscribe(
          source.topics, new StartingPoints(consumer, topics, checkpoint, gaps, source.group.id()));
      Future<Map<TopicPartition, OffsetAndMetadata>> staging = completedFuture(Map.of());
      while (!topics.isAnyReplaced()) {
        List<Reading> readings = new ArrayList<>();
        Map<TopicPartition, OffsetAndMetadata> reached = new HashMap<>(poll(POLL, readings));
        boolean hadToWait = !staging.isDone();
        commitNowAndThen(Task.await(staging), topics);
        if (hadToWait && readings.size() < SMALL_BATCH) {
          // What came meanwhile would otherwise wait for two batches.
          reached.putAll(poll(Duration.ZERO, readings));
        }
        staging = stager.submit(() -> stage(readings, reached));
        checkpoint.saveNowAndThen(consumer);
        if (!consumer.assignment().isEmpty()) {
          activity.enter("running", "");
        }
      }
      Task.await(staging);
    } catch (AuthenticationException e) {
      throw new UnavailableException(KafkaSource.explain(e));
    } finally {
      stager.shutdownNow();
      KafkaSource.close(consumer);
    }
  }

  /** Reads the next events, and gives the offsets that follow them. */
  private Map<TopicPartition, OffsetAndMetadata> poll(Duration wait, List<Reading> readings) {
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(wait);
      records.forEach(record -> readings.add(read(record)));
      return records.nextOffsets();
    } catch (OffsetOutOfRangeException e) {
      Rejection missed =
          new Rejection(
              null,
              source.group.id(),
              null,
              "the broker no longer has the events from here on, so some changes were missed"
                  + Gap.ADVICE);
      e.offsetOutOfRangePartitions()
          .forEach((partition, offset) ->
              readings.add(Reading.refused(new Gap(partition, offset), missed)));
      consumer.seekToBeginning(e.partitions());
    }
    return Map.of();
  }

  private Reading read(ConsumerRecord<byte[], byte[]> record) {
    Header version = record.headers().lastHeader("version");
    KafkaEvent event =
        new KafkaEvent(
            record.topic(),
            record.partition(),
            record.offset(),
            record.key(),
            version == null ? null : version.value(),
            record.value(),
            record.headers().lastHeader("__debezium.oldkey") != null,
            source.group.lookup() != null);
    try {
      return source.reader.read(event);
    } catch (InvalidInputException e) {
      return Reading.refused(event, source.reader.reject(event, Activity.describe(e)));
    }
  }

  /** Gives the offsets back once the events before them are durable. */
  private Map<TopicPartition, OffsetAndMetadata> stage(
      List<Reading> readings, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws InterruptedException {
    for (Reading reading : NullCheck.passed(context, source.group, readings)) {
      if (reading.change() != null) {
        sink.add(reading.change(), reading.event());
      } else if (reading.rejection() != null) {
        sink.reject(reading.event(), reading.rejection());
      }
    }
    sink.flush();
    return offsets;
  }

  private void commitNowAndThen(Map<TopicPartition, OffsetAndMetadata> staged, Topics topics) {
    staged.forEach((partition, at) ->
        uncommitted.put(
            partition,
            new OffsetAndMetadata(at.offset(), at.leaderEpoch(), topics.stamp(partition.topic()))));
    if (!uncommitted.isEmpty() && System.nanoTime() - committedAt > COMMIT_GAP_NANOS) {
      uncommitted.keySet().retainAll(consumer.assignment());
      consumer.commitAsync(Map.copyOf(uncommitted), null);
      uncommitted.clear();
      committedAt = System.nanoTime();
    }
  }
}
