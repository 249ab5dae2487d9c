package io.freshet.sources.postgres.snapshot;

import com.google.common.collect.Lists;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.ChildRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the children that have lost their rows. Each cell knows its oldest child's version, so
 * only the items that have such a child are written.
 *
 * @param floor the version of the table's last snapshot or truncation
 */
record ChildSweep(Session session, GroupSpec group, Version floor) {
  private static final int ROWS_PER_PAGE = 10_000;
  private static final int ITEMS_AT_ONCE = 1000;

  /**
   * @param pardons whether those which hide their items go too
   * @param standing gains the items that keep such a child
   * @return where the next page begins; null after the last
   */
  Sweep.@Nullable Cursor page(Sweep.Cursor cursor, boolean pardons, List<ItemId> standing)
      throws InterruptedException {
    Context context = session.context;
    Staging.Page page =
        Task.await(
            context.staging().scanMarks(cursor.shard(), group.id(), cursor.from(), ROWS_PER_PAGE));
    List<ItemId> items =
        page.items().stream()
            .filter(item -> item.parentName() == null && hasOlderChild(item.row()))
            .map(Staging.Item::id)
            .toList();
    for (List<ItemId> some : Lists.partition(items, ITEMS_AT_ONCE)) {
      standing.addAll(sweep(some, pardons ? Extent.ALL : Extent.ALL_FOUND));
    }
    return cursor.after(page, context);
  }

  private boolean hasOlderChild(Row row) {
    Version oldest = ChildRules.oldestIn(row.cell(group.id()));
    return oldest != null && floor.isAfter(oldest);
  }

  /** A debt at a snapshot's version is for a list that it could not stage, and must stay. */
  private Version justBelowFloor() {
    return floor.part(Epoch.ORDINAL_PART) > 0
        ? floor
        : Version.of(floor.part(0), floor.part(1) - 1, Long.MAX_VALUE);
  }

  private List<ItemId> sweep(List<ItemId> items, Extent extent) throws InterruptedException {
    Context context = session.context;
    List<Change.Children> changes =
        items.stream()
            .map(item ->
                new Change.Children(item, group.id(), justBelowFloor(), List.of(), extent, null))
            .toList();
    var _ = context.deliver(Origin.bulk(session.activity.name()), changes, session.activity);
    if (!context.configuration().decidesWhatIsServed(group)) {
      return List.of();
    }
    return Target.read(context, changes.stream().map(Target::of).toList()).entrySet().stream()
        .filter(read -> hasOlderChild(read.getValue()))
        .map(read -> read.getKey().id())
        .toList();
  }
}
