package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.KnownFields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules for one cell of a group that its source numbers.
 *
 * <p>Writes are ordered by the source's versions, and reads by the served ones. The two are the
 * same unless a value was replaced without a higher version. It is then served at one with a
 * further part, so that no read goes back.
 */
public record SourceRules(Step step, Cell cell) {
  /** A served version grows no longer, so that a link can still join two. */
  private static final int MOST_SERVED_PARTS = 7;

  /** The source's version that a write must pass: the value's, a floor, or a withdrawal's. */
  @Nullable Version bar() {
    return Version.max(stated(), cell.marks().absentAt());
  }

  /** The source's version of the value or, if there is none, the floor. */
  @Nullable Version stated() {
    return cell.statedVersion();
  }

  Decision put(Version version, Fields fields) {
    Version bar = bar();
    if (version.isAfter(bar) || (version.equals(bar) && new Fetches(step, cell).hasOpenFloor())) {
      return replace(version, fields);
    }
    if (new Absences(step, cell).isLastValue(version)) {
      return new Absences(step, cell).keepLastValue(version, fields);
    }
    if (!version.equals(bar) || cell.version() == null || cell.isWithdrawn()) {
      return lose(version, bar);
    }
    return cell.bulk() && !step.bulk()
        ? takeOver(version, fields)
        : tie(version, fields, knownToValue());
  }

  /** Whether a value of the stored version would lift what the stored one keeps hidden. */
  boolean revealsAtStoredVersion(Version version, Fields fields) {
    if (!version.equals(cell.sourceVersion()) || cell.isWithdrawn() || cell.marks().gone()) {
      return false;
    }
    GroupSpec group = step.groupOf(cell);
    Fields stored = step.valueOf(cell);
    Set<Integer> inputs = Hiding.inputs(step.configuration(), step.row(), group, step::valueOf);
    return !group.hides(fields)
        && (group.hides(stored)
            || !FieldEdits.onlyAdds(
                FieldEdits.only(stored, inputs),
                FieldEdits.only(fields, inputs),
                knownToValue()::lacks));
  }

  Decision conflictWithTakedown(Version version) {
    return step.conflict(
        cell, "version " + version + " is stored with a value that hides its item");
  }

  /** The stream wins a tie with a bulk row. The same content keeps its served version. */
  private Decision takeOver(Version version, Fields fields) {
    boolean differs =
        step.isSince04() && !step.asSent(cell.group(), fields).equals(step.valueOf(cell));
    return (differs || cell.marks().given() != null || cell.marks().shown() != null)
        ? replace(version, fields)
        : step.store(
            new Cell(
                cell.group(),
                step.sequence(),
                version,
                cell.owed(),
                false,
                0,
                fields,
                marksFor(fields)));
  }

  /** The fields that the stored value's sender knew. */
  private KnownFields knownToValue() {
    KnownFields known = cell.marks().known();
    if (!step.keepsMarks()) {
      return known.withWidth(Integer.MAX_VALUE);
    }
    return known.width() != 0 ? known : known.orThoseOf(cell.valueOrEmpty(step.largeValues()));
  }

  /** Two values at one version may differ only in fields that the sender of one did not know. */
  private Decision tie(Version version, Fields fields, KnownFields settled) {
    Fields stored = step.valueOf(cell);
    Fields sent = step.asSent(cell.group(), fields);
    KnownFields sender = step.isSince04() ? step.knownToSender(cell) : settled;
    if (sent.equals(stored)
        || FieldEdits.onlyAdds(sent, stored, id -> settled.lacks(id) || sender.lacks(id))) {
      boolean losesToStream = step.bulk() && !cell.bulk();
      return Decision.unchanged(losesToStream ? Outcome.SUPERSEDED : Outcome.DUPLICATE, version);
    }
    if (!cell.marks().gone() && FieldEdits.onlyAdds(stored, sent, settled::lacks)) {
      KnownFields known = knownToValue();
      int width = Math.max(1, Math.min(settled.width(), known.width()));
      KnownFields open = known.withWidth(width);
      Marks marks = cell.marks().withKnown(step.isSince04() ? open.asMarkOf(fields) : open);
      return step.store(valued(version, fields, cell.owed(), cell.bulk(), 0, marks));
    }
    return step.bulk() && !(cell.bulk() && step.keepsMarks())
        ? Decision.unchanged(Outcome.SUPERSEDED, version)
        : step.conflict(cell, "version " + version + " is stored with other content");
  }

  /** A stream's version is remembered even if it loses to a bulk row, which may prove wrong. */
  private Decision lose(Version version, @Nullable Version to) {
    return lose(version, to, false);
  }

