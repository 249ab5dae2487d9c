package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.VersionJson;
import io.freshet.staging.rules.WriteRules.Decision;
import org.jspecify.annotations.Nullable;

/**
 * How an item ends, and how a new one starts under its id. A tombstone keeps the values of groups
 * that can hide and {@link EarlyRows}, and of every other group only a floor. Both steps touch
 * every cell, so that whoever follows a row by its changed cells keeps nothing of the old item,
 * even if it misses one step.
 */
public record Tombstones(Step step) {
  /**
   * Whether a group's value outlives its item. Copies and derived values are made anew. A source's
   * children stay until it deletes them, as its table's rows do.
   */
  boolean outlives(@Nullable GroupSpec group) {
    if (group != null && group.many() && step.configuration().connectorOf(group) != null) {
      return true;
    }
    return group != null && step.configuration().outlastsItsItem(group);
  }

  /** Whether a tombstone takes the group's writes, for the sake of a takedown. */
  public boolean takesWrites(@Nullable GroupSpec group) {
    return outlives(group)
        || (step.isSince04()
            && group != null
            && isStated(group)
            && step.hidingAtLastChange(group.id()) != null);
  }

  /**
   * A rollback may bring back a group or its {@code hide_when}, and with it a takedown, but no
   * other value.
   */
  boolean isKept(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    if (group != null) {
      return outlives(group) || (isStated(group) && step.hidAtLastChange(cell));
    }
    GroupSpec removed = step.hidingAtLastChange(cell.group());
    return removed != null && isStated(removed);
  }

  public boolean isStated(GroupSpec group) {
    return group.id() != step.configuration().owner()
        && group.derive() == null
        && group.link() == null;
  }

  Decision delete(Cell owner, Version version) {
    SourceRules source = new SourceRules(step, owner);
    Version stored = source.stated();
    if (version.isAfter(stored)) {
      return bury(owner, version);
    }
    return step.isSince04()
        ? new Inheritance(step).afterDelete(version, source.lose(version, stored, true))
        : Decision.unchanged(Outcome.SUPERSEDED, stored);
  }

  Decision bury(Cell owner, Version version) {
    Row tombstone = Row.tombstone(step.sequence(), version);
    if (step.keepsMarks()) {
      for (Cell cell : step.row().with(owner).cells()) {
        boolean stays =
            isKept(cell)
                || new Lives(step).isOfNextItem(cell)
                || (cell.life() != null && owner.latest() == null && cell.group() != owner.group());
        tombstone = tombstone.with(stays ? step.carriedOver(cell) : floor(cell));
      }
    }
    return step.changed(Outcome.APPLIED, version, tombstone);
  }

  Decision deleteLatest(Change.DeleteLatest delete) {
    Cell owner = step.row().cell(delete.group());
    Version deletedAt = step.row().deletedAt();
    if (delete.place().isAtOrBefore(owner.marks().lastDelete())) {
      return Decision.unchanged(Outcome.DUPLICATE, deletedAt != null ? deletedAt : owner.latest());
    }
    Cell marked = owner.withMarks(owner.marks().withLastDelete(delete.place()));
    if (deletedAt != null) {
      return step.changed(
          Outcome.DUPLICATE, deletedAt, withFloors().with(marked.at(step.sequence())));
    }
    Version latest =
        requireNonNullElse(
            Version.max(new SourceRules(step, owner).stated(), owner.owed()), Version.of(0));
    return delete(marked, justAbove(latest));
  }

  /** Above a version, and below any other that its source can give. */
  public static Version justAbove(Version version) {
    int further = VersionJson.MAX_SOURCE_PARTS;
    return version.withPart(further, version.part(further) + 1);
  }

  /** Whether a delete took this version for want of its own. */
  static boolean isJustAbove(Version version) {
    return version.part(VersionJson.MAX_SOURCE_PARTS) != 0;
  }

  /** A later delete raises the tombstone, so that a creation between the two stays dead. */
  Decision deleteAgain(Version version, Version deletedAt) {
    if (step.keepsMarks() && version.isAfter(deletedAt)) {
      Row raised = withFloors().withDeletedAt(version, step.sequence());
      Cell owner = raised.cell(step.configuration().owner());
      return step.changed(Outcome.DELETED, version, raised.with(owner.at(step.sequence())));
    }
    return Decision.unchanged(
        version.equals(deletedAt) ? Outcome.DUPLICATE : Outcome.DELETED, deletedAt);
  }

