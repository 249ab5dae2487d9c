package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a parent's value reaches an item, as pure functions of the two rows. A linked cell's version
 * is (version of the group with the link, parent's version), and its precedence is the sequence of
 * the newest parent value that it has heard of.
 *
 * <p>Setting a link indexes it and makes the cell owed in one step, before the parent is read. So
 * each change of the parent is either seen by that read, or spread to the item afterwards.
 */
public record LinkRules(Edition edition) {
  /** The cell after its link was set, changed or removed. */
  Cell relinked(Row row, GroupSpec linked, boolean hasParent, boolean bulk, long sequence) {
    Cell cell = row.cell(linked.id());
    Version version = above(cell, linkVersion(row, linked).append(Version.of(0)));
    return hasParent
        ? new Cell(
            cell.group(),
            sequence,
            cell.version(),
            version,
            bulk && (cell.owed() == null || cell.bulk()),
            0,
            cell.fields(),
            marks(cell.marks().gone()))
        : new Cell(cell.group(), sequence, version, null, false, 0, Fields.EMPTY, marks(true));
  }

  /** The cell with its debt answered; null if the answer is for an older link or is out of date. */
  public @Nullable Cell answered(
      Row row, GroupSpec linked, Version owed, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    boolean current = owed.equals(cell.owed()) && parent.sequence() >= cell.precedence();
    return current && parent.cell(linked.id()).owed() == null
        ? inherited(row, linked, parent, sequence)
        : null;
  }

  /**
   * The cell after a parent's change has reached it; null if it has already seen that or a later
   * one.
   */
  public @Nullable Cell spread(Row row, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    if (row.isDeleted() || parent.sequence() <= cell.precedence()) {
      return null;
    }
    // This value may be older than the link, so it cannot answer a debt. It only rules older
    // answers out.
    Version owed = cell.owed();
    Version parentOwes = parent.cell(linked.id()).owed();
    if (owed == null && parentOwes != null) {
      owed = above(cell, linkVersion(row, linked).append(parentOwes));
    }
    return owed == null
        ? inherited(row, linked, parent, sequence)
        : new Cell(
            cell.group(),
            sequence,
            cell.version(),
            owed,
            cell.owed() == null || cell.bulk(),
            parent.sequence(),
            cell.fields(),
            marks(cell.marks().gone()));
  }

  private Cell inherited(Row row, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    Cell value = parent.cell(linked.id());
    Version version =
        linkVersion(row, linked).append(Objects.requireNonNullElse(value.version(), Version.of(0)));
    Version owed = cell.owed();
    return new Cell(
        cell.group(),
        sequence,
        owed == null ? above(cell, version) : version.isAfter(owed) ? version : owed,
        null,
        false,
        parent.sequence(),
        Objects.requireNonNullElse(value.fields(), Fields.EMPTY),
        marks(!value.hasRow()));
  }

  private Marks marks(boolean lacksParent) {
    return lacksParent && edition.isSince04() ? Marks.NONE.withGone(true) : Marks.NONE;
  }

  private static Version linkVersion(Row row, GroupSpec linked) {
    return requireNonNull(row.cell(requireNonNull(linked.link()).group()).version());
  }

  /**
   * The wanted version, unless a tie between a bulk row and the stream has left it no higher than
   * the cell's.
   */
  private static Version above(Cell cell, Version wanted) {
    Version known = cell.highestShown();
    return known == null || wanted.isAfter(known) ? wanted : known.append(Version.of(1));
  }
}
