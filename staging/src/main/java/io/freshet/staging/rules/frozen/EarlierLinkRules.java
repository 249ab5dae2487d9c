package io.freshet.staging.rules.frozen;

import static io.freshet.staging.rules.LinkRules.linkVersion;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.LinkRules;
import org.jspecify.annotations.Nullable;

/**
 * {@link LinkRules} as they were up to release 0.3.0, for the entries of those releases. A cell
 * keeps its old value while it is owed, and only an answer pays a debt.
 */
public final class EarlierLinkRules {
  private EarlierLinkRules() {}

  public static Cell relinked(
      Row row, GroupSpec linked, boolean hasParent, boolean bulk, long sequence) {
    Cell cell = row.cell(linked.id());
    Version version = above(cell, linkVersion(row, linked).append(Version.of(0)));
    boolean asBulk = bulk && (cell.owed() == null || cell.bulk());
    return hasParent
        ? new Cell(cell.group(), sequence, cell.version(), version, asBulk, 0, cell.fields())
        : new Cell(cell.group(), sequence, version, null, false, 0, Fields.EMPTY);
  }

  public static @Nullable Cell answered(Row row, GroupSpec linked, Row parent, long sequence) {
    return parent.cell(linked.id()).owed() == null
        ? inherited(row, linked, parent, sequence)
        : null;
  }

  public static Cell spread(Row row, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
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
            cell.fields());
  }

  private static Cell inherited(Row row, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    Cell value = parent.cell(linked.id());
    Version version =
        linkVersion(row, linked).append(requireNonNullElse(value.version(), Version.of(0)));
    Version owed = cell.owed();
    return new Cell(
        cell.group(),
        sequence,
        owed == null ? above(cell, version) : version.isAfter(owed) ? version : owed,
        null,
        false,
        parent.sequence(),
        requireNonNullElse(value.fields(), Fields.EMPTY));
  }

  private static Version above(Cell cell, Version wanted) {
    Version known = cell.highestShown();
    return known == null || wanted.isAfter(known) ? wanted : known.append(Version.of(1));
  }
}
