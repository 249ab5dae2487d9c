package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
import io.freshet.model.Lineage.LastWrite;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.VersionJson;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a group that can hide remembers of an id's earlier lives. The cell holds the newest life's
 * value. An earlier life's last write stays beside it, until a higher version of that life or of a
 * later one passes it. So a takedown binds, and is lifted, in any order and at no value's cost.
 *
 * @param written the life in which the cell's versions count; null if it is not known
 */
public record EndedLives(Step step, Cell cell, @Nullable Life written) {
  /** A harmless write is remembered only so that a late copy of what it lifted loses. */
  private static final int MOST_HARMLESS = 8;

  /** Forgets the writes that the group's new value has passed. A missing row passes none. */
  static Decision afterWrite(Step step, int group, Decision decision) {
    Row row = decision.row();
    Cell cell = row == null ? null : row.cell(group);
    if (cell == null || cell.version() == null || cell.marks().lineage().ended().isEmpty()) {
      return decision;
    }
    boolean isSince06 = step.edition().isSince06();
    Version lastValue =
        step.edition().isSince07() ? new Absences(step, cell).lastValueBeforeNotFound() : null;
    if (isSince06 && cell.isWithdrawn() && lastValue == null) {
      return decision;
    }
    Life life = isSince06 ? cell.namedLife() : cell.life();
    Version version =
        lastValue != null
            ? lastValue
            : requireNonNull(lastVerdict(step, cell, cell.sourceVersion()));
    List<LastWrite> left =
        isSince06 && step.groupOf(cell).many()
            ? new EndedChildren(step, cell, life).unpassed(cell.marks().lineage().ended())
            : cell.marks().lineage().ended().stream()
                .filter(write ->
                    !version.isAfter(write.version())
                        || (life != null && write.life().isAfter(life)))
                .toList();
    return step.changed(
        decision.outcome(),
        requireNonNull(decision.version()),
        requireNonNull(row).with(cell.withMarks(withEnded(cell.marks(), left))));
  }

  /** The cell's marks, with its own last write among those of the ended lives. */
  Marks setAside(Life next) {
    Version version = lastVerdict(step, cell, stated());
    return written == null || !next.isAfter(written) || version == null || !remembers()
        ? cell.marks()
        : step.groupOf(cell).many()
            ? withEnded(cell.marks(), new EndedChildren(step, cell, written).withStored())
            : with(new LastWrite(written, version, new Lives(step).hides(cell)));
  }

  /**
   * Null unless the write is one to keep beside the cell, or one that those have passed.
   *
   * @param isOver whether it has no use but to be remembered
   * @param lost the answer to one that changes nothing that is served
   */
  @Nullable Decision decide(Change change, Life life, boolean isOver, Decision lost) {
    boolean isSince06 = step.edition().isSince06();
    boolean isOlder = written != null && written.isAfter(life);
    if (isSince06 && change.stated() instanceof Change.Announce(_, _, Version announced)) {
      // Its value is known, or its source has gone on to a later life and could never give it.
      boolean isKnown =
          remembers()
              && ended().stream()
                  .anyMatch(last ->
                      !new LifeVersion(life, announced)
                          .isAfter(new LifeVersion(last.life(), last.version())));
      return isOlder || isKnown ? lost : null;
    }
    if (remembers() && (isOlder || isOver) && change instanceof Change.Children line) {
      return keeping(new EndedChildren(step, cell, written).with(line, life), line.version(), lost);
    }
    if (!remembers() || !isWholeValue(change, isOlder)) {
      return null;
    }
    Change.Valued value = (Change.Valued) change.unplaced();
    LastWrite write =
        new LastWrite(life, value.version(), new Lives(step).hides(cell.group(), value.fields()));
    boolean paysDebt =
        cell.owed() != null && !cell.waitsForNextLife() && !cell.owed().isAfter(write.version());
    if (paysDebt && !(isSince06 && isOlder)) {
      return null;
    }
    if (ended().stream().anyMatch(other -> other.passes(write))) {
      return isOlder || isOver || write.hides() ? lost : null;
    }
    Version stated = lastVerdict(step, cell, stated());
    // The floor of a value that left the verdict out has no value into which a late one could go.
    boolean isBelowFloor =
        cell.version() == null
            && life.equals(written)
            && cell.hasOnlyOmissionsAfter(write.version())
            && write.version().isAfter(stated);
    if (!isOlder && !isOver && !isBelowFloor) {
      return null;
    }
    if (!write.hides()
        && !Collections.disjoint(step.unstated(), step.groupOf(cell).hideWhen().keySet())) {
      return lost;
    }
    if (isOlder && stated != null && stated.isAfter(write.version())) {
      return lost;
    }
    Marks marks = with(write);
    boolean counts =
        !step.row().isDeleted()
            && (write.hides()
                || ended().stream().anyMatch(was -> was.hides() && write.passes(was)));
    return step.set(
        counts ? Outcome.APPLIED : lost.outcome(),
        counts ? write.version() : requireNonNullElse(lost.version(), write.version()),
        new SourceRules(step, cell).touched().withMarks(marks));
  }

