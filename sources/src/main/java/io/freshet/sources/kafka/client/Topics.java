package io.freshet.sources.kafka.client;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.freshet.sources.kafka.position.Bookmark;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import tools.jackson.databind.JsonNode;

/**
 * A source's topics as one reader found them. It watches for what a consumer passes in silence:
 * brokers that are gone, a topic that is missing or has grown, and one that was deleted and created
 * again, in which the old offsets mean nothing.
 */
public final class Topics implements AutoCloseable {
  private static final long CHECK_GAP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int CHECK_PATIENCE_MILLIS = 2000;
  private static final Duration USUAL_TOMBSTONE_LIFE = Duration.ofDays(1);

  /** A topic's life, how many partitions it has, and which of them have no leader. */
  private record Shape(String life, int partitions, Set<Integer> offline) {
    static final Shape MISSING = new Shape("", 0, Set.of());

    static Shape of(TopicDescription topic) {
      return new Shape(
          Bookmark.LIFE + topic.topicId(),
          topic.partitions().size(),
          topic.partitions().stream()
              .filter(each -> each.leader() == null || each.leader().isEmpty())
              .map(TopicPartitionInfo::partition)
              .collect(Collectors.toSet()));
    }

    /** A reader waits for a leader that goes, but has not started a partition that had none. */
    boolean outdates(Shape known) {
      return !life.equals(known.life)
          || partitions != known.partitions
          || !offline.containsAll(known.offline);
    }
  }

  private final Admin admin;
  private final List<String> names;
  private final Activity activity;
  private final Supplier<Map<String, Shape>> shapes = Suppliers.memoize(this::fetchShapes);
  private final Supplier<Map<String, Config>> settings =
      Suppliers.memoizeWithExpiration(this::fetchSettings, Duration.ofMinutes(1));
  private final Set<TopicPartition> transactional = new HashSet<>();
  private final Map<TopicPartition, Long> producersAskedAt = new HashMap<>();
  private long checkedAt = System.nanoTime();
  private volatile boolean changed;

  public Topics(Admin admin, List<String> names, Activity activity) {
    this.admin = admin;
    this.names = names;
    this.activity = activity;
  }

  /** Goes with each committed offset, and names the life of the topic that this reader began in. */
  public String life(String topic) {
    return requireNonNull(shapes.get().get(topic)).life();
  }

  /** Whether the source names the topic, and the brokers do not show it. */
  public boolean isMissing(String topic) {
    return Shape.MISSING.equals(shapes.get().get(topic));
  }

  public boolean isOffline(TopicPartition partition) {
    return requireNonNull(shapes.get().get(partition.topic()))
        .offline()
        .contains(partition.partition());
  }

  public List<TopicPartition> partitions() {
    return shapes.get().entrySet().stream()
        .flatMap(topic ->
            IntStream.range(0, topic.getValue().partitions())
                .mapToObj(partition -> new TopicPartition(topic.getKey(), partition)))
        .toList();
  }

  /** Whether a transaction's marker, which takes one offset, may be in the partition. */
  public boolean hasTransactions(TopicPartition partition) {
    Long askedAt = producersAskedAt.get(partition);
    if (!transactional.contains(partition)
        && (askedAt == null || System.nanoTime() - askedAt > CHECK_GAP_NANOS)) {
      producersAskedAt.put(partition, System.nanoTime());
      if (hasTransactionalProducer(partition)) {
        transactional.add(partition);
      }
    }
    return transactional.contains(partition);
  }

  /** A broker before 2.8 cannot say. Every hole is then taken for compaction's, which is safe. */
  private boolean hasTransactionalProducer(TopicPartition partition) {
    try {
      return await(admin.describeProducers(List.of(partition)).partitionResult(partition))
          .activeProducers()
          .stream()
          .anyMatch(producer -> producer.coordinatorEpoch().orElse(-1) >= 0);
    } catch (UnsupportedVersionException e) {
      return false;
    }
  }

  /** The partitions of some topics, by the streams that their events' places name. */
  public Map<Long, TopicPartition> streams(Predicate<String> which) {
    Map<Long, TopicPartition> streams = new HashMap<>();
    partitions().stream()
        .filter(partition -> which.test(partition.topic()))
        .forEach(partition ->
            streams.put(
                Bookmark.streamOf(life(partition.topic()), partition.partition()), partition));
    return streams;
  }

  /**
   * A group's offsets. A consumer that fetched them itself would adopt their leader epochs, and
   * after one from an earlier life of the topic it would take every leader of this life for
   * outdated.
   *
   * @return empty if the group's coordinator does not answer
   */
  public Optional<Map<TopicPartition, OffsetAndMetadata>> committed(String group) {
    var patience =
        new ListConsumerGroupOffsetsOptions()
            .timeoutMs((int) KafkaClients.BROKER_PATIENCE.toMillis());
    try {
      return Optional.of(
          await(admin.listConsumerGroupOffsets(group, patience).partitionsToOffsetAndMetadata()));
    } catch (TimeoutException e) {
      return Optional.empty();
    }
  }

