package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A tombstone keeps the values of groups that can hide, and those that were made after its delete.
 * But it may answer "deleted" both to an amendment that it has kept, and to one that had no value
 * to take its unchanged fields from. And the id's next item answers "conflict" to the old one's.
 */
final class DroppedAmendments {
  private DroppedAmendments() {}

  /** The results of placed changes, as they would be had the owner's events come in their turn. */
  static List<WriteResult> judge(Context context, List<Change> sent, List<WriteResult> results)
      throws InterruptedException {
    List<Integer> unsure =
        IntStream.range(0, sent.size())
            .filter(i -> isUnsure(context, sent.get(i), results.get(i).outcome()))
            .boxed()
            .toList();
    if (unsure.isEmpty()) {
      return results;
    }
    Map<Target, Row> rows =
        Target.read(context, unsure.stream().map(sent::get).map(Target::of).toList());
    List<WriteResult> judged = new ArrayList<>(results);
    for (int i : unsure) {
      Change.Amend amend = (Change.Amend) stated(sent.get(i));
      Change.Place place = ((Change.Placed) sent.get(i)).place();
      Row row = requireNonNull(rows.get(Target.of(amend)));
      Cell cell = row.cell(amend.group());
      Version stored = Version.max(cell.sourceVersion(), cell.marks().given());
      WriteResult answer = results.get(i);
      if (answer.outcome() == Outcome.CONFLICT) {
        if (wentWithItsItem(context, row, amend.group(), place)) {
          judged.set(i, changed(answer, Outcome.DELETED, answer.version(), null));
        }
      } else if (amend.version().isAfter(stored)
          && (canHide(context, amend.group())
              || place.followsInLogOrTime(lastDelete(context, row)))) {
        String reason = "the group has no current value to keep unchanged fields from";
        judged.set(i, changed(answer, Outcome.CONFLICT, stored, reason));
      }
    }
    return judged;
  }

  /**
   * Whether the database made an event before it deleted the item, and the group, which is not the
   * owner, has had nothing since.
   */
  static boolean wentWithItsItem(Context context, Row row, int group, Change.@Nullable Place made) {
    Cell cell = row.cell(group);
    Change.Place delete = lastDelete(context, row);
    // A truncation sets that mark too, but only a delete leaves a cell that has nothing.
    return cell.changedAt() != 0
        && cell.latest() == null
        && delete != null
        && delete.wasMadeAfter(made)
        && !canHide(context, group);
  }

  private static boolean isUnsure(Context context, Change change, Outcome outcome) {
    return (outcome == Outcome.DELETED || outcome == Outcome.CONFLICT)
        && change instanceof Change.Placed
        && stated(change) instanceof Change.Amend
        && change.group() != context.configuration().owner();
  }

  private static WriteResult changed(
      WriteResult answer, Outcome outcome, @Nullable Version version, @Nullable String reason) {
    return new WriteResult(outcome, version, answer.shard(), answer.sequence(), null, reason);
  }

  private static Change.@Nullable Place lastDelete(Context context, Row row) {
    return row.cell(context.configuration().owner()).marks().lastDelete();
  }

  private static boolean canHide(Context context, int group) {
    return requireNonNull(context.configuration().group(group)).canHide();
  }

  private static Change stated(Change change) {
    return change.unplaced() instanceof Change.Replay replay ? replay.change() : change.unplaced();
  }
}
