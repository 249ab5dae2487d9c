package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of an id's items a write is for. The owner's row of an older life loses, and that of a
 * newer one ends the present item and starts the next. {@link QuotedLives} decides for the other
 * groups. Within one life the other rules decide.
 */
public record Lives(Step step) {
  public Decision decide(Change change) {
    GroupSpec group = step.configuration().group(change.group());
    if (group == null || change instanceof Change.RestoreCell) {
      return withinOneLife(change.lifeless());
    }
    if (group.id() == step.configuration().owner()) {
      return ofOwner(change.lifeless(), change.life());
    }
    return new Tombstones(step).isStated(group)
        ? new QuotedLives(step).decide(change.lifeless(), change.life())
        : withinOneLife(change.lifeless());
  }

  /** Whether the cell's write has quoted a life that has not begun. */
  boolean isOfNextItem(Cell cell) {
    Life quoted = cell.life();
    if (quoted == null || cell.group() == step.configuration().owner()) {
      return false;
    }
    boolean isLater = Life.isNamed(quoted) && quoted.isAfter(life());
    return step.row().isDeleted()
        ? quoted.equals(Life.ANY) || quoted.equals(Life.NEXT) || isLater
        : Life.isNamed(life()) && isLater;
  }

  /**
   * That of the item, or of the deleted one. A creation that named none took one just above its
   * predecessor's.
   */
  public @Nullable Life life() {
    return owner().life();
  }

  private Cell owner() {
    return step.row().cell(step.configuration().owner());
  }

  private Decision ofOwner(Change change, @Nullable Life named) {
    if (named == null && !step.row().isDeleted()) {
      return ofPresentItem(change);
    }
    Life life = life();
    if (named != null && life != null) {
      if (life.isAfter(named)) {
        boolean isMistyped =
            step.edition().isSince06()
                && !step.row().isDeleted()
                && new Corrections(step, owner()).replacesAnything(change);
        return isMistyped ? inCorrectedLife(change, named) : ofEarlierItem(change);
      }
      if (named.isAfter(life) && (Life.isNamed(life) || step.row().isDeleted())) {
        return begin(change, named);
      }
    }
    Decision decision = new Lives(withoutEarlierFloor(named)).withinOneLife(change);
    Row row = rowAfter(decision);
    if (named != null && !named.equals(life) && row.isDeleted() && !step.row().isDeleted()) {
      // Only the delete's life shows which values are a later item's, and so outlast it.
      return new Lives(step.on(withLife(step.row(), change.group(), named))).withinOneLife(change);
    }
    boolean isCreated = step.row().isDeleted() && !row.isDeleted();
    if (isCreated) {
      return named == null ? inUnnamedLife(decision) : inLife(named, withPastLabelled(decision));
    }
    return named != null && !named.equals(life) && isPresent(change, decision)
        ? inLife(named, decision)
        : decision;
  }

  /**
   * An item that has only been announced has an earlier life's floor, which its own rows ignore.
   */
  private Step withoutEarlierFloor(@Nullable Life named) {
    Cell owner = owner();
    if (!step.edition().isSince07()
        || owner.version() != null
        || named == null
        || !named.equals(life())
        || step.row().isDeleted()) {
      return step;
    }
    return step.on(
        step.row().with(owner.withMarks(owner.marks().withVersions(null, owner.marks().shown()))));
  }

  /**
   * Only its version orders a line that names no life, and a later life may start its versions
   * again. So the last such line is remembered, and a copy of it is refused.
   */
  private Decision ofPresentItem(Change change) {
    if (!step.edition().isSince06()
        || life() == null
        || !(change instanceof Change.Put
            || change instanceof Change.Create
            || change instanceof Change.Delete)) {
      return withinOneLife(change);
    }
    Version line = ((Change.Versioned) change).version();
    Version last = owner().marks().lineage().refused();
    boolean mayBeACopy = change.deletes() ? line.equals(last) : !line.isAfter(last);
    if (mayBeACopy
        && line.isAfter(new SourceRules(step, owner()).bar())
        && owner().marks().replaced().isEmpty()) {
      return Decision.invalid(
          "version %s was written without a life before this id was used again. If this write is for the new item, give it the item's \"life\""
              .formatted(last));
    }
    Decision decision = withinOneLife(change);
    Row row = decision.row();
    if (row == null || decision.outcome() != Outcome.APPLIED) {
      return decision;
    }
    Cell owner = row.cell(change.group());
    return with(
        decision,
        row.with(
            owner.withMarks(owner.marks().withLineage(owner.marks().lineage().withRefused(line)))));
  }

