package io.freshet.staging.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.EarlierWrites;
import io.freshet.model.EarlierWrites.Kind;
import io.freshet.model.EarlierWrites.Write;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Marks;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Raises one cell's {@link EarlierWrites} in one step. They gain what has left the cell and what
 * the change could not put there, and lose what is passed. Each method gives the new cell, or null
 * if the stored one stays as it is.
 */
final class Raising {
  /** A value that names no life is the present item's, and so follows every ended life. */
  private static final Life PRESENT = new Life(Version.of(Long.MAX_VALUE));

  private final Step step;
  private final GroupSpec group;
  private final CutWrites cut;
  private final EarlierOrder order;
  private final Binding binding;
  private final Row decided;
  private final Cell before;
  private final Cell after;
  private final @Nullable Life lifeBefore;
  private final List<Write> stored;

  /**
   * @param fields the ids of the group's times and links
   * @param decided the row as the other rules have left it
   */
  Raising(Step step, GroupSpec group, Set<Integer> fields, Row decided) {
    this.step = step;
    this.group = group;
    this.decided = decided;
    cut = new CutWrites(step, group, fields);
    order = EarlierOrder.of(step.configuration(), group);
    binding = new Binding(step.configuration(), group);
    before = step.row().cell(group.id());
    after = EarlierItems.ownPart(decided.cell(group.id()));
    lifeBefore = lifeOfStoredCell();
    stored = cut.storedIn(before, lifeBefore);
  }

  /**
   * @param change null unless it is the group's own
   */
  @Nullable Cell after(@Nullable Change change) {
    List<Write> own = cut.valuesIn(after, requireNonNullElse(lifeIn(after, decided), PRESENT));
    List<Write> writes = new ArrayList<>(stored);
    writes.addAll(leaving(change));
    boolean isNewValue =
        !Objects.equals(before.version(), after.version())
            && !(change != null && change.unplaced() instanceof Change.Release);
    if (isNewValue && !group.many() && Binding.statesAll(own)) {
      // A whole value is above all that came before it, even if a correction has lowered it.
      Cell whole = change == null ? after : withUnstatedFields(change.stated(), writes);
      List<Write> unread =
          whole.owed() == null ? List.of() : order.unpassed(order.highest(writes), own);
      return whole.withMarks(
          whole
              .marks()
              .withEarlier(
                  binding.of(
                      unread.stream()
                          .filter(write ->
                              write.kind() == Kind.ANNOUNCEMENT || write.kind() == Kind.NOT_FOUND)
                          .toList(),
                      own)));
    }

    List<Write> brought = change == null ? List.of() : broughtBy(change, writes);
    writes.addAll(UndatedValues.doubts(brought, writes, cut.withdrawnIn(after)));
    writes.addAll(brought);
    writes = order.unpassed(order.highest(writes), own);
    if (!own.isEmpty() && group.many()) {
      writes = withoutUnordered(writes, Binding.firstOfEach(own));
    }
    Cell cell = hasAnsweredAll(writes) ? withoutDebt(after) : after;
    for (Write write : brought) {
      boolean wasKept = after.isWithdrawn() && !Objects.equals(before.version(), after.version());
      if (wasKept || (writes.contains(write) && !stored.contains(write))) {
        cell = passedBy(write, cell, requireNonNull(change));
      }
    }
    return with(cell, binding.of(writes, own));
  }

  @Nullable Cell withoutHarmlessLinks() {
    List<Write> writes = Binding.withoutHarmlessLinks(stored, Hiding.boundsAndLinks(step, group));
    return with(after, binding.of(List.copyOf(writes), cut.valuesIn(after, PRESENT)));
  }

  /** One empty value takes the place of all writes, so that no copy of them binds again. */
  @Nullable Cell released() {
    if (!before.marks().earlier().binds() && !before.isRemnant()) {
      return null;
    }
    Write last = Collections.min(stored, EarlierOrder.NEWEST_FIRST);
    Write empty = new Write(Kind.VALUE, last.life(), Tombstones.justAbove(last.version()));
    return with(after, binding.of(List.of(empty), List.of()));
  }

