package io.freshet.sources.compare;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;

/** What any node may ask of a source's comparison with its database. */
public final class Comparisons {
  private Comparisons() {}

  /**
   * Asks for a comparison of all rows and fields that begins after this call, and returns once the
   * request is durable. It does not name the source in replies; an open gap does that, and starts a
   * comparison by itself. Call it once for each finding, and not at each look, since each call
   * costs a reading of the table. A source without {@code database} ignores it.
   */
  public static void callFor(Context context, String source) throws InterruptedException {
    long now = System.currentTimeMillis();
    lastCall(context, source).update(last -> Math.max(now, requireNonNullElse(last, 0L) + 1));
  }

  /**
   * Names the source until all its rows and fields were compared.
   *
   * @param detail tells this doubt from others. If it is open already, nothing changes
   */
  public static void doubt(Context context, String source, int group, String detail, String why)
      throws InterruptedException {
    context.gaps().add(gapOf(source, group, detail, why));
  }

  /** A value that has no life may be right for its table, and yet be an earlier item's. */
  static boolean ends(Gap gap) {
    return gap.kind().isEndedBy(Proof.RELOAD) && gap.kind() != Doubt.LIFELESS_VALUES;
  }

  static Gap gapOf(String source, int group, String detail, String why) {
    String reason = why + ". That ends by itself, once every row was compared with the database";
    return Gap.of(Doubt.UNCOMPARED, source, group, detail, reason);
  }

  /**
   * Takes an operator's yes: to follow the table where that lifts a takedown, or else that no row
   * is missing. It says whether either was awaited.
   */
  public static boolean resume(Context context, String source) throws InterruptedException {
    if (Contradictions.approve(context, new Activity(source, "kafka", new SimpleMeterRegistry()))) {
      callFor(context, source);
      return true;
    }
    List<Gap> open = context.gaps().of(source, Doubt.UNCOMPARED);
    for (Gap gap : open) {
      context.gaps().end(Proof.OPERATORS_WORD, gap.group(), List.of(gap));
    }
    return !open.isEmpty();
  }

  /** Drops what only a comparison could settle, for a source that no longer has a database. */
  public static void forget(Context context, Activity source, int group)
      throws InterruptedException {
    Stored<Progress> progress = Progress.of(context, source.name(), group);
    if (progress.get() != null) {
      Contradictions.forget(context, source);
      for (Gap gap : context.gaps().ofSource(source.name())) {
        if (gap.kind() == Doubt.OVERDUE || gap.kind() == Doubt.CONTRADICTED) {
          context.gaps().end(Proof.CLEAN_SCAN, gap.group(), List.of(gap));
        } else if (gap.kind() == Doubt.UNCOMPARED) {
          context
              .gaps()
              .explain(
                  gap,
                  "it lost its `database` before a comparison had ended. Give it one again or, if no change is missing, run `freshet sources resume %s`"
                      .formatted(source.name()));
        }
      }
      progress.delete();
    }
  }

  /** It rises with each call. */
  static Stored<Long> lastCall(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/comparison-wanted/" + source, Long.class);
  }
}
