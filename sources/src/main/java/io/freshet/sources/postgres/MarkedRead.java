package io.freshet.sources.postgres;

import io.freshet.model.ItemId;
import io.freshet.model.Version;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/**
 * Rows that any node has read in step with the log. They show every commit before the mark, and
 * staging has every commit that they show. Written at the mark, they lose to any later commit.
 */
record MarkedRead(Version mark, Map<ItemId, Table.Tuple> rows) {
  /** Gives a table as it is now, or fails if the epoch's log no longer describes it. */
  interface Tables {
    Table current() throws SQLException;
  }

  static MarkedRead of(
      Connection connection, Slots slots, Epoch epoch, Tables tables, Collection<ItemId> ids)
      throws SQLException, InterruptedException, TimeoutException {
    SlotFence fence = new SlotFence(connection, slots.name(epoch));
    Version mark = Version.of(epoch.number(), fence.awaitStaging(), 0);
    Table table = tables.current();
    fence.awaitTable(table);
    Map<ItemId, Table.Tuple> rows = Table.byId(table.read(connection, ids, mark));
    fence.awaitStaging();
    return new MarkedRead(mark, rows);
  }
}