  Decision lose(Version version, @Nullable Version to, boolean isDelete) {
    Marks marks = cell.marks();
    // A row's delete may name the version of its last value.
    boolean isLatest =
        version.isAfter(highestStreamed())
            || (isDelete && !marks.streamedDelete() && version.equals(marks.streamed()));
    boolean isNews = step.keepsMarks() && cell.bulk() && !step.bulk() && isLatest;
    return isNews
        ? step.set(
            Outcome.SUPERSEDED,
            requireNonNull(to),
            touched().withMarks(marks.withStreamed(version, isDelete)))
        : Decision.unchanged(Outcome.SUPERSEDED, to);
  }

  /** Stores a value, whatever the cell holds. A higher debt stays. */
  Decision replace(Version version, Fields fields) {
    return step.store(
        valued(version, fields, debtAbove(version), step.bulk(), 0, marksFor(version, fields)));
  }

  @Nullable Version debtAbove(@Nullable Version version) {
    Version owed = cell.owed();
    return owed != null && owed.isAfter(version) ? owed : null;
  }

  private Marks marksFor(Version version, Fields fields) {
    return LateStatements.marking(step, cell, version, marksFor(fields));
  }

  private Marks marksFor(Fields fields) {
    if (!step.keepsMarks()) {
      return Marks.NONE;
    }
    KnownFields known = step.knownToSender(cell);
    Marks marks =
        cell.marks()
            .lasting()
            .withKnown(fields.width() < known.width() ? known : known.withWidth(0));
    if (step.bulk()) {
      return marks.withStreamed(highestStreamed(), lostDelete() != null);
    }
    // The answer to an announcement keeps that one's place.
    boolean answers = cell.owed() != null && Holds.stampOf(cell) == 0;
    return answers ? marks.withValueAt(cell.marks().valueAt()) : marks;
  }

  private @Nullable Version highestStreamed() {
    return Version.max(cell.bulk() ? cell.marks().streamed() : bar(), cell.owed());
  }

  /** The version of a delete that lost to a bulk row, if that is the stream's last word. */
  private @Nullable Version lostDelete() {
    Version streamed = highestStreamed();
    return cell.marks().streamedDelete() && Objects.equals(streamed, cell.marks().streamed())
        ? streamed
        : null;
  }

  /** The cell with a new value, served at the source's version if no read would then go back. */
  public Cell valued(
      Version version,
      @Nullable Fields fields,
      @Nullable Version owed,
      boolean bulk,
      long precedence,
      Marks marks) {
    Version served = servedVersion(version, owed);
    Version unread = cell.marks().passedOver();

    Marks kept =
        marks.replaced().isEmpty()
            ? marks
            : marks.withReplaced(
                marks.replaced().stream().filter(old -> old.version().isAfter(version)).toList());
    return new Cell(
        cell.group(),
        step.sequence(),
        served,
        owed,
        bulk,
        precedence,
        fields,
        kept.withVersions(served.equals(version) ? null : version, null)
            .withPassedOver(
                owed != null && unread != null && unread.isAfter(version) ? unread : null)
            .withUnsettledAt(0));
  }

  private Version servedVersion(Version version, @Nullable Version stillOwed) {
    Version debt = cell.owed();
    boolean forgiven = debt != null && debt.isAfter(version) && debt.isAfter(stillOwed);
    Version shown =
        forgiven ? cell.highestShown() : Version.max(cell.version(), cell.marks().shown());
    boolean isOurs = cell.marks().given() != null && Objects.equals(shown, cell.version());
    if (shown == null || version.isAfter(shown)) {
      return version;
    }
    int last = Math.max(1, shown.size() - 1);
    return isOurs || shown.size() >= MOST_SERVED_PARTS
        ? shown.withPart(last, shown.part(last) + 1)
        : shown.append(Version.of(1));
  }

  /** The cell as changed now, in anything but its value. */
  Cell touched() {
    return new Cell(
        cell.group(),
        step.sequence(),
        cell.version(),
        cell.owed(),
        cell.bulk(),
        step.keepsMarks() ? cell.writtenAt() : 0,
        cell.fields(),
        cell.marks());
  }

  Decision amend(Change.Amend amend) {
    boolean emptied = cell.isWithdrawn() && cell.group() != step.configuration().owner();
    // A connector's own hold stands for this very change, and not for one that is missing.
    boolean isOnlyHeld = step.edition().isSince06() && Holds.owesOnlyADoubt(cell);
    boolean lacksBase = cell.version() == null || (cell.owed() != null && !isOnlyHeld) || emptied;
    boolean isNewer = amend.version().isAfter(bar());
    if (isNewer && (lacksBase || cell.marks().gone())) {
      return step.conflict(cell, "the group has no current value to keep unchanged fields from");
    }
    if (isNewer && step.edition().isSince06() && keepsAFieldThatWasNeverSent(amend.fields())) {
      return step.conflict(cell, "an unchanged field was added after the stored value was written");
    }
    Fields merged = FieldEdits.amend(step.valueOf(cell), amend.fields());
    return put(amend.version(), isNewer ? step.withinLimit(cell, merged) : merged);
  }

