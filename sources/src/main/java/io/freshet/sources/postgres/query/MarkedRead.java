package io.freshet.sources.postgres.query;

import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.SlotFence;
import io.freshet.sources.postgres.slot.Slots;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;

/**
 * Rows that any node has read in step with the log. They show every commit before the mark, and
 * staging has every commit that they show. Written at the mark, they lose to any later commit.
 *
 * @param asked the first of the ids, which are all of them unless their rows are large
 */
public record MarkedRead(Version mark, List<ItemId> asked, Map<ItemId, Table.Tuple> rows) {
  /** Gives a table as it is now, or fails if the epoch's log no longer describes it. */
  public interface Tables {
    Table current() throws SQLException;
  }

  public static MarkedRead of(
      Connection connection, Slots slots, Epoch epoch, Tables tables, List<ItemId> ids)
      throws SQLException, InterruptedException, TimeoutException {
    SlotFence fence = new SlotFence(connection, slots.name(epoch));
    Version mark = Version.of(epoch.number(), fence.awaitStaging(), 0);
    Table table = tables.current();
    fence.awaitTable(table);
    TableReader.Found found = new TableReader(connection, table, mark).first(ids);
    fence.awaitStaging();
    return new MarkedRead(mark, found.asked(), found.rows());
  }
}
