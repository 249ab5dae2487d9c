package io.freshet.assembly;

import static io.freshet.model.json.FieldsReader.MAX_GROUP_BYTES;
import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.EarlierWrites;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.staging.rules.FieldEdits;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.RemovedDerivations;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the record that is served from the row that is staged. */
public final class RecordBuilder {
  private final Configuration configuration;
  private final List<GroupSpec> deciding;
  private final List<GroupSpec> decidingOrLeading;
  private final List<GroupSpec> retyped;

  /** First hops come before second ones. */
  private final List<GroupSpec> dependents;

  /** By the id of each of those, the groups of its inputs. */
  private final Map<Integer, List<GroupSpec>> sources = new HashMap<>();

  public RecordBuilder(Configuration configuration) {
    this.configuration = configuration;
    this.retyped = configuration.groups().stream().filter(configuration::isRetyped).toList();
    this.dependents =
        configuration.groups().stream()
            .filter(group -> !group.inputs().isEmpty())
            .sorted(Comparator.comparing(group -> configuration.firstHopOf(group) != null))
            .toList();
    for (GroupSpec group : dependents) {
      sources.put(
          group.id(),
          configuration.groups().stream().filter(other -> group.dependsOn(other.id())).toList());
    }
    this.decidingOrLeading =
        configuration.groups().stream().filter(configuration::decidesWhatIsServed).toList();
    this.deciding =
        configuration.groups().stream()
            .filter(group -> isNeeded(group) || group.hasHideWhen())
            .toList();
  }

  /**
   * @param row with the values of {@link Configuration#groupsSentWhole}
   */
  public ItemRecord build(ItemId id, Row row) {
    if (row.isDeleted()) {
      return new ItemRecord(id, Visibility.DELETED, row.bare());
    }
    Row converted = converted(withInheritedTimes(row));
    Row stored = withoutKeptBans(withNextItemsValuesHeld(converted));
    Row served = withoutKeptInputs(stored);
    for (GroupSpec group : dependents) {
      for (GroupSpec source : requireNonNull(sources.get(group.id()))) {
        served = followingInput(served, stored, group, source);
      }
    }
    for (Cell cell : row.owedCells()) {
      served = served.with(asPending(served.cell(cell.group())));
    }
    for (Cell cell : oversizedIn(row)) {
      served = served.with(withoutValue(cell));
    }
    served = withoutEarlierWrites(served);
    return new ItemRecord(
        id,
        whyConvertedIsHidden(converted) == null ? Visibility.VISIBLE : Visibility.HIDDEN,
        served);
  }

  /**
   * An earlier item's times are served as a withdrawn value's are, since queries apply the clock.
   * They are no value to go by while the item's own first one is owed.
   */
  private Row withInheritedTimes(Row row) {
    Row served = row;
    for (Cell cell : row.cellsWithEarlierWrites()) {
      Fields binding = cell.marks().earlier().binding();
      Fields times = FieldEdits.only(binding, configuration.boundsAcrossRollback(cell.group()));
      if (cell.version() == null && cell.owed() == null && !binding.equals(Fields.EMPTY)) {
        Marks marks = cell.marks().withdrawn(cell.changedAt(), null);
        served =
            served.with(
                new Cell(
                    cell.group(),
                    cell.changedAt(),
                    marks.shown(),
                    cell.owed(),
                    false,
                    cell.precedence(),
                    times,
                    marks));
      } else if (!times.equals(Fields.EMPTY)) {
        served =
            served.with(
                cell.withFields(FieldEdits.patch(times, cell.valueOrEmpty(_ -> Fields.EMPTY))));
      }
    }
    return served;
  }

  /** Nothing else of an earlier item leaves the assembler. */
  private static Row withoutEarlierWrites(Row row) {
    Row served = row;
    for (Cell cell : row.cellsWithEarlierWrites()) {
      served = served.with(cell.withMarks(cell.marks().withEarlier(EarlierWrites.NONE)));
    }
    return served;
  }

