package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Finds out in the background how far all partitions have the database's changes, though they are
 * quiet. Kafka Connect commits an offset only once the brokers have every event before it. The
 * consumer's thread uses it.
 */
final class SentByConnect {
  private static final long GAP_NANOS = Duration.ofSeconds(2).toNanos();

  /** The topics held every change up to a time of the database's, at a {@link System#nanoTime}. */
  private record Answer(long millis, long atNanos) {}

  private final KafkaSource source;
  private final Secrets secrets;
  private Future<Answer> answer =
      CompletableFuture.completedFuture(new Answer(0, System.nanoTime()));

  SentByConnect(KafkaSource source, Secrets secrets) {
    this.source = source;
    this.secrets = secrets;
  }

  /**
   * A time of the database's up to which every change has been read; 0 if none is known yet.
   *
   * @param wantedMillis the time to ask about next
   * @param readUpToNanos all that the topics held at this time has been read
   */
  long reached(long wantedMillis, long readUpToNanos) throws InterruptedException {
    ConnectCheck connect = source.connectCheck;
    Answer last = connect != null && answer.isDone() ? Task.await(answer) : null;
    if (connect == null
        || last == null
        || readUpToNanos - last.atNanos() < (last.millis() == 0 ? GAP_NANOS : 0)) {
      return 0;
    }
    answer =
        Task.inBackground(() ->
            new Answer(hasCommitted(connect, wantedMillis) ? wantedMillis : 0, System.nanoTime()));
    return last.millis();
  }

  private boolean hasCommitted(ConnectCheck connect, long millis) {
    Snapshot.Marker time =
        new Snapshot.Marker(new Change.Place(0, 0, millis, 0), 0, 0, true, 0, null);
    try {
      for (String topic : source.topics) {
        if (!connect.hasCommitted(secrets, new Snapshot(topic, time, time, 0))) {
          return false;
        }
      }
      return true;
    } catch (IOException | InvalidInputException _) {
      // A later change in the partition ends the wait too.
      return false;
    }
  }
}
