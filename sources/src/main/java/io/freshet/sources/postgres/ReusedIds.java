package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Gives a new item under a deleted id the rows that the source's other tables have for it. The
 * tombstone has refused those that came before the creation, so their groups are announced in the
 * creation's own request, and {@link RowFetcher} reads them. It goes by what staging holds, so it
 * holds after a crash too.
 *
 * @param groups those of the source's that a tombstone does not keep
 * @param mayCreate whether a change of the owner group may be an item's first
 */
record ReusedIds(Context context, List<Integer> groups, Predicate<Change> mayCreate)
    implements WriteStep {
  /** The context whose writes do so. */
  static Context watch(Context context, List<Table> tables, Predicate<Change> mayCreate) {
    List<Integer> groups =
        tables.stream()
            .filter(table -> !table.mapping().owns())
            .map(Table::group)
            .filter(group -> group.link() == null && !group.canHide())
            .map(GroupSpec::id)
            .toList();
    return groups.isEmpty() ? context : new ReusedIds(context, groups, mayCreate).before(context);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<? extends Change> creations = changes.stream().filter(this::creates).toList();
    // The others are of other items, and must not wait for the read.
    CompletableFuture<List<WriteResult>> others =
        WriteStep.send(
            context, origin, changes.stream().filter(change -> !creates(change)).toList());
    Iterator<WriteResult> ofCreations = create(origin, creations).iterator();
    Iterator<WriteResult> ofOthers = Task.await(others).iterator();
    return changes.stream()
        .map(change -> (creates(change) ? ofCreations : ofOthers).next())
        .toList();
  }

  private boolean creates(Change change) {
    return change.group() == context.configuration().owner() && mayCreate.test(change);
  }

  private List<WriteResult> create(Origin origin, List<? extends Change> creations)
      throws InterruptedException {
    Map<Target, Row> rows = Target.read(context, creations.stream().map(Target::of).toList());
    List<Change> all = new ArrayList<>();
    for (Change creation : creations) {
      all.add(creation);
      Row row = requireNonNull(rows.get(Target.of(creation)));
      for (int group : groups) {
        Cell cell = row.cell(group);
        if (row.isDeleted() || (cell.changedAt() != 0 && cell.latest() == null)) {
          all.add(
              new Change.Announce(creation.id(), group, ((Change.Versioned) creation).version()));
        }
      }
    }
    List<WriteResult> answers = Task.await(WriteStep.send(context, origin, all));
    List<WriteResult> results = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      if (creates(all.get(i))) {
        results.add(answers.get(i));
      } else if (answers.get(i).outcome().asksForResend()) {
        results.set(results.size() - 1, answers.get(i));
      }
    }
    return results;
  }
}
