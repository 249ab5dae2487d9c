package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Keeps a row that a tombstone has refused from landing on the id's next item when the log is read
 * again. It would be stored below the debt that {@linkplain ReusedIds asks} for the item's own row.
 * That debt is paid with what the table has, so the row is not needed.
 *
 * @param groups those whose stored value counts even while a newer one is owed. A tombstone keeps
 *     the rows of a group that can hide, so that is none of them
 */
record ReplayedRows(Context context, Session session, List<Integer> groups) implements WriteStep {
  /** The context whose writes do so. */
  static Context watch(Context context, Session session) {
    List<Integer> groups =
        session.tables.stream()
            .filter(table -> !table.mapping().owns())
            .map(Table::group)
            .filter(group -> group.link() == null && !group.canHide())
            .filter(group -> group.required() || group.serveStale())
            .map(GroupSpec::id)
            .toList();
    return groups.isEmpty() ? context : new ReplayedRows(context, session, groups).before(context);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    Map<Target, Row> rows =
        Target.read(context, changes.stream().filter(this::mayBeOne).map(Target::of).toList());
    List<Change> sent = new ArrayList<>();
    for (Change change : changes) {
      if (mayBeOne(change)
          && change instanceof Change.Put put
          && isOutdated(put, requireNonNull(rows.get(Target.of(put))))) {
        // It loses to the debt, and so changes nothing.
        sent.add(new Change.Announce(put.id(), put.group(), put.version()));
      } else {
        sent.add(change);
      }
    }
    return Task.await(WriteStep.send(context, origin, sent));
  }

  private boolean mayBeOne(Change change) {
    return change instanceof Change.Put put
        && groups.contains(put.group())
        && session.mayHaveBeenRead(put.version().part(1));
  }

  private static boolean isOutdated(Change.Put put, Row row) {
    Version debt = row.cell(put.group()).owed();
    return !row.isDeleted() && debt != null && ReusedIds.asked(debt) && debt.isAfter(put.version());
  }
}
