package io.freshet.staging.rules;

import static io.freshet.model.EarlierWrites.WHOLE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.EarlierWrites;
import io.freshet.model.EarlierWrites.Kind;
import io.freshet.model.EarlierWrites.Write;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Lineage.LastWrite;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads changes and cells as {@link EarlierWrites}, cut down to their times and links. A change and
 * the cell that it would have left give the same writes.
 *
 * @param kept the ids of those fields
 */
record CutWrites(Step step, GroupSpec group, Set<Integer> kept) {
  /**
   * @param before the cell as the change found it
   */
  List<Write> of(Change stated, @Nullable Life life, Cell before) {
    return switch (stated) {
      case Change.Children line -> of(line, life);
      case Change.Correct correct when group.many() -> of(Change.Children.of(correct), life);
      case Change.Remove remove -> List.of(removal(life, remove.version()));
      case Change.Valued value -> {
        Fields fields = cut(step.asSent(group.id(), value.fields()));
        EarlierWrites earlier = before.marks().earlier();
        // A field that it leaves unchanged is not known while an older version is unread.
        yield earlier.isUnread() && Arrays.asList(fields.toArray(0)).contains(Fields.Marker.KEEP)
            ? List.of()
            : List.of(
                value(
                    life,
                    value.version(),
                    omitting(step.unstated(), FieldEdits.amend(earlier.binding(), fields))));
      }
      case Change.Announce announce ->
          List.of(new Write(Kind.ANNOUNCEMENT, life, announce.version()));
      case Change.Withhold hold when hold.stamp() > Cell.NEXT_LIFE ->
          List.of(new Write(Kind.HOLD, life, Holds.stamped(hold.version(), hold.stamp())));
      case Change.Withdraw withdraw -> {
        boolean answersDebt =
            Holds.stampOf(before) == 0
                && before.owed() != null
                && before.owed().equals(withdraw.examined());
        Version absentAt = Version.max(withdraw.absentAt(), answersDebt ? before.owed() : null);
        yield absentAt == null ? List.of() : List.of(new Write(Kind.NOT_FOUND, life, absentAt));
      }
      default -> List.of();
    };
  }

  private List<Write> of(Change.Children line, @Nullable Life life) {
    return children(life, line.children(), line.extent() == Extent.ALL ? line.version() : null);
  }

  /** What the cell's source has stated. A withdrawn value is not among that. */
  List<Write> valuesIn(Cell cell, @Nullable Life life) {
    if (cell.version() == null || cell.isWithdrawn()) {
      return List.of();
    }
    Version version = requireNonNull(cell.sourceVersion());
    if (!group.many()) {
      return cell.marks().gone() ? List.of(removal(life, version)) : statementsIn(cell, life);
    }
    Fields list = cell.valueOrEmpty(step.largeValues());
    ChildList.Header header = new ChildList.Cursor(list).header();
    boolean isComplete = header.ties() != ChildList.Ties.NONE;
    return children(life, ChildList.read(list), isComplete ? header.floor() : null);
  }

  /** The value, and then each older one that was the last to state one of its fields. */
  private List<Write> statementsIn(Cell cell, @Nullable Life life) {
    Write value = valueIn(cell, life, requireNonNull(cell.sourceVersion()));
    Map<Integer, Version> lastStated = cell.marks().lastStated();
    return Stream.concat(
            Stream.of(value.version()),
            lastStated.values().stream().filter(version -> version.isAfter(Version.of(0))))
        .distinct()
        .map(version -> {
          Set<Integer> unstated = Maps.filterValues(lastStated, version::isAfter).keySet();
          Fields stated =
              FieldEdits.without(value.fields(), id -> !version.equals(cell.lastStated(id)));
          return value(life, version, omitting(unstated, stated));
        })
        .toList();
  }

  private static Fields omitting(Set<Integer> unstated, Fields fields) {
    if (unstated.isEmpty()) {
      return fields;
    }
    @Nullable Object[] values = fields.toArray(Collections.max(unstated) + 1);
    unstated.forEach(field -> values[field] = Fields.Marker.KEEP);
    return Fields.of(values);
  }

  /** As it is stored, since a rollback may bring back a field that is no longer configured. */
  Write valueIn(Cell cell, @Nullable Life life, Version version) {
    return value(life, version, cut(cell.valueOrEmpty(step.largeValues())));
  }

