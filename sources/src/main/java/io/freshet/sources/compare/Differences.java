package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.model.json.VersionJson;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Context;
import io.freshet.staging.rules.Holds;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says whether staging differs from a table, and which write would end that. It changes nothing.
 */
final class Differences {
  private final Subject subject;
  private final Configuration configuration;
  private final GroupSpec group;
  private final Predicate<Change.Place> ownPlaces;
  private final boolean isOnlySource;

  Differences(Subject subject, Predicate<Change.Place> ofTopics) {
    this.subject = subject;
    configuration = subject.context().configuration();
    group = subject.group();
    long own = subject.stream();
    long ahead = LateEvents.streamOf(subject.source());
    ownPlaces = ofTopics.or(place -> place.stream() == own || place.stream() == ahead);
    isOnlySource = subject.cluster().configuration().sourcesOf(subject.filled()).size() == 1;
  }

  /** Whether the row should have left something else in these fields than staging holds. */
  boolean differs(TableRow row, Row stored, Set<Integer> fields) {
    Cell cell = stored.cell(group.id());
    if (stored.isDeleted()) {
      return subject.isOwner() && wasDeletedByAnEvent(cell);
    }
    if (cell.isHeldForOtherSpelling()
        || cell.waitsForNextLife()
        || (!hides(row) && isOfAnotherItem(row, stored))) {
      return false;
    }
    Fields read = row.fields();
    if (read == null) {
      return cell.owed() == null;
    }
    if (isAhead(cell, row) || (isAnotherSources(cell) && cell.hasRow() && !hides(row))) {
      return false;
    }
    if (!cell.hasRow() || cell.owed() != null || hasAnotherLife(row, cell)) {
      return true;
    }
    return !agrees(row, cell, cell.isRemnant() ? subject.hidingFields() : fields);
  }

  /** Whether staging serves or keeps something that only a row of the table would justify. */
  boolean lacksItsRow(Row stored) {
    Cell cell = stored.cell(group.id());
    if (stored.isDeleted()
        || cell.isHeldForOtherSpelling()
        || cell.waitsForNextLife()
        || !isOwn(cell)) {
      return false;
    }
    if (cell.isWithdrawn() && cell.owed() == null) {
      return wouldLift(null, stored);
    }
    return cell.owed() == null
        ? Context.claimsRow(group, subject.isOwner(), cell)
        : Holds.stampOf(cell) != 0 || group.lookup() == null;
  }

  /** A cheap first look at a cell whose large value may be left out. */
  boolean mayNeedARow(Cell cell) {
    return cell.owed() != null
        || Context.claimsRow(group, subject.isOwner(), cell)
        || (cell.isWithdrawn() && !subject.isOwner() && !Fields.EMPTY.equals(cell.fields()));
  }

  /**
   * Whether a value stands for a row of this source's. An import is taken for an export of its
   * table. Only a request can have written a value that the table never had.
   */
  boolean isOwn(Cell cell) {
    Change.Place place = cell.marks().rowAt();
    if (place != null) {
      return isOnlySource || ownPlaces.test(place);
    }
    return isOnlySource
        && (cell.bulk()
            || cell.marks().fetched()
            || cell.marks().lineage().isLogged()
            || cell.version() == null);
  }

  /**
   * Whether to follow the table would show an item that staging hides, or has deleted.
   *
   * @param row null if the table has none
   */
  boolean wouldLift(@Nullable TableRow row, Row stored) {
    Cell cell = stored.cell(group.id());
    if (row == null) {
      return !subject.isOwner()
          && !configuration.keepsBans(group)
          && (keepsHidden(stored) || (cell.owed() != null && configuration.valueCanHide(group)));
    }
    if (stored.isDeleted()) {
      return row.life() == null || !row.life().isAfter(cell.life());
    }
    boolean isNextItem =
        subject.isOwner()
            && hasAnotherLife(row, cell)
            && requireNonNull(row.life()).isAfter(cell.life());
    return row.fields() != null
        && !isNextItem
        && !hides(row)
        && keepsHidden(stored)
        && !agrees(row, cell, subject.hidingFields());
  }

  /** Whether a request wrote the value last. Its takedown is then not the table's to contradict. */
  boolean isOfARequest(Cell cell) {
    return cell.hasRow() && cell.marks().rowAt() == null && !cell.bulk() && !cell.marks().fetched();
  }

  boolean hides(TableRow row) {
    return row.fields() != null && subject.context().hides(group, row.fields());
  }

  boolean keepsHidden(Row stored) {
    return Sweep.keepsHidden(subject.context(), group, stored);
  }

