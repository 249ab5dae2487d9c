package io.freshet.staging.rules;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Life;
import io.freshet.model.Lineage;
import io.freshet.model.LogEvent;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.VersionUnit;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the other rules from comparing times in two units. A write that would make them do so is
 * refused. Once an operator has stated a group's unit, each cell is converted at its next change.
 */
public record VersionUnits(Step step, GroupSpec group) {
  /** The same, on a row whose cell counts as the group does. */
  public VersionUnits counting() {
    return group.isConverted()
        ? new VersionUnits(step.on(new Recount(step, group, group::counted).row()), group)
        : this;
  }

  public Change counted(Change change) {
    return group.isConverted() ? converted(change) : change;
  }

  /** Null unless the change names a life in another unit than its item's. */
  public @Nullable Decision refusalOfLife(Change change) {
    Life named = change.life();
    Life life = named == null ? null : step.row().cell(step.configuration().owner()).namedLife();
    return named != null && life != null && VersionUnit.mixedIn(named.start(), life.start()) != null
        ? Decision.invalid(
            VersionUnit.MIXED
                + "the item's life is %s, so give the life %s in the same unit"
                    .formatted(life.start(), named.start()))
        : null;
  }

  /** The decision, or a refusal if it has compared versions in two units. */
  public Decision unlessMixed(Change change, Decision decision) {
    if (!(change.stated() instanceof Change.Versioned sent)
        || sent instanceof Change.Withhold
        || group.derive() != null) {
      return decision;
    }
    Cell cell = step.row().cell(group.id());
    Version held = highestIn(step, group);
    String mixed = VersionUnit.whyMixed(sent.version(), held);
    return mixed == null
            || isByPosition(change)
            || isAtAPosition(cell)
            || corrects(sent, held, decision)
        ? decision
        : Decision.invalid(mixed);
  }

  /** The highest of its source's versions that a group holds, owes or was deleted at. */
  static @Nullable Version highestIn(Step step, GroupSpec group) {
    Cell cell = step.row().cell(group.id());
    boolean isDeleted = group.id() == step.configuration().owner() && step.row().isDeleted();
    return Version.max(
        Version.max(cell.statedVersion(), cell.marks().remnantOf()),
        isDeleted ? step.row().deletedAt() : cell.owed());
  }

  /** A position in a database's log may have any size. */
  static boolean isByPosition(Change change) {
    return change.lifeless() instanceof Change.Placed placed
        && placed.log() != null
        && placed.log().numbering() != LogEvent.Numbering.COLUMN;
  }

  private static boolean isAtAPosition(Cell cell) {
    Lineage.Logged logged = cell.marks().lineage().logged();
    Version held = cell.statedVersion();
    return held != null && (held.part(0) == logged.position() || held.part(0) == logged.snapshot());
  }

  /** A version in the wrong unit is one of the mistakes that corrections are for. */
  private boolean corrects(Change.Versioned sent, @Nullable Version held, Decision decision) {
    return sent instanceof Change.Correct correct
        && decision.outcome() == Outcome.APPLIED
        && (correct.replaces() == null || correct.replaces().equals(held))
        && !(step.bulk() && sent.version().isAfter(held));
  }

  /** Its sender may have read the version from a cell, or under the former configuration. */
  private Change converted(Change change) {
    return switch (change.stated()) {
      case Change.Withhold(var id, _, Version version, long stamp) ->
          change.around(new Change.Withhold(id, group.id(), group.counted(version), stamp));
      case Change.Correct(var id, _, Version version, var fields, long fence, Version replaces) ->
          change.around(
              new Change.Correct(
                  id, group.id(), group.counted(version), fields, fence, counted(replaces)));
      case Change.Withdraw(var id, _, Version examined, Version absentAt, long datedAt) ->
          change.around(
              new Change.Withdraw(
                  id,
                  group.id(),
                  Objects.equals(examined, step.row().cell(group.id()).version())
                      ? examined
                      : counted(examined),
                  counted(absentAt),
                  datedAt));
      case Change.Versioned other -> change.around(other.at(group.counted(other.version())));
      default -> change;
    };
  }

  private @Nullable Version counted(@Nullable Version version) {
    return version == null ? null : group.counted(version);
  }
}