  /** The cell without the remembered write that a correction replaces; null if it has none. */
  @Nullable Cell without(Change.Correct correct, Life life) {
    List<LastWrite> others =
        ended().stream()
            .filter(last ->
                !last.life().equals(life)
                    || (correct.replaces() != null && !last.version().equals(correct.replaces())))
            .toList();
    boolean isCurrent =
        !step.bulk() && correct.fence() >= cell.changedAt() && correct.fence() < step.sequence();
    return isCurrent && !others.equals(ended())
        ? new SourceRules(step, cell).touched().withMarks(withEnded(cell.marks(), others))
        : null;
  }

  private Decision keeping(List<LastWrite> writes, Version version, Decision lost) {
    if (writes.equals(ended())) {
      return lost;
    }
    boolean counts = !step.row().isDeleted() && !takedownsIn(writes).equals(takedownsIn(ended()));
    return step.set(
        counts ? Outcome.APPLIED : lost.outcome(),
        counts ? version : requireNonNullElse(lost.version(), version),
        new SourceRules(step, cell).touched().withMarks(withEnded(cell.marks(), writes)));
  }

  private static List<LastWrite> takedownsIn(List<LastWrite> writes) {
    return writes.stream().filter(LastWrite::hides).toList();
  }

  /**
   * The version at which the cell counts among the last writes: that of its takedown, or else the
   * one up to which every field of {@code hide_when} has been stated.
   *
   * @param whole the answer for a value that has left nothing out
   */
  private static @Nullable Version lastVerdict(Step step, Cell cell, @Nullable Version whole) {
    if (whole == null || cell.marks().lastStated().isEmpty()) {
      return whole;
    }
    Stream<Version> stated =
        step.groupOf(cell).hideWhen().keySet().stream()
            .map(field -> cell.marks().lastStated().getOrDefault(field, whole));
    return (new Lives(step).hides(cell)
            ? stated.max(Version::compareTo)
            : stated.min(Version::compareTo))
        .orElse(whole);
  }

  /** A floor may carry the stamp of a hold, which is no part of what the source said. */
  private @Nullable Version stated() {
    // A 404 passes no takedown.
    Version last =
        step.edition().isSince07() ? new Absences(step, cell).lastValueBeforeNotFound() : null;
    Version stated = last != null ? last : cell.statedVersion();
    return stated == null || !Tombstones.isJustAbove(stated)
        ? stated
        : stated.withPart(VersionJson.MAX_SOURCE_PARTS, 0);
  }

  private boolean remembers() {
    GroupSpec group = step.groupOf(cell);
    return !group.numberedByStaging() && new Tombstones(step).takesWrites(group);
  }

  /** A database's log orders one row's changes itself, whatever their lives. */
  private boolean isWholeValue(Change change, boolean isOlder) {
    boolean isSince06 = step.edition().isSince06();
    return !(change instanceof Change.Placed placed && placed.log() != null)
        && switch (change.unplaced()) {
          case Change.Correct _ -> isSince06;
          case Change.Amend amend ->
              isSince06 && isOlder && step.groupOf(cell).hides(amend.fields());
          case Change other -> other instanceof Change.Valued;
        };
  }

  private List<LastWrite> ended() {
    return cell.marks().lineage().ended();
  }

  private Marks with(LastWrite write) {
    List<LastWrite> writes = new ArrayList<>(ended());
    if (writes.stream().noneMatch(other -> other.passes(write))) {
      writes.removeIf(other -> write.passes(other));
      writes.add(write);
    }
    writes.sort(Comparator.comparing(each -> each.life().start()));
    List<LastWrite> harmless = writes.stream().filter(each -> !each.hides()).toList();
    if (harmless.size() > MOST_HARMLESS) {
      writes.remove(harmless.getFirst());
    }
    return withEnded(cell.marks(), List.copyOf(writes));
  }

  private static Marks withEnded(Marks marks, List<LastWrite> ended) {
    return marks.withLineage(marks.lineage().withEnded(ended));
  }
}