  /** A debt takes the place of such a value's hold, and {@code serve_stale} would then show it. */
  private Row withNextItemsValuesHeld(Row row) {
    Row held = row;
    for (Cell cell : row.owedCells()) {
      if (!cell.waitsForNextLife() && cell.isOfItemAfter(row.cell(configuration.owner()))) {
        Marks marks = cell.marks().withVersions(cell.marks().given(), cell.highestShown());
        held =
            held.with(
                cell.withMarks(marks)
                    .withOwed(Holds.stamped(requireNonNull(cell.owed()), Cell.NEXT_LIFE)));
      }
    }
    return held;
  }

  /** A value older than the one announced never leaves the assembler. */
  private Cell asPending(Cell cell) {
    if (cell.waitsForNextLife()) {
      return withoutValue(cell.withOwed(null));
    }
    GroupSpec group = configuration.group(cell.group());
    return group != null && group.serveStale()
        ? cell.withOwed(cell.highestShown())
        : withoutValue(cell);
  }

  private static Cell withoutValue(Cell cell) {
    return new Cell(cell.group(), cell.changedAt(), null, cell.highestShown(), false, 0, null);
  }

  /** Merges up to release 0.3.0 could make values that no index or reply has room for. */
  private static List<Cell> oversizedIn(Row row) {
    return row.bytes().length <= MAX_GROUP_BYTES
        ? List.of()
        : row.cellsWithLargeValues().stream()
            .filter(cell -> requireNonNull(cell.fields()).bytes().length > MAX_GROUP_BYTES)
            .toList();
  }

  /** A deleted parent may have kept a ban whose rule this configuration no longer has. */
  private Row withoutKeptBans(Row row) {
    Row served = row;
    for (GroupSpec group : dependents) {
      Cell cell = group.link() == null ? null : row.cell(group.id());
      if (cell != null
          && cell.version() != null
          && cell.marks().gone()
          && !Fields.EMPTY.equals(cell.fields())
          && !matches(group, cell)) {
        served = served.with(withOnlyBounds(cell));
      }
    }
    return served;
  }

  /** A withdrawal may have kept inputs for a group that this configuration no longer has. */
  private Row withoutKeptInputs(Row row) {
    Row served = row;
    for (Cell cell : row.withdrawnCells()) {
      GroupSpec group = configuration.group(cell.group());
      if (group != null
          && isKeptToHide(group, cell)
          && !group.hides(cell.valueOrEmpty(_ -> Fields.EMPTY))) {
        served = served.with(withOnlyBounds(cell));
      }
    }
    return served;
  }

  /** Of a value that was kept to hide, queries need the times, since they apply the clock. */
  private Cell withOnlyBounds(Cell cell) {
    Set<Integer> bounds = configuration.boundsAcrossRollback(cell.group());
    Fields value = cell.fields();
    if (bounds.isEmpty()) {
      return cell.withFields(Fields.EMPTY);
    }
    return value == null ? cell : cell.withFields(FieldEdits.only(value, bounds));
  }

  /**
   * What is derived from, or linked by, a value that is not served is not served either. A
   * withdrawal keeps such inputs only to keep the item hidden. A group with inputs in other groups
   * too is derived again.
   */
  private Row followingInput(Row served, Row stored, GroupSpec group, GroupSpec source) {
    Cell input = stored.cell(source.id());
    Cell cell = served.cell(group.id());
    Row result = served;
    Cell firstHop = source.link() == null ? null : served.cell(source.id());
    if (firstHop != null && cell.version() != null && showsNoRow(source, firstHop, stored)) {
      cell = withOnlyBounds(cell);
      result = result.with(cell);
    }
    FieldRef link = group.link();
    if (link != null
        && cell.version() != null
        && input.marks().earlier().binding().get(link.field()) != null) {
      // Its parent is an earlier item's.
      cell = withOnlyBounds(cell);
      result = result.with(cell);
    }
    if (isKeptToHide(source, input)) {
      result = result.with(withOnlyBounds(input));
      if (cell.version() != null && requireNonNull(sources.get(group.id())).size() == 1) {
        cell = withOnlyBounds(cell);
        result = result.with(cell);
      }
    }
    boolean isOutdated =
        (input.owed() != null && (!source.serveStale() || input.waitsForNextLife()))
            || isOwedItsFirst(input)
            || (firstHop != null && isOwedItsFirst(firstHop));
    if (cell.latest() == null && isOutdated) {
      return result.with(pendingBehind(served, stored, group));
    }
    return (isOutdated && cell.owed() == null) ? result.with(asPending(cell)) : result;
  }

