package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Hurry;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;

/**
 * One consumer's life. It reads on while earlier events are being staged, and commits only offsets
 * whose events are durable. A commit that a rebalance loses costs a replay.
 */
final class TopicReader {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final long COMMIT_GAP_NANOS = Duration.ofMillis(250).toNanos();

  private final Hurry hurry = new Hurry();
  private final KafkaSource source;
  private final Context context;
  private final Activity activity;
  private final Sink sink;
  private final Sink gaps;
  private final Sweep sweep;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Checkpoint checkpoint;
  private final String groupId;
  private final Map<TopicPartition, Progress> progress = new HashMap<>();

  /** The offsets to commit next, once {@code staged} has completed. */
  private Map<TopicPartition, OffsetAndMetadata> reached = Map.of();

  private Future<?> staged = completedFuture(true);
  private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();
  private long committedAt = System.nanoTime();

  TopicReader(
      KafkaSource source, Context context, Activity activity, Checkpoint checkpoint, Sweep sweep) {
    this.sweep = sweep;
    this.source = source;
    this.context = context;
    this.activity = activity;
    this.checkpoint = checkpoint;
    sink = new Sink(context, Origin.live(activity.name()), activity);
    groupId = source.groupId(context);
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
    Admin admin = source.admin(activity.secrets());
    try (sink;
        Topics topics = new Topics(admin, source.topics, activity);
        TopicEnds ends = new TopicEnds(admin, source.topics, activity)) {
      checkpoint.rewindIfRestored(
          source, () -> source.connect(activity.secrets(), Map.of("group.id", groupId)));
      consumer.subscribe(
          source.topics,
          new StartingPoints(
              consumer,
              topics,
              checkpoint,
              gaps,
              source.group.id(),
              (partition, start) -> {
                checkpoint.remember(Map.of(partition, start));
                progress.put(partition, new Progress(partition, start, topics, sweep));
              }));
      while (!topics.isAnyReplaced()) {
        List<Reading> readings = poll(topics);
        commitNowAndThen(stage(readings));
        if (!readings.isEmpty()) {
          hurry.end();
        }
        var _ = sink.send().thenRun(ends.onceStaged(consumer));
        checkpoint.saveNowAndThen(consumer);
        if (sweep.isOwed()) {
          activity.enter("snapshot", "looking for deletes that were compacted away unread");
        } else if (!consumer.assignment().isEmpty()) {
          activity.enter("running", "");
        }
      }
      sink.flush();
    } catch (AuthenticationException e) {
      throw new UnavailableException(KafkaSource.explain(e));
    } finally {
      KafkaSource.close(consumer);
    }
  }

  private List<Reading> poll(Topics topics) {
    List<Reading> readings = new ArrayList<>();
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
      records
          .nextOffsets()
          .forEach((partition, next) -> {
            Progress at = requireNonNull(progress.get(partition));
            at.pass(records.records(partition), next);
            records.records(partition).forEach(record -> read(record, at, readings));
          });
    } catch (OffsetOutOfRangeException e) {
      if (e.partitions().stream().map(TopicPartition::topic).anyMatch(topics::isReplacedNow)) {
        return readings;
      }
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
    } catch (KafkaException e) {
      // What was read of a topic that is gone must still be staged.
      if (!topics.isAnyReplaced()) {
        throw e;
      }
    }
    return readings;
  }

  private void read(ConsumerRecord<byte[], byte[]> record, Progress at, List<Reading> readings) {
    KafkaEvent event = KafkaEvent.of(record, at.stream, source.group.lookup() != null);
    boolean followsADelete = source.reader.followsADelete(event);
    if (followsADelete && at.hasJustDeleted(event.key())) {
      return;
    }
    Reading reading;
    try {
      reading = source.reader.read(event);
    } catch (InvalidInputException e) {
      if (followsADelete) {
        // Compaction has taken the delete, and its tombstone alone does not say enough.
        at.missedDeleteAt(record.timestamp());
        return;
      }
      reading = Reading.refused(event, source.reader.reject(event, Activity.describe(e)));
    }
    at.after(reading, event.key());
    readings.add(reading);
  }

  /** The future completes once these events, and all before them, are durable. */
  private Future<?> stage(List<Reading> readings) throws InterruptedException {
    if (readings.stream().anyMatch(NullCheck::isNeeded)) {
      sink.flush();
    }
    for (Reading reading : NullCheck.passed(context, source.group, readings)) {
      if (reading.change() != null) {
        sink.add(reading.change(), reading.event());
      } else {
        sink.reject(reading.event(), requireNonNull(reading.rejection()));
      }
    }
    return sink.send();
  }

  private void commitNowAndThen(Future<?> allRead) throws InterruptedException {
    if (!staged.isDone() || System.nanoTime() - committedAt < COMMIT_GAP_NANOS) {
      return;
    }
    Task.await(staged);
    reached = Map.copyOf(Maps.filterKeys(reached, consumer.assignment()::contains));
    if (!reached.equals(committed)) {
      consumer.commitAsync(reached, null);
      checkpoint.remember(reached);
      committed = reached;
    }
    committedAt = System.nanoTime();
    progress.keySet().retainAll(consumer.assignment());
    reached = Progress.offsets(progress, source.group.id());
    staged = allRead;
  }
}
