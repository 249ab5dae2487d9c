package io.freshet.sources.kafka.sweep;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Proof;
import io.freshet.model.json.Json;
import io.freshet.sources.kafka.decode.KafkaEvent;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The changes that a source has missed. Each loss leaves a dead letter, and while there is one the
 * source does not claim to be running. Any thread may call.
 */
public final class Gaps {
  public static final String DROPPED = "the broker no longer has the events from here on";

  static final String PREFIX = Letter.MISSED;

  static final int PAGE = 500;

  /** Begins the cause of a loss that may lie between events that the brokers still have. */
  static final String AMID = "amid:";

  private static final Duration WATCH_GAP = Duration.ofMillis(500);

  private record Gap(String position, JsonNode content, Change.@Nullable Place inStream)
      implements Event {
    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  private final Context context;
  private final Activity activity;
  private final int group;

  /** A question's gap comes before its letter, and must not look answered between the two. */
  private final Lock reporting = new ReentrantLock();

  private long reports;
  private Activity.@Nullable State state = new Activity.State("starting", "");

  public Gaps(Context context, Activity activity, int group) {
    this.context = context;
    this.activity = activity;
    this.group = group;
  }

  /** Opens a gap, and returns once that and its letter are durable. */
  public void report(TopicPartition partition, long offset, String cause)
      throws InterruptedException {
    open("", partition, offset, cause);
  }

  /** The same for a loss that the partition's oldest offset does not show. */
  public void reportAmid(TopicPartition partition, long offset, String cause)
      throws InterruptedException {
    open(AMID, partition, offset, cause);
  }

  private void open(String where, TopicPartition partition, long offset, String cause)
      throws InterruptedException {
    String position = KafkaEvent.position(partition.topic(), partition.partition(), offset);
    String reason = cause + ", so changes may have been missed";
    // A topic that is created again can lose other events at the same position.
    context
        .gaps()
        .open(
            Doubt.LOSS,
            activity.name(),
            group,
            where + position + " " + UUID.randomUUID(),
            "at " + position + " " + reason);
    report(position, reason + Letter.NOTICE);
  }

  /** Those events were in force once, so only what the new configuration adds is missing. */
  public void reportUnfilled(TopicPartition partition, long offset) throws InterruptedException {
    String position = KafkaEvent.position(partition.topic(), partition.partition(), offset);
    String reason =
        "the configuration has changed, and the events to read again are gone, so changes may have been missed";
    context.gaps().open(Doubt.UNFILLED, activity.name(), group, position, reason);
    report(position, reason + Letter.NOTICE);
  }

  static boolean isNotice(Letter letter) {
    return letter.reason().contains(Letter.NOTICE);
  }

  void report(String name, String reason) throws InterruptedException {
    report(new Gap(PREFIX + name, Json.MAPPER.createObjectNode(), null), reason);
  }

  /** Reports an event whose effect is not known in full. */
  void report(Event event, String reason) throws InterruptedException {
    report(event.position(), event, reason);
  }

  void report(String name, Event event, String reason) throws InterruptedException {
    report(new Gap(PREFIX + name, event.content(), event.inStream()), reason);
  }

  private void report(Gap gap, String reason) throws InterruptedException {
    reporting.lockInterruptibly();
    try {
      if (!reason.contains(Letter.NOTICE)) {
        openQuestion(Doubts.describe(gap.position(), reason));
      }
      Sink sink = new Sink(context, Origin.live(activity.name()), activity);
      sink.reject(gap, new Rejection(null, group, null, reason));
      sink.flush();
    } finally {
      reporting.unlock();
    }
    noteReport(gap.position(), reason);
  }

  /** Has replies name the source for an event whose letter is durable, and names no item. */
  public void noteUnnamed(Reading reading) throws InterruptedException {
    String position = reading.event().position();
    String reason = requireNonNull(reading.rejection()).reason();
    reporting.lockInterruptibly();
    try {
      openQuestion(Doubts.describe(position, reason));
    } finally {
      reporting.unlock();
    }
    noteReport(position, reason);
  }

  private synchronized void noteReport(String position, String reason) {
    reports++;
    state = paused(position, reason);
  }

  /** What the source shows in place of its own state; null if it is known to have no gap. */
  public synchronized Activity.@Nullable State state() {
    return state;
  }

  /** Follows the letters, which any node may discard. */
  public void watch() throws InterruptedException {
    DeadLetters letters = new DeadLetters(context, activity);
    while (true) {
      long before = reports();
      if (state() != null) {
        List<Letter> first = Doubts.letters(letters);
        List<Letter> notices = first.stream().filter(Gaps::isNotice).toList();
        if (!notices.isEmpty()
            && context.gaps().ofSource(activity.name()).stream()
                .noneMatch(
                    gap -> gap.kind().isEndedBy(Proof.RELOAD) && gap.kind().namesItsSource())) {
          letters.remove(notices);
        } else if (reporting.tryLock()) {
          try {
            boolean isAsking = followQuestions(letters);
            if (!isAsking || !first.isEmpty()) {
              note(first, before);
            }
          } finally {
            reporting.unlock();
          }
        }
      }
      Thread.sleep(WATCH_GAP);
    }
  }

  /**
   * The store has a gap while a letter asks, so that the source's removal answers nothing. It says
   * whether one does.
   */
  private boolean followQuestions(DeadLetters letters) throws InterruptedException {
    var seen = context.gaps().of(activity.name(), Doubt.QUESTION);
    String question = Doubts.first(context, activity.name(), letters);
    if (question == null && !seen.isEmpty() && Sweeper.hasChores(letters)) {
      // A replay has found the event in question to be a truncation, or a delete without an id.
      return true;
    }
    if (question != null && seen.isEmpty()) {
      openQuestion(question);
    }
    for (var gap : seen) {
      if (question == null) {
        context.gaps().end(Proof.OPERATORS_WORD, gap.group(), seen);
      } else {
        context.gaps().explain(gap, question);
      }
    }
    return question != null;
  }

  /** Release 0.5.0 would not end it with the answer. */
  private void openQuestion(String question) throws InterruptedException {
    if (context.isSince06()) {
      context.gaps().open(Doubt.QUESTION, activity.name(), group, "", question);
    }
  }

  private synchronized long reports() {
    return reports;
  }

  private synchronized void note(List<Letter> first, long reportsBefore) {
    if (reports == reportsBefore) {
      state =
          first.isEmpty() ? null : paused(first.getFirst().position(), first.getFirst().reason());
    }
  }

  private static Activity.State paused(String position, String reason) {
    return new Activity.State(
        "paused", "new events are read, but " + Doubts.describe(position, reason));
  }
}
