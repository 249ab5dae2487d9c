package io.freshet.sources.kafka;

import static java.util.stream.Collectors.toMap;

import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Lag;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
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
  private final Task task;
  private volatile Map<TopicPartition, Long> staged = Map.of();

  TopicEnds(Admin admin, List<String> topics, Activity activity) {
    this.admin = admin;
    this.topics = topics;
    lag = new Lag<>(activity);
    task = Task.light("kafka-ends", activity, this::watch);
  }

  /** Gives what to run once everything that the consumer has returned so far is staged. */
  Runnable onceStaged(Consumer<?, ?> consumer) {
    Map<TopicPartition, Long> positions = new HashMap<>();
    for (TopicPartition partition : consumer.assignment()) {
      try {
        positions.put(partition, consumer.position(partition, Duration.ZERO));
      } catch (TimeoutException e) {
        // It has no position yet, so it counts as unread.
      }
    }
    return () -> {
      staged = positions;
      lag.pass(this::isReached);
    };
  }

  private boolean isReached(Map<TopicPartition, Long> ends) {
    return ends.entrySet().stream()
        .allMatch(end -> staged.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  private void watch() throws InterruptedException {
    while (true) {
      long now = System.nanoTime();
      try {
        lag.logEndsAt(ends(), now);
        lag.pass(this::isReached);
      } catch (ExecutionException e) {
        // The lag grows, and the watch on the topics names the cause.
      }
      Thread.sleep(GAP);
    }
  }

  private Map<TopicPartition, Long> ends() throws InterruptedException, ExecutionException {
    Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
    admin
        .describeTopics(topics, new DescribeTopicsOptions().timeoutMs(PATIENCE_MILLIS))
        .allTopicNames()
        .get()
        .forEach((topic, found) ->
            found
                .partitions()
                .forEach(each ->
                    partitions.put(
                        new TopicPartition(topic, each.partition()), OffsetSpec.latest())));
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
