package io.freshet.staging.rules;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write whose version was corrected downwards from applying again. Only its place proves a
 * change to be a copy. One that merely says the same may be its source's next, so it conflicts.
 */
record Corrections(Step step, Cell cell) {
  private static final int MOST_REMEMBERED = 8;

  /** What the cell must remember once it is corrected to this version. */
  List<Marks.Replaced> replacedBy(Version corrected) {
    // An event's correction is a row made anew, whose versions will come up again.
    if (!step.edition().remembersCorrections() || step.place() != null) {
      return List.of();
    }
    Version wrong = cell.sourceVersion();
    return (wrong != null && wrong.isAfter(corrected))
        ? remembering(
            new Marks.Replaced(
                wrong,
                digest(step.valueOf(cell), step.edition().isSince06()),
                cell.marks().valueAt()))
        : cell.marks().replaced();
  }

  List<Marks.Replaced> remembering(Marks.Replaced write) {
    return Stream.concat(Stream.of(write), cell.marks().replaced().stream())
        .distinct()
        .limit(step.edition().isSince06() ? MOST_REMEMBERED : 1)
        .toList();
  }

  /** Whether the change is a correction of whatever the cell holds, and so of its life too. */
  boolean replacesAnything(Change change) {
    return change instanceof Change.Correct correct
        && correct.replaces() == null
        && correct.fence() >= cell.attestedAt()
        && correct.fence() < step.sequence()
        && (cell.bulk() || !step.bulk());
  }

  /** The answer to what may be a copy of a replaced write; null for any other change. */
  @Nullable Decision refusal(Change change) {
    for (Marks.Replaced replaced : cell.marks().replaced()) {
      Decision refusal = refusal(change, replaced);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private @Nullable Decision refusal(Change change, Marks.Replaced replaced) {
    if (!(change instanceof Change.Versioned named)
        || !named.version().equals(replaced.version())
        || !mayBeACopy(change)) {
      return null;
    }
    Version bar = new SourceRules(step, cell).bar();
    // A source that has announced the version since then does have it.
    if (!replaced.version().isAfter(Version.max(bar, cell.owed()))) {
      return null;
    }
    Change.Place place = step.place();
    if (place != null && (place.isAt(replaced.place()) || place.isCopyOf(replaced.place()))) {
      return Decision.unchanged(Outcome.SUPERSEDED, bar);
    }
    if (!(change instanceof Change.Valued value)) {
      return null;
    }
    Fields sent = step.asSent(cell.group(), value.fields());
    boolean undoesNothing =
        bar != null
            && replaced.version().isNextAfter(bar)
            && cell.hasRow()
            && sent.equals(step.valueOf(cell));
    return (!mayHaveBeen(sent, replaced.digest()) || undoesNothing)
        ? null
        : step.conflict(
            cell,
            "a correction replaced this very value at version "
                + replaced.version()
                + "; if it is right now, send it as a correction with a new fence");
  }

  /** What was read from the source just now, or sent with a later fence, is no copy. */
  private boolean mayBeACopy(Change change) {
    return switch (change) {
      case Change.Correct correct -> correct.fence() < cell.changedAt();
      case Change.Put _, Change.Create _, Change.Amend _, Change.Announce _ -> true;
      default -> false;
    };
  }

  /** Where any value may be the copy, only a takedown is safe to let through. */
  private boolean mayHaveBeen(Fields sent, int digest) {
    return (digest == Marks.Replaced.UNKNOWN && step.edition().isSince06())
        ? !step.groupOf(cell).hides(sent)
        : digest == digest(sent, digest < 0);
  }

  /** A restore keeps the fields' names, but not their ids. */
  private int digest(Fields value, boolean byNames) {
    if (!byNames) {
      return hash(value) >>> 1;
    }
    GroupSpec group = step.groupOf(cell);
    int sum = 0;
    @Nullable Object[] unnamed = value.toArray(group.fieldSlots());
    for (FieldSpec field : group.fields()) {
      Object held = unnamed[field.id()];
      sum += held == null ? 0 : hash(Fields.of(field.name(), held));
      unnamed[field.id()] = null;
    }
    return (sum + hash(Fields.of(unnamed))) | Integer.MIN_VALUE;
  }

  private static int hash(Fields value) {
    return Hashing.murmur3_32_fixed().hashBytes(value.bytes()).asInt();
  }
}
