package io.freshet.sources.postgres.refetch;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Ends a parent's debt just before its delete, if the log has shown that the owed row holds no ban.
 * The row can never be read, and the delete would keep the debt as a possible ban. The debt's own
 * version says so, so this holds for any number of parents, and after a crash.
 *
 * @param groups those of which only a ban outlasts a row. A link, a bound or an input must keep its
 *     value, which only {@code LastVerdicts} has
 */
public record HarmlessDebts(Context context, List<Integer> groups) implements WriteStep {
  /** Set beside the transaction's id, which has 32 bits. */
  public static final long MARK = 1L << Integer.SIZE;

  /** The context whose writes do so. */
  public static Context watch(Context context, List<Table> tables) {
    List<Integer> groups =
        tables.stream()
            .filter(table -> table.mapping().leavesOnlyBans())
            .map(table -> table.group().id())
            .toList();
    return groups.isEmpty() ? context : new HarmlessDebts(context, groups).before(context);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<Change.Remove> removals = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.Remove removal && groups.contains(removal.group())) {
        removals.add(removal);
      }
    }
    Map<Target, Row> rows = Target.read(context, removals.stream().map(Target::of).toList());
    List<Change> payments = new ArrayList<>();
    for (Change.Remove removal : removals) {
      Version debt = requireNonNull(rows.get(Target.of(removal))).cell(removal.group()).owed();
      if (debt != null && isHarmless(debt) && removal.version().isAfter(debt)) {
        payments.add(new Change.Put(removal.id(), removal.group(), debt, Fields.EMPTY));
      }
    }
    for (WriteResult paid : Task.await(WriteStep.send(context, origin, payments))) {
      if (paid.outcome().asksForResend()) {
        throw new UnavailableException(String.valueOf(paid.reason()));
      }
    }
    return Task.await(WriteStep.send(context, origin, changes));
  }

  private static boolean isHarmless(Version debt) {
    return debt.part(Epoch.XID_PART) >>> Integer.SIZE == 1;
  }
}
