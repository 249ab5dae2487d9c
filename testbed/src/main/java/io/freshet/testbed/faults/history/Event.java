package io.freshet.testbed.faults.history;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An entry of a history. Times are nanoseconds since the run began. */
public sealed interface Event {
  /** Taken before the request left. */
  long start();

  /** Taken after its answer, or the lack of one, was known. */
  long end();

  /**
   * @param version 0 if it names none
   * @param value on a conflict, the register's
   * @param shard the one that its token names; empty if it has none
   */
  record Answer(String outcome, long version, long value, String shard) {
    /** The request failed as a whole, and may have landed. */
    public static final Answer NONE = new Answer("none", 0, 0);

    /** PostgreSQL or Kafka has it, and a connector is still to bring it. */
    public static final Answer COMMITTED = new Answer("committed", 0, 0);

    /** An import has ended well. It does not tell each row's outcome. */
    public static final Answer IMPORTED = new Answer("imported", 0, 0);

    public Answer(String outcome, long version, long value) {
      this(outcome, version, value, "");
    }

    public boolean isApplied() {
      return outcome.equals("applied");
    }

    public boolean needsResend() {
      return equals(NONE) || outcome.equals("throttled") || outcome.equals("unavailable");
    }

    public boolean isAcknowledgement() {
      return !needsResend() && !outcome.equals("invalid");
    }
  }

  /**
   * One request. A resend is another.
   *
   * @param trouble the first reason that the answer gave, or nothing
   */
  record Write(
      int node, long start, long end, List<Change> changes, List<Answer> answers, String trouble)
      implements Event {
    public static final int ANY_NODE = -1;

    public void forEach(BiConsumer<Change, Answer> action) {
      for (int i = 0; i < changes.size(); i++) {
        action.accept(changes.get(i), answers.get(i));
      }
    }
  }

  /**
   * @param status 0 if no answer came
   */
  record Read(int node, long start, long end, Question question, int status, String body)
      implements Event {
    public boolean isAnswered() {
      return status == 200 || (status == 404 && !question.isSearch());
    }

    public JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    /** The records or rows that an answered read returned. */
    public List<Shown> shown(JsonNode json) {
      if (question.isSearch()) {
        return json.path("hits").valueStream().map(Shown::of).toList();
      }
      return status == 200 ? List.of(Shown.of(json)) : List.of();
    }

    @Override
    public String toString() {
      return "%s through node %d (%s to %s)"
          .formatted(question, node, seconds(start), seconds(end));
    }
  }

  /** What the fault driver did, and to which nodes. */
  record Act(long start, long end, String what, List<Integer> nodes) implements Event {
    public static final String UPGRADE = "upgrade";
    public static final String RECOVER = "recover through";
    public static final String MOST_CLOCKS_AHEAD = "put ahead the clocks of";
  }

  /** All pages of one search. */
  record Walk(long start, long end, String search, List<Item> unchanged, List<Item> seen)
      implements Event {}

  /** Entries of the feed. */
  record Fed(long start, long end, Part part, List<JsonNode> entries) implements Event {
    public enum Part {
      /** The records of watched items on one page. */
      PAGE,
      /** Each item's last record, once the feed had no more. */
      LAST_RECORDS,
      LAST_NOTICES
    }
  }

  record Backup(long start, long end, boolean whole, String output) implements Event {}

  /**
   * The final pass over a cluster that was restored from the backup.
   *
   * @param resends of adds that the backup must hold
   */
  record Restored(long start, long end, List<Read> reads, List<Write> resends) implements Event {}

  /** The bad events that were sent, and the dead letters in the end. */
  record Letters(long start, long end, List<String> sent, List<String> kept) implements Event {}

  /** An API key was made or revoked. */
  record KeyChange(long start, long end, String key, boolean revoked) implements Event {}

  /**
   * @param beyondRole the path that was tried, if the key's role does not allow it
   */
  record KeyUse(int node, long start, long end, String key, @Nullable String beyondRole, int status)
      implements Event {}

  /**
   * A step of a {@link Script}, from its first request to its last answer.
   *
   * @param outcomes of its lines
   */
  record Step(long start, long end, String writer, long number, List<String> outcomes)
      implements Event {}

  /**
   * A query for ids that follow a {@link Script}.
   *
   * @param awaited the step whose token it waited for, or 0
   * @param last whether the cluster had settled
   */
  record Glimpse(
      int node, long start, long end, Map<String, String> shown, long awaited, boolean last)
      implements Event {}

  /**
   * @param hits each with its id and score
   * @param provisional whether the answer marked its scores so
   * @param last whether the cluster had settled
   */
  record Ranking(
      int node,
      long start,
      long end,
      String search,
      String cut,
      List<String> hits,
      boolean provisional,
      boolean last)
      implements Event {}

  /**
   * @param searchable whether the cut had reached its token by its end
   */
  record ReelStep(long start, long end, Reel reel, List<String> outcomes, boolean searchable)
      implements Event {}

  /**
   * A read of the {@link Reel}s.
   *
   * @param last whether the cluster had settled
   */
  record Look(
      int node, long start, long end, Request request, int status, String body, boolean last)
      implements Event {
    /**
     * @param id for the angles that ask about one reel
     */
    public record Request(Reader reader, Angle angle, String id, boolean withHidden) {
      public boolean isForbidden() {
        return angle == Angle.FEED
            ? !reader.mayReadFeed()
            : (withHidden && !reader.maySeeHidden())
                || (angle.namesDeal() && !reader.mayRead("deal", "rank"));
      }
    }

    public boolean isAnswered() {
      return status == 200 || (status == 404 && request.angle() == Angle.GET);
    }

    public JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    @Override
    public String toString() {
      return "%s through node %d (%s to %s)".formatted(request, node, seconds(start), seconds(end));
    }
  }

  /** An answer of {@code /es} over all collections, with hits and their buckets. */
  record Dashboard(int node, long start, long end, int status, String body) implements Event {}

  /**
   * A read of the {@link Programme}.
   *
   * @param elapsed since its tick 0, by a true clock at the read's end
   * @param only the item of a get; null for a search of all
   * @param open the items that were shown, in order
   */
  record WhatIsOn(
      int node,
      long start,
      long end,
      Duration elapsed,
      @Nullable Long only,
      List<Long> open,
      boolean lagging)
      implements Event {}

  /**
   * An erasure, from the delete until it was confirmed.
   *
   * @param files those that had an erased value afterwards
   * @param served the ids that a late write brought back, or freed of their creator's ban
   */
  record Erased(long start, long end, List<String> ids, List<String> files, List<String> served)
      implements Event {}

  /** Something that a final answer had settled, as it stood after a frozen node woke. */
  record Outlasted(long start, long end, String what, String expected, String found)
      implements Event {}

  /** A client met an error that no fault explains. */
  record Failure(long start, long end, String what) implements Event {}

  static <E extends Event> List<E> only(Class<E> kind, List<Event> events) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Whether a failure is one that a fault may cause. An internal error is not. */
  static boolean asksForRetry(int status) {
    return status == 0 || status == 408 || status == 429 || status == 503 || status == 504;
  }

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.3f s", nanos / 1e9);
  }
}
