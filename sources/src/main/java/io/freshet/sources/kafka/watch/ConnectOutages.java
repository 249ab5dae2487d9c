package io.freshet.sources.kafka.watch;

import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Task;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * A topic's silence shows that a transaction is over only while Debezium runs. So this asks Kafka
 * Connect in the background, and lets no silence count during an outage, or until the connector has
 * had time to send its last transactions again. The consumer's thread uses it.
 */
public final class ConnectOutages {
  private static final long GAP_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RESENDING_NANOS = Duration.ofSeconds(30).toNanos();

  /** A connector may be gone for good, and a delete must drop its item's values all the same. */
  private static final long LONGEST_NANOS = Duration.ofMinutes(10).toNanos();

  private final KafkaSettings source;
  private final Secrets secrets;
  private Future<Boolean> runs = CompletableFuture.completedFuture(true);
  private long askedAt = System.nanoTime();
  private long failedAt = askedAt - RESENDING_NANOS;
  private long steadyAt = askedAt;

  public ConnectOutages(KafkaSettings source, Secrets secrets) {
    this.source = source;
    this.secrets = secrets;
  }

  /**
   * The {@link System#nanoTime} up to which silence counts, if the topics are read up to this one.
   */
  public long silenceUpTo(long readUpToNanos) throws InterruptedException {
    ConnectCheck connect = source.connectCheck;
    if (connect == null || !connect.hasSeenWritersRun()) {
      return readUpToNanos;
    }
    if (runs.isDone()) {
      if (!Task.await(runs)) {
        failedAt = askedAt;
      } else if (askedAt - failedAt >= RESENDING_NANOS) {
        steadyAt = askedAt;
      }
      if (System.nanoTime() - askedAt >= GAP_NANOS) {
        askedAt = System.nanoTime();
        runs = Task.inBackground(() -> connect.doWritersRun(secrets));
      }
    }
    return readUpToNanos - Math.clamp(readUpToNanos - steadyAt, 0, LONGEST_NANOS);
  }
}
