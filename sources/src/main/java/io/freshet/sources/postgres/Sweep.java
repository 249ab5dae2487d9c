package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Names;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Withdraws the values that are older than their table's last snapshot or truncation. Their rows
 * are gone, though the log stated no delete. A takedown among them stands until the user lifts it.
 */
final class Sweep {

  private final Session session;
  private final Context context;
  private final Epoch epoch;
  private long takedowns;
  private String example = "";

  Sweep(Session session, Epoch epoch) {
    this.session = session;
    this.epoch = epoch;
    context = session.context;
  }

  /** Gives what the user has to decide; null if there is nothing. */
  @Nullable String run() throws InterruptedException {
    context.scan(items -> {
      List<Change> changes = new ArrayList<>();
      session.tables.forEach(table -> examine(table, items, changes));
      context.deliver(Origin.bulk(session.activity.name()), changes, session.activity);
    });
    return takedowns == 0
        ? null
        : ("%d takedowns, such as that of %s, have lost their rows without a DELETE. They stand,"
                + " and live changes go on. Put the rows back, or resume the source to lift them")
            .formatted(takedowns, example);
  }

  private void examine(Table table, List<Staging.Item> items, List<Change> changes) {
    int group = table.group().id();
    Version floor = epoch.floor(group);
    boolean owns = table.mapping().owns();
    for (Staging.Item item : items) {
      // An item's copy of its parent is not a row of the table, and follows the parent by itself.
      // A tombstone keeps the groups that can hide, for the id's next item.
      if ((item.row().isDeleted() && owns)
          || (table.group().link() != null && item.parentName() == null)) {
        continue;
      }
      Cell cell = item.row().cell(group);
      ItemId id = requireNonNullElse(item.parentName(), item.id());
      boolean leftBehind = isLeftBehind(cell, floor, table);
      boolean wasKept =
          !owns && cell.isWithdrawn() && cell.owed() == null && !Fields.EMPTY.equals(cell.fields());
      // A debt that only asks for a new item's row stands for none. In a tombstone nothing pays it.
      boolean mayBeOwedATakedown =
          !owns && cell.owed() != null && !ReusedIds.asked(cell.owed()) && table.group().canHide();
      boolean hides =
          mayBeOwedATakedown || (!owns && table.keepsHidden(context.configuration(), item.row()));
      if ((leftBehind || wasKept) && hides) {
        if (epoch.phase() == Epoch.Phase.SWEEP_APPROVED) {
          Version held = leftBehind ? floor : requireNonNull(cell.latest());
          changes.add(new Change.Remove(id, group, held.append(Version.of(1)), true));
          continue;
        }
        takedowns++;
        example = Names.quote(id.toString()) + " in " + table.name();
      }
      if (leftBehind && !mayBeOwedATakedown) {
        changes.add(new Change.Withdraw(id, group, cell.version(), floor));
      } else if (wasKept && !hides) {
        changes.add(new Change.Withdraw(id, group, cell.version(), cell.marks().absentAt()));
      }
    }
  }

  private static boolean isLeftBehind(Cell cell, Version floor, Table table) {
    Version latest = cell.latest();
    return latest != null
        && latest.size() >= Epoch.PARTS_OF_A_VERSION
        && floor.isAfter(latest)
        && (Context.claimsRow(table.group(), table.mapping().owns(), cell) || cell.owed() != null);
  }
}
