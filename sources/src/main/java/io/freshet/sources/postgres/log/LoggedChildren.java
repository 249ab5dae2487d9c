package io.freshet.sources.postgres.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.FieldsReader;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.ReusedIds;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.wire.PgOutput;
import io.freshet.sources.support.Task;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the log's changes of a child table into changes of the items that they concern. */
record LoggedChildren(Session session, ChildHomes homes) {
  /** Has all children of the items that a change names read again. */
  static List<HeldChange> toReadAgain(Table.@Nullable Tuple before, Table.@Nullable Tuple after) {
    Table.Tuple row = requireNonNull(before != null ? before : after);
    long ordinal = row.place().part(Epoch.ORDINAL_PART);
    return Stream.concat(Stream.ofNullable(before), Stream.ofNullable(after))
        .flatMap(each -> Stream.ofNullable(each.item()))
        .distinct()
        .map(id -> HeldChange.ofAllChildren(id, row.table().group().id(), ordinal))
        .toList();
  }

  /**
   * The same for a change that surely is the table's. No reading lifts a takedown from before the
   * table's floor, so the old row is removed by its values, and comes back if it has a twin.
   */
  List<HeldChange> withoutKey(Table.@Nullable Tuple before, Table.@Nullable Tuple after)
      throws InterruptedException {
    ItemId item = before == null ? null : before.item();
    if (before == null || item == null || !requireNonNull(before.table().childKey()).isMissing()) {

      return toReadAgain(before, after);
    }
    if (after != null && !before.isPartial() && Arrays.equals(before.values(), after.values())) {
      return List.of();
    }
    List<HeldChange> changes = new ArrayList<>(toReadAgain(before, after));
    long ordinal = before.place().part(Epoch.ORDINAL_PART);
    for (String key : before.isPartial() ? stagedLike(before) : List.of(before.keyByValues(0))) {
      changes.add(HeldChange.ofChild(item, before.table().group().id(), ordinal, key, null, false));
    }
    return changes;
  }

  /**
   * The keys of the children that have all of a partial row's values, if one may be below the
   * floor.
   */
  private List<String> stagedLike(Table.Tuple row) throws InterruptedException {
    if (session.holdsOnlyThisEpoch()
        || row.table().isBroken()
        || !row.table().mapping().valueCanHide()
        || !row.isUsable()) {
      return List.of();
    }
    GroupSpec group = row.table().group();
    Fields logged = row.fields();
    Row staged =
        requireNonNull(
            Task.await(session.context.staging().rows(List.of(row.id()), same -> same))
                .get(row.id()));
    return ChildList.read(staged.cell(group.id()).valueOrEmpty(_ -> Fields.EMPTY)).stream()
        .filter(child ->
            child.state() == Child.State.LIVE
                && group.fields().stream()
                    .map(FieldSpec::id)
                    .allMatch(id ->
                        Table.UNCHANGED.equals(logged.get(id))
                            || Objects.equals(logged.get(id), child.fields().get(id))))
        .map(Child::key)
        .toList();
  }

  /**
   * What one change that {@linkplain Layout#namesChild names its child} does to each item.
   *
   * @param lacksBase whether staging may hold other values than those that it leaves out
   */
  List<HeldChange> of(
      Layout layout,
      Table.@Nullable Tuple before,
      Table.@Nullable Tuple after,
      boolean inserts,
      boolean lacksBase) {
    Table.Tuple old = requireNonNull(before != null ? before : after);
    long ordinal = old.place().part(Epoch.ORDINAL_PART);
    int group = old.table().group().id();
    ItemId item = after == null ? null : after.item();
    List<HeldChange> changes = new ArrayList<>();
    String oldKey = old.childKey();
    String newKey = after == null ? null : after.childKey();
    boolean usesOwnRows = layout.usesOwnRows();
    Set<ItemId> former = new LinkedHashSet<>();
    if (!inserts) {
      former.addAll(usesOwnRows ? homes.of(group, oldKey) : List.of());
      Optional.ofNullable(old.item()).ifPresent(former::add);
    }
    boolean keepsKey = oldKey.equals(newKey);
    for (ItemId home : former) {
      if (!keepsKey || !home.equals(item)) {
        changes.add(HeldChange.ofChild(home, group, ordinal, oldKey, null, false));
      }
    }
    if (usesOwnRows) {
      homes.moved(group, oldKey, null);
      if (newKey != null) {
        homes.moved(group, newKey, item);
      }
    }
    if (after != null && item != null && newKey != null) {
      // Its new item may still list a child of that key whose row is gone.
      boolean stays = keepsKey && former.equals(Set.of(item));
      changes.add(
          HeldChange.ofChild(item, group, ordinal, newKey, after.values(), lacksBase || !stays));
    }
    return changes;
  }