  /** What the cell owes. A connector's own hold stands for a change that it has yet to send. */
  List<Write> debtsIn(Cell cell, @Nullable Life life) {
    long stamp = Holds.stampOf(cell);
    boolean isLetter = stamp > Cell.NEXT_LIFE;
    if (cell.owed() == null || !(stamp == 0 || isLetter || Holds.owesLastValue(cell))) {
      return List.of();
    }
    List<Write> debts = new ArrayList<>();
    Version announced = Holds.announcedIn(cell);
    Version unread = cell.marks().passedOver();
    if (isLetter) {
      debts.add(new Write(Kind.HOLD, life, cell.owed()));
    }
    if (announced != null && Holds.owesLastValue(cell)) {
      debts.add(new Write(Kind.NOT_FOUND, life, announced));
      unread = requireNonNullElse(unread, cell.owed());
    } else if (announced != null
        && (!isLetter || announced.isAfter(new SourceRules(step, cell).bar()))) {
      debts.add(new Write(Kind.ANNOUNCEMENT, life, announced));
    }
    if (unread != null) {
      debts.add(new Write(Kind.ANNOUNCEMENT, life, unread));
    }
    return debts;
  }

  /** The cell's earlier writes, or what the marks of an earlier release say in their place. */
  List<Write> storedIn(Cell cell, @Nullable Life life) {
    if (!cell.marks().earlier().isEmpty()) {
      return cell.marks().earlier().writes();
    }
    List<Write> writes = new ArrayList<>();
    Version last = cell.marks().remnantOf();
    if (cell.isRemnant()) {
      Life written = lifeOfRemnant(cell, life);
      writes.addAll(
          group.many()
              ? children(written, ChildList.read(cell.valueOrEmpty(step.largeValues())), last)
              : List.of(valueIn(cell, written, requireNonNull(last))));
      if (isNeverNoted()) {
        writes.add(new Write(Kind.UNDATED, written, requireNonNull(last)));
      }
      writes.addAll(cell.hasLeftDebt() ? debtsIn(cell, life) : List.of());
    } else if (!group.many() && (cell.version() == null || cell.isWithdrawn())) {
      last = last != null ? last : lastValueIn(cell);
      Version stated = cell.statedVersion();
      if (last != null) {
        writes.add(value(life, last, Fields.EMPTY));
      } else if (stated != null && withdrawnIn(cell).equals(Fields.EMPTY)) {
        writes.add(new Write(Kind.NOT_FOUND, life, stated));
      } else if (stated != null) {
        // Where nothing was noted, no late value may lift what the cell has kept.
        writes.add(value(life, stated, Fields.EMPTY));
        writes.add(new Write(Kind.UNDATED, life, stated));
      }
    }
    return writes;
  }

  /** The version of the last value of a floor or a withdrawn cell; null if that is not known. */
  private @Nullable Version lastValueIn(Cell cell) {
    if (cell.marks().absentAt() == null) {
      return cell.version() == null && isNeverNoted() ? null : cell.statedVersion();
    }
    Version noted =
        step.configuration().group(group.id()) == null
            ? null
            : new Absences(step, cell).lastValueBeforeNotFound();
    return noted != null && noted.isAfter(Version.of(0)) ? noted : null;
  }

  /** Release 0.6.0 noted only in a judged group that a version was a 404's, and not a value's. */
  private boolean isNeverNoted() {
    return group.lookup() != null && !group.many() && !step.configuration().isJudged(group);
  }

  /** The times and links that the cell has kept beside a 404. */
  Fields withdrawnIn(Cell cell) {
    return cell.isWithdrawn() ? cut(cell.valueOrEmpty(step.largeValues())) : Fields.EMPTY;
  }

  /** Release 0.6.0 noted the life of a late value beside the cell's. */
  private static @Nullable Life lifeOfRemnant(Cell remnant, @Nullable Life otherwise) {
    // A later life's announcement or 404 has given the cell that life, and has left the value.
    boolean isCellsOwn =
        remnant.owed() == null
            && requireNonNull(remnant.marks().remnantOf()).equals(remnant.statedVersion());
    Life life = isCellsOwn ? otherwise : null;
    for (LastWrite write : remnant.marks().lineage().ended()) {
      life = write.version().equals(remnant.marks().remnantOf()) ? write.life() : life;
    }
    return Life.isNamed(life) ? life : null;
  }

  /**
   * @param complete the version at which they are all that there are; null if they are only some
   */
  private List<Write> children(
      @Nullable Life life, List<Child> children, @Nullable Version complete) {
    List<Write> writes = new ArrayList<>();
    if (complete != null) {
      writes.add(value(life, complete, Fields.EMPTY));
    }
    for (Child child : children) {
      if (child.state() != Child.State.OWED && !child.isPartial()) {
        Version version = requireNonNull(Version.max(child.version(), complete));
        writes.add(new Write(Kind.VALUE, life, version, child.key(), cut(child.fields())));
      }
    }
    return writes;
  }

  private static Write value(@Nullable Life life, Version version, Fields fields) {
    return new Write(Kind.VALUE, life, version, WHOLE, fields);
  }

  /** A row's delete may name the version of its last value. */
  private static Write removal(@Nullable Life life, Version version) {
    Version above = Tombstones.isJustAbove(version) ? version : Tombstones.justAbove(version);
    return value(life, above, Fields.EMPTY);
  }

  private Fields cut(Fields value) {
    return FieldEdits.only(value, kept);
  }
}
