package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.EarlierWrites;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A time of {@code serve} outlasts its item as a takedown does, and so does a link to a parent that
 * hides. After the other rules have decided a change, this one raises the {@link EarlierWrites} of
 * each group that has such fields, and follows the links that then bind.
 *
 * <p>The other rules read none of that, so what an earlier item has left never makes a write lose.
 * A verdict's inputs do not stay. They are the deleted item's content, and the next item's own is
 * judged before it is served.
 */
record EarlierItems(Step step) {
  /** The step as the other rules take it. The written cell shows no debt but its own. */
  Step ofPresentItem(Change change) {
    Cell cell = step.row().cell(change.group());
    return cell.hasLeftDebt() || cell.marks().remnantOf() != null
        ? step.on(step.row().with(ownPart(cell)))
        : step;
  }

  /** The cell without an earlier item's debt, and without what release 0.6.0 kept in its place. */
  static Cell ownPart(Cell cell) {
    Marks marks = cell.marks();
    if (!cell.hasLeftDebt() && marks.remnantOf() == null) {
      return cell;
    }
    Version owed = cell.hasLeftDebt() ? null : cell.owed();
    Version floor =
        Version.max(Version.max(marks.given(), marks.absentAt()), marks.floorOfLeftDebt());
    Marks own =
        marks
            .withVersions(floor, cell.withOwed(owed == null ? cell.owed() : null).highestShown())
            .withdrawn(0, null)
            .withRemnantOf(null)
            .withFloorOfLeftDebt(null)
            .withPassedOver(owed == null ? null : marks.passedOver());
    return new Cell(
        cell.group(), cell.changedAt(), null, owed, false, cell.precedence(), null, own);
  }

  static boolean isOperatorsRelease(Change change) {
    return change instanceof Change.Release release && release.stamp() == Cell.EARLIER_ITEMS;
  }

  /** Ends all that binds the item in one group, on an operator's word. */
  Decision release(int groupId) {
    Raising raising = raising(step.row(), groupId);
    return applied(groupId, raising == null ? null : raising.released());
  }

  /** Forgets the names of the parents that have been read, and have turned out not to hide. */
  Decision afterReadingParent(int groupId) {
    boolean binds = step.row().cell(groupId).marks().earlier().binds();
    Raising raising = binds ? raising(step.row(), groupId) : null;
    return applied(groupId, raising == null ? null : raising.withoutHarmlessLinks());
  }

  private Decision applied(int groupId, @Nullable Cell cell) {
    if (cell == null) {
      return Decision.unchanged(Outcome.DUPLICATE, step.row().cell(groupId).highestShown());
    }
    return step.changed(
        Outcome.APPLIED,
        requireNonNullElse(cell.noticed(), Version.of(0)),
        followed(step.row(), cell, false));
  }

  /** The other rules' decision, with what it means for the earlier writes. */
  Decision after(Change change, Decision decision) {
    if (decision.outcome().isFailure() || change.id().isApart()) {
      return decision;
    }
    Row decided = requireNonNullElse(decision.row(), step.row());
    Row row = decided;
    for (Cell cell : decision.touched()) {
      if (cell.group() != change.group()) {
        row = raised(row, cell, null);
      }
    }
    Cell written = writtenCell(change, decision);
    if (!(change instanceof Change.RestoreCell)) {
      row = raised(row, written, change);
    } else if (written.changedAt() == step.sequence() && written.marks().earlier().binds()) {
      row = followed(row, written, true);
    }
    return row.equals(decided)
        ? decision
        : step.changed(
            decision.outcome(), requireNonNullElse(decision.version(), Version.of(0)), row);
  }

  private Cell writtenCell(Change change, Decision decision) {
    for (Cell cell : decision.touched()) {
      if (cell.group() == change.group()) {
        return cell;
      }
    }
    return step.row().cell(change.group());
  }

  /**
   * @param after the cell as the other rules have left it
   * @param change null unless it is the group's own
   */
  private Row raised(Row row, Cell after, @Nullable Change change) {
    Raising raising = holdsHighestWrite(after, change) ? null : raising(row, after.group());
    if (raising == null) {
      return row;
    }
    Cell cell = raising.after(change);
    if (cell != null) {
      return followed(row, cell, false);
    }
    Cell stored = step.row().cell(after.group());
    return stored.equals(row.cell(after.group())) ? row : row.with(stored);
  }