  /**
   * What to stage for all that one transaction did to one item's children in one table.
   *
   * @param truncation the transaction's last of the table, if it has one
   */
  List<LoggedRow> toStage(
      List<HeldChange> held, PgOutput.Begin transaction, Epoch.@Nullable Truncation truncation) {
    ItemId item = held.getFirst().id();
    Table table = session.tableOf(held.getFirst().group());
    int group = table.group().id();
    Version last = session.epoch.versionOf(transaction, held.getLast().ordinal());
    List<Child> children = new ArrayList<>();
    List<LoggedRow> unfit = new ArrayList<>();
    boolean mustBeRead = false;
    boolean hides = false;
    for (HeldChange change : held) {
      String key = requireNonNull(change.child());
      Version version = session.epoch.versionOf(transaction, change.ordinal());
      if (change.isOfAllChildren()) {
        mustBeRead = true;
      } else if (change.values() == null) {
        children.add(Child.removed(key, version));
      } else {
        LoggedRow row =
            new LoggedRow(
                new Table.Tuple(table, version, change.values(), false), transaction.xid(), false);
        Child child = row.row().asChild(key, version);
        hides |= row.row().hides();
        if (child.state() == Child.State.OWED) {
          unfit.add(row);
        }
        children.add(
            child.state() == Child.State.OWED || (child.isPartial() && change.lacksBase())
                ? Child.owed(key, row.versionToRead())
                : child.isPartial() ? Child.live(key, row.versionToRead(), child.fields()) : child);
      }
    }
    List<Change> changes = new ArrayList<>();
    if (!children.isEmpty()) {
      Change.Children some = Change.Children.some(item, group, children);
      boolean fits = some.valueBytes() <= 2 * FieldsReader.MAX_GROUP_BYTES;
      mustBeRead |= !fits;
      changes.addAll(fits ? List.of(some.settledUpTo(session.settled())) : removalsIn(some));
    }

    if (truncation != null) {
      Version floor = session.epoch.versionOf(transaction, truncation.ordinal());
      changes.add(new Change.Children(item, group, floor, List.of(), Extent.ALL_FOUND, null));
    }
    if (mustBeRead) {
      changes.addFirst(new Change.Announce(item, group, ReusedIds.askingAfter(last)));
    }
    // A takedown waits for no reading.
    boolean mayBeSought = !mustBeRead && !hides && unfit.isEmpty() && session.findsChildren(group);
    List<LoggedRow> rows = new ArrayList<>();
    changes.forEach(change ->
        rows.add(
            new LoggedRow(
                table.naming(item, last),
                transaction.xid(),
                mayBeSought && owesAChild(change),
                change)));
    rows.addAll(unfit);
    return rows;
  }

  static boolean owesAChild(Change change) {
    return change instanceof Change.Children some
        && some.children().stream().anyMatch(child -> child.state() == Child.State.OWED);
  }

  /** In parts that each fit a log entry. */
  private static List<Change.Children> removalsIn(Change.Children all) {
    List<Child> removals =
        all.children().stream().filter(child -> child.state() == Child.State.REMOVED).toList();
    return Lists.partition(removals, FieldsReader.MAX_GROUP_BYTES / Child.MAX_KEY_BYTES).stream()
        .map(some -> Change.Children.some(all.id(), all.group(), some))
        .toList();
  }
}
