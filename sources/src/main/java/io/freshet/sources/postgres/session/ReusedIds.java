package io.freshet.sources.postgres.session;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.TableRows;
import io.freshet.staging.wire.Atomicity;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new item under a deleted id the rows that the source's other tables have for it. Those of
 * the creation's transaction come with it. What the tombstone kept of earlier ones may be out of
 * date, as no sweep looks at it. So the creation's own request announces those groups, which {@code
 * RowFetcher} then reads. It goes by what staging holds, so it holds after a crash too.
 *
 * @param groups those of the source's that belong to an item, but for the owner
 * @param mayCreate whether a change of the owner group may be an item's first
 */
public record ReusedIds(Context context, List<Integer> groups, Predicate<Change> mayCreate)
    implements WriteStep {
  /** Above every change of a transaction, so that none of those ends the debt before it is read. */
  private static final long LAST_ORDINAL = 1L << 52;

  /** Whether a debt only asks for a row, as a new item's, and stands for no change in the log. */
  public static boolean asked(Version debt) {
    return debt.part(Epoch.ORDINAL_PART) == LAST_ORDINAL || TableRows.isAsked(debt);
  }

  /** The version of such a debt, above all that this change's transaction did. */
  public static Version askingAfter(Version change) {
    return Version.of(change.part(0), change.part(1), LAST_ORDINAL);
  }

  /** The context whose writes do so. */
  public static Context watch(Context context, List<Table> tables, Predicate<Change> mayCreate) {
    List<Integer> groups =
        tables.stream()
            .filter(table -> !table.mapping().owns())
            .map(Table::group)
            .filter(group -> group.link() == null)
            .map(GroupSpec::id)
            .toList();
    return groups.isEmpty() ? context : new ReusedIds(context, groups, mayCreate).before(context);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    Set<ItemId> created = new HashSet<>();
    changes.stream().filter(this::creates).forEach(creation -> created.add(creation.id()));
    Map<Boolean, List<Change>> byCreated =
        changes.stream().collect(Collectors.partitioningBy(one -> created.contains(one.id())));
    // The others are of other items, and must not wait for the read.
    CompletableFuture<List<WriteResult>> others =
        WriteStep.send(context, origin, requireNonNull(byCreated.get(false)));
    Iterator<WriteResult> ofCreated =
        create(origin, requireNonNull(byCreated.get(true))).iterator();
    Iterator<WriteResult> ofOthers = Task.await(others).iterator();
    return changes.stream()
        .map(change -> (created.contains(change.id()) ? ofCreated : ofOthers).next())
        .toList();
  }

  private boolean creates(Change change) {
    return change.group() == context.configuration().owner() && mayCreate.test(change);
  }

  /** An item's creation, its other changes and its announcements are throttled or taken as one. */
  private List<WriteResult> create(Origin origin, List<Change> changes)
      throws InterruptedException {
    List<Change> creations = changes.stream().filter(this::creates).toList();
    Map<Target, Row> rows = Target.read(context, creations.stream().map(Target::of).toList());
    Set<Target> coming = new HashSet<>();
    changes.stream()
        .filter(change -> !(change instanceof Change.Amend))
        .forEach(change -> coming.add(Target.of(change)));
    List<Change> all = new ArrayList<>(changes);
    for (Change creation : creations) {
      Row row = requireNonNull(rows.get(Target.of(creation)));
      for (int group : groups) {
        Change filling = filling((Change.Versioned) creation, row, group);
        if (filling != null && !coming.contains(Target.of(filling))) {
          all.add(filling);
        }
      }
    }
    Origin atomic = origin.with(Atomicity.OWING_FAILURES);
    List<WriteResult> answers = Task.await(WriteStep.send(context, atomic, all));
    for (int i = 0; i < changes.size(); i++) {
      if (creates(changes.get(i)) && answers.get(i).outcome() == Outcome.APPLIED) {
        wakeForKeptDebts(requireNonNull(rows.get(Target.of(changes.get(i)))), answers.get(i));
      }
    }
    return answers.subList(0, changes.size());
  }

  /** A tombstone's debts fall due with the creation, and no announcement tells their resolver. */
  private void wakeForKeptDebts(Row before, WriteResult created) {
    for (int group : groups) {
      if (before.isDeleted() && before.cell(group).owed() != null) {
        context.wakeUps().ring(group, Staging.shardOf(created));
      }
    }
  }

  /** Null if the group needs nothing. */
  private @Nullable Change filling(Change.Versioned creation, Row row, int group) {
    Cell cell = row.cell(group);
    GroupSpec spec = requireNonNull(context.configuration().group(group));
    if (spec.many()) {
      // A tombstone keeps its children current, and is swept too.
      return null;
    }
    if (!row.isDeleted() && (cell.changedAt() == 0 || cell.latest() != null)) {
      return null;
    }
    Version kept = cell.owed() == null ? cell.sourceVersion() : null;
    if (kept != null && askingAfter(kept).equals(askingAfter(creation.version()))) {
      return null;
    }
    // A debt that the tombstone has kept may be a takedown, which no missing row may end.
    boolean isOwed = cell.owed() != null && context.configuration().outlastsItsItem(spec);
    return isOwed
        ? null
        : new Change.Announce(creation.id(), group, askingAfter(creation.version()));
  }
}
