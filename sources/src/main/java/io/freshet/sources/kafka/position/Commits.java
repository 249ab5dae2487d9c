package io.freshet.sources.kafka.position;

import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on the offsets whose events are durable, to the checkpoint and to the consumer group. The
 * broker refuses a commit while the group has members, which only costs a longer replay. The
 * consumer's thread uses it.
 */
public final class Commits {
  private static final Logger LOG = LoggerFactory.getLogger(Commits.class);
  private static final Duration GAP = Duration.ofMillis(250);
  private static final Duration RETRY = Duration.ofSeconds(5);

  /** The broker lets the offsets of a group without members expire, unless they come again. */
  private static final Duration RENEWAL = Duration.ofMinutes(1);

  private final KafkaConsumer<?, ?> consumer;
  private final Checkpoint checkpoint;

  /** The offsets to pass on next, once {@code staged} has completed. */
  private Map<TopicPartition, OffsetAndMetadata> reached;

  private Future<?> staged = CompletableFuture.completedFuture(true);
  private List<String> committed = List.of();
  private boolean wasRefused;
  private long committedAt = System.nanoTime();
  private long passedAt = System.nanoTime() - GAP.toNanos();

  public Commits(
      KafkaConsumer<?, ?> consumer,
      Checkpoint checkpoint,
      Map<TopicPartition, OffsetAndMetadata> starts) {
    this.consumer = consumer;
    this.checkpoint = checkpoint;
    reached = starts;
  }

  /**
   * @param allRead completes once every event before the offsets is durable
   */
  public void passOnNowAndThen(
      Future<?> allRead, Supplier<Map<TopicPartition, OffsetAndMetadata>> offsets)
      throws InterruptedException {
    if (staged.isDone() && hasPassed(GAP, passedAt)) {
      Task.await(staged);
      checkpoint.advance(reached);
      commit();
      passedAt = System.nanoTime();
      reached = offsets.get();
      staged = allRead;
    }
    checkpoint.saveNowAndThen();
  }

  private void commit() {
    List<String> places = Checkpoint.places(reached);
    boolean isDue =
        wasRefused
            ? hasPassed(RETRY, committedAt)
            : !places.equals(committed) || hasPassed(RENEWAL, committedAt);
    if (isDue && !reached.isEmpty()) {
      committed = places;
      committedAt = System.nanoTime();
      consumer.commitAsync(reached, (_, failure) -> note(failure));
    }
  }

  private void note(@Nullable Exception failure) {
    if (failure != null && !wasRefused) {
      LOG.warn(
          "the consumer group did not take the offsets, so a restart reads on from the cluster's own copy: {}",
          failure.getMessage());
    }
    wasRefused = failure != null;
  }

  private static boolean hasPassed(Duration time, long sinceNanos) {
    return System.nanoTime() - sinceNanos >= time.toNanos();
  }
}
