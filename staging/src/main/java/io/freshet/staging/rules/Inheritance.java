package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Marks;
import io.freshet.model.Marks.Inherited;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An import, a lookup or the audit may bring the owner's value of a new item before the stream
 * brings the old item's delete. So such a value remembers what the other groups held before it, and
 * the delete still ends that. It goes by versions, which a split or a restore leaves as they are.
 *
 * <p>A database's insert may be ahead too: of a delete in another partition, or in a dead letter.
 * There {@link Places} says when the delete has come.
 */
public record Inheritance(Step step) {
  /** Keeps that memory in step with a change of the owner's group. */
  Decision after(Change change, Decision decision) {
    Row row = decision.row() != null ? decision.row() : step.row();
    if (row.isDeleted() || decision.outcome().isFailure() || change.deletes()) {
      return decision;
    }
    Cell owner = row.cell(change.group());
    boolean isNewValue =
        decision.outcome() == Outcome.APPLIED
            && change instanceof Change.Valued
            && (step.bulk() || change instanceof Change.Fetched || change instanceof Change.Found);
    List<Inherited> inherited = isNewValue ? held() : owner.marks().inherited();
    Version streamed = streamedBy(change);
    if (!isNewValue && awaitsDelete(ownerIn(step.row()))) {
      inherited = ownerIn(step.row()).marks().inherited();
    } else if (streamed != null && !inherited.isEmpty()) {
      inherited = aliveAt(streamed, inherited, owner);
    }
    return inherited.equals(owner.marks().inherited())
        ? decision
        : remembering(inherited, decision.outcome(), decision, row);
  }

  /** Notes what an insert found, if the item before it has not been deleted yet. */
  Decision afterCreation(Decision created) {
    List<Inherited> held = held();
    return created.outcome() != Outcome.APPLIED || created.row() == null || held.isEmpty()
        ? created
        : remembering(held, Outcome.APPLIED, created, created.row());
  }

  /** Whether the memory is an insert's, which its row's updates do not end. */
  static boolean awaitsDelete(Cell owner) {
    Marks marks = owner.marks();
    return !marks.inherited().isEmpty()
        && marks.lastCreation() != null
        && marks.valueAt() != null
        && !marks.fetched();
  }

  /** The row as it would be, had the delete come before the insert. */
  Row withoutEarlierItem() {
    Cell owner = new SourceRules(step, ownerIn(step.row())).touched();
    Row row = step.row();
    for (Inherited value : owner.marks().inherited()) {
      row = without(value, row);
    }
    return row.with(owner.withMarks(owner.marks().withInherited(List.of())));
  }

  /** Ends what a delete that lost to the owner's value would have ended, had it come first. */
  Decision afterDelete(Version delete, Decision lost) {
    Cell owner = ownerIn(step.row());
    Row row = lost.row() != null ? lost.row() : step.row();
    List<Inherited> left = new ArrayList<>();
    for (Inherited value : owner.marks().inherited()) {
      if (!delete.isAfter(value.aliveAt()) || delete.equals(owner.sourceVersion())) {
        left.add(value);
      } else if (!isOfNextItem(row.cell(value.group()), delete, owner)) {
        row = without(value, row);
      }
    }
    // A connector must hear that it lost to an import, whose version may be of another kind.
    return left.equals(owner.marks().inherited())
        ? lost
        : remembering(left, owner.bulk() ? Outcome.SUPERSEDED : Outcome.APPLIED, lost, row);
  }

  /** Before the owner's first value, nothing shows that the other groups are an earlier item's. */
  private List<Inherited> held() {
    Cell owner = ownerIn(step.row());
    List<Inherited> held = new ArrayList<>();
    for (Cell cell : owner.version() == null ? List.<Cell>of() : step.row().cells()) {
      Version latest = cell.latest();
      boolean namesItsItem = cell.life() != null && owner.life() != null;
      if (latest != null && !namesItsItem && endsWithItsItem(cell)) {
        held.add(
            owner.marks().inherited().stream()
                .filter(known -> known.group() == cell.group() && known.version().equals(latest))
                .findAny()
                .orElse(new Inherited(cell.group(), latest, requireNonNull(owner.latest()))));
      }
    }
    return held;
  }

