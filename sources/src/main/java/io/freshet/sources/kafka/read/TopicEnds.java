package io.freshet.sources.kafka.read;

import com.google.common.collect.Sets;
import io.freshet.sources.kafka.client.ProvenEnds;
import io.freshet.sources.kafka.client.Topics;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Lag;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Measures a reader's {@link Lag} against the {@link ProvenEnds} of all its topics' partitions. So
 * it also shows a partition that has no leader, is not assigned yet, or is held up by an open
 * transaction.
 */
final class TopicEnds implements Running {
  private static final Duration GAP = Duration.ofSeconds(1);
  private static final int PATIENCE_MILLIS = 2000;
  private static final Duration MISLED_LIMIT = Duration.ofSeconds(2);
  private static final Duration UNPROVEN_LIMIT = Duration.ofSeconds(5);

  private final Admin admin;
  private final KafkaSettings source;
  private final Activity activity;
  private final NewItemGate gate;
  private final Lag<Map<TopicPartition, Long>> lag;
  private final Lag<Map<TopicPartition, Long>> lagInExistingTopics;
  private final Lag<Map<TopicPartition, Long>> lagOfReading;
  private final Task task;
  private long readUpToNanos = System.nanoTime();
  private volatile Map<TopicPartition, Long> staged = Map.of();
  private volatile Map<TopicPartition, Long> readable = Map.of();
  private Map<TopicPartition, Long> idleAt = Map.of();
  private long idleSinceNanos;
  private long provenAtNanos = System.nanoTime();

  /**
   * @param readUpTo hears how current the reader is, if missing topics are left out
   * @param gate has events that were returned, and count as unread
   */
  TopicEnds(
      Admin admin,
      KafkaSettings source,
      Activity activity,
      LongConsumer readUpTo,
      NewItemGate gate) {
    this.gate = gate;
    this.admin = admin;
    this.source = source;
    this.activity = activity;
    lag = new Lag<>(activity);
    lagInExistingTopics = new Lag<>(readUpTo);
    lagOfReading = new Lag<>(nanos -> readUpToNanos = nanos);
    task = Task.light("kafka-ends", activity, this::watch);
  }

  /**
   * Gives what to run once everything that the consumer has returned so far is staged. It throws if
   * the consumer must be replaced.
   */
  Runnable onceStaged(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> positions = positionsOf(consumer);
    requireTrueLeaders(consumer, positions);
    Map<TopicPartition, Long> passed = gate.before(positions);
    return () -> {
      staged = passed;
      pass();
    };
  }

  /** The consumer has returned all that the topics held at this {@link System#nanoTime}. */
  long readUpTo(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> positions = gate.before(positionsOf(consumer));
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

  /**
   * A consumer stays with a broker that answers it, even a deposed one. A new one chooses again.
   */
  private void requireTrueLeaders(Consumer<?, ?> consumer, Map<TopicPartition, Long> positions) {
    Map<TopicPartition, Long> idle = new HashMap<>();
    readable.forEach((partition, end) -> {
      long position = positions.getOrDefault(partition, 0L);
      if (position < end
          && Sets.difference(consumer.assignment(), consumer.paused()).contains(partition)
          && consumer.currentLag(partition).orElse(0) == 0) {
        idle.put(partition, position);
      }
    });
    if (Collections.disjoint(idle.entrySet(), idleAt.entrySet())) {
      idleAt = idle;
      idleSinceNanos = System.nanoTime();
    } else if (System.nanoTime() - idleSinceNanos > MISLED_LIMIT.toNanos()) {
      throw new KafkaException("the broker that was read no longer leads " + idle.keySet());
    }
  }

  private void watch() throws InterruptedException {
    try (ProvenEnds brokers = new ProvenEnds(source.clients.expand(activity.secrets()))) {
      while (true) {
        try {
          look(brokers);
        } catch (ExecutionException e) {
          // The lag grows, and the watch on the topics names the cause.
        }
        Thread.sleep(GAP);
      }
    }
  }

  private void look(ProvenEnds brokers) throws InterruptedException, ExecutionException {
    long now = System.nanoTime();
    List<TopicDescription> existing = existing();
    ProvenEnds.Found found =
        brokers.find(existing.stream().flatMap(TopicEnds::partitionsOf).toList());
    readable = found.readable();
    if (!found.unproven().isEmpty()) {
      if (now - provenAtNanos > UNPROVEN_LIMIT.toNanos()) {
        activity.problem(
            "no leader answers that all its in-sync replicas confirm, for "
                + found.unproven().stream().map(TopicPartition::toString).sorted().toList());
      }
      return;
    }
    provenAtNanos = now;
    lagInExistingTopics.logEndsAt(found.ends(), now);
    lagOfReading.logEndsAt(found.ends(), now);
    if (existing.size() == Set.copyOf(source.topics).size()) {
      lag.logEndsAt(found.ends(), now);
    }
    pass();
  }

  private static Stream<PartitionInfo> partitionsOf(TopicDescription topic) {
    return topic.partitions().stream()
        .map(each ->
            new PartitionInfo(
                topic.name(),
                each.partition(),
                each.leader(),
                each.replicas().toArray(Node[]::new),
                each.isr().toArray(Node[]::new)));
  }

  private List<TopicDescription> existing() throws InterruptedException, ExecutionException {
    List<TopicDescription> existing = new ArrayList<>();
    DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(PATIENCE_MILLIS);
    for (var answer : admin.describeTopics(source.topics, options).topicNameValues().values()) {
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

  @Override
  public void close() {
    task.close();
  }
}
