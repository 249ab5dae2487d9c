package io.freshet.testbed.faults;

import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An entry of a history. Times are nanoseconds since the run began. */
sealed interface Event {
  /** Taken before the request left. */
  long start();

  /** Taken after its answer, or the lack of one, was known. */
  long end();

  /**
   * @param version 0 if it names none
   * @param value on a conflict, the register's
   */
  record Answer(String outcome, long version, long value) {
    /** The request failed as a whole, and may have landed. */
    static final Answer NONE = new Answer("none", 0, 0);

    boolean isApplied() {
      return outcome.equals("applied");
    }

    boolean needsResend() {
      return equals(NONE) || outcome.equals("throttled") || outcome.equals("unavailable");
    }

    boolean isAcknowledgement() {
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
    void forEach(BiConsumer<Change, Answer> action) {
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
    boolean isAnswered() {
      return status == 200 || (status == 404 && !question.isSearch());
    }

    JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    /** The records or rows that an answered read returned. */
    List<Shown> shown(JsonNode json) {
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
  record Act(long start, long end, String what, List<Integer> nodes) implements Event {}

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.3f s", nanos / 1e9);
  }
}