  private Decision inCorrectedLife(Change correction, Life named) {
    Decision decision = withinOneLife(correction);
    return decision.outcome().isFailure()
        ? decision
        : inLife(
            named,
            step.changed(Outcome.APPLIED, requireNonNull(decision.version()), rowAfter(decision)));
  }

  /** It loses. But the log's delete still ends the rows that other tables had for that item. */
  private Decision ofEarlierItem(Change change) {
    Decision lost = Decision.unchanged(Outcome.SUPERSEDED, owner().latest());
    boolean isLogged = change instanceof Change.Placed placed && placed.log() != null;
    Row row = isLogged && change.stated().deletes() ? withinOneLife(change).row() : null;
    return row == null || row.isDeleted() ? lost : with(lost, row);
  }

  private Decision begin(Change change, Life named) {
    Row tombstone = step.row().isDeleted() ? step.row() : ended();
    Version over = tombstone.deletedAt();
    Change stated = change.stated();
    if (!(stated instanceof Change.Versioned || stated.deletes())
        || stated instanceof Change.Withhold) {
      return withinOneLife(change);
    }
    Change first =
        switch (stated) {
          case Change.Amend amend ->
              new Change.AnnounceCreation(amend.id(), amend.group(), amend.version(), over);
          case Change.Versioned other -> other.asCreation(over);
          default -> stated;
        };
    Lives past = new Lives(step.on(tombstone));
    Decision decision = past.withinOneLife(change.around(first));
    if (decision.outcome() == Outcome.APPLIED && stated instanceof Change.Amend) {
      return step.conflict(owner(), "the item is new, so it has no unchanged fields");
    }
    if (stated.deletes() && !decision.outcome().isFailure()) {
      Row row = requireNonNullElse(decision.row(), tombstone);
      decision = step.changed(Outcome.APPLIED, requireNonNull(row.deletedAt()), row);
    }
    return decision.outcome() == Outcome.APPLIED
        ? inLife(named, past.withPastLabelled(decision))
        : decision;
  }

  /**
   * Gives this step's tombstone's life to each value and floor that has named none, as the id
   * passes on to a later life. What a connector has sent may outlive its item, and is marked so.
   */
  private Decision withPastLabelled(Decision passed) {
    if (!step.edition().isSince06()) {
      return passed;
    }
    Life ended = requireNonNullElse(life(), Life.UNNAMED);
    Row row = rowAfter(passed);
    for (Cell cell : step.row().cells()) {
      GroupSpec group = step.configuration().group(cell.group());
      if (Life.NEXT.equals(cell.life())) {
        row = withLife(row, cell.group(), ended.outlived());
      } else if (cell.life() == null
          && (cell.latest() != null || cell.statedVersion() != null)
          && group != null
          && new Tombstones(step).isStated(group)) {
        row = withLife(row, cell.group(), isRowOfATable(group, cell) ? ended.outlived() : ended);
      }
    }
    return with(passed, row);
  }

  /** Such a row is there until its own delete, whatever becomes of its item. */
  private boolean isRowOfATable(GroupSpec group, Cell cell) {
    String connector = step.configuration().connectorOf(group);
    Change.Place place = cell.marks().valueAt();
    return "postgres".equals(connector)
        || (group.many() && connector != null)
        || (place != null && place.hasSource());
  }

  /** The delete was not seen. It came after the item's last event, and what came later stays. */
  private Row ended() {
    Cell owner = owner();
    Change.Place last =
        Places.dated(
            requireNonNullElse(owner.marks().valueAt(), new Change.Place(0, 0)), owner.marks());
    Version latest = Version.max(new SourceRules(step, owner).bar(), owner.owed());
    Version version = Tombstones.justAbove(requireNonNullElse(latest, Version.of(0)));
    Cell marked = owner.withMarks(owner.marks().withLastDelete(last));
    Row tombstone = requireNonNull(new Tombstones(step).bury(marked, version).row());
    for (Cell cell : step.row().cells()) {
      tombstone = Life.ANY.equals(cell.life()) ? tombstone.with(step.carriedOver(cell)) : tombstone;
    }
    return new EarlyRows(step.at(last)).keptOn(tombstone);
  }

  /** If neither item has named its life, nothing shows that a quoted one is the new item's. */
  private Decision inUnnamedLife(Decision created) {
    Life ended = life();
    if (ended != null) {
      return inLife(new Life(Tombstones.justAbove(ended.start())), withPastLabelled(created));
    }
    Row row = rowAfter(created);
    for (Cell cell : row.cells()) {
      if (Life.NEXT.equals(cell.life())) {
        row = withLife(row, cell.group(), null);
      } else if (cell.namedLife() != null && !mayBeATakedown(cell)) {
        row = new Inheritance(step).without(cell, row);
      }
    }
    return with(created, row);
  }