  /**
   * @param over the version of a tombstone that an operator overrules
   */
  Decision create(Change.Versioned create, @Nullable Version over, Version deletedAt) {
    boolean isAbove = create.version().isAfter(deletedAt);
    boolean overrules = deletedAt.equals(over) && (!step.bulk() || step.edition().isSince05());
    if (!overrules && (step.bulk() || !isAbove)) {
      return Decision.unchanged(Outcome.DELETED, deletedAt);
    }
    Row row = newItem();
    Cell owner = row.cell(create.group());
    Version shown = shownBefore(owner, create.version(), deletedAt);
    Marks past = owner.marks().withVersions(isAbove ? deletedAt : null, shown);
    SourceRules rules = new SourceRules(step.on(row), owner.withMarks(past));
    Decision created =
        create instanceof Change.Valued value
            ? rules.replace(value.version(), value.fields())
            : rules.announce(create.version());
    return created.row() == null
        ? created
        : step.changed(Outcome.APPLIED, requireNonNull(created.version()), created.row());
  }

  /** The row with which a new item starts: this tombstone's floors, and what it has kept. */
  private Row newItem() {
    Row blank = Row.EMPTY;
    for (Cell cell : withFloors().cells()) {
      blank = blank.with(floor(cell));
    }
    Step fresh = step.on(blank);
    Row row = blank;
    for (Cell cell : step.row().cells()) {
      EarlyRows early = new EarlyRows(step);
      if (cell.latest() != null
          && ((isKept(cell) && !early.approvedDeletedItem(cell)) || early.waits(cell))) {
        row = row.with(step.carriedOver(cell));
      }
    }
    for (Cell cell : row.cells()) {
      row = cell.version() == null ? row : fresh.withDependentsOwed(row, cell);
    }
    return row;
  }

  private @Nullable Version shownBefore(Cell owner, Version created, Version deletedAt) {
    // The old item may have shown this very creation as pending, and then that is its floor.
    boolean wasPending =
        created.equals(owner.highestShown())
            && (!step.isSince04() || created.equals(owner.marks().given()));
    Version shown = wasPending ? null : owner.highestShown();
    return Version.max(shown, deletedAt);
  }

  /**
   * The tombstone, with floors if it was made before they were kept. Staging cannot have counted
   * more versions than sequences, and nothing is known of a source's.
   */
  Row withFloors() {
    Row row = step.row();
    boolean keptNone = row.cells().isEmpty();
    for (GroupSpec group : step.configuration().groups()) {
      if (row.cell(group.id()).changedAt() == 0) {
        Version counted =
            keptNone && group.numberedByStaging() ? Version.of(step.row().sequence()) : null;
        Cell none = Cell.absent(group.id()).withMarks(Marks.NONE.withVersions(counted, counted));
        // The change may have given its life to a cell that was never written.
        Life quoted = step.edition().isSince06() ? row.cell(group.id()).life() : null;
        row = row.with(none.withLife(quoted).at(step.sequence()));
      }
    }
    return row;
  }

  /** An export from before this step is of the old item, so the cell takes precedence over it. */
  Cell floor(Cell ended) {
    Cell cell = step.edition().isSince07() ? EarlierItems.ownPart(ended) : ended;
    Version source = Version.max(new SourceRules(step, cell).bar(), cell.owed());
    Marks floor = cell.marks().lasting().withVersions(source, cell.highestShown());
    if (cell.group() != step.configuration().owner()) {
      // It tells a row that was inserted again, with lower versions, from the old item's.
      floor = floor.withValueAt(cell.marks().valueAt()).withLastStated(cell.marks().lastStated());
    }
    if (cell.marks().fetched() && cell.group() != step.configuration().owner()) {
      floor = floor.withFetched(true).withStreamed(cell.marks().streamed(), false);
    }
    return new Cell(cell.group(), step.sequence(), null, null, false, step.sequence(), null, floor);
  }
}
