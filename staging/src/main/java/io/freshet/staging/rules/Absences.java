package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a row that its source no longer has. Nothing that was inferred reveals an item, and
 * a ban outlasts its parent's row.
 */
public record Absences(Step step, Cell cell) {
  Decision markSeen(Change.Seen seen) {
    Version latest = cell.latest();
    if (latest == null) {
      return Decision.unchanged(Outcome.SUPERSEDED, null);
    }
    Cell touched =
        step.groupOf(cell).numberedByStaging()
            ? cell.at(step.sequence())
            : new SourceRules(step, cell).touched();
    return step.set(
        Outcome.DUPLICATE,
        requireNonNullElse(step.row().deletedAt(), latest),
        touched.withMarks(
            cell.marks().withSeenAt(Math.max(cell.marks().seenAt(), sequenceOf(seen.datedAt())))));
  }

  private long sequenceOf(long datedAt) {
    return datedAt == 0 ? step.sequence() : Math.min(datedAt, step.sequence());
  }

  Decision withdraw(Change.Withdraw withdraw) {
    if (step.groupOf(cell).numberedByStaging()) {
      return withdrawAtNextVersion(withdraw);
    }
    SourceRules source = new SourceRules(step, cell);
    Version bar = source.bar();
    boolean examinedDebt = cell.owed() != null && cell.owed().equals(withdraw.examined());
    Version absentAt = Version.max(withdraw.absentAt(), examinedDebt ? cell.owed() : null);
    Version answer = Version.max(absentAt, bar);
    Version owed = source.debtAbove(absentAt);
    if (!(examinedDebt || Objects.equals(withdraw.examined(), cell.version()))
        || answer == null
        || cell.latest() == null
        || (absentAt != null && !absentAt.equals(answer))
        || (owed == null && mayHoldATakedown())) {
      return Decision.unchanged(Outcome.SUPERSEDED, bar);
    }
    if (cell.isWithdrawn() && answer.equals(bar) && !keepsTooMuch()) {
      return Decision.unchanged(Outcome.DUPLICATE, bar);
    }
    Marks marks =
        cell.marks().withFetched(false).withdrawn(sequenceOf(withdraw.datedAt()), absentAt);
    if (isOwner()) {
      Version shown = owed == null && cell.owed() != null ? cell.owed() : null;
      Marks settled = marks.withVersions(marks.given(), Version.max(marks.shown(), shown));
      return step.set(Outcome.APPLIED, answer, source.touched().withOwed(owed).withMarks(settled));
    }
    if (source.notesUnread() && !cell.isRemnant()) {
      marks = marks.withStreamed(cell.version() == null ? Version.of(0) : lastValue(), false);
    }
    Fields left = withRemovedInputs(kept());
    if (!skipsUnread(answer)) {
      return step.store(source.valued(answer, left, owed, false, 0, marks));
    }
    Cell owing =
        source.valued(
            answer, left, Version.max(owed, Tombstones.justAbove(answer)), false, 0, marks);
    Version unread = answer.isAfter(cell.owed()) ? cell.owed() : cell.marks().passedOver();
    return step.store(owing.withMarks(owing.marks().withPassedOver(unread)));
  }

  /** Whether a row that is missing at this version may have been a takedown that was never read. */
  public boolean skipsUnread(Version absentAt) {
    return new SourceRules(step, cell).notesUnread() && cell.owesBelow(absentAt);
  }

  /** Any live write ends it, and so does a row under a later fence. */
  private Decision withdrawAtNextVersion(Change.Withdraw withdraw) {
    Version last = cell.highestShown();
    if (last == null || !cell.hasRow() || !Objects.equals(withdraw.examined(), cell.version())) {
      return Decision.unchanged(Outcome.SUPERSEDED, cell.version());
    }
    return emptiedAfter(last, sequenceOf(withdraw.datedAt()));
  }

  private Decision emptiedAfter(Version last, long withdrawnAt) {
    return step.store(
        new Cell(
            cell.group(),
            step.sequence(),
            Version.of(last.part(0) + 1),
            null,
            false,
            withdrawnAt,
            isOwner() ? step.valueOf(cell) : withRemovedInputs(kept()),
            Marks.NONE.withdrawn(withdrawnAt, null)));
  }

  /**
   * Drops the inputs that withdrawals kept for a verdict, if this one shows them to be harmless.
   */
  static Decision afterVerdict(Step step, GroupSpec derived, Decision answered) {
    Row row = answered.row();
    if (row == null || !step.edition().isSince06() || !step.configuration().valueCanHide(derived)) {
      return answered;
    }
    for (int group : requireNonNull(derived.derive()).inputGroups()) {
      row = new Absences(step.on(row), row.cell(group)).withoutNeedlessFields();
    }
    return row.equals(answered.row())
        ? answered
        : step.changed(answered.outcome(), requireNonNull(answered.version()), row);
  }

