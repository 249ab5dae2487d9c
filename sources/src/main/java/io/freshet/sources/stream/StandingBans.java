package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Makes a dead letter of each delete that leaves a parent's ban standing, since its source may have
 * meant a pardon. The letter names no item, so it withholds nothing.
 */
final class StandingBans {
  private StandingBans() {}

  static Map<Event, Rejection> among(
      Context context, List<Batch.Entry> entries, List<WriteResult> results)
      throws InterruptedException {
    List<Batch.Entry> removals =
        IntStream.range(0, entries.size())
            .filter(i -> !results.get(i).outcome().isFailure())
            .mapToObj(entries::get)
            .filter(entry ->
                entry.change().unplaced() instanceof Change.Remove
                    && context.configuration().keepsBans(groupOf(context, entry)))
            .toList();
    Map<Target, Row> rows =
        Target.read(
            context,
            removals.stream().map(entry -> Target.of(entry.change())).toList(),
            cell -> Sweep.withJudgedFieldsOnly(context.configuration(), cell));
    Map<Event, Rejection> letters = new LinkedHashMap<>();
    for (Batch.Entry entry : removals) {
      Change.Remove removal = (Change.Remove) entry.change().unplaced();
      GroupSpec group = groupOf(context, entry);
      Cell cell = requireNonNull(rows.get(Target.of(removal))).cell(group.id());
      if (removal.version().equals(cell.sourceVersion())
          && (cell.owed() != null || context.hides(group, requireNonNull(cell.fields())))) {
        letters.put(
            entry.event(),
            new Rejection(null, group.id(), null, Context.banStands(group, removal.id())));
      }
    }
    return letters;
  }

  private static GroupSpec groupOf(Context context, Batch.Entry entry) {
    return requireNonNull(context.configuration().group(entry.change().group()));
  }
}