  private boolean showsNoRow(GroupSpec linked, Cell served, Row stored) {
    return Fields.EMPTY.equals(served.fields())
        || (served.version() != null
            && lacksRow(linked, stored)
            && !configuration.boundsAcrossRollback(linked.id()).isEmpty());
  }

  /** If it were left absent, a filter that asks for the lack of some value would let it pass. */
  private Cell pendingBehind(Row served, Row stored, GroupSpec group) {
    Cell absent = served.cell(group.id());
    List<GroupSpec> inputs = requireNonNull(sources.get(absent.group()));
    long changedAt =
        inputs.stream()
            .mapToLong(input -> served.cell(input.id()).changedAt())
            .reduce(absent.changedAt(), Math::max);
    // Staging never hears of this version, so it must be below any that staging may give.
    Version before =
        group.derive() == null
            ? null
            : RemovedDerivations.lastVersion(configuration, stored, group.derive());
    return withoutValue(absent.at(changedAt).withOwed(Version.max(before, Version.of(0))));
  }

  private boolean isKeptToHide(GroupSpec group, Cell cell) {
    return cell.isWithdrawn()
        && group.id() != configuration.owner()
        && !Fields.EMPTY.equals(cell.fields());
  }

  /** Why queries do not see an item that is not deleted, or null if they do. */
  public @Nullable String whyHidden(Row row) {
    return whyConvertedIsHidden(converted(withInheritedTimes(row)));
  }

  /**
   * The groups whose stored value matches their {@code hide_when}, whatever else hides the item.
   */
  List<GroupSpec> takingDown(Row row) {
    Row converted = converted(row);
    return deciding.stream().filter(group -> matches(group, converted.cell(group.id()))).toList();
  }

  /** Whether a required group has no value, whatever else hides the item. */
  boolean isIncomplete(Row row) {
    return deciding.stream()
        .filter(GroupSpec::required)
        .anyMatch(group -> row.cell(group.id()).version() == null || lacksRow(group, row));
  }

  private Row converted(Row row) {
    Row converted = row;
    for (GroupSpec group : retyped) {
      Cell cell = row.cell(group.id());
      Fields stored = cell.fields();
      if (stored != null) {
        converted = converted.with(cell.withFields(Conversions.convert(group, stored)));
      }
    }
    return converted;
  }

