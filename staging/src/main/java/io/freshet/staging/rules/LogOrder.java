package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Place;
import io.freshet.model.Lineage.Logged;
import io.freshet.model.LogEvent;
import io.freshet.model.LogEvent.Kind;
import io.freshet.model.LogEvent.Numbering;
import io.freshet.model.Marks;
import io.freshet.model.Sent;
import io.freshet.model.Version;
import io.freshet.model.json.VersionJson;
import io.freshet.staging.earlier.NewRows;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a database's event stands against what a cell holds of the same row. It is a pure function
 * of the two, so the stream, a copy, a second reading and a replay all get one answer.
 *
 * <p>A row's changes rise in the log. A copy has its original's position and time, so it exceeds
 * neither of the row's highest. A change that is lower and yet later shows that the log has started
 * again. A snapshot's row stands where it lies in its partition: it beats what lies before it, and
 * loses to each new change that follows.
 */
public final class LogOrder {
  /** Staging gives this reason until the event's {@link LogEvent#epochMillis} owns up to it. */
  public static final String NEW_EPOCH =
      "the database's log has started again: the event is later than its row's last, at a lower position";

  /** Staging gives this reason if it cannot tell whether the event is its row's last. */
  public static final String UNORDERED =
      "a row's changes in one entry of MySQL's log have no known order, as binlog_transaction_compression allows";

  /**
   * A server that counts whole seconds dates a change by its statement's start, and by default lets
   * a statement wait 50 seconds for a lock.
   */
  public static final long LONGEST_STATEMENT_MILLIS = 55_000;

  /** By this much the clocks of Connect and the database may differ. */
  public static final long CLOCKS_MILLIS = 1500;

  private enum Verdict {
    OLDER,
    /** It is the event that the cell holds, or its copy. */
    SAME,
    NEWER,
    /** Versions decide. */
    UNKNOWN
  }

  private final Cell cell;
  private final Marks marks;
  private final Place place;
  private final LogEvent event;
  private final long millis;
  private final Logged last;

  /** The place of the value or the delete that the cell holds; null if another writer made it. */
  private final @Nullable Place held;

  private final @Nullable Version deletedAt;
  private final SharedEntry inEntry;
  private final Verdict verdict;

  /**
   * @param deletedAt the tombstone's version, if the cell is the owner's in a tombstone
   * @param holdsCell whether the event is a dead letter for whose sake the cell is withheld
   */
  public LogOrder(
      Cell cell, @Nullable Version deletedAt, Place place, LogEvent event, boolean holdsCell) {
    this.cell = cell;
    this.deletedAt = deletedAt;
    this.place = place;
    this.event = event;
    marks = cell.marks();
    millis = place.sourceMillis();
    held = placeOf(cell);
    last = loggedIn(marks);
    inEntry = SharedEntry.of(event, place, last, held);
    verdict = event.isOfSnapshot() ? ofRow() : ofChange(holdsCell);
  }

  private static @Nullable Place placeOf(Cell cell) {
    Marks marks = cell.marks();
    Place delete = marks.lastDelete();
    boolean isDeleted =
        cell.version() == null && delete != null && !delete.isBefore(marks.lastCreation());
    return marks.valueAt() == null && isDeleted ? delete : marks.valueAt();
  }

  /** Release 0.4.0 kept only places, which do not name a commit. */
  private static Logged loggedIn(Marks marks) {
    Place change = hasPosition(marks.valueAt()) ? marks.valueAt() : marks.lastDelete();
    return marks.lineage().isLogged() || change == null || !hasPosition(change)
        ? marks.lineage().logged()
        : new Logged(change.sourceMillis(), change.sourcePosition(), Long.MAX_VALUE, 0);
  }

  private static boolean hasPosition(@Nullable Place place) {
    return place != null && place.sourcePosition() != 0;
  }

  private Verdict ofRow() {
    if (held == null) {
      return millis != 0 && millis <= last.millis() ? Verdict.OLDER : Verdict.UNKNOWN;
    }
    if (place.isAt(held)) {
      return Verdict.SAME;
    }
    long latest = Math.max(held.sourceMillis(), last.millis());
    boolean isEarlier = place.latestMillis() < latest || (millis <= latest && isBelowLastChange());
    boolean isPassed =
        Math.max(event.position(), event.commit()) <= Math.max(last.position(), last.snapshot());
    if (liesBefore(held) || (millis != 0 && isEarlier && isPassed)) {
      return Verdict.OLDER;
    }
    return held.liesBefore(place) || millis > latest ? Verdict.NEWER : Verdict.UNKNOWN;
  }

