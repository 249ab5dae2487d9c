package io.freshet.sources.kafka;

import static java.util.stream.Collectors.toMap;

import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Lag;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Measures a reader's {@link Lag} against the ends of all its topics' partitions. So it also shows
 * a partition that has no leader, is not assigned yet, or is held up by an open transaction.
 */
final class TopicEnds implements Running {
  private static final Duration GAP = Duration.ofSeconds(1);
  private static final int PATIENCE_MILLIS = 2000;

  private final Admin admin;
  private final List<String> topics;
  private final Lag<Map<TopicPartition, Long>> lag;
  private final Lag<Map<TopicPartition, Long>> lagInExistingTopics;
  private final Lag<Map<TopicPartition, Long>> lagOfReading;
  private final Task task;
  private long readUpToNanos = System.nanoTime();
  private volatile Map<TopicPartition, Long> staged = Map.of();

  /**
   * @param readUpTo hears how current the reader is, if missing topics are left out
   */
  TopicEnds(Admin admin, List<String> topics, Activity activity, LongConsumer readUpTo) {
    this.admin = admin;
    this.topics = topics;
    lag = new Lag<>(activity);
    lagInExistingTopics = new Lag<>(readUpTo);
    lagOfReading = new Lag<>(nanos -> readUpToNanos = nanos);
    task = Task.light("kafka-ends", activity, this::watch);
  }

  /** Gives what to run once everything that the consumer has returned so far is staged. */
  Runnable onceStaged(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> positions = positionsOf(consumer);
    return () -> {
      staged = positions;
      pass();
    };
  }

  /** The consumer has returned all that the topics held at this {@link System#nanoTime}. */
  long readUpTo(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> positions = positionsOf(consumer);
    lagOfReading.pass(ends -> reach(positions, ends));
    return readUpToNanos;
  }

  private static Map<TopicPartition, Long> positionsOf(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> positions = new HashMap<>();
    for (TopicPartition partition : consumer.assignment()) {
      try {
        positions.put(partition, consumer.position(partition, Duration.ZERO));
      } catch (TimeoutException e) {
        // It has no position yet, so it counts as unread.
      }
    }
    return positions;
  }

  private void pass() {
    lag.pass(ends -> reach(staged, ends));
    lagInExistingTopics.pass(ends -> reach(staged, ends));
  }

  private static boolean reach(
      Map<TopicPartition, Long> positions, Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream()
        .allMatch(end -> positions.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  private void watch() throws InterruptedException {
    while (true) {
      long now = System.nanoTime();
      try {
        List<TopicDescription> existing = existing();
        Map<TopicPartition, Long> ends = ends(existing);
        lagInExistingTopics.logEndsAt(ends, now);
        lagOfReading.logEndsAt(ends, now);
        if (existing.size() == Set.copyOf(topics).size()) {
          lag.logEndsAt(ends, now);
        }
        pass();
      } catch (ExecutionException e) {
        // The lag grows, and the watch on the topics names the cause.
      }
      Thread.sleep(GAP);
    }
  }

  private List<TopicDescription> existing() throws InterruptedException, ExecutionException {
    List<TopicDescription> existing = new ArrayList<>();
    DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(PATIENCE_MILLIS);
    for (var answer : admin.describeTopics(topics, options).topicNameValues().values()) {
      try {
        existing.add(answer.get());
      } catch (ExecutionException e) {
        if (!Topics.isAbsence(e)) {
          throw e;
        }
      }
    }
    return existing;
  }

  private Map<TopicPartition, Long> ends(List<TopicDescription> existing)
      throws InterruptedException, ExecutionException {
    Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
    for (TopicDescription topic : existing) {
      topic
          .partitions()
          .forEach(each ->
              partitions.put(
                  new TopicPartition(topic.name(), each.partition()), OffsetSpec.latest()));
    }
    return admin
        .listOffsets(partitions, new ListOffsetsOptions().timeoutMs(PATIENCE_MILLIS))
        .all()
        .get()
        .entrySet()
        .stream()
        .collect(toMap(Map.Entry::getKey, end -> end.getValue().offset()));
  }

  @Override
  public void close() {
    task.close();
  }
}