  /** Whether the partition no longer starts with its first event. */
  public boolean hasDropped(TopicPartition partition) {
    return await(
                admin
                    .listOffsets(Map.of(partition, OffsetSpec.earliest()))
                    .partitionResult(partition))
            .offset()
        > 0;
  }

  /**
   * The epoch, as places count it, of the partition's first event from this time on; 0 if unknown.
   */
  public int epochSince(TopicPartition partition, long millis) {
    Optional<Integer> epoch = Optional.empty();
    for (OffsetSpec which :
        List.of(OffsetSpec.latest(), OffsetSpec.forTimestamp(Math.max(0, millis)))) {
      var found = await(admin.listOffsets(Map.of(partition, which)).partitionResult(partition));
      epoch = found.offset() < 0 ? epoch : found.leaderEpoch();
    }
    return epoch.orElse(-1) + 1;
  }

  public boolean isCompacted(String topic) {
    return settings.get().containsKey(topic) && tombstoneMillis(topic) != Long.MAX_VALUE;
  }

  /** How long compaction spares a tombstone; for ever in a topic that is not compacted. */
  public long tombstoneMillis(String topic) {
    Config config = settings.get().get(topic);
    if (config == null) {
      return USUAL_TOMBSTONE_LIFE.toMillis();
    }
    return config.get(CLEANUP_POLICY_CONFIG).value().contains(CLEANUP_POLICY_COMPACT)
        ? Long.parseLong(config.get(DELETE_RETENTION_MS_CONFIG).value())
        : Long.MAX_VALUE;
  }

  /** Whether every topic is known to keep the last event of each key, however old. */
  public boolean keepEveryKey() {
    return names.stream()
        .map(settings.get()::get)
        .allMatch(config ->
            config != null
                && config.get(CLEANUP_POLICY_CONFIG).value().equals(CLEANUP_POLICY_COMPACT));
  }

  /** Leaves out the topics whose settings the user may not read. */
  private Map<String, Config> fetchSettings() {
    Map<String, Config> found = new HashMap<>();
    DescribeConfigsOptions patience =
        new DescribeConfigsOptions().timeoutMs((int) KafkaClients.BROKER_PATIENCE.toMillis());
    for (String name : names) {
      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
      try {
        found.put(name, await(admin.describeConfigs(List.of(topic), patience).all()).get(topic));
      } catch (AuthorizationException | UnknownTopicOrPartitionException e) {
        // Its tombstones are taken to last as long as usual, and it is never swept.
      }
    }
    return found;
  }

  /** Starts a check now and then, and says whether one has found that it takes a new reader. */
  public boolean haveChanged() {
    if (System.nanoTime() - checkedAt > CHECK_GAP_NANOS) {
      checkedAt = System.nanoTime();
      Map<String, Shape> known = shapes.get();
      describe(names, CHECK_PATIENCE_MILLIS)
          .forEach((topic, answer) ->
              answer.whenComplete((found, failure) -> {
                if (failure != null) {
                  activity.problem(explain(topic, failure));
                }
                if ((failure == null || isAbsence(failure))
                    && (failure == null ? Shape.of(found) : Shape.MISSING)
                        .outdates(requireNonNull(known.get(topic)))) {
                  changed = true;
                }
              }));
    }
    return changed;
  }

  /** Checks at once. */
  public boolean haveChangedNow() {
    Map<String, Shape> known = shapes.get();
    if (fetchShapes().entrySet().stream()
        .anyMatch(now -> now.getValue().outdates(requireNonNull(known.get(now.getKey()))))) {
      changed = true;
    }
    return changed;
  }

  /** One topic that cannot be had must not stop the others. */
  private Map<String, Shape> fetchShapes() {
    Map<String, Shape> found = new HashMap<>();
    describe(names, (int) KafkaClients.BROKER_PATIENCE.toMillis())
        .forEach((topic, answer) -> {
          try {
            found.put(topic, Shape.of(await(answer)));
          } catch (InterruptException e) {
            throw e;
          } catch (KafkaException e) {
            if (!isAbsence(e)) {
              throw new KafkaException(explain(topic, e));
            }
            activity.problem(explain(topic, e));
            found.put(topic, Shape.MISSING);
          }
        });
    return found;
  }

  public static boolean isAbsence(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof UnknownTopicOrPartitionException
        || cause instanceof TopicAuthorizationException;
  }

  private static <T> T await(KafkaFuture<T> answer) {
    try {
      return Task.await(answer);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private Map<String, KafkaFuture<TopicDescription>> describe(
      List<String> topics, int patienceMillis) {
    return admin
        .describeTopics(topics, new DescribeTopicsOptions().timeoutMs(patienceMillis))
        .topicNameValues();
  }

  private static String explain(String topic, Throwable failure) {
    return switch (Throwables.getRootCause(failure)) {
      case UnknownTopicOrPartitionException _ -> "there is no topic " + topic;
      case TimeoutException _ -> "the brokers do not answer";
      default -> KafkaClients.explain(failure);
    };
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** The topics that a source's entry names. */
  public static List<String> namedIn(JsonNode settings) {
    JsonNode named = settings.path("topic");
    return Stream.concat(Stream.of(named), named.valueStream())
        .filter(JsonNode::isString)
        .map(JsonNode::stringValue)
        .distinct()
        .toList();
  }
}