  private Verdict ofChange(boolean holdsCell) {
    boolean followsItsDelete =
        event.kind() == Kind.INSERT && held != null && held.equals(marks.lastDelete());
    if (inEntry != SharedEntry.NO && place.isCopyOf(held) && !place.isAt(held)) {
      if (isNextInEntry() || (holdsCell && !place.liesBefore(held))) {
        return Verdict.NEWER;
      }
      return inEntry == SharedEntry.LAST ? Verdict.SAME : Verdict.OLDER;
    }
    if (followsItsDelete && place.isCopyOf(held)) {
      // A change of the row's key is a delete and an insert at one position.
      return Verdict.NEWER;
    }
    if (place.isAt(held) || place.isCopyOf(held)) {
      return Verdict.SAME;
    }
    if (event.position() != 0 && last.position() != 0) {
      if (!followsLastChange() && !(holdsCell && event.position() == last.position())) {
        return Verdict.OLDER;
      }
      if (held == null || hasPosition(held)) {
        return Verdict.NEWER;
      }
    }
    if (held == null) {
      return Verdict.UNKNOWN;
    }
    if (event.position() != 0 && place.liesBefore(held)) {
      return Verdict.OLDER;
    }
    // A column tells better than any position whether a snapshot's row includes the change.
    if (event.position() == 0 || (isByColumn() && event.kind() != Kind.DELETE)) {
      boolean isOfNextRow =
          followsItsDelete
              || (event.position() != 0 && (held.equals(marks.lastDelete()) || wentWithItsItem()));
      return place.wasMadeAfter(held) || (isOfNextRow && held.liesBefore(place))
          ? Verdict.NEWER
          : Verdict.UNKNOWN;
    }
    return liesBefore(held) || wasCommittedBefore(held) ? Verdict.OLDER : Verdict.NEWER;
  }

  /** Whether the cell's last row was read beside the stream, and has ended with its item. */
  private boolean wentWithItsItem() {
    return cell.version() == null
        && marks.valueAt() != null
        && !marks.lineage().sent().equals(Sent.UNKNOWN);
  }

  /** Whether it follows a change of its row that has the same position. */
  boolean isNextInEntry() {
    return inEntry == SharedEntry.NEXT;
  }

  boolean isUnordered() {
    return inEntry == SharedEntry.IN_DOUBT;
  }

  private boolean followsLastChange() {
    if (inEntry != SharedEntry.NO) {
      return isNextInEntry();
    }
    if (event.images() != null && event.images().isCopy() && millis <= last.millis()) {
      return false;
    }
    if (event.position() > last.position() && millis >= last.millis()) {
      return !wasWaitedFor();
    }
    // Time and position disagree if a clock has stepped back, or if the log has started again.
    boolean isOfEarlierEpoch =
        millis + (place.hasRoundedTime() ? LONGEST_STATEMENT_MILLIS : 0) < event.epochMillis()
            && !lastIsOfEarlierEpoch();
    boolean exceeds =
        event.position() > last.position() ? !isOfEarlierEpoch : millis > last.millis();
    return (exceeds || wasCommittedAfterLastChange()) && !place.liesBefore(held);
  }

  /** PostgreSQL logs an insert before it waits for the transaction that then deletes its key. */
  private boolean wasCommittedAfterLastChange() {
    return event.commit() > last.position()
        && (millis > last.millis() || (millis == last.millis() && event.commit() > last.commit()));
  }

  /** Whether it is of that transaction, and the insert has been staged first. */
  boolean wasWaitedFor() {
    return event.position() > last.position()
        && event.position() < last.commit()
        && place.liesBefore(held);
  }

  /** Whether the cell holds a snapshot's row that follows it in their partition. */
  boolean liesBeforeSnapshot() {
    return held != null && held.hasSource() && !hasPosition(held) && place.liesBefore(held);
  }

  /**
   * A transaction that was open during a snapshot has lower positions, so its commit and its time
   * must be earlier too. A delete counts all the same, since it ends the item's other groups.
   */
  private boolean wasCommittedBefore(Place snapshot) {
    return Math.max(event.position(), event.commit()) < last.snapshot()
        && millis < snapshot.sourceMillis()
        && !event.opensStream()
        && event.kind() != Kind.DELETE;
  }

  /** Two partitions have only the time in common. */
  private boolean liesBefore(Place other) {
    return place.stream() == other.stream()
        ? place.liesBefore(other)
        : millis < other.sourceMillis();
  }

