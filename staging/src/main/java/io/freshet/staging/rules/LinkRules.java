package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.frozen.EarlierLinkRules;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a parent's value reaches an item, as pure functions of the two rows. A linked cell's version
 * is (version of the group with the link, parent's version), and its precedence is the sequence of
 * the newest parent value that it has heard of.
 *
 * <p>Setting a link indexes it and leaves the cell <em>unread</em> in one step: owed, and with no
 * value. So each change of the parent is either seen by the read that follows, or spread to the
 * item afterwards. From that read on the cell mirrors its parent, with the stored value and with
 * any announced version.
 */
public record LinkRules(Edition edition) {
  private static final Version UNWRITTEN = Version.of(0);

  /** Whether a linked cell waits for its parent to be read. */
  public static boolean isUnread(Cell cell) {
    return cell.owed() != null && cell.marks().streamed() == null;
  }

  /** Whether a linked cell is owed until a spread comes: its parent is owed, or found no room. */
  public static boolean waitsWithParent(Cell cell) {
    return cell.owed() != null && cell.marks().streamed() != null;
  }

  /** Whether a parent's cell, which must carry its value, may hide its items. */
  public static boolean mayBan(GroupSpec linked, Cell parents) {
    return (linked.hasHideWhen() && (parents.owed() != null || linked.hides(fieldsOf(parents))))
        || (linked.required() && !parents.hasRow());
  }

  /** Whether its times hide them now. */
  public static boolean isUndue(Configuration configuration, Cell parents, long millis) {
    return configuration.schedule().excludes(parents.group(), fieldsOf(parents), millis);
  }

  /** Whether it does hide them. With {@code serve_stale}, an owed one goes by its stored value. */
  public static boolean bans(GroupSpec linked, Cell parents) {
    return mayBan(linked, linked.serveStale() ? parents.withOwed(null) : parents);
  }

  /**
   * Whether a spread may be on its way to a cell that has no copy: a newer value, or a ban that has
   * only hidden it. A higher sequence alone does not say so, since a split raises it too.
   */
  public static boolean mayAwaitSpread(Row row, GroupSpec linked, Row parent) {
    Cell cell = row.cell(linked.id());
    Cell value = parent.cell(linked.id());
    return parent.sequence() > cell.precedence()
        && (!versionOf(value).equals(cell.marks().streamed()) || bans(linked, value));
  }

  /** Whether an item's cell says what its parent says. Both rows must carry their values. */
  public static boolean mirrors(Row row, GroupSpec linked, Row parent) {
    return hasValueOf(row, linked, parent)
        && endsWith(
            requireNonNull(row.cell(linked.id()).version()), versionOf(parent.cell(linked.id())));
  }

  /** The same, but the cell may end in an earlier version, since equal values are not spread. */
  public static boolean hasValueOf(Row row, GroupSpec linked, Row parent) {
    Cell cell = row.cell(linked.id());
    Cell value = parent.cell(linked.id());
    return !isUnread(cell)
        && cell.version() != null
        && (cell.hasRow() == value.hasRow() || endsWith(cell.version(), versionOf(value)))
        && fieldsOf(cell).equals(fieldsOf(value))
        && Objects.equals(cell.marks().streamed(), pendingOf(value))
        && cell.precedence() <= parent.sequence()
        && (!linked.required() || cell.hasRow() == value.hasRow());
  }

  /** The cell after its link was set, changed or removed. */
  public Cell relinked(Row row, GroupSpec linked, boolean hasParent, boolean bulk, long sequence) {
    if (!edition.isSince04()) {
      return EarlierLinkRules.relinked(row, linked, hasParent, bulk, sequence);
    }

    Cell cell = row.cell(linked.id());
    Version version =
        new JoinedVersions(linkVersion(row, linked), UNWRITTEN).above(cell.highestShown());
    // A live debt stays live, so that bulk work cannot push it to the back.
    boolean asBulk = bulk && (!isUnread(cell) || cell.bulk());
    return hasParent
        ? new Cell(cell.group(), sequence, null, version, asBulk, 0, null)
        : new Cell(
            cell.group(),
            sequence,
            version,
            null,
            false,
            0,
            Fields.EMPTY,
            Marks.NONE.withGone(true));
  }

  /**
   * The cell once its parent has been read; null if the answer is for an older link or is out of
   * date.
   *
   * @param largeValues gives, by group, a value that the item's row left out
   */
  public @Nullable Cell answered(
      Row row,
      IntFunction<Fields> largeValues,
      GroupSpec linked,
      Version owed,
      Row parent,
      long sequence) {
    Cell cell = row.cell(linked.id());
    if (!owed.equals(cell.owed()) || parent.sequence() < cell.precedence()) {
      return null;
    }
    if (!edition.isSince04()) {
      return EarlierLinkRules.answered(row, linked, parent, sequence);
    }
    return isUnread(cell) ? mirrored(row, largeValues, linked, parent, sequence) : null;
  }

  /**
   * The cell after a parent's change has reached it; null if it has already seen that or a later
   * one.
   */
  public @Nullable Cell spread(
      Row row, IntFunction<Fields> largeValues, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    if (row.isDeleted() || parent.sequence() <= cell.precedence()) {
      return null;
    }
    if (!edition.isSince04()) {
      return EarlierLinkRules.spread(row, linked, parent, sequence);
    }

    // This value may be older than the link, so it cannot stand for the read. It only rules older
    // answers out.
    return isUnread(cell)
        ? cell.at(sequence).withPrecedence(parent.sequence())
        : mirrored(row, largeValues, linked, parent, sequence);
  }

  /**
   * The cell after it has heard of a ban for whose copy there is no room; null if it has already.
   * It is owed and has no value, which hides the item. That ban's copy or a later one ends this.
   */
  public @Nullable Cell hidden(Row row, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    long precedence = parent.sequence() - 1;
    if (row.isDeleted()
        || precedence < cell.precedence()
        || (precedence == cell.precedence() && cell.version() == null)) {
      return null;
    }
    return isUnread(cell)
        ? cell.at(sequence).withPrecedence(precedence)
        : withoutCopy(row, linked, parent, sequence).withPrecedence(precedence);
  }

  /** The cell in place of a copy that does not fit: owed until a new copy comes. */
  public Cell withoutCopy(Row row, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    Version awaited = versionOf(parent.cell(linked.id()));
    JoinedVersions versions = new JoinedVersions(linkVersion(row, linked), awaited);
    Version owed =
        requireNonNull(
            Version.max(versions.atLeast(cell.highestShown()), versions.above(cell.version())));
    Marks marks = Marks.NONE.withStreamed(awaited, false);
    return new Cell(cell.group(), sequence, null, owed, false, parent.sequence(), null, marks);
  }

  private static Cell mirrored(
      Row row, IntFunction<Fields> largeValues, GroupSpec linked, Row parent, long sequence) {
    Cell cell = row.cell(linked.id());
    Cell value = parent.cell(linked.id());
    Version link = linkVersion(row, linked);
    Version pending = pendingOf(value);

    // A stale value may stay below a pending version, but no value goes back or changes in place.
    JoinedVersions versions = new JoinedVersions(link, versionOf(value));
    boolean isStale = pending != null && cell.version() != null;
    Version version = versions.atLeast(isStale ? cell.version() : cell.highestShown());
    if (version.equals(cell.version()) && !cell.valueOrEmpty(largeValues).equals(fieldsOf(value))) {
      version = versions.above(version);
    }

    Version owed =
        pending == null
            ? null
            : Version.max(
                new JoinedVersions(link, pending).atLeast(cell.highestShown()),
                new JoinedVersions(link, pending).above(version));
    Marks marks = Marks.NONE.withGone(!value.hasRow()).withStreamed(pending, false);
    return new Cell(
        cell.group(), sequence, version, owed, false, parent.sequence(), fieldsOf(value), marks);
  }

  /** The group with the link has no version only where the link has gone with it. */
  public static Version linkVersion(Row row, GroupSpec linked) {
    return requireNonNullElse(row.cell(requireNonNull(linked.link()).group()).version(), UNWRITTEN);
  }

  private static Version versionOf(Cell parents) {
    return requireNonNullElse(parents.version(), UNWRITTEN);
  }

  private static @Nullable Version pendingOf(Cell parents) {
    return parents.owed() == null ? null : parents.highestShown();
  }

  private static Fields fieldsOf(Cell cell) {
    return requireNonNullElse(cell.fields(), Fields.EMPTY);
  }

  private static boolean endsWith(Version whole, Version end) {
    int from = whole.size() - end.size();
    return from > 0
        && IntStream.range(0, end.size()).allMatch(at -> whole.part(from + at) == end.part(at));
  }
}