  /** What the stored cell held, and the decided one does not. */
  private List<Write> leaving(@Nullable Change change) {
    Cell own = EarlierItems.ownPart(before);
    boolean startsAgain =
        change != null && after.namedLife() != null && !after.namedLife().equals(own.life());
    if (startsAgain
        && after.version() != null
        && requireNonNull(change).stated() instanceof Change.Correct) {
      // The life that it mends was never an item's.
      startsAgain = lifeBefore == null || !lifeBefore.isAfter(after.life());
    }
    List<Write> left = new ArrayList<>();
    if (own.version() != null && (after.version() == null || startsAgain)) {
      List<Write> values = own.isWithdrawn() ? withdrawnValue(own) : cut.valuesIn(own, lifeBefore);
      left.addAll(Binding.withoutHarmlessLinks(values, Hiding.boundsAndLinks(step, group)));
    } else if (after.isWithdrawn()) {
      // The cell keeps what hides, but no longer at the version that its source gave.
      cut.valuesIn(own, lifeBefore)
          .forEach(
              value -> left.add(value.with(FieldEdits.without(value.fields(), value::states))));
    }
    if (after.latest() == null || startsAgain) {
      left.addAll(cut.debtsIn(own, lifeBefore));
    } else if (after.marks().passedOver() != null) {
      // The cell itself remembers only the highest of the versions that it has passed over.
      left.add(new Write(Kind.ANNOUNCEMENT, lifeIn(after, decided), after.marks().passedOver()));
    }
    return left;
  }

  private List<Write> withdrawnValue(Cell own) {
    Version last =
        stored.stream()
            .filter(write -> write.isWholeValue() && isOfOneLife(write.life(), lifeBefore))
            .map(Write::version)
            .findFirst()
            .orElse(requireNonNull(own.sourceVersion()));
    Write value = cut.valueIn(own, lifeBefore, last);
    return value.fields().equals(Fields.EMPTY) ? List.of() : List.of(value);
  }

  /**
   * What the change says, unless the cell has taken it as its debt.
   *
   * @param writes loses the hold that the change ends
   */
  private List<Write> broughtBy(Change change, List<Write> writes) {
    long ended =
        switch (change.unplaced()) {
          case Change.Release release -> release.stamp();
          case Change.Replay replay -> replay.stamp();
          default -> 0;
        };
    boolean endsHold =
        writes.removeIf(write -> write.kind() == Kind.HOLD && write.version().lastPart() == ended);
    List<Write> brought = new ArrayList<>(cut.of(change.stated(), lifeOf(change), before));
    if (endsHold) {
      // By the operator's word, a replayed value wins a tie.
      brought.forEach(value -> writes.removeIf(old -> old.equals(value.with(old.fields()))));
    }
    brought.removeIf(write -> isOwnDebt(write, change) || mayBeACopy(write, change));
    return brought;
  }

  /** Whether each version that a 404 has skipped has been answered apart from it. */
  private boolean hasAnsweredAll(List<Write> writes) {
    Version skipped = after.marks().passedOver();
    if (skipped == null || !Holds.owesLastValue(after) || !after.isWithdrawn()) {
      return false;
    }
    Write announced = new Write(Kind.ANNOUNCEMENT, lifeIn(after, decided), skipped);
    return writes.stream().noneMatch(Write::isDebt)
        && order.unpassed(List.of(announced), writes).isEmpty();
  }

  private Cell withoutDebt(Cell cell) {
    return new SourceRules(step, cell)
        .valued(
            requireNonNull(cell.sourceVersion()),
            cell.fields(),
            null,
            false,
            cell.writtenAt(),
            cell.marks());
  }

  private boolean isOwnDebt(Write write, Change change) {
    if (!write.isDebt() || after.owed() == null) {
      return false;
    }
    return write.kind() == Kind.HOLD
        ? write.version().lastPart() == Holds.stampOf(after)
        : (change.life() == null || change.life().equals(after.life()))
            && (order.readsEveryVersion()
                ? write.version().equals(after.owed())
                : !write.version().isAfter(after.owed()));
  }

  /** Where a life has started its versions again, a line without one may be an earlier life's. */
  private boolean mayBeACopy(Write write, Change change) {
    return change.life() == null
        && !before.hasLeftDebt()
        && !before.marks().earlier().isUnread()
        && QuotedLives.hasGoneBack(before)
        && requireNonNull(before.marks().lineage().refused()).isAfter(before.statedVersion())
        && !write.version().isAfter(before.marks().lineage().refused());
  }

  /** A line that names no life is the deleted item's, or else that of the item that it lost to. */
  private @Nullable Life lifeOf(Change change) {
    if (Life.isNamed(change.life())) {
      return change.life();
    }
    Life present = decided.cell(step.configuration().owner()).namedLife();
    if (decided.isDeleted() && present != null) {
      return present;
    }
    boolean isUnread = before.marks().earlier().isUnread();
    boolean isOwn404 = change.stated() instanceof Change.Withdraw && after.isWithdrawn();
    for (Write write : isOwn404 ? List.<Write>of() : stored) {
      if (isUnread ? write.isDebt() : write.kind() == Kind.VALUE) {
        return write.life();
      }
    }
    return lifeIn(after, decided);
  }