  private boolean isBelowLastChange() {
    return event.kind() != Kind.LATER_ROW
        && event.position() != 0
        && event.position() < last.position();
  }

  private boolean lastIsOfEarlierEpoch() {
    return last.millis() < event.epochMillis();
  }

  private boolean isByColumn() {
    return event.numbering() == Numbering.COLUMN;
  }

  /** Whether it is a change that the row has come past. */
  public boolean wasSeen() {
    return event.position() != 0 && last.position() != 0 && !followsLastChange();
  }

  /**
   * Whether the event has no effect.
   *
   * @param version null if it names none
   */
  public boolean isOvertaken(@Nullable Version version) {
    // A value below a debt is what a later letter takes its unchanged fields from.
    boolean isNews =
        version != null
            && event.kind() != Kind.DELETE
            && version.isAfter(bar())
            && (isByColumn()
                ? cell.hasRow() || cell.owed() != null
                : !version.isAfter(cell.owed()));
    return verdict == Verdict.OLDER && !isNews;
  }

  /** Whether it shows a new log that its sender does not know of. A column may rise across that. */
  boolean startsEpoch(@Nullable Version version) {
    boolean columnWentBack =
        version != null
            && event.kind() != Kind.DELETE
            && cell.hasRow()
            && requireNonNull(bar()).isAfter(version);
    return verdict == Verdict.NEWER
        && isBelowLastChange()
        && millis > last.millis()
        && !wasCommittedAfterLastChange()
        && !lastIsOfEarlierEpoch()
        && (columnWentBack || !isByColumn());
  }

  /** Whether the row was deleted by an event, and has been made again since. */
  boolean followsDelete() {
    return verdict == Verdict.NEWER && held != null && held.equals(marks.lastDelete());
  }

  /**
   * The event as the rules for versions take it. An owner's row that follows its delete is a new
   * item's, even if the insert was not read, or a column starts again. Without a time that would be
   * a guess, since positions start again too.
   */
  Change.Versioned asStaged(Change.Versioned stated, Edition edition) {
    Change.Versioned staged = stated.at(versionFor(stated.version(), edition.isSince06()));
    boolean isDated = millis != 0 && (event.position() != 0 || event.isOfSnapshot());
    return deletedAt != null && followsDelete() && (isDated || !isByColumn())
        ? staged.asCreation(deletedAt)
        : staged;
  }

  /**
   * The version under which the event is staged. One that is newer than the cell, at a position
   * that is no higher, goes just above the cell's. So does a delete, which has no column of its
   * own.
   */
  public Version versionFor(Version named) {
    return versionFor(named, true);
  }

  private Version versionFor(Version named, boolean isSince06) {
    boolean isDelete = event.kind() == Kind.DELETE;
    Version passed = passed();
    if (passed == null || (isByColumn() && !isDelete)) {
      return named;
    }
    if (verdict == Verdict.SAME) {
      // A debt is the event's own only if the row has had no change since.
      boolean owesALaterChange =
          last.position() > event.position()
              && last.millis() >= millis
              && (event.isOfSnapshot() || event.commit() <= last.position());
      Version staged =
          isSince06 && owesALaterChange ? bar() : Version.max(bar(), Holds.announcedIn(cell));
      return staged == null || (isDelete && named.isAfter(staged)) ? named : staged;
    }
    if (named.isAfter(passed) || !beatsCell()) {
      return named;
    }
    Version above = Version.of(passed.part(0), passed.part(1), passed.part(2), passed.part(3) + 1);
    return Tombstones.isJustAbove(named) ? above.withPart(VersionJson.MAX_SOURCE_PARTS, 1) : above;
  }

  /** Whether the event is newer than the cell, though its column's version is no higher. */
  public boolean startsAgain(Version named) {
    return isByColumn()
        && event.kind() != Kind.DELETE
        && deletedAt == null
        && !named.isAfter(passed())
        && (event.kind() == Kind.INSERT || !named.equals(cell.owed()))
        && (NewRows.wasRemovedWithoutAPlace(cell)
            ? event.kind() == Kind.INSERT || place.hasSource()
            : beatsCell());
  }

  /** Whether it takes the stored value's place, and one of the two is a snapshot's. */
  boolean mayRepeat(Version named) {
    boolean ties =
        named.equals(cell.sourceVersion())
            && verdict == Verdict.UNKNOWN
            && held != null
            && held.liesBefore(place);
    return (event.isOfSnapshot() || (held != null && !hasPosition(held) && event.position() != 0))
        && cell.hasRow()
        && cell.owed() == null
        && (ties || (beatsCell() && (!isByColumn() || named.equals(cell.sourceVersion()))));
  }

