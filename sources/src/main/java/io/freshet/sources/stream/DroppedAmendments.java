package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A tombstone keeps the values of groups that can hide, and those that were made after its delete.
 * But it may answer "deleted" both to an amendment that it has kept, and to one that had no value
 * to take its unchanged fields from.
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
      Change.Amend amend = (Change.Amend) sent.get(i).stated();
      Change.Place place = ((Change.Placed) sent.get(i).lifeless()).place();
      Row row = requireNonNull(rows.get(Target.of(amend)));
      Cell cell = row.cell(amend.group());
      Version stored = Version.max(cell.sourceVersion(), cell.marks().given());
      WriteResult answer = results.get(i);
      if (amend.version().isAfter(stored)
          && (isKeptWhole(context, amend.group())
              || place.followsInLogOrTime(lastDelete(context, row)))) {
        String reason = "the group has no current value to keep unchanged fields from";
        judged.set(i, changed(answer, Outcome.CONFLICT, stored, reason));
      }
    }
    return judged;
  }

  private static boolean isUnsure(Context context, Change change, Outcome outcome) {
    return outcome == Outcome.DELETED
        && change.lifeless() instanceof Change.Placed
        && change.stated() instanceof Change.Amend
        && change.group() != context.configuration().owner();
  }

  private static WriteResult changed(
      WriteResult answer, Outcome outcome, @Nullable Version version, @Nullable String reason) {
    return new WriteResult(outcome, version, answer.shard(), answer.sequence(), null, reason);
  }

  private static Change.@Nullable Place lastDelete(Context context, Row row) {
    return row.cell(context.configuration().owner()).marks().lastDelete();
  }

  private static boolean isKeptWhole(Context context, int group) {
    return context
        .configuration()
        .outlastsItsItem(requireNonNull(context.configuration().group(group)));
  }
}
