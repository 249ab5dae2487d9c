package io.freshet.sources.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.Event;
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
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One consumer's life. It reads one poll's events while those of the last are being staged, and
 * commits only offsets whose events are durable. A commit that a rebalance loses costs a replay.
 */
final class TopicReader {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final long COMMIT_GAP_NANOS = Duration.ofMillis(500).toNanos();
  private static final int SMALL_BATCH = 500;
  private static final int IDLE_POLLS_BETWEEN_PINGS = 3;

  /** Offsets that the broker no longer has. */
  private record Gap(TopicPartition partition, long offset) implements Event {
    @Override
    public String position() {
      return KafkaEvent.position(partition.topic(), partition.partition(), offset) + "-gap";
    }

    @Override
    public JsonNode content() {
      return Json.MAPPER.createObjectNode();
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  /** An event with its change, or with why it has none, or with neither if it is to be skipped. */
  private record Reading(Event event, @Nullable Change change, @Nullable Rejection rejection) {}

  private final KafkaSource source;
  private final Activity activity;
  private final Sink sink;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Checkpoint checkpoint;
  private final String groupId;
  private final Map<TopicPartition, OffsetAndMetadata> uncommitted = new HashMap<>();
  private long committedAt = System.nanoTime();

  TopicReader(KafkaSource source, Context context, Activity activity) {
    this.source = source;
    this.activity = activity;
    sink = new Sink(context, Origin.live(activity.name()), activity);
    checkpoint = new Checkpoint(context, activity.name());
    groupId = "freshet-" + context.clusterId() + "-" + activity.name();
    // As a static member, a successor replaces a dead node at once, not after its session ends.
    consumer =
        source.connect(
            activity.secrets(),
            Map.of(
                "group.id", groupId,
                "group.instance.id", "freshet-" + activity.name(),
                "client.id", "freshet-" + activity.name()));
  }

  void run() throws InterruptedException {
    ExecutorService stager = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    try {
      checkpoint.rewindIfRestored(
          source.topics, () -> source.connect(activity.secrets(), Map.of("group.id", groupId)));
      consumer.subscribe(source.topics);
      Future<Map<TopicPartition, OffsetAndMetadata>> staging = completedFuture(Map.of());
      int idlePolls = 0;
      while (true) {
        List<Reading> readings = new ArrayList<>();
        Map<TopicPartition, OffsetAndMetadata> reached = new HashMap<>(poll(POLL, readings));
        boolean hadToWait = !staging.isDone();
        commitNowAndThen(Task.await(staging));
        if (hadToWait && readings.size() < SMALL_BATCH) {
          // What came meanwhile would otherwise wait for two batches.
          reached.putAll(poll(Duration.ZERO, readings));
        }
        staging = stager.submit(() -> stage(readings, reached));
        checkpoint.saveNowAndThen(consumer);
        if (!consumer.assignment().isEmpty()) {
          activity.enter("running", "");
        }
        idlePolls = readings.isEmpty() ? idlePolls + 1 : 0;
        if (idlePolls == IDLE_POLLS_BETWEEN_PINGS) {
          idlePolls = 0;
          ping();
        }
      }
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
    } catch (NoOffsetForPartitionException e) {
      consumer.seekToBeginning(e.partitions());
    } catch (OffsetOutOfRangeException e) {
      Rejection missed =
          new Rejection(
              null,
              source.group.id(),
              null,
              "the broker no longer has the events from here on, so some changes were missed;"
                  + " reading goes on from its oldest. Load the group again with an import");
      e.offsetOutOfRangePartitions()
          .forEach((partition, offset) ->
              readings.add(new Reading(new Gap(partition, offset), null, missed)));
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
            source.group.lookup() != null);
    try {
      return new Reading(event, source.reader.read(event), null);
    } catch (InvalidInputException e) {
      return new Reading(event, null, source.reader.reject(event, Activity.describe(e)));
    }
  }

  /** Gives the offsets back once the events before them are durable. */
  private Map<TopicPartition, OffsetAndMetadata> stage(
      List<Reading> readings, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws InterruptedException {
    for (Reading reading : readings) {
      if (reading.change() != null) {
        sink.add(reading.change(), reading.event());
      } else if (reading.rejection() != null) {
        sink.reject(reading.event(), reading.rejection());
      }
    }
    sink.flush();
    return offsets;
  }

  private void commitNowAndThen(Map<TopicPartition, OffsetAndMetadata> staged) {
    uncommitted.putAll(staged);
    if (!uncommitted.isEmpty() && System.nanoTime() - committedAt > COMMIT_GAP_NANOS) {
      uncommitted.keySet().retainAll(consumer.assignment());
      consumer.commitAsync(Map.copyOf(uncommitted), null);
      uncommitted.clear();
      committedAt = System.nanoTime();
    }
  }

  /** A poll is as quiet when the brokers are gone as when there is nothing to read. */
  private void ping() {
    try {
      for (String topic : source.topics) {
        if (consumer.partitionsFor(topic, POLL).isEmpty()) {
          activity.problem("there is no topic " + topic);
        }
      }
      consumer.endOffsets(consumer.assignment(), POLL);
    } catch (TimeoutException e) {
      activity.problem("the brokers do not answer");
    }
  }
}