  private boolean keepsAFieldThatWasNeverSent(Fields amendment) {
    Fields stored = step.valueOf(cell);
    KnownFields known = knownToValue();
    return step.groupOf(cell).fields().stream()
        .anyMatch(field ->
            known.lacks(field.id())
                && amendment.get(field.id()) == Fields.Marker.KEEP
                && stored.get(field.id()) == null);
  }

  Decision announce(Version version) {
    Version stated = new Fetches(step, cell).hasOpenFloor() ? cell.marks().streamed() : bar();
    Version known = Version.max(stated, cell.owed());
    if (version.isAfter(known)) {
      boolean awaitsLastValue =
          step.edition().isSince07()
              && Holds.owesLastValue(cell)
              && cell.marks().passedOver() != null;
      return step.owe(
          passingOver(awaitsLastValue ? cell.marks().passedOver() : cell.owed()).withOwed(version));
    }
    Decision late = new Absences(step, cell).oweLastValue(version);
    if (late != null) {
      return late;
    }
    boolean isUnread =
        notesUnread()
            && !version.equals(known)
            && version.isAfter(cell.marks().passedOver())
            && (version.isAfter(stated) || new Absences(step, cell).isLastValue(version));
    return isUnread
        ? step.set(Outcome.SUPERSEDED, requireNonNull(known), passingOver(version))
        : lose(version, known);
  }

  private Cell passingOver(@Nullable Version unread) {
    return notesUnread() ? touched().withMarks(cell.marks().withPassedOver(unread)) : touched();
  }

  /** Whether a lookup that finds the row gone could cost a takedown that was announced before. */
  public boolean notesUnread() {
    GroupSpec group = step.groupOf(cell);
    return step.edition().isSince06()
        && group.lookup() != null
        && group.id() != step.configuration().owner()
        && step.configuration().isJudged(group);
  }

  Decision found(Change.Found found) {
    boolean endsWithdrawal =
        cell.isWithdrawn()
            && cell.marks().withdrawnAt() <= found.readAfter()
            && found.readAfter() < step.sequence()
            && found.version().equals(bar());
    return endsWithdrawal
        ? replace(found.version(), found.fields())
        : put(found.version(), found.fields());
  }

  Decision correct(Change.Correct correct) {
    if (correct.fence() >= step.sequence()) {
      return Decision.invalid("the fence is ahead of this cluster, so it was taken on another");
    }
    Version version = correct.version();
    Version wrong = step.bulk() ? cell.sourceVersion() : Version.max(bar(), cell.owed());
    // A live correction also ends a debt or a withdrawal, so that must be older than the fence too.
    boolean onlyAValue = cell.owed() == null && !cell.isWithdrawn();
    long wrongSince =
        step.bulk() || onlyAValue
            ? cell.writtenAt()
            : Math.max(cell.writtenAt(), cell.lastChangedAt());
    if (wrong == null
        || version.isAfter(wrong)
        || (step.bulk() && cell.isWithdrawn())
        || wrongSince > correct.fence()
        || !wrong.equals(requireNonNullElse(correct.replaces(), wrong))) {
      return put(version, correct.fields());
    }
    if (step.bulk() && !cell.bulk()) {
      // It changes nothing that the stream has said, but may fill any field left empty.
      return version.equals(wrong)
          ? tie(version, correct.fields(), new KnownFields(0, List.of()))
          : lose(version, wrong);
    }
    if (version.equals(cell.latest())
        && onlyAValue
        && cell.bulk() == step.bulk()
        && step.asSent(cell.group(), correct.fields()).equals(step.valueOf(cell))) {
      return Decision.unchanged(Outcome.DUPLICATE, version);
    }
    Version deleted = lostDelete();
    if (deleted != null && deleted.isAfter(version)) {
      return new Tombstones(step)
          .bury(cell.withMarks(cell.marks().withVersions(version, cell.marks().shown())), deleted);
    }
    // What the wrong value kept out is gone, so the group owes it rather than serve an older one.
    Version streamed = step.bulk() ? highestStreamed() : null;
    Version owed = streamed != null && streamed.isAfter(version) ? streamed : null;
    Marks marks =
        marksFor(version, correct.fields())
            .withReplaced(new Corrections(step, cell).replacedBy(version));
    if (mendsALoggedRow(version)) {
      marks = marks.withCorrectedAt(cell.marks().rowAt());
    }
    return step.store(
        valued(version, correct.fields(), owed, step.bulk(), correct.fence() + 1, marks));
  }

  /** Such a row stays its table's, though its event no longer stands for the value. */
  private boolean mendsALoggedRow(Version version) {
    return step.edition().isSince06()
        && step.place() == null
        && cell.hasRow()
        && version.equals(cell.sourceVersion())
        && cell.marks().lineage().isLogged();
  }
}
