package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.KnownFields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.model.json.FieldsReader;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One change's view of its row, and the ways in which every rule changes a row.
 *
 * @param largeValues gives, by group, a value that the row left out
 * @param bulk whether the change comes from a bulk job
 * @param bulkWork whether the debts that follow from it are bulk, as also from a job's lookups
 * @param sequence the one that the change takes if it applies
 * @param sender the fields of the change's group that its sender knew; null for the configured ones
 * @param place that of the change's event; null if it has none
 * @param byTable whether its sender had a PostgreSQL source fill the group, as this shard may no
 *     longer have
 * @param unstated the ids of the fields that can hide, and of which the change says nothing
 */
public record Step(
    Configuration configuration,
    Row row,
    IntFunction<Fields> largeValues,
    boolean bulk,
    boolean bulkWork,
    long sequence,
    Edition edition,
    @Nullable KnownFields sender,
    Change.@Nullable Place place,
    boolean byTable,
    Set<Integer> unstated) {

  Step(
      Configuration configuration,
      Row row,
      IntFunction<Fields> largeValues,
      boolean bulk,
      long sequence,
      Edition edition,
      @Nullable KnownFields sender) {
    this(
        configuration,
        row,
        largeValues,
        bulk,
        bulk,
        sequence,
        edition,
        sender,
        null,
        false,
        Set.of());
  }

  /** The same step, on a row that it has begun to change. */
  public Step on(Row changed) {
    return new Step(
        configuration,
        changed,
        largeValues,
        bulk,
        bulkWork,
        sequence,
        edition,
        sender,
        place,
        byTable,
        unstated);
  }

  Step under(Configuration other) {
    return new Step(
        other,
        row,
        largeValues,
        bulk,
        bulkWork,
        sequence,
        edition,
        sender,
        place,
        byTable,
        unstated);
  }

  Step sentWith(@Nullable KnownFields known) {
    return new Step(
        configuration,
        row,
        largeValues,
        bulk,
        bulkWork,
        sequence,
        edition,
        known,
        place,
        byTable,
        unstated);
  }

  Step omitting(Set<Integer> fields) {
    return new Step(
        configuration,
        row,
        largeValues,
        bulk,
        bulkWork,
        sequence,
        edition,
        sender,
        place,
        byTable,
        fields);
  }

  Step fromTable() {
    return new Step(
        configuration,
        row,
        largeValues,
        bulk,
        bulkWork,
        sequence,
        edition,
        sender,
        place,
        true,
        unstated);
  }

  Step at(Change.Place event) {
    return new Step(
        configuration,
        row,
        largeValues,
        bulk,
        bulkWork,
        sequence,
        edition,
        sender,
        event,
        byTable,
        unstated);
  }

  public Step asBulkWork(boolean is) {
    return new Step(
        configuration,
        row,
        largeValues,
        bulk,
        is,
        sequence,
        edition,
        sender,
        place,
        byTable,
        unstated);
  }

  boolean keepsMarks() {
    return edition.keepsMarks();
  }

  boolean isSince04() {
    return edition.isSince04();
  }

  KnownFields knownToSender(Cell cell) {
    if (!isSince04()) {
      return new KnownFields(groupOf(cell).fieldSlots(), List.of());
    }
    return sender != null ? sender : groupOf(cell).knownFields();
  }

  LinkRules linkRules() {
    return new LinkRules(edition);
  }

  public GroupSpec groupOf(Cell cell) {
    return requireNonNull(configuration.group(cell.group()));
  }

  /** A cell that passes its item's delete or creation. Its value still dates from its write. */
  Cell carriedOver(Cell cell) {
    GroupSpec group = configuration.group(cell.group());
    boolean needsDate =
        edition.isSince05()
            && cell.version() != null
            && group != null
            && !group.numberedByStaging();
    return (needsDate ? cell.withPrecedence(cell.writtenAt()) : cell).at(sequence);
  }

  /** Puts a new value in the row, with all that follows from it. */
  public Decision store(Cell after) {
    String misfit = misfit(after);
    if (misfit != null) {
      return Decision.invalid(misfit);
    }
    Version version = requireNonNull(after.version());
    Row stored = row.with(after);
    Row changed = row.isDeleted() ? stored : withDependentsOwed(stored, after);
    return changed.equals(stored)
        ? new Decision(Outcome.APPLIED, version, stored, List.of(after), null, null)
        : changed(Outcome.APPLIED, version, changed);
  }

  /** Makes every group owed that is derived from, or linked by, what a cell changes in this row. */
  public Row withDependentsOwed(Row stored, Cell after) {
    if (configuration.dependents().isEmpty() && configuration.transition().second() == null) {
      return stored;
    }
    Row changed = stored;
    for (GroupSpec group : configuration.dependents()) {
      changed = withDerivedOwed(changed, group, after);
      changed = withLinkFollowed(changed, group, after);
    }

    Configuration second = isSince04() ? configuration.transition().second() : null;
    for (GroupSpec group : second == null ? List.<GroupSpec>of() : second.groups()) {
      if (configuration.group(group.id()) == null) {
        changed = withLinkFollowed(changed, group, after);
      }
    }
    return changed;
  }

  Row withDerivedOwed(Row changed, GroupSpec group, Cell after) {
    GroupSpec.Derivation derivation = group.derive();
    if (derivation != null
        && group.dependsOn(after.group())
        && !derivation.hasSeveralGroups()
        && ((isSince04() && row.cell(group.id()).latest() == null)
            || differ(
                derivation.from(),
                inputFor(group, row.cell(after.group())),
                inputFor(group, after)))) {
      return changed.with(
          owingDerived(changed.cell(group.id()), requireNonNull(after.version()), derivation));
    }
    return changed;
  }

  private Row withLinkFollowed(Row changed, GroupSpec group, Cell after) {
    FieldRef link = group.link();
    if (link == null || link.group() != after.group() || isLinked(after.group())) {
      return changed;
    }
    ItemId parent = Parents.of(changed, group, largeValues);
    boolean isNew =
        !Objects.equals(parent, Parents.of(row, group, largeValues))
            || (parent != null && row.cell(group.id()).latest() == null);
    return isNew
        ? changed.with(linkRules().relinked(changed, group, parent != null, bulkWork, sequence))
        : changed;
  }

  /**
   * Only a parent's own row takes a write of such a group, and a parent has no cell of its parent.
   */
  private boolean isLinked(int group) {
    GroupSpec spec = configuration.group(group);
    return spec != null && spec.link() != null;
  }

  /** Children's lists also differ if a value has moved from one child to another. */
  boolean differ(List<FieldRef> inputs, Fields before, Fields after) {
    for (FieldRef input : inputs) {
      if (!Objects.deepEquals(before.get(input.field()), after.get(input.field()))
          || (edition.isSince06()
              && holdsChildren(input.group())
              && !ChildList.shown(before, input.field())
                  .equals(ChildList.shown(after, input.field())))) {
        return true;
      }
    }
    return false;
  }

  private boolean holdsChildren(int group) {
    GroupSpec spec = configuration.group(group);
    return spec != null && spec.many();
  }

  /** A derived version is (input version, model). */
  Cell owingDerived(Cell cell, Version input, GroupSpec.Derivation derivation) {
    Version model = Version.of(derivation.model());
    Version owed = input.append(model);
    Version known = cell.highestShown();
    if (known == null && isSince04()) {
      known = lastOfRemoved(owed, derivation);
    }
    if (known != null && !owed.isAfter(known)) {
      // The input changed without a higher version (a tie with a bulk row), or changed its number
      // of parts.
      owed =
          isSince04()
              ? new JoinedVersions(input, model).above(known)
              : known.append(Version.of(1)).append(model);
    }
    // A live debt stays live, so that bulk work cannot push it to the back.
    boolean asBulk = bulkWork && (cell.owed() == null || cell.bulk());
    return new Cell(
        cell.group(), sequence, cell.version(), owed, asBulk, 0, cell.fields(), Marks.NONE);
  }

  /**
   * What {@link RemovedDerivations} have shown above a version. Earlier editions knew only a cell
   * that begins alike.
   */
  private @Nullable Version lastOfRemoved(Version plain, GroupSpec.Derivation derivation) {
    if (edition.isSince06()) {
      Version last = RemovedDerivations.lastVersion(configuration, row, derivation);
      return last != null && last.isAfter(plain) ? last : null;
    }
    Version input =
        derivation.hasSeveralGroups()
            ? Version.of(plain.part(0))
            : row.cell(derivation.from().getFirst().group()).sourceVersion();
    Version highest = null;
    for (Cell cell : input == null ? List.<Cell>of() : row.cells()) {
      Version shown = cell.highestShown();
      if (shown != null
          && configuration.group(cell.group()) == null
          && shown.isAfter(plain)
          && shown.lastPart() == derivation.model()
          && IntStream.range(0, requireNonNull(input).size())
              .allMatch(i -> shown.part(i) == plain.part(i))) {
        highest = Version.max(highest, shown);
      }
    }
    return highest;
  }

  Fields inputFor(GroupSpec derived, Cell input) {
    return edition.isSince06()
        ? configuration.inputFor(derived, input, valueOf(input))
        : valueOf(input);
  }

  public Fields valueOf(Cell cell) {
    return asConfigured(cell.group(), cell.valueOrEmpty(largeValues));
  }

  /**
   * A slow sender's value, which may have been checked under an earlier configuration.
   *
   * @throws InvalidInputException if it does not fit this one
   */
  public Fields asSent(int groupId, Fields value) {
    GroupSpec group = requireNonNull(configuration.group(groupId));
    String misfit =
        isSince04() && configuration.isReshaped(group) ? Conversions.misfit(group, value) : null;
    if (misfit != null) {
      throw new InvalidInputException(misfit);
    }
    return asConfigured(groupId, value);
  }

  /** The group as a rollback would bring it back, if it could then hide an item; else null. */
  @Nullable GroupSpec hidingAtLastChange(int groupId) {
    Configuration previous = configuration.transition().previous();
    GroupSpec group = previous == null ? null : previous.group(groupId);
    return (group != null && group.hasHideWhen()) ? group : null;
  }

  /** Whether the cell would hide its item after a rollback. */
  boolean hidAtLastChange(Cell cell) {
    GroupSpec was = isSince04() ? hidingAtLastChange(cell.group()) : null;
    return was != null
        && (cell.owed() != null
            || was.hides(Conversions.convert(was, cell.valueOrEmpty(largeValues))));
  }

  /** A stored value may have been checked under an earlier configuration. */
  private Fields asConfigured(int groupId, Fields value) {
    return configuration.indexing().reshaped().contains(groupId)
        ? Conversions.convert(requireNonNull(configuration.group(groupId)), value)
        : value;
  }

  /**
   * A value that was merged from the stored one. One that is too large already may shrink.
   *
   * @throws InvalidInputException if it has grown past a group's limit
   */
  Fields withinLimit(Cell cell, Fields merged) {
    boolean grows = merged.bytes().length > valueOf(cell).bytes().length;
    return isSince04() && grows ? FieldsReader.withinLimit(merged) : merged;
  }

  /** Why some index that is kept current could not take the cell's value; null if all can. */
  private @Nullable String misfit(Cell cell) {
    if (configuration.transition().second() == null
        && configuration.indexing().reshaped().isEmpty()) {
      return null;
    }
    for (Configuration index : configuration.indexes()) {
      GroupSpec group =
          index.indexing().reshaped().contains(cell.group()) ? index.group(cell.group()) : null;
      String misfit =
          group == null
              ? null
              : Conversions.misfit(group, requireNonNull(cell.fields()), isSince04());
      if (misfit != null) {
        return configuration.transition().second() == null
            ? misfit
            : misfit
                + "; while the configuration changes, a value must fit both the old and the new";
      }
    }
    return null;
  }

  Decision owe(Cell owing) {
    return set(Outcome.APPLIED, requireNonNull(owing.owed()), owing);
  }

  /** Changes a cell in anything but its value. */
  Decision set(Outcome outcome, Version version, Cell changed) {
    Cell cell = changed.withMarks(changed.marks().withUnsettledAt(0));
    return new Decision(outcome, version, row.with(cell), List.of(cell), null, null);
  }

  public Decision changed(Outcome outcome, Version version, Row changed) {
    return new Decision(
        outcome, version, changed, changed.cellsChangedAfter(sequence - 1), null, null);
  }

  Decision conflict(Cell cell, String reason) {
    return new Decision(
        Outcome.CONFLICT,
        cell.sourceVersion(),
        null,
        List.of(),
        cell.version() == null ? null : valueOf(cell),
        reason);
  }
}