  private @Nullable String whyConvertedIsHidden(Row row) {
    Cell owner = row.cell(configuration.owner());
    for (GroupSpec group : owner.life() == null ? List.<GroupSpec>of() : decidingOrLeading) {
      if (row.cell(group.id()).isOfItemAfter(owner)) {
        return group.name() + ", which could hide it, holds a value of the next item with its id";
      }
    }
    for (Cell cell : row.owedCells()) {
      GroupSpec group = configuration.group(cell.group());
      if (group != null && group.inputs().isEmpty() && isNeeded(group) && cell.mayBeTruncated()) {
        return "its row of " + group.name() + " may have been truncated";
      }
      if (group != null
          && isHeldForAnUnreadEvent(group, cell)
          && configuration.decidesWhatIsServed(group)) {
        return "a dead letter of %s may be its takedown or its delete".formatted(group.name());
      }
      if (group != null && group.many() && configuration.leadsToAVerdict(group)) {
        // Any other owed group keeps its last value, and with it the link to a ban.
        return "children in " + group.name() + ", which could lead to a takedown, are owed";
      }
      if (group != null && cell.hasLeftDebt() && configuration.valueCanHide(group)) {
        return "an earlier item with its id owes a value of %s, which could hide it"
            .formatted(group.name());
      }
      if (group != null && group.inputs().isEmpty() && cell.isHeldForOtherSpelling()) {
        return "%s takes down its id in another case or with other accents".formatted(group.name());
      }
      if (group != null && group.inputs().isEmpty() && cell.hidesInDoubt()) {
        return "the source of "
            + group.name()
            + " has sent a takedown or a delete that may be its last word";
      }
    }
    for (GroupSpec group : deciding) {
      Cell cell = row.cell(group.id());
      if (cell.isWithdrawn() && group.id() == configuration.owner()) {
        return "it is withdrawn: the source of " + group.name() + " was found to lack it";
      }
      if ((group.hasHideWhen() || isNeeded(group)) && lacksCopy(group, cell)) {
        return "the copy of its parent in %s did not fit: the item would pass its limit of size, or a node is short of memory"
            .formatted(group.name());
      }
      if (cell.version() == null && isNeeded(group)) {
        return "it has no value for " + group.name() + " yet";
      }
      if (group.required() && lacksRow(group, row)) {
        return "it needs " + group.name() + ", whose source has no row for it";
      }
      if (group.hasHideWhen()
          && cell.owed() != null
          && (!group.serveStale() || cell.waitsForNextLife())) {
        return "a newer value of " + group.name() + ", which could hide it, is owed";
      }
      if (group.hasHideWhen()
          && group.link() != null
          && cell.owed() != null
          && cell.version() == null) {
        return "its parent in " + group.name() + ", which could hide it, has not been read yet";
      }
      if (group.hasHideWhen() && awaitsFirstDerivation(group, row)) {
        return group.name() + ", which could hide it, has not been derived yet";
      }
      if (group.hasHideWhen() && awaitsFirstInput(group, row)) {
        return "what " + group.name() + " follows from, which could hide it, has not been read yet";
      }
      if (matches(group, cell)) {
        return "it matches the hide_when of " + group.name();
      }
      if (group.hasHideWhen() && cell.marks().lineage().hasTakedown()) {
        return "an earlier item with its id is still taken down in " + group.name();
      }
    }
    for (Cell cell : row.cellsWithEarlierWrites()) {
      GroupSpec group = configuration.group(cell.group());
      if (group != null && cell.marks().earlier().isUnread() && configuration.valueCanHide(group)) {
        return "an earlier value of %s, which could hide it, was never read, or came too late to be ordered"
            .formatted(group.name());
      }
    }
    return null;
  }

  /** A linked cell notes the version that its parent owes. */
  private static boolean isHeldForAnUnreadEvent(GroupSpec group, Cell cell) {
    return group.link() != null
        ? Cell.isHoldOfAnUnreadEvent(cell.marks().streamed())
        : group.inputs().isEmpty() && Cell.isHoldOfAnUnreadEvent(cell.owed());
  }

  private static boolean matches(GroupSpec group, Cell cell) {
    return group.hasHideWhen()
        && cell.version() != null
        && group.hides(requireNonNull(cell.fields()));
  }

  /** Its parent was read, and yet it has no value. */
  private static boolean lacksCopy(GroupSpec group, Cell cell) {
    return group.link() != null
        && cell.version() == null
        && cell.owed() != null
        && cell.marks().streamed() != null;
  }

  /** A new derived group counts as owed before its pass over the shard has reached the item. */
  private static boolean awaitsFirstDerivation(GroupSpec group, Row row) {
    return group.derive() != null
        && !group.serveStale()
        && row.cell(group.id()).latest() == null
        && group.derive().versionOfInputs(row) != null;
  }

  /** With no stored value to go by, the group counts as owed while its link or its input is. */
  private boolean awaitsFirstInput(GroupSpec group, Row row) {
    if (group.link() == null && group.serveStale()) {
      return false;
    }
    for (FieldRef input : configuration.inputsOf(group)) {
      if (isOwedItsFirst(row.cell(input.group()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOwedItsFirst(Cell cell) {
    return cell.owed() != null && cell.version() == null;
  }

  /** Up to release 0.3.0, a linked cell with no parent had no mark, but had heard of no value. */
  private boolean lacksRow(GroupSpec group, Row row) {
    Cell cell = row.cell(group.id());
    FieldRef link = group.link();
    GroupSpec first = configuration.firstHopOf(group);
    return !cell.hasRow()
        || (first != null && lacksRow(first, row))
        || (link != null && row.cell(link.group()).isWithdrawn())
        || (link != null && cell.precedence() == 0 && Fields.EMPTY.equals(cell.fields()));
  }

  private boolean isNeeded(GroupSpec group) {
    return group.required() || group.id() == configuration.owner();
  }
}