  /**
   * Nothing orders what names no life against the item's own children. So those end all its debts,
   * and each link that one of them has too.
   */
  private static List<Write> withoutUnordered(List<Write> writes, Fields named) {
    List<Write> left = new ArrayList<>();
    for (Write write : writes) {
      if (write.life() != null) {
        left.add(write);
      } else if (write.kind() == Kind.VALUE) {
        left.add(write.with(FieldEdits.without(write.fields(), id -> named.get(id) != null)));
      }
    }
    return List.copyOf(left);
  }

  /** An edit lifts only what it states. The rest of what binds becomes the item's own. */
  private Cell withUnstatedFields(Change change, List<Write> writes) {
    if (!(change instanceof Change.Add || change instanceof Change.Patch)) {
      return after;
    }
    Fields bound = binding.of(order.highest(writes), List.of()).binding();
    Fields unstated =
        change instanceof Change.Patch patch ? FieldEdits.patch(bound, patch.fields()) : bound;
    return after.withFields(FieldEdits.patch(unstated, step.valueOf(after)));
  }

  /** The cell, once it has met a write that it does not hold. */
  private Cell passedBy(Write write, Cell cell, Change change) {
    if (write.kind() == Kind.ANNOUNCEMENT
        && group.lookup() != null
        && change.life() == null
        && decided.isDeleted()
        && cell.latest() == null) {
      // The lookup's reply will be the deleted item's too.
      Version floor = Version.max(cell.statedVersion(), write.version());
      return cell.withMarks(cell.marks().withVersions(floor, cell.marks().shown()));
    }
    if (write.isWholeValue() && cell.isWithdrawn()) {
      // The earlier writes now say which times and links are the newest.
      Fields kept = cell.valueOrEmpty(step.largeValues());
      Fields rest = FieldEdits.without(kept, cut.kept()::contains);
      return rest.equals(kept) ? cell : atNextVersion(cell.withFields(rest));
    }
    return cell;
  }

  private @Nullable Cell with(Cell cell, EarlierWrites earlier) {
    EarlierWrites was = before.marks().earlier();
    boolean isSame =
        was.isEmpty() ? earlier.writes().equals(order.highest(stored)) : earlier.equals(was);
    if (isSame && cell.changedAt() != step.sequence()) {
      return null;
    }
    Cell raised =
        cell.changedAt() == step.sequence() ? cell : new SourceRules(step, cell).touched();
    if (!earlier.binding().equals(was.binding()) && !(group.many() && cell.version() != null)) {
      raised = atNextVersion(raised);
    }
    raised = raised.withMarks(raised.marks().withEarlier(earlier));
    Version debt = earlier.isUnread() ? Binding.debtOf(earlier.writes()) : null;
    if (debt == null || raised.latest() != null) {
      return raised;
    }
    // It shows as the cell's debt, so that a lookup is asked, and a dead letter finds its hold.
    Version floor = requireNonNullElse(raised.statedVersion(), Version.of(0));
    boolean isAskedFor =
        group.lookup() != null || Tombstones.isJustAbove(debt) || !debt.isAfter(floor);
    return isAskedFor
        ? raised.withOwed(debt).withMarks(raised.marks().withFloorOfLeftDebt(floor))
        : raised;
  }

  /** No read may see two values at one version. */
  private Cell atNextVersion(Cell cell) {
    Marks marks = cell.marks();
    Version last = requireNonNullElse(cell.highestShown(), Version.of(0));
    if (cell.version() == null) {
      int part = group.numberedByStaging() ? 0 : Math.max(1, last.size() - 1);
      return cell.withMarks(
          marks.withVersions(marks.given(), last.withPart(part, last.part(part) + 1)));
    }
    Version stated = requireNonNull(cell.sourceVersion());
    Cell next =
        new SourceRules(step, cell)
            .valued(stated, cell.fields(), cell.owed(), cell.bulk(), cell.writtenAt(), marks);
    return next.withMarks(next.marks().withPassedOver(marks.passedOver()));
  }

  /** A floor without a life is of some earlier item. A delete may be the first to name a life. */
  private @Nullable Life lifeOfStoredCell() {
    boolean isFloor = EarlierItems.ownPart(before).latest() == null;
    if (isFloor && !step.row().isDeleted()) {
      return before.namedLife();
    }
    boolean learnsItsLife =
        decided.isDeleted()
            && !step.row().isDeleted()
            && step.row().cell(step.configuration().owner()).life() == null;
    return lifeIn(before, learnsItsLife ? decided : step.row());
  }

  private @Nullable Life lifeIn(Cell cell, Row row) {
    Life life = cell.lifeBeside(row.cell(step.configuration().owner()));
    return Life.isNamed(life) ? life : null;
  }

  private static boolean isOfOneLife(@Nullable Life one, @Nullable Life other) {
    return one == null || other == null || one.equals(other);
  }
}