  private Row withoutNeedlessFields() {
    Version version = cell.sourceVersion();
    if (version == null || !cell.isWithdrawn() || cell.owed() != null || !keepsTooMuch()) {
      return step.row();
    }
    Decision dropped =
        step.groupOf(cell).numberedByStaging()
            ? emptiedAfter(version, cell.marks().withdrawnAt())
            : step.store(
                new SourceRules(step, cell)
                    .valued(
                        version,
                        withRemovedInputs(kept()),
                        null,
                        false,
                        cell.writtenAt(),
                        cell.marks()));
    return requireNonNullElse(dropped.row(), step.row());
  }

  private boolean isOwner() {
    return cell.group() == step.configuration().owner();
  }

  /** Whether the item is hidden for the sake of a dead letter, which only an operator can judge. */
  private boolean mayHoldATakedown() {
    return step.isSince04()
        && !isOwner()
        && (step.edition().isSince06()
            ? step.configuration().valueCanHide(step.groupOf(cell))
            : step.groupOf(cell).hasHideWhen())
        && Holds.stampOf(cell) != 0;
  }

  /** Whether an earlier withdrawal kept fields for the sake of a ban that has ended since. */
  private boolean keepsTooMuch() {
    return step.isSince04() && !isOwner() && !kept().equals(step.valueOf(cell));
  }

  private Fields kept(Fields lastValue) {
    return new Absences(step, cell.withFields(lastValue)).kept();
  }

  private Fields kept() {
    GroupSpec group = step.groupOf(cell);
    Fields value = step.valueOf(cell);
    if (group.hides(value) || step.hidAtLastChange(cell)) {
      return value;
    }
    if (step.edition().keepsInputsForRollbacks()) {
      return FieldEdits.only(value, Hiding.outlasting(step, group));
    }
    return step.isSince04()
        ? FieldEdits.only(
            value, Hiding.inputs(step.configuration(), step.row(), group, step::valueOf))
        : Fields.EMPTY;
  }

  /** The change that removed a hiding group may have removed the fields that it followed from. */
  private Fields withRemovedInputs(Fields kept) {
    if (!step.edition().keepsInputsForRollbacks()) {
      return kept;
    }
    GroupSpec group = step.groupOf(cell);
    Set<Integer> removed = Sets.filter(Hiding.outlasting(step, group), group.knownFields()::lacks);
    return FieldEdits.patch(kept, FieldEdits.only(cell.valueOrEmpty(step.largeValues()), removed));
  }

  /**
   * @param winsTie whether an operator has said that it comes after a value of its own version
   */
  Decision remove(Change.Remove removal, boolean winsTie) {
    SourceRules source = new SourceRules(step, cell);
    GroupSpec group = step.groupOf(cell);
    Version version = removal.version();
    boolean keepsBan = keepsBans() && !removal.pardons();
    Fields stored = step.valueOf(cell);
    Fields left =
        keepsBan && isBan(stored)
            ? stored
            : removal.pardons() ? Fields.EMPTY : outlastingParent(stored);
    if (!winsTie && source.revealsAtStoredVersion(version, left)) {
      return source.conflictWithTakedown(version);
    }
    Decision removed =
        (winsTie || amendsItself(version, stored, left))
            ? source.replace(version, left)
            : source.put(version, left);
    Row row = removed.row();
    if (row == null || removed.outcome() != Outcome.APPLIED) {
      return removed;
    }
    Cell after = row.cell(cell.group());
    Marks marks = after.marks().withGone(true);
    if (keepsBans()) {
      marks = marks.withStreamed(keepsBan ? lastValue() : version, false);
    }
    if (keepsBan && keepsOwnBans(group) && after.owed() == null && mayBeOwedABan(group, version)) {
      after =
          after.withOwed(
              Version.max(
                  Holds.stamped(version, Holds.stampOf(cell)), Tombstones.justAbove(version)));
    }
    return step.changed(
        Outcome.APPLIED, requireNonNull(removed.version()), row.with(after.withMarks(marks)));
  }

  /**
   * A deleted parent keeps its bounds, and the links by which its own parents go on hiding its
   * items.
   */
  private Fields outlastingParent(Fields value) {
    GroupSpec group = step.groupOf(cell);
    return group.link() == null || group.deletePardons()
        ? Fields.EMPTY
        : FieldEdits.only(value, Hiding.outlasting(step, group));
  }

  private boolean keepsBans() {
    GroupSpec group = step.groupOf(cell);
    if (step.edition().isSince06()) {
      return outlastsDeletes(group)
          && step.configuration().withRollback().anyMatch(rules -> rules.valueCanHide(group));
    }
    return keepsOwnBans(group) || keepingBansAfterRollback() != null;
  }

  private boolean keepsOwnBans(GroupSpec group) {
    return step.configuration().keepsBans(group)
        && (step.edition().isSince06() || group.hasHideWhen());
  }

  private static boolean outlastsDeletes(GroupSpec group) {
    return group.link() != null && !group.deletePardons();
  }