  /** Gives the item its life, and brings the values that have quoted one into line with it. */
  private Decision inLife(Life life, Decision decision) {
    Row row = withLife(rowAfter(decision), step.configuration().owner(), life);
    for (Cell cell : row.cells()) {
      if (cell.life() != null && cell.group() != step.configuration().owner()) {
        row = new Lives(step.on(row)).settled(cell);
      }
    }
    return with(decision, row);
  }

  Row settled(Cell cell) {
    Row row = step.row();
    Life quoted = requireNonNull(cell.life());
    Life life = life();
    if (row.isDeleted() || quoted.equals(Life.ANY)) {
      return row;
    }
    if (isOfNextItem(cell)) {
      Version version = cell.sourceVersion();
      return version == null || cell.owed() != null
          ? row
          : row.with(cell.at(step.sequence()).withOwed(Holds.stamped(version, Cell.NEXT_LIFE)));
    }

    if (life != null && life.isAfter(quoted) && !quoted.isOutlived()) {
      if (holdsChildren(cell)) {
        return new Inheritance(step)
            .without(cell.withMarks(new EndedLives(step, cell, quoted).setAside(life)), row);
      }
      if (!mayBeATakedown(cell)) {
        return new Inheritance(step).without(cell, row);
      }
    }
    return cell.waitsForNextLife() ? row.with(cell.at(step.sequence()).withOwed(null)) : row;
  }

  boolean holdsChildren(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    return group != null && group.many();
  }

  boolean mayBeATakedown(Cell cell) {
    GroupSpec group = step.configuration().group(cell.group());
    boolean isOwed = cell.owed() != null && !cell.waitsForNextLife();
    if (!new Tombstones(step).isKept(cell)) {
      return false;
    }
    return group == null
        || isOwed
        || new Absences(step, cell).mayHaveSkippedATakedown()
        || hides(cell)
        || (!step.edition().isSince06() && (!group.hasHideWhen() || step.hidAtLastChange(cell)));
  }

  boolean hides(Cell cell) {
    return hides(
        cell.group(),
        step.edition().isSince06() ? cell.valueOrEmpty(step.largeValues()) : step.valueOf(cell));
  }

  /** Whether a value is a takedown, and so outlasts its life. */
  boolean hides(int group, Fields value) {
    return judges()
        .flatMap(rules -> Stream.ofNullable(rules.group(group)))
        .anyMatch(spec ->
            spec.hasHideWhen()
                && spec.hides(
                    step.edition().isSince06() ? Conversions.convert(spec, value) : value));
  }

  boolean mayHide(Change change) {
    return judges().anyMatch(rules -> Overtaking.isUrgent(rules, change.stated()));
  }

  /** The configurations that are in force, or that a switch or a rollback would put in force. */
  private Stream<Configuration> judges() {
    Configuration present = step.configuration();
    return step.edition().isSince06()
        ? Stream.concat(present.indexes().stream(), present.withRollback().skip(1))
        : Stream.of(present);
  }

  Decision withinOneLife(Change change) {
    return EndedLives.afterWrite(step, change.group(), new OneLife(step).decideInPlace(change));
  }

  /** Whether the owner's cell is now at the change's version. */
  private boolean isPresent(Change change, Decision decision) {
    return switch (decision.outcome()) {
      case APPLIED -> !change.deletes() || requireNonNull(decision.row()).isDeleted();
      case DUPLICATE -> !change.deletes();
      case SUPERSEDED ->
          (change instanceof Change.Put
                  || (step.edition().isSince06()
                      && (change instanceof Change.Found || change instanceof Change.Correct)))
              && ((Change.Valued) change).version().equals(decision.version());
      default -> false;
    };
  }

  private Row rowAfter(Decision decision) {
    return requireNonNullElse(decision.row(), step.row());
  }

  Row withLife(Row row, int group, @Nullable Life life) {
    Cell cell = row.cell(group);
    if (Objects.equals(cell.life(), life)) {
      return row;
    }
    Cell touched =
        cell.changedAt() == step.sequence() ? cell : new SourceRules(step, cell).touched();
    return row.with(touched.withLife(life));
  }

  Decision with(Decision decision, Row row) {
    return step.changed(
        decision.outcome(), requireNonNullElse(decision.version(), Version.of(0)), row);
  }
}
