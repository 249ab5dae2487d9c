package io.freshet.sources.reload;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.reload.Evidence.Verdict;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.rules.Hiding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Goes through one group in staging, and withdraws the values whose rows are gone. A withdrawal
 * loses to any write that came after its value was examined, and lifts no takedown. So a sweep may
 * run beside the stream, and may be run again after a crash.
 */
public record Sweep(
    Context context, Activity activity, GroupSpec group, Evidence evidence, Standing standing) {
  private static final int ROWS_PER_PAGE = 10_000;
  private static final int WITHDRAWALS_AT_ONCE = 1000;
  private static final int ANY_SHARD = -1;

  /** What a pass withdraws. */
  public enum Scope {
    NOTHING,
    GONE,
    GONE_AND_UNSURE
  }

  /** Hears of the takedowns whose rows are gone, before any of their cells changes. */
  public interface Standing {
    /**
     * @param takedowns those that are withdrawn already were also found by an earlier sweep
     * @return the changes to send in place of withdrawals, where an operator has granted a pardon
     */
    List<Change> note(Map<ItemId, Cell> takedowns) throws InterruptedException;
  }

  /** How many values got each verdict. */
  public record Tally(long kept, long gone, long unsure) {
    public static final Tally NONE = new Tally(0, 0, 0);

    Tally plus(Tally other) {
      return new Tally(kept + other.kept, gone + other.gone, unsure + other.unsure);
    }

    public long missing() {
      return gone + unsure;
    }

    /** A wrong mapping or a partial reload is then the likelier cause. */
    public boolean isMostlyGone() {
      return gone > kept;
    }
  }

  /** Where a page begins. */
  public record Cursor(int shard, @Nullable ItemId from) {
    public static final Cursor START = new Cursor(0, null);

    /** Where the page begins that follows the one which was read from here; null if none does. */
    public @Nullable Cursor after(Staging.Page rows, Context context) throws InterruptedException {
      if (rows.next() != null) {
        return new Cursor(shard, rows.next());
      }
      return context.hasShard(shard + 1) ? new Cursor(shard + 1, null) : null;
    }
  }

  /**
   * @param next null after the last page
   */
  public record Page(Tally tally, @Nullable Cursor next) {}

  /** Whether a value of the group is all that stands between a takedown and its item. */
  public static boolean mayHide(Context context, GroupSpec group) {
    return context.configuration().valueCanHide(group)
        && group.id() != context.configuration().owner();
  }

  /**
   * What a withdrawal of the cell's row names. A debt goes with the row, unless it may be a
   * takedown. A wait for the next item may end before the withdrawal arrives, and the value stays.
   */
  public static @Nullable Version examined(Context context, GroupSpec group, Cell cell) {
    return cell.owed() == null || cell.waitsForNextLife() || mayHide(context, group)
        ? cell.version()
        : cell.owed();
  }

  public Tally run(Scope scope) throws InterruptedException {
    Tally tally = Tally.NONE;
    for (Cursor cursor = Cursor.START; cursor != null; ) {
      Page page = page(cursor, scope);
      tally = tally.plus(page.tally());
      cursor = page.next();
    }
    return tally;
  }

  public Page page(Cursor cursor, Scope scope) throws InterruptedException {
    Staging.Page rows =
        Task.await(
            context.staging().scanMarks(cursor.shard(), group.id(), cursor.from(), ROWS_PER_PAGE));
    Map<ItemId, Row> named = new LinkedHashMap<>();
    for (Staging.Item item : rows.items()) {
      // An item's copy of its parent follows the parent by itself.
      if ((group.link() != null) == (item.parentName() != null)) {
        named.put(requireNonNullElse(item.parentName(), item.id()), item.row());
      }
    }
    return new Page(sweep(named, cursor.shard(), scope), cursor.after(rows, context));
  }

  /** Withdraws what is gone among these ids alone. The evidence must not go by shards. */
  public void runOver(Set<ItemId> ids) throws InterruptedException {
    Map<ItemId, Row> rows = new LinkedHashMap<>();
    Target.read(context, ids.stream().map(id -> new Target(id, group.id())).toList())
        .forEach((target, row) -> rows.put(target.id(), row));
    var _ = sweep(rows, ANY_SHARD, Scope.GONE);
  }

  private Tally sweep(Map<ItemId, Row> rows, int shard, Scope scope) throws InterruptedException {
    Multiset<Verdict> verdicts = HashMultiset.create();
    Map<ItemId, Cell> gone = new LinkedHashMap<>();
    for (Map.Entry<ItemId, Row> row : rows.entrySet()) {
      // A tombstone may keep another group's row for the id's next item.
      Cell cell = row.getValue().cell(group.id());
      if (row.getValue().isDeleted() && (owns() || cell.isRemnant() || cell.hasLeftDebt())) {
        continue;
      }
      ItemId id = row.getKey();
      if ((cell.owed() != null && !cell.isHeldForOtherSpelling())
          || Context.claimsRow(group, owns(), cell)) {
        Verdict verdict = evidence.judge(id, cell, shard);
        verdicts.add(verdict);
        if (verdict == Verdict.GONE
            || (verdict == Verdict.UNSURE && scope == Scope.GONE_AND_UNSURE)) {
          gone.put(id, cell);
        }
      } else if (wasKeptToHide(cell)) {
        gone.put(id, cell);
      }
    }
    if (scope != Scope.NOTHING) {
      for (List<Map.Entry<ItemId, Cell>> some :
          Iterables.partition(gone.entrySet(), WITHDRAWALS_AT_ONCE)) {
        withdraw(ImmutableMap.copyOf(some));
      }
    }
    return new Tally(
        verdicts.count(Verdict.KEPT), verdicts.count(Verdict.GONE), verdicts.count(Verdict.UNSURE));
  }

  /**
   * The ban for whose sake a withdrawal kept these fields may have ended since. A withdrawn child's
   * item may not have heard yet.
   */
  private boolean wasKeptToHide(Cell cell) {
    return !owns()
        && cell.isWithdrawn()
        && cell.owed() == null
        && !(Fields.EMPTY.equals(cell.fields()) && cell.marks().lineage().formerItems().isEmpty());
  }

  private void withdraw(Map<ItemId, Cell> gone) throws InterruptedException {
    Map<ItemId, Cell> takedowns = takedownsAmong(gone);
    Map<ItemId, Change> changes = new LinkedHashMap<>();
    gone.forEach((id, cell) -> {
      if (!wasKeptToHide(cell) && !evidence.owesTakedown(cell)) {
        Version examined = examined(context, group, cell);
        changes.put(
            id, evidence.stating(new Change.Withdraw(id, group.id(), examined, null), cell));
      } else if (!takedowns.containsKey(id)) {
        changes.put(
            id, new Change.Withdraw(id, group.id(), cell.version(), cell.marks().absentAt()));
      }
    });
    if (!takedowns.isEmpty()) {
      standing.note(takedowns).forEach(pardon -> changes.put(pardon.id(), pardon));
    }
    context.deliver(Origin.bulk(activity.name()), List.copyOf(changes.values()), activity);
  }

  private Map<ItemId, Cell> takedownsAmong(Map<ItemId, Cell> gone) throws InterruptedException {
    Map<ItemId, Cell> takedowns = new LinkedHashMap<>();
    if (owns()) {
      return takedowns;
    }
    Map<Target, Row> rows =
        Target.read(
            context,
            gone.keySet().stream().map(id -> new Target(id, group.id())).toList(),
            cell -> withJudgedFieldsOnly(context.configuration(), cell));
    gone.forEach((id, cell) -> {
      Row row = requireNonNull(rows.get(new Target(id, group.id())));
      if (evidence.owesTakedown(cell) || keepsHidden(context, group, row)) {
        takedowns.put(id, cell);
      }
    });
    return takedowns;
  }

  /** Whether the group's value hides the item, by itself or through a link or a derivation. */
  public static boolean keepsHidden(Context context, GroupSpec group, Row row) {
    return Hiding.keepsHidden(context.configuration(), row, group, context.clock().wallMillis());
  }

  public static Cell withJudgedFieldsOnly(Configuration configuration, Cell cell) {
    GroupSpec spec = configuration.group(cell.group());
    Set<Integer> hiding = spec == null ? Set.of() : configuration.judgedFields(spec);
    return cell.withFields(FieldEdits.only(valueOf(cell), hiding));
  }

  private static Fields valueOf(Cell cell) {
    return cell.valueOrEmpty(_ -> Fields.EMPTY);
  }

  private boolean owns() {
    return group.id() == context.configuration().owner();
  }
}
