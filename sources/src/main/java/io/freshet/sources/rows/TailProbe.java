package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the last records of some topics, with one source's login. It commits nothing. One thread
 * uses it, and its methods throw what the consumer does.
 */
public final class TailProbe implements AutoCloseable {
  /** The consumer should have these, or a fetch that finds nothing would hold up the next look. */
  public static final Map<String, String> SETTINGS =
      Map.of("fetch.max.wait.ms", "10", "max.partition.fetch.bytes", "65536");

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration LISTING_GAP = Duration.ofSeconds(30);

  /** A partition may end in a tombstone and a marker of Kafka's own transactions. */
  private static final int LAST_RECORDS = 3;

  private final Consumer<byte[], byte[]> consumer;
  private final List<String> topics;
  private final Predicate<String> isBeside;
  private final @Nullable Predicate<OffsetAndMetadata> isOwn;
  private final Map<TopicPartition, Long> staged = new HashMap<>();
  private final Function<ConsumerRecord<byte[], byte[]>, @Nullable Commit> commits;
  private final Map<TopicPartition, Tails.Tail> tails = new HashMap<>();
  private final Set<String> forbidden = new HashSet<>();
  private Map<TopicPartition, Long> ends = Map.of();
  private Set<TopicPartition> beside = Set.of();
  private long listedAt = System.nanoTime() - LISTING_GAP.toNanos();

  /**
   * @param consumer in the source's consumer group, if it can hide
   * @param isBeside chooses further topics, among those that the login may see
   * @param isOwn tells the commits of a source that can hide from those of others in its group;
   *     null for any other source
   * @param commits gives null for a record that is neither a change nor a marker
   */
  public TailProbe(
      Consumer<byte[], byte[]> consumer,
      List<String> topics,
      Predicate<String> isBeside,
      @Nullable Predicate<OffsetAndMetadata> isOwn,
      Function<ConsumerRecord<byte[], byte[]>, @Nullable Commit> commits) {
    this.consumer = consumer;
    this.topics = topics;
    this.isBeside = isBeside;
    this.isOwn = isOwn;
    this.commits = commits;
  }

  boolean canHide() {
    return isOwn != null;
  }

  boolean seesMarkers() {
    return tails.values().stream().anyMatch(tail -> tail.commit().connector().isEmpty());
  }

  List<Tails.Tail> look() {
    Set<TopicPartition> partitions = new HashSet<>(partitionsBeside());
    topics.forEach(topic -> partitions.addAll(named(consumer.partitionsFor(topic, PATIENCE))));
    try {
      Map<TopicPartition, Long> now = consumer.endOffsets(partitions, PATIENCE);
      readLast(
          Maps.filterEntries(
              now, end -> end.getValue() != (long) ends.getOrDefault(end.getKey(), 0L)));
      ends = now;
    } catch (TopicAuthorizationException e) {
      // A login may see topics that it may not read.
      Set<String> closed = e.unauthorizedTopics();
      beside =
          beside.stream()
              .filter(each -> !closed.contains(each.topic()))
              .collect(Collectors.toSet());
      forbidden.addAll(closed);
      throw e;
    }
    return List.copyOf(tails.values());
  }

  private Set<TopicPartition> partitionsBeside() {
    if (!canHide() && System.nanoTime() - listedAt >= LISTING_GAP.toNanos()) {
      beside =
          consumer.listTopics(PATIENCE).entrySet().stream()
              .filter(topic -> isBeside.test(topic.getKey()) && !forbidden.contains(topic.getKey()))
              .flatMap(topic -> named(topic.getValue()).stream())
              .collect(Collectors.toSet());
      listedAt = System.nanoTime();
    }
    return beside;
  }

  private static List<TopicPartition> named(List<PartitionInfo> partitions) {
    return partitions.stream()
        .map(each -> new TopicPartition(each.topic(), each.partition()))
        .toList();
  }

  private void readLast(Map<TopicPartition, Long> moved) {
    if (moved.isEmpty()) {
      return;
    }
    long now = System.nanoTime();
    Map<TopicPartition, Long> oldest = consumer.beginningOffsets(moved.keySet(), PATIENCE);
    consumer.assign(moved.keySet());
    moved.forEach((partition, end) ->
        consumer.seek(partition, Math.max(oldest.getOrDefault(partition, 0L), end - LAST_RECORDS)));
    Map<TopicPartition, Long> left = new HashMap<>(moved);
    while (true) {
      left.entrySet().removeIf(end -> consumer.position(end.getKey(), PATIENCE) >= end.getValue());
      if (left.isEmpty()) {
        consumer.assign(Set.of());
        return;
      }
      if (System.nanoTime() - now > PATIENCE.toNanos()) {
        throw new TimeoutException("the last records of " + left.keySet() + " do not come");
      }
      consumer.assign(left.keySet());
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(20))) {
        TopicPartition partition = new TopicPartition(record.topic(), record.partition());
        Commit commit =
            record.offset() < left.getOrDefault(partition, 0L) ? commits.apply(record) : null;
        if (commit != null) {
          tails.put(partition, new Tails.Tail(commit, now, canHide()));
        }
      }
    }
  }

  /** As of the last look. */
  Map<TopicPartition, Long> ends() {
    return ends;
  }

  /** A source commits an offset only once all before it is staged. */
  Map<TopicPartition, Long> committed() {
    consumer
        .committed(ends.keySet(), PATIENCE)
        .forEach((partition, at) -> {
          if (at == null) {
            staged.remove(partition);
          } else if (requireNonNull(isOwn).test(at)) {
            staged.put(partition, at.offset());
          }
        });
    return Map.copyOf(staged);
  }

  @Override
  public void close() {
    Task.despiteInterrupt(() -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
  }
}
