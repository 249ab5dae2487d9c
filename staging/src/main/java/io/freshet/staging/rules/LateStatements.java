package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Unstated;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link Omissions} true in any order. A takedown may arrive after the newer event that left
 * its field out, and would have stood had it come first. So the cell remembers {@linkplain
 * Marks#lastStated up to which version} it has heard each such field, and takes a late takedown
 * into its value.
 */
final class LateStatements {
  private LateStatements() {}

  /** The marks of the step's value, which takes the cell's place at this version. */
  static Marks marking(Step step, Cell before, Version version, Marks marks) {
    if (step.unstated().isEmpty()) {
      return marks;
    }
    // Earlier writes speak for themselves, and a floor does not add to them.
    boolean knowsNothing = before.version() == null && !before.marks().earlier().isEmpty();
    Map<Integer, Version> lastStated = new HashMap<>();
    for (int field : step.unstated()) {
      Version last = knowsNothing ? null : before.lastStated(field);
      // A new life may start its versions again.
      lastStated.put(field, last == null || last.isAfter(version) ? Version.of(0) : last);
    }
    return marks.withLastStated(lastStated);
  }

  /** A resend of the stored event with what late takedowns have added, so that it is a copy. */
  static Fields asStored(Step step, Change.Valued value, Unstated unstated) {
    Cell cell = step.row().cell(value.group());
    if (cell.marks().lastStated().isEmpty() || !value.version().equals(cell.sourceVersion())) {
      return value.fields().noting(null);
    }
    @Nullable Object[] stored = step.valueOf(cell).toArray(0);
    @Nullable Object[] values = value.fields().toArray(stored.length);
    for (int field = 0; field < stored.length; field++) {
      if (unstated.fields().contains(field) && stored[field] != null) {
        values[field] = stored[field];
      }
    }
    return Fields.of(values);
  }

  /** What becomes of a change that has lost to a higher version, or has met a tombstone. */
  static Decision after(Step step, Change change, Decision lost) {
    Row row = lost.row() != null ? lost.row() : step.row();
    GroupSpec group = step.configuration().group(change.group());
    if (group == null || !(change.stated() instanceof Change.Valued late)) {
      return lost;
    }
    Cell cell = row.cell(group.id());
    Version stored = cell.sourceVersion();
    Version version = group.counted(late.version());
    if (cell.marks().lastStated().isEmpty()
        || stored == null
        || !group.counted(stored).isAfter(version)
        || (change.life() != null
            && cell.namedLife() != null
            && !change.life().equals(cell.namedLife()))) {
      return lost;
    }
    try {
      Decision taken =
          EndedLives.afterWrite(step, group.id(), taking(step, change, late, row, lost));
      // A tombstone answers in the same way, whatever it keeps for the next item.
      return lost.outcome() == Outcome.DELETED && taken.row() != null
          ? step.changed(Outcome.DELETED, requireNonNull(lost.version()), taken.row())
          : taken;
    } catch (InvalidInputException e) {
      return WriteRules.refusal(e);
    }
  }

  private static Decision taking(
      Step step, Change change, Change.Valued late, Row row, Decision lost) {
    Cell cell = row.cell(change.group());
    GroupSpec group = step.groupOf(cell);
    Version stored = requireNonNull(cell.sourceVersion());
    Version version = group.counted(late.version());
    Step now = step.on(row);
    Fields held = now.valueOf(cell);
    Fields sent = now.asSent(group.id(), late.fields());
    Unstated unstated = late.fields().unstated();
    @Nullable Object[] values = held.toArray(group.fieldSlots());
    Map<Integer, Version> lastStated = new HashMap<>(cell.marks().lastStated());
    for (int field : cell.marks().lastStated().keySet()) {
      if (field < values.length
          && version.isAfter(group.counted(requireNonNull(lastStated.get(field))))
          && !isPassedByEarlierWrite(step, change, field, version)
          && (unstated == null || !unstated.fields().contains(field))
          && sent.get(field) != Fields.Marker.KEEP) {
        lastStated.put(field, version);
        if (mayHide(step, group, field, sent) || mayHide(step, group, field, held)) {
          values[field] = sent.get(field);
        }
      }
    }
    if (lastStated.equals(cell.marks().lastStated())) {
      return lost;
    }
    Marks marks = cell.marks().withLastStated(lastStated);
    SourceRules source = new SourceRules(now, cell);
    Fields merged = now.withinLimit(cell, Fields.of(values));
    if (merged.equals(held)) {
      return now.changed(Outcome.SUPERSEDED, stored, row.with(source.touched().withMarks(marks)));
    }
    Cell changed = source.valued(stored, merged, cell.owed(), cell.bulk(), 0, marks);
    return Dependents.all(step, change, now.store(changed));
  }

  private static boolean isPassedByEarlierWrite(
      Step step, Change late, int field, Version version) {
    return step.row().cell(late.group()).marks().earlier().writes().stream()
        .anyMatch(write ->
            write.isWholeValue()
                && write.states(field)
                && (late.life() == null || late.life().equals(write.life()))
                && write.version().isAfter(version));
  }

  /** A time may hide later, and nothing says yet where a link or an input leads. */
  private static boolean mayHide(Step step, GroupSpec group, int field, Fields value) {
    Fields alone = FieldEdits.only(value, Set.of(field));
    boolean isInput =
        step.configuration().dependents().stream()
            .flatMap(other -> other.inputs().stream())
            .anyMatch(input -> input.group() == group.id() && input.field() == field);
    return step.configuration().hidesEver(group, alone) || (isInput && !alone.equals(Fields.EMPTY));
  }
}