  /**
   * The write that gives the cell the row's value. It stands just above the cell's last event, so
   * it loses to any change that the stream brings later, and to any write since the cell was read.
   */
  Change repair(TableRow row, Row stored) {
    Cell cell = stored.cell(group.id());
    Fields fields = withStoredWhereUnknown(row, cell);
    Version held =
        Version.max(
            Version.max(cell.statedVersion(), cell.marks().absentAt()), Holds.announcedIn(cell));
    Version version =
        requireNonNullElse(row.version() != null ? row.version() : held, TableRow.UNVERSIONED);
    Change change;
    if (stored.isDeleted()) {
      change = new Change.Create(row.id(), group.id(), version, fields, stored.deletedAt());
    } else if (held == null && cell.owed() == null) {
      change = new Change.Put(row.id(), group.id(), version, fields);
    } else {
      change = new Change.Correct(row.id(), group.id(), version, fields, stored.sequence(), null);
    }
    // Such a correction keeps the place of the row's event, and a copy of that event loses to it.
    boolean keepsItsPlace =
        cell.hasRow()
            && cell.marks().lineage().isLogged()
            && cell.marks().rowAt() != null
            && version.equals(cell.sourceVersion());
    Change.Place place =
        new Change.Place(subject.stream(), System.currentTimeMillis(), 0, 0, 0, row.tableHash());
    return (keepsItsPlace ? change : change.placedAt(place, null)).in(row.life());
  }

  /** The write for a row that is gone. It lifts no takedown, and makes no tombstone. */
  Change withdrawal(ItemId id, Cell cell) {
    return new Change.Withdraw(
        id, group.id(), Sweep.examined(subject.context(), group, cell), null);
  }

  /** The same once an operator has said that its takedown ends too. */
  Change pardon(ItemId id, Cell cell) {
    Version held = requireNonNull(Version.max(cell.latest(), cell.marks().absentAt()));
    int further = VersionJson.MAX_SOURCE_PARTS;
    return new Change.Remove(id, group.id(), held.withPart(further, held.part(further) + 1));
  }

  private boolean agrees(TableRow row, Cell cell, Set<Integer> fields) {
    Fields read = requireNonNull(row.fields());
    Fields value = cell.valueOrEmpty(_ -> Fields.EMPTY);
    if (read.equals(value)) {
      return true;
    }
    @Nullable Object[] ofRow = read.toArray(group.fieldSlots());
    @Nullable Object[] ofCell =
        Conversions.asConfigured(configuration, group, value).toArray(group.fieldSlots());
    for (int field : fields) {
      if (!row.table().likenessOf(field).holds(ofCell[field], ofRow[field])) {
        return false;
      }
    }
    return true;
  }

  private Fields withStoredWhereUnknown(TableRow row, Cell cell) {
    @Nullable Object[] values = requireNonNull(row.fields()).toArray(group.fieldSlots());
    for (FieldSpec field : group.fields()) {
      if (cell.fields() != null && row.table().likenessOf(field.id()) == Likeness.UNKNOWN) {
        values[field.id()] = cell.fields().get(field.id());
      }
    }
    return Fields.of(values);
  }

  /** A request may delete an item whose row stays. */
  private static boolean wasDeletedByAnEvent(Cell owner) {
    Change.Place delete = owner.marks().lastDelete();
    return delete != null && !delete.isBefore(owner.marks().lastCreation());
  }

  /** Whether the row outlived its item in the table, and so is not for the id's present one. */
  private boolean isOfAnotherItem(TableRow row, Row stored) {
    if (subject.isOwner() || group.link() != null) {
      return false;
    }
    Cell cell = stored.cell(group.id());
    Cell owner = stored.cell(configuration.owner());
    if (row.life() != null && owner.namedLife() != null) {
      return requireNonNull(owner.life()).isAfter(row.life());
    }
    return cell.latest() == null
        && (cell.marks().valueAt() != null
            || (group.required()
                && owner.marks().lastDelete() != null
                && owner.marks().lastDelete().hasSource()));
  }

  private static boolean hasAnotherLife(TableRow row, Cell cell) {
    Life held = cell.namedLife();
    return row.life() != null && held != null && !held.ofWriting().equals(row.life());
  }

  /** Another writer may be ahead of the table, which only a shared version can show. */
  private static boolean isAhead(Cell cell, TableRow row) {
    Version held = cell.latest();
    return row.version() != null
        && held != null
        && Holds.stampOf(cell) == 0
        && held.isAfter(row.version())
        && cell.hasRow()
        && (cell.marks().rowAt() == null || cell.marks().fetched() || cell.owed() != null);
  }

  private boolean isAnotherSources(Cell cell) {
    return cell.marks().rowAt() != null && !isOwn(cell);
  }
}
