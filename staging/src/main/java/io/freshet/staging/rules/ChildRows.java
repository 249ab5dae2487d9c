package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a child's own row, which says what item the child belongs to. A log need not: its
 * delete may name only the child. The row is ordered like any other. It also remembers the items
 * that the child has left, until its connector has told them, so no crash leaves a copy behind.
 */
public final class ChildRows {
  private ChildRows() {}

  /** The item that a child's own value names; null if it has none. */
  public static @Nullable ItemId itemIn(@Nullable Fields value) {
    // A connector has checked the id. Nothing may throw here, as the entry is committed.
    return value != null && value.get(ChildList.LEDGER) instanceof String id && !id.isEmpty()
        ? ItemId.fromUtf8(id.getBytes(UTF_8))
        : null;
  }

  public static Decision decide(Step ofItems, GroupSpec group, Change change) {
    Step step = ofItems.under(ofItems.configuration().ofChildRows(group));
    Cell before = step.row().cell(group.id());
    if (change instanceof Change.FormerItems former) {
      return replace(step, before, former);
    }
    Decision decision = new WriteRules(step).decide(change);
    Row row = decision.row();
    if (row == null || change instanceof Change.RestoreCell) {
      return decision;
    }
    Cell after = row.cell(group.id());
    Set<ItemId> left = new LinkedHashSet<>(before.marks().lineage().formerItems());
    ItemId was = itemIn(step.valueOf(before));
    if (was != null) {
      left.add(was);
    }
    left.remove(itemIn(step.valueOf(after)));
    return step.changed(
        decision.outcome(),
        requireNonNull(decision.version()),
        row.with(having(after, List.copyOf(left))));
  }

  private static Decision replace(Step step, Cell cell, Change.FormerItems former) {
    if (!former.examined().equals(cell.highestShown())) {
      return Decision.unchanged(Outcome.SUPERSEDED, cell.highestShown());
    }
    Cell changed = having(new SourceRules(step, cell).touched(), former.items());
    return step.set(Outcome.APPLIED, former.examined(), changed);
  }

  private static Cell having(Cell cell, List<ItemId> formerItems) {
    return cell.withMarks(
        cell.marks().withLineage(cell.marks().lineage().withFormerItems(formerItems)));
  }
}
