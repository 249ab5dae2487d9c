package io.freshet.sources.children;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.ChildRules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes the children that an item lists though their own rows have left it, and have forgotten
 * it. A backup has such copies, since it takes each shard at another moment, and no event that is
 * read again can find them.
 */
public record StrayCopies(Context items, GroupSpec group, Activity activity) {
  private static final int ROWS_PER_PAGE = 10_000;
  private static final int ITEMS_AT_ONCE = 100;
  private static final int CHILDREN_AT_ONCE = 1000;

  private record Copy(ItemId item, Child child) {
    ItemId key() {
      return ItemId.of(child.key());
    }
  }

  /** Call it before the source reads, since a restored cluster opens once that has caught up. */
  public void removeIfRestoring() throws InterruptedException {
    if (group.many()
        && isRestoring()
        && !Long.valueOf(items.configuration().version()).equals(lastPass().get())) {
      removeAll();
    }
  }

  /** Mends what a restore by release 0.5.0 has left. It may run beside the source. */
  public void removeOnce() throws InterruptedException {
    if (group.many() && !isRestoring() && lastPass().get() == null) {
      removeAll();
    }
  }

  private boolean isRestoring() {
    return items.configuration().restoring().isRestore();
  }

  /** The version of the configuration under which all the lists were last compared. */
  private Stored<Long> lastPass() {
    return new Stored<>(items.metadata(), "sources/children-compared/" + group.id(), Long.class);
  }

  private void removeAll() throws InterruptedException {
    for (int shard = 0; items.hasShard(shard); shard++) {
      ItemId from = null;
      do {
        Staging.Page page =
            Task.await(items.staging().scanMarks(shard, group.id(), from, ROWS_PER_PAGE));
        List<ItemId> listing =
            page.items().stream()
                .filter(item -> !item.id().isApart() && item.parentName() == null)
                .filter(item -> ChildRules.oldestIn(item.row().cell(group.id())) != null)
                .map(Staging.Item::id)
                .toList();
        for (List<ItemId> some : Lists.partition(listing, ITEMS_AT_ONCE)) {
          for (List<Copy> copies : Lists.partition(copiesIn(some), CHILDREN_AT_ONCE)) {
            removeStrayAmong(copies);
          }
        }
        from = page.next();
      } while (from != null);
    }
    lastPass().update(_ -> items.configuration().version());
  }

  private List<Copy> copiesIn(List<ItemId> ids) throws InterruptedException {
    List<Copy> copies = new ArrayList<>();
    Task.await(items.staging().rows(ids, row -> row))
        .forEach((item, row) ->
            ChildList.read(row.cell(group.id()).valueOrEmpty(_ -> Fields.EMPTY)).stream()
                .filter(child -> child.state() != Child.State.REMOVED)
                .forEach(child -> copies.add(new Copy(item, child))));
    return copies;
  }

  private void removeStrayAmong(List<Copy> copies) throws InterruptedException {
    Map<ItemId, OwnRow> rows =
        OwnRow.read(items, group.id(), copies.stream().map(Copy::key).toList());
    Map<ItemId, List<Child>> removals = new LinkedHashMap<>();
    for (Copy copy : copies) {
      OwnRow row = requireNonNull(rows.get(copy.key()));
      Version version = row.cell().highestShown();
      if (version != null && version.isAfter(copy.child().version()) && hasLeft(row, copy.item())) {
        removals
            .computeIfAbsent(copy.item(), _ -> new ArrayList<>())
            .add(Child.removed(copy.child().key(), version));
      }
    }
    List<Change> changes = new ArrayList<>();
    removals.forEach((item, gone) -> changes.add(Change.Children.some(item, group.id(), gone)));
    var _ = items.deliver(Origin.bulk(activity.name()), changes, activity);
  }

  /** An erasure by release 0.5.0 took the item's id from a block that stood without its row. */
  private static boolean hasLeft(OwnRow row, ItemId item) {
    Cell cell = row.cell();
    boolean mayStand =
        row.item() == null
            && cell.isWithdrawn()
            && !cell.valueOrEmpty(_ -> Fields.EMPTY).equals(Fields.EMPTY);
    return !mayStand && !row.items().contains(item);
  }
}
