package io.freshet.sources.kafka.watch;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.kafka.sweep.Questions.Approval;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds out in the background how far all partitions have the database's changes, though they are
 * quiet. Kafka Connect commits an offset only once the brokers have every event before it. A quiet
 * database moves no offset, which leaves a running connector's silence, and an operator's word.
 *
 * <p>It lasts for one wait. The consumer's thread uses it.
 */
public final class SentByConnect {
  private static final long GAP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long SILENCE_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * @param millis the topics held every change up to this time of the database's; 0 if unknown
   * @param isSilent whether Debezium has long been running without a change of any table
   * @param atNanos when that was so, as a {@link System#nanoTime}
   */
  public record Answer(long millis, boolean isSilent, long atNanos) {
    static final Answer NONE = new Answer(0, false, 0);
  }

  private final KafkaSettings source;
  private final Context context;
  private final Secrets secrets;
  private @Nullable Future<Answer> answer;
  private long askedAt = System.nanoTime();
  private long heardAt = askedAt;
  private boolean hasAsked;

  /** Where the connector's topics have ended since {@link #movedAt}. Each question uses both. */
  private Map<TopicPartition, Long> ends = Map.of();

  private long movedAt;

  public SentByConnect(KafkaSettings source, Context context, Secrets secrets) {
    this.source = source;
    this.context = context;
    this.secrets = secrets;
  }

  /** Takes an operator's word that Debezium has sent everything, if a reader waits for that. */
  public static boolean vouch(Context context, String source) throws InterruptedException {
    Stored<Approval> word = wordOn(context, source);
    return word.get() != null && word.update(_ -> Approval.GIVEN) == Approval.GIVEN;
  }

  /** A yes counts only for the wait that it was given in. */
  public static void forgetQuestion(Context context, String source) throws InterruptedException {
    Stored<Approval> word = wordOn(context, source);
    if (word.get() != null) {
      word.delete();
    }
  }

  private static Stored<Approval> wordOn(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/waiting-changes/" + source, Approval.class);
  }

  public void noteEvents() {
    heardAt = System.nanoTime();
  }

  /**
   * What has been found since the last call, once the events that it speaks of have been read.
   *
   * @param wantedMillis the time to ask about next
   * @param readUpToNanos all that the topics held at this time has been read
   */
  public Answer next(long wantedMillis, long readUpToNanos) throws InterruptedException {
    long now = System.nanoTime();
    if (answer == null && now - askedAt >= GAP_NANOS) {
      askedAt = now;
      hasAsked = true;
      answer = Task.inBackground(() -> ask(wantedMillis));
    }
    Answer last = answer != null && answer.isDone() ? Task.await(answer) : null;
    if (last == null || readUpToNanos - last.atNanos() < 0) {
      return Answer.NONE;
    }
    answer = null;
    return last.isSilent() && now - heardAt < SILENCE_NANOS ? Answer.NONE : last;
  }

  /** Call it once nothing waits. Says whether it is over, which a question under way prevents. */
  public boolean end() throws InterruptedException {
    boolean isOver = answer == null || answer.isDone();
    if (isOver && hasAsked) {
      forgetQuestion(context, source.name);
    }
    return isOver;
  }

  private Answer ask(long millis) throws InterruptedException {
    Stored<Approval> word = wordOn(context, source.name);
    if (word.update(old -> old == null ? Approval.WANTED : old) == Approval.GIVEN) {
      word.delete();
      return new Answer(millis, false, System.nanoTime());
    }
    Map<TopicPartition, Long> before = ends;
    ends = Map.of();
    ConnectCheck connect = source.connectCheck;
    try {
      if (connect != null && hasCommitted(connect, millis)) {
        return new Answer(millis, false, System.nanoTime());
      }
      ends = connect == null ? ends : endsOf(connect.topicsBeside(secrets, source.topics));
    } catch (IOException | InvalidInputException | KafkaException _) {
      // An outage is no silence.
    }
    long now = System.nanoTime();
    movedAt = ends.isEmpty() || !ends.equals(before) ? now : movedAt;
    return new Answer(0, now - movedAt >= SILENCE_NANOS, now);
  }

  private boolean hasCommitted(ConnectCheck connect, long millis) throws IOException {
    Snapshot.Marker time =
        new Snapshot.Marker(new Change.Place(0, 0, millis, 0), 0, 0, true, 0, null);
    for (String topic : source.topics) {
      if (!new Snapshot(topic, time, time, 0).isCommittedBy(connect, secrets)) {
        return false;
      }
    }
    return true;
  }

  private Map<TopicPartition, Long> endsOf(List<String> topics) {
    try (KafkaConsumer<byte[], byte[]> brokers = source.clients.connectAlone(secrets, Map.of())) {
      return brokers.endOffsets(
          topics.stream()
              .flatMap(topic -> brokers.partitionsFor(topic).stream())
              .map(each -> new TopicPartition(each.topic(), each.partition()))
              .toList());
    }
  }
}
