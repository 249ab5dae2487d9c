package io.freshet.sources.connector;

import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.reload.Reload;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.stream.StandingTakedowns;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.util.List;

/**
 * One reading of all that a connector has, from before its reader is opened to its first barrier.
 * It withdraws the values whose rows it did not find, and ends the gaps that were open at its
 * start.
 */
final class Copy {
  /** Of a larger group, it withdraws the majority only if an operator agrees. */
  private static final int FEW_ROWS = 100;

  /** An answer holds for the question that is open, and for no later one. */
  private enum Question {
    OPEN,
    APPROVED
  }

  private final Context context;
  private final Activity activity;
  private final GroupSpec group;
  private final List<Gap> mended;
  private final Reload reload;
  private final Sweep sweep;
  private boolean hasAsked;

  Copy(Context context, Activity activity, GroupSpec group, StandingTakedowns takedowns)
      throws InterruptedException {
    this.context = context;
    this.activity = activity;
    this.group = group;
    mended = gapsThatItEnds(context, activity.name(), group);
    reload = new Reload(context, group.id(), Task.await(context.staging().fence()), _ -> true);
    sweep = takedowns.sweep(reload);
  }

  /** Whether a gap is open, or a field that can hide items has never been read in full. */
  static boolean isDue(Context context, String source, GroupSpec group)
      throws InterruptedException {
    return !gapsThatItEnds(context, source, group).isEmpty()
        || !new FirstReads(context).wasProven(source, group);
  }

  private static List<Gap> gapsThatItEnds(Context context, String source, GroupSpec group)
      throws InterruptedException {
    return context.gapsInForce(source).stream()
        .filter(gap -> gap.group() == group.id())
        .filter(gap -> gap.kind().isFirstRead() || gap.kind().isEndedBy(Proof.RELOAD))
        .toList();
  }

  /** Takes an operator's yes. */
  static void approve(Context context, String source) throws InterruptedException {
    questionOf(context, source)
        .update(open -> {
          if (open == null) {
            throw new InvalidInputException("source " + source + " is not paused");
          }
          return Question.APPROVED;
        });
  }

  private static Stored<Question> questionOf(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/connector-question/" + source, Question.class);
  }

  /** A row that staging has already leaves no trace, so each is marked. */
  void found(List<ItemId> ids) throws InterruptedException {
    reload.markSeen(ids, activity);
  }

  /** Call it at each barrier until it says that it is done. Live changes flow meanwhile. */
  boolean sweep() throws InterruptedException {
    Stored<Question> question = questionOf(context, activity.name());
    if (!hasAsked) {
      Sweep.Tally tally = sweep.run(Sweep.Scope.NOTHING);
      if (tally.isMostlyGone() && tally.gone() > FEW_ROWS) {
        question.update(_ -> Question.OPEN);
        hasAsked = true;
        activity.enter(
            "paused",
            "it lacks %d of the group's %d rows. To withdraw them, run `freshet sources resume %s`"
                .formatted(tally.gone(), tally.gone() + tally.kept(), activity.name()));
      }
    }
    if (hasAsked && question.get() != Question.APPROVED) {
      return false;
    }
    var _ = sweep.run(Sweep.Scope.GONE);
    question.delete();
    context.awaitSearchable(group.id());
    return true;
  }

  void endGaps() throws InterruptedException {
    new FirstReads(context).note(activity.name(), group);
    context.gaps().end(Proof.WHOLE_READ, group.id(), mended);
    context.gaps().end(Proof.RELOAD, group.id(), mended);
  }
}
