package io.freshet.sources.postgres;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Removes what a finished snapshot did not find: the values that still have an earlier epoch's
 * version. Their rows were deleted while no slot was watching.
 */
final class Sweep {
  private static final int PAGE = 1000;
  private static final int PARTS_OF_A_LOG_VERSION = 3;

  private interface PageVisitor {
    void visit(List<Staging.Item> items) throws InterruptedException;
  }

  private final Session session;
  private final Context context;
  private final List<Table> tables;

  Sweep(Session session) {
    this.session = session;
    context = session.context;
    tables = session.tables;
  }

  /** Why the sweep needs the user's approval; null if it does not. */
  @Nullable String doubt() throws InterruptedException {
    long[] held = new long[tables.size()];
    long[] gone = new long[tables.size()];
    scan(items -> {
      for (int i = 0; i < tables.size(); i++) {
        for (Staging.Item item : items) {
          Cell cell = cellOf(item, tables.get(i));
          held[i] += cell.latest() != null ? 1 : 0;
          gone[i] += isLeftBehind(cell) ? 1 : 0;
        }
      }
    });
    for (int i = 0; i < tables.size(); i++) {
      String caution = session.epoch.note();
      if (2 * gone[i] > held[i] || (gone[i] > 0 && !caution.isEmpty())) {
        return caution
            + ("%d of the %d items that came from %s are no longer in it. Live changes go on, but"
                    + " nothing was removed. Put the rows back, or accept that they are gone for good;"
                    + " then resume the source")
                .formatted(gone[i], held[i], tables.get(i).name());
      }
    }
    return null;
  }

  void run() throws InterruptedException {
    Version version = session.epoch.snapshotVersion();
    scan(items -> {
      List<Change> removals = new ArrayList<>();
      for (Table table : tables) {
        int group = table.group().id();
        for (Staging.Item item : items) {
          if (isLeftBehind(cellOf(item, table))) {
            removals.add(
                Context.removal(
                    context.configuration(),
                    Objects.requireNonNullElse(item.parentName(), item.id()),
                    group,
                    version));
          }
        }
      }
      context.deliver(Origin.bulk(session.activity.name()), removals, session.activity);
    });
  }

  /** An item's copy of its parent is not a row of the table, and follows the parent by itself. */
  private static Cell cellOf(Staging.Item item, Table table) {
    int group = table.group().id();
    return table.group().link() != null && item.parentName() == null
        ? Cell.absent(group)
        : item.row().cell(group);
  }

  private boolean isLeftBehind(Cell cell) {
    Version latest = cell.latest();
    return latest != null
        && latest.size() >= PARTS_OF_A_LOG_VERSION
        && latest.part(0) < session.epoch.number()
        && (cell.owed() != null
            || cell.group() == context.configuration().owner()
            || !Fields.EMPTY.equals(cell.fields()));
  }

  private void scan(PageVisitor visitor) throws InterruptedException {
    if (session.epoch.number() == 1) {
      return;
    }
    // A split may move rows to a new shard meanwhile, so the shards are counted again at the end.
    for (int shard = 0;
        shard < context.shards()
            || shard < Task.await(context.staging().fence()).sequences().size();
        shard++) {
      ItemId from = null;
      do {
        Staging.Page page = Task.await(context.staging().scanWithParents(shard, 0, from, PAGE));
        visitor.visit(page.items());
        from = page.next();
      } while (from != null);
    }
  }
}