  /** Another writer's value may be ahead of the stream, which only a shared version can show. */
  private boolean beatsCell() {
    if (held != null && !marks.fetched() && verdict == Verdict.NEWER) {
      return true;
    }
    boolean sharesVersions =
        isByColumn()
            || (event.numbering() == Numbering.SHARED_POSITION && event.epochMillis() == 0);
    return !sharesVersions && (verdict == Verdict.NEWER || verdict == Verdict.UNKNOWN);
  }

  private @Nullable Version bar() {
    return Version.max(Version.max(cell.statedVersion(), marks.absentAt()), deletedAt);
  }

  private @Nullable Version passed() {
    return Version.max(bar(), cell.owed());
  }

  /**
   * Within one second, only its position orders a snapshot's row against another table's change.
   */
  Place placeInLog() {
    Place dated = place();
    return event.isOfSnapshot() && event.position() != 0 ? inLog(dated, event.position()) : dated;
  }

  static Place inLog(Place row, long snapshot) {
    return row.madeAt(row.sourceMillis() / 1000 * 1000, snapshot);
  }

  /** A snapshot's row is no older than the changes before it, whatever its clock says. */
  Place place() {
    return event.isOfSnapshot() && verdict == Verdict.NEWER && millis < last.millis()
        ? place.madeAt(last.millis(), 0)
        : place;
  }

  /**
   * How far the row has come with this event, even if it loses to a snapshot; null if no further.
   *
   * @param hadEffect a column's version may have outweighed the log
   */
  @Nullable Logged advanced(boolean hadEffect) {
    Logged reached = reached(hadEffect);
    if (reached == null && inEntry == SharedEntry.NO) {
      return null;
    }
    Logged noted = inEntry.noted(event, place, last, reached != null ? reached : last);
    return reached == null && noted.equals(last) ? null : noted;
  }

  private @Nullable Logged reached(boolean hadEffect) {
    boolean isFirst = last.position() == 0;
    boolean isNews =
        event.isOfSnapshot()
            ? verdict == Verdict.NEWER || verdict == Verdict.UNKNOWN || hadEffect
            : event.position() != 0
                && (isFirst || (verdict != Verdict.SAME && followsLastChange()));
    if (!isNews) {
      return event.isOfSnapshot() || isFirst ? null : afterOvertakenChange();
    }
    if (event.isOfSnapshot()) {
      return new Logged(
          isFirst ? millis : last.millis(), last.position(), last.commit(), event.position());
    }

    return new Logged(
        isFirst ? millis : Math.max(millis, last.millis()),
        Math.max(event.position(), wasCommittedAfterLastChange() ? last.position() : 0),
        event.commit(),
        last.snapshot());
  }

  /**
   * The time before which a change may be older than what the cell holds; 0 unless that is a
   * snapshot's word, and the stream has not been seen to reach it.
   */
  public static long aheadUntil(Cell cell) {
    long until = cell.marks().lineage().logged().aheadUntil();
    Place held = until == 0 ? null : placeOf(cell);
    return held != null
            && !hasPosition(held)
            && (cell.hasRow() || held.equals(cell.marks().lastDelete()))
        ? until
        : 0;
  }

  Sent sent() {
    return event.sent();
  }

  /**
   * {@link #aheadUntil} once this event has made the cell so. A row that changes nothing is not
   * ahead.
   */
  long aheadUntilIn(Cell after) {
    if (!event.isOfSnapshot() || !place.isAt(placeOf(after))) {
      return last.aheadUntil();
    }
    return held != null && Objects.equals(after.version(), cell.version())
        ? aheadUntil(cell)
        : event.aheadUntil();
  }

  /** A change that a later one has overtaken still counts, so that its copy exceeds nothing. */
  private @Nullable Logged afterOvertakenChange() {
    Logged highest =
        new Logged(
            place.hasRoundedTime()
                    && millis - last.millis() < LONGEST_STATEMENT_MILLIS
                    && (!lastIsOfEarlierEpoch() || millis < event.epochMillis())
                ? Math.max(millis, last.millis())
                : last.millis(),
            wasWaitedFor() ? event.position() : last.position(),
            last.commit(),
            last.snapshot(),
            last.aheadUntil(),
            last.trail());
    return highest.equals(last) ? null : highest;
  }
}