  private boolean isBan(Fields value) {
    GroupSpec was = keepingBansAfterRollback();
    return step.groupOf(cell).hides(value)
        || (was != null && was.hides(Conversions.convert(was, value)));
  }

  /** The group as a rollback would bring it back, if its bans would then outlast their parents. */
  private @Nullable GroupSpec keepingBansAfterRollback() {
    GroupSpec was =
        step.edition().keepsBansForRollbacks() ? step.hidingAtLastChange(cell.group()) : null;
    return (was != null && outlastsDeletes(was) && !step.groupOf(cell).deletePardons())
        ? was
        : null;
  }

  /** Only a lookup can say of an announced version that it was no ban, but this very removal. */
  private boolean mayBeOwedABan(GroupSpec group, Version removal) {
    return cell.owed() != null
        && (group.lookup() == null
            || Holds.stampOf(cell) != 0
            || (step.edition().isSince06() && cell.owesBelow(removal)));
  }

  private @Nullable Version lastValue() {
    return isGoneForGood() || wasNotFound() ? cell.marks().streamed() : cell.sourceVersion();
  }

  /** The version of its source's last value, if a later 404 has only passed it; else null. */
  public @Nullable Version lastValueBeforeNotFound() {
    return wasNotFound() ? lastValue() : null;
  }

  /** Such a withdrawal notes the version of the last value, unless an earlier release made it. */
  private boolean wasNotFound() {
    return cell.isWithdrawn()
        && !isGoneForGood()
        && !cell.isRemnant()
        && new SourceRules(step, cell).notesUnread();
  }

  /** A parent's removal notes its last value. Any other removal is itself a last value. */
  private boolean isGoneForGood() {
    return cell.marks().gone()
        && (!step.edition().isSince07() || step.groupOf(cell).link() != null);
  }

  /** Whether a takedown below the cell's 404 may yet come. A floor would keep that out. */
  boolean mayHaveSkippedATakedown() {
    return step.edition().isSince07() && wasNotFound();
  }

  /** Whether a value that lost to a parent's removal, or to a 404, is the last before it. */
  boolean isLastValue(Version version) {
    return (wasNotFound() ? lastValue() != null : (cell.marks().gone() && keepsBans()))
        && version.isAfter(lastValue())
        && requireNonNull(cell.sourceVersion()).isAfter(version);
  }

  /** The same for an announcement, whose value can come no more; null if it changes nothing. */
  @Nullable Decision oweLastValue(Version announced) {
    if (!step.edition().isSince06()
        || (cell.owed() != null
            && !(awaitsLastValue() && announced.isAfter(cell.marks().passedOver())))
        || !isLastValue(announced)
        || !(wasNotFound() || keepsOwnBans(step.groupOf(cell)))) {
      return null;
    }
    Version removedAt = requireNonNull(cell.sourceVersion());
    return step.set(
        Outcome.SUPERSEDED,
        removedAt,
        new SourceRules(step, cell)
            .touched()
            .withOwed(Tombstones.justAbove(removedAt))
            .withMarks(cell.marks().withPassedOver(announced)));
  }

  /** Whether all that the cell owes is the version that it has passed over. */
  private boolean awaitsLastValue() {
    return Holds.owesLastValue(cell) && cell.marks().passedOver() != null;
  }

  /** Leaves what the removal would have left, had this value come before it. */
  Decision keepLastValue(Version version, Fields fields) {
    SourceRules source = new SourceRules(step, cell);
    Version removedAt = requireNonNull(cell.sourceVersion());
    Fields left =
        wasNotFound()
            ? kept(fields)
            : isBan(fields)
                ? fields
                : step.edition().isSince06() ? outlastingParent(fields) : Fields.EMPTY;
    Marks marks = cell.marks().withStreamed(version, false);
    Version unread = cell.marks().passedOver();
    boolean pays = awaitsLastValue() && !requireNonNull(unread).isAfter(version);
    if (!pays && left.equals(step.valueOf(cell))) {
      return step.set(Outcome.SUPERSEDED, removedAt, source.touched().withMarks(marks));
    }
    Cell valued = source.valued(removedAt, left, pays ? null : cell.owed(), false, 0, marks);
    Cell after = valued.withMarks(valued.marks().withPassedOver(pays ? null : unread));
    return wasNotFound()
        ? step.changed(Outcome.SUPERSEDED, removedAt, requireNonNull(step.store(after).row()))
        : step.set(Outcome.SUPERSEDED, removedAt, after);
  }

  /**
   * Whether this very removal is stored, but otherwise than it would be now: without its mark, by
   * an earlier release, or with a ban, before deletes were declared to be pardons.
   */
  private boolean amendsItself(Version version, Fields stored, Fields left) {
    return version.equals(cell.sourceVersion())
        && !cell.isWithdrawn()
        && (cell.marks().gone() ? !stored.equals(left) : stored.equals(Fields.EMPTY));
  }
}
