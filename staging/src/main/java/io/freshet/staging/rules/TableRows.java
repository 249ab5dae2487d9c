package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;

/**
 * A row of PostgreSQL is there until its own delete, whatever becomes of its item. Where the owner
 * has another writer, the table's connector never hears of an id's next item. So that item owes
 * each group of which an earlier item had a row, or the tombstone refused one.
 */
public final class TableRows {
  /** The part of the connector's versions that is least significant: a transaction's id. */
  private static final int MARKED_PART = 3;

  /** Above any such id, so the debt lies between its floor and the row's next change. */
  private static final long ASKED = 1L << 52;

  private TableRows() {}

  /** Whether a debt only asks for the row, and stands for no change in the log. */
  public static boolean isAsked(Version debt) {
    return debt.part(MARKED_PART) >= ASKED;
  }

  public static Decision owing(Step step, Change change, Decision decision) {
    Row decided = decision.row();
    if (decided == null
        || decided.isDeleted()
        || (step.edition().isSince07() && decision.touched().size() == 1)
        || change.group() != step.configuration().owner()
        || change instanceof Change.RestoreCell) {
      return decision;
    }
    Row row = decided;
    for (Cell cell : decision.touched()) {
      Version heard = Version.max(cell.statedVersion(), cell.marks().lineage().refused());
      GroupSpec group = step.configuration().group(cell.group());
      if (heard != null
          && group != null
          && (cell.owed() == null || (step.edition().isSince07() && cell.hasLeftDebt()))
          && (cell.version() == null || cell.isRemnant() || mayBeErased(step, cell))
          && step.configuration().outlivesItemsInItsTable(group)) {
        Change asking = new Change.Announce(change.id(), group.id(), askingAfter(heard));
        Row owing = new WriteRules(step.on(row).sentWith(null)).decide(asking).row();
        row = owing == null ? row : owing;
      }
    }
    return row.equals(decided)
        ? decision
        : step.changed(decision.outcome(), requireNonNull(decision.version()), row);
  }

  /** Of a value that a tombstone keeps, erasure leaves only what can hide. */
  private static boolean mayBeErased(Step step, Cell cell) {
    return step.row().isDeleted()
        && cell.group() != step.configuration().owner()
        && cell.hasRow()
        && cell.namedLife() == null
        && !new Lives(step).hides(cell);
  }

  private static Version askingAfter(Version heard) {
    long last = Math.min(heard.part(MARKED_PART), Long.MAX_VALUE - 1);
    return Version.of(heard.part(0), heard.part(1), heard.part(2), Math.max(ASKED, last + 1));
  }
}