  private boolean endsWithItsItem(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    return cell.group() != step.configuration().owner()
        && !new Tombstones(step).outlives(group)
        && groups().noneMatch(known -> known.id() == cell.group() && !known.inputs().isEmpty());
  }

  /** How far the change shows the owner's stream to have come. */
  private @Nullable Version streamedBy(Change change) {
    return switch (change) {
      case Change.Fetched reply -> reply.announced();
      case Change.Found _, Change.Withhold _, Change.Replay _ -> null;
      case Change.Versioned streamed when !step.bulk() -> streamed.version();
      default -> null;
    };
  }

  /** A stream brings an id's deletes in order, so none is on its way below what it has reached. */
  private static List<Inherited> aliveAt(Version streamed, List<Inherited> values, Cell owner) {
    return requireNonNull(owner.sourceVersion()).isAfter(streamed)
        ? values.stream()
            .map(value ->
                streamed.isAfter(value.aliveAt())
                    ? new Inherited(value.group(), value.version(), streamed)
                    : value)
            .toList()
        : List.of();
  }

  /** An export from after the delete may have been loaded group by group, with the owner last. */
  private boolean isOfNextItem(Cell cell, Version delete, Cell owner) {
    Version exported = cell.sourceVersion();
    // Staging's count of a group's writes says nothing of an export.
    boolean isACount =
        step.edition().isSince05()
            && groups().anyMatch(group -> group.id() == cell.group() && group.numberedByStaging());
    return cell.bulk()
        && !isACount
        && exported != null
        && exported.isAfter(delete)
        && !exported.isAfter(owner.sourceVersion());
  }

  /** The row without a cell's value, and without what follows from that. */
  Row without(Cell cell, Row row) {
    return cell.latest() == null
        ? row
        : withoutDependents(cell, row.with(new Tombstones(step).floor(cell)));
  }

  public Row withoutDependents(Cell cell, Row row) {
    Row ended = row;
    for (GroupSpec dependent : groups().filter(group -> group.dependsOn(cell.group())).toList()) {
      Cell next = row.cell(dependent.id());
      ended = withoutDependents(next, ended.with(new Tombstones(step).floor(next)));
    }
    return ended;
  }

  /** Whatever the group has been sent since stays. */
  private Row without(Inherited value, Row row) {
    Tombstones tombstones = new Tombstones(step);
    Cell cell = row.cell(value.group());
    boolean isOwedAnew = !value.version().equals(cell.latest());
    Version stored = cell.sourceVersion();
    if ((isOwedAnew && (stored == null || stored.isAfter(value.version())))
        || tombstones.isKept(cell)) {
      return row;
    }
    Row ended =
        row.with(
            isOwedAnew
                ? tombstones.floor(cell.withOwed(value.version())).withOwed(cell.owed())
                : tombstones.floor(cell));
    return withoutDependents(cell, ended);
  }

  /** Those of both indexes, and those that a rollback would bring back. */
  private Stream<GroupSpec> groups() {
    return Stream.concat(
            step.configuration().indexes().stream(),
            Stream.ofNullable(step.configuration().transition().previous()))
        .flatMap(configuration -> configuration.groups().stream());
  }

  private Decision remembering(
      List<Inherited> inherited, Outcome outcome, Decision decision, Row row) {
    Cell owner = ownerIn(row);
    if (owner.changedAt() != step.sequence()) {
      owner = new SourceRules(step, owner).touched();
    }
    return step.changed(
        outcome,
        requireNonNull(decision.version()),
        row.with(owner.withMarks(owner.marks().withInherited(inherited))));
  }

  private Cell ownerIn(Row row) {
    return row.cell(step.configuration().owner());
  }
}
