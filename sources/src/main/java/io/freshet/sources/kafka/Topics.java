package io.freshet.sources.kafka;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Watches a source's topics for what a consumer passes in silence: brokers that are gone, a missing
 * topic, and one that was deleted and created again, in which the old offsets mean nothing.
 */
final class Topics implements AutoCloseable {
  private static final long CHECK_GAP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int CHECK_PATIENCE_MILLIS = 2000;
  private static final Duration USUAL_TOMBSTONE_LIFE = Duration.ofDays(1);
  private static final String STAMP = "freshet-topic:";

  private final Admin admin;
  private final List<String> names;
  private final Activity activity;
  private final Map<String, String> stamps = new ConcurrentHashMap<>();
  private final Supplier<Map<String, Config>> settings =
      Suppliers.memoizeWithExpiration(this::fetchSettings, Duration.ofMinutes(1));
  private long checkedAt = System.nanoTime();
  private volatile boolean replaced;

  Topics(Admin admin, List<String> names, Activity activity) {
    this.admin = admin;
    this.names = names;
    this.activity = activity;
  }

  /** Goes with each committed offset, and names the life of the topic that this reader began in. */
  String stamp(String topic) {
    return stamps.computeIfAbsent(topic, this::fetchStamp);
  }

  /** Whether an offset with this metadata belongs to another life of the topic. */
  boolean isForeign(String topic, String metadata) {
    return metadata.startsWith(STAMP) && !Bookmark.parse(metadata).life().equals(stamp(topic));
  }

  /**
   * A group's offsets. A consumer that fetched them itself would adopt their leader epochs, and
   * after one from an earlier life of the topic it would take every leader of this life for
   * outdated.
   */
  Map<TopicPartition, OffsetAndMetadata> committed(String group) {
    try {
      return Task.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /** How long compaction spares a tombstone; for ever in a topic that is not compacted. */
  long tombstoneMillis(String topic) {
    Config config = settings.get().get(topic);
    if (config == null) {
      return USUAL_TOMBSTONE_LIFE.toMillis();
    }
    return config.get(CLEANUP_POLICY_CONFIG).value().contains(CLEANUP_POLICY_COMPACT)
        ? Long.parseLong(config.get(DELETE_RETENTION_MS_CONFIG).value())
        : Long.MAX_VALUE;
  }

  /** Whether every topic is known to keep the last event of each key, however old. */
  boolean keepEveryKey() {
    return names.stream()
        .map(settings.get()::get)
        .allMatch(config ->
            config != null
                && config.get(CLEANUP_POLICY_CONFIG).value().equals(CLEANUP_POLICY_COMPACT));
  }

  /** Leaves out the topics whose settings the user may not read. */
  private Map<String, Config> fetchSettings() {
    Map<String, Config> found = new HashMap<>();
    for (String name : names) {
      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
      try {
        found.put(name, Task.await(admin.describeConfigs(List.of(topic)).all()).get(topic));
      } catch (AuthorizationException e) {
        // Its tombstones are taken to last as long as usual, and it is never swept.
      } catch (InterruptedException e) {
        throw new InterruptException(e);
      }
    }
    return found;
  }

  /** Starts a check now and then, and says whether one has found a topic replaced. */
  boolean isAnyReplaced() {
    if (System.nanoTime() - checkedAt > CHECK_GAP_NANOS) {
      checkedAt = System.nanoTime();
      describe(names, CHECK_PATIENCE_MILLIS)
          .forEach((topic, answer) ->
              answer.whenComplete((found, failure) -> {
                if (failure != null) {
                  activity.problem(explain(topic, failure));
                } else if (!stamps.getOrDefault(topic, stampOf(found)).equals(stampOf(found))) {
                  replaced = true;
                }
              }));
    }
    return replaced;
  }

  /** Checks one topic at once. */
  boolean isReplacedNow(String topic) {
    if (!stamp(topic).equals(fetchStamp(topic))) {
      replaced = true;
    }
    return replaced;
  }

  private String fetchStamp(String topic) {
    try {
      return stampOf(
          requireNonNull(
                  describe(List.of(topic), (int) KafkaSource.BROKER_PATIENCE.toMillis()).get(topic))
              .get());
    } catch (ExecutionException e) {
      throw new KafkaException(explain(topic, e));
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

  private static String stampOf(TopicDescription topic) {
    return STAMP + topic.topicId();
  }

  private static String explain(String topic, Throwable failure) {
    return switch (Throwables.getRootCause(failure)) {
      case UnknownTopicOrPartitionException _ -> "there is no topic " + topic;
      case TimeoutException _ -> "the brokers do not answer";
      default -> KafkaSource.explain(failure);
    };
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