  /** Whether the cell has a value that is above all else. That is so after nearly every write. */
  private boolean holdsHighestWrite(Cell after, @Nullable Change change) {
    if (after.version() == null || after.isWithdrawn() || !after.marks().earlier().isEmpty()) {
      return false;
    }
    Cell before = step.row().cell(after.group());
    boolean passesOverDebt = after.marks().passedOver() != null && change != null;
    return !before.isRemnant()
        && !passesOverDebt
        && (change == null
            || (!step.row().isDeleted()
                && Objects.equals(before.life(), after.life())
                && (change.life() == null || change.life().equals(after.life()))));
  }

  /**
   * Null unless the group has earlier writes, fields that outlast their item, or announcements that
   * no 404 may skip.
   */
  private @Nullable Raising raising(Row row, int groupId) {
    GroupSpec group = Erasures.specOf(step.configuration(), groupId);
    if (group == null) {
      return null;
    }
    boolean mayLeave = mayLeaveFields(group);
    Set<Integer> fields = mayLeave ? Hiding.boundsAndLinks(step.on(Row.EMPTY), group) : Set.of();
    Cell before = step.row().cell(groupId);
    boolean countsUnread =
        mayLeave && EarlierOrder.of(step.configuration(), group).readsEveryVersion();
    return !fields.isEmpty()
            || countsUnread
            || !before.marks().earlier().isEmpty()
            || before.isRemnant()
        ? new Raising(step, group, fields, row)
        : null;
  }

  /** Where an absence hides, a floor does too. A connector's children outlast their item whole. */
  private boolean mayLeaveFields(GroupSpec group) {
    Configuration present = step.configuration();
    Configuration previous = present.transition().previous();
    return new Tombstones(step).isStated(group)
        && (present.valueCanHide(group) || (previous != null && previous.valueCanHide(group)))
        && !(group.many() && present.connectorOf(group) != null)
        && !present.absenceHides(group);
  }

  /** The row with the cell, in which each group that the cell links to has its present parent. */
  private Row followed(Row decided, Cell cell, boolean isRestored) {
    Row row = decided.with(cell);
    if (row.isDeleted()) {
      return row;
    }
    Cell was = decided.cell(cell.group());
    if (cell.version() != null && !Objects.equals(cell.fields(), was.fields())) {
      row = step.on(decided).withDependentsOwed(row, cell);
    }
    for (GroupSpec linked : Parents.linkedGroups(step.configuration())) {
      FieldRef link = requireNonNull(linked.link());
      if (link.group() == cell.group() && hasNewParent(decided, row, linked)) {
        // Only a live read of its parent shows a link to be harmless.
        boolean bulk = step.bulkWork() && (isRestored || inherited(row, link) == null);
        row = relinked(row, linked, bulk);
      }
    }
    return row;
  }

  private boolean hasNewParent(Row decided, Row row, GroupSpec linked) {
    FieldRef link = requireNonNull(linked.link());
    Cell copy = row.cell(linked.id());
    Row lastFollowed = copy.changedAt() == step.sequence() ? decided : step.row();
    Object parent = Parents.of(row, linked, step.largeValues());
    // The record shows less of a parent that is only inherited.
    return !Objects.equals(inherited(step.row(), link), inherited(row, link))
        || !Objects.equals(parent, Parents.of(lastFollowed, linked, step.largeValues()))
        || (parent != null && copy.latest() == null);
  }

  private Row relinked(Row row, GroupSpec linked, boolean bulk) {
    boolean hasParent = Parents.of(row, linked, step.largeValues()) != null;
    return hasParent || row.cell(requireNonNull(linked.link()).group()).version() != null
        ? row.with(step.linkRules().relinked(row, linked, hasParent, bulk, step.sequence()))
        : new Inheritance(step).without(row.cell(linked.id()), row);
  }

  private static @Nullable Object inherited(Row row, FieldRef link) {
    Fields binding = row.cell(link.group()).marks().earlier().binding();
    return binding.get(link.field());
  }
}
