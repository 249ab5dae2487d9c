package io.freshet.sources.kafka.sweep;

import com.fasterxml.jackson.annotation.JsonAlias;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.kafka.decode.ReadEvent;
import io.freshet.sources.kafka.snapshot.Snapshot;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;

/**
 * What a source's sweeps have left for an operator to decide. Each question is a dead letter. To
 * resume the source says yes to them all, and to discard one says no.
 */
public record Questions(Context context, Activity activity, Gaps gaps, String group) {
  /** Starts the name of a reload's question. */
  static final String RELOAD = "sweep-";

  static final String ON_RELOADS = Gaps.PREFIX + RELOAD;
  static final String ON_TRUNCATIONS = Gaps.PREFIX + Letter.TRUNCATION;
  private static final int MAX_OPEN = 100;

  /** Kept in the control group from the first question until the yes has been acted on. */
  public enum Approval {
    WANTED,
    /** 0.4.0 had two kinds of yes. */
    @JsonAlias("GIVEN_FOR_SWEEP")
    GIVEN
  }

  public static Stored<Approval> approval(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/sweep/" + source, Approval.class);
  }

  /** Takes an operator's yes to the questions that are open now. */
  public static void approve(Context context, String source) throws InterruptedException {
    approval(context, source)
        .update(now -> {
          if (now == null) {
            throw new InvalidInputException("source " + source + " is not waiting for a decision");
          }
          return Approval.GIVEN;
        });
  }

  static boolean isQuestion(Letter letter) {
    return letter.position().startsWith(ON_RELOADS) || letter.position().startsWith(ON_TRUNCATIONS);
  }

  void askAboutReload(String name, String doubt) throws InterruptedException {
    approval(context, activity.name()).update(_ -> Approval.WANTED);
    gaps.report(RELOAD + name, withChoices(doubt));
  }

  void askAboutTruncation(ReadEvent truncation) throws InterruptedException {
    approval(context, activity.name()).update(_ -> Approval.WANTED);
    gaps.report(
        truncation,
        withChoices(
            "the table was truncated. Values that are not known to be from before that were kept"));
  }

  private static String withChoices(String doubt) {
    return doubt + ". To withdraw them, resume the source. To keep them, discard this letter";
  }

  /** Before 0.4.0 a question had no prefix, so it neither marked replies nor held up a restore. */
  void renewOldOne() throws InterruptedException {
    DeadLetters letters = new DeadLetters(context, activity);
    for (Letter old : letters.startingWith(RELOAD, MAX_OPEN)) {
      if (old.position().equals(RELOAD + group)) {
        gaps.report(old.position(), old.reason());
        letters.remove(List.of(old));
      }
    }
  }

  boolean areOpen() throws InterruptedException {
    DeadLetters letters = new DeadLetters(context, activity);
    return !letters.startingWith(ON_RELOADS, 1).isEmpty()
        || !letters.startingWith(ON_TRUNCATIONS, 1).isEmpty();
  }

  /** The question about compacted topics has its group's name. */
  boolean isOpen(String reload) throws InterruptedException {
    return !about(reload).isEmpty();
  }

  /** Whether a snapshot's sweep waits for an answer, so that deleted rows are still there. */
  boolean holdUpASweep(SnapshotLog snapshots) throws InterruptedException {
    for (Snapshot snapshot : snapshots.unswept()) {
      if (isOpen(snapshot.name())) {
        return true;
      }
    }
    return false;
  }

  void close(String reload) throws InterruptedException {
    new DeadLetters(context, activity).remove(about(reload));
  }

  void closeThoseOnReloads() throws InterruptedException {
    DeadLetters letters = new DeadLetters(context, activity);
    letters.remove(letters.startingWith(ON_RELOADS, MAX_OPEN));
  }

  private List<Letter> about(String reload) throws InterruptedException {
    return new DeadLetters(context, activity)
        .startingWith(ON_RELOADS, MAX_OPEN).stream()
            .filter(letter -> letter.position().equals(ON_RELOADS + reload))
            .toList();
  }
}
