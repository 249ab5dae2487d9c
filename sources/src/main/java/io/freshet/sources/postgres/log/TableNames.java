package io.freshet.sources.postgres.log;

import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.wire.PgOutput;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Judges by its table's name whether an inherited change was one of the mapped table. The log
 * cannot tell a table that was renamed and renamed back from one that took turns with a twin.
 */
final class TableNames {
  enum Standing {
    LIVE,

    /**
     * Its takedowns count, and its other rows are {@linkplain #inDoubt read again}. Its deletes do
     * not count, so the sweep withdraws what is really gone.
     */
    PERHAPS_IDLE,

    IDLE
  }

  private final Session session;
  private final Map<Table.Name, Boolean> takenNames = new HashMap<>();

  /** By oid, the transaction that last altered a table. */
  private final Map<Long, Long> lastAltered = new HashMap<>();

  /** By oid, the last commit that changed a table under its mapped name. */
  private final Map<Long, Long> lastLive = new HashMap<>();

  TableNames(Session session) {
    this.session = session;
  }

  /**
   * The row with only its id, so that the live table is asked. Null for a mere verdict, which is
   * left to the snapshot: a debt whose row is not found would pass for a lost takedown.
   */
  static Table.@Nullable Tuple inDoubt(Table.Tuple row) {
    Table table = row.table();
    if (table.mapping().isJudged() && !table.mapping().owns() && !row.isPartial()) {
      return null;
    }
    @Nullable Object[] values = row.values().clone();
    Arrays.fill(values, 1, values.length, Table.UNCHANGED);
    return new Table.Tuple(table, row.place(), values, false);
  }

  /** Takes each inherited change in order. */
  Standing standingOf(Layout layout, PgOutput.Begin transaction) throws SQLException {
    Epoch.Span span = session.epoch.spanOf(transaction.commit());
    long oid = layout.relation().oid();
    if (layout.wasMappedIn(span)) {
      lastLive.put(oid, transaction.commit());
      return Standing.LIVE;
    }
    if (!layout.isTheTableOf(span)) {
      return Standing.IDLE;
    }
    Table.Name name = layout.relation().name();
    if (!takenNames.containsKey(name) || !lastAltered.containsKey(oid)) {
      try (Connection connection = session.connect()) {
        takenNames.put(name, Catalog.hasRelation(connection, name));
        lastAltered.put(oid, Catalog.lastAlteredBy(connection, oid));
      }
    }
    if (takenNames.getOrDefault(name, false)) {
      return Standing.IDLE;
    }
    // One transaction had the table under its mapped name before, and gave it that name back.
    return lastLive.getOrDefault(oid, -1L) == transaction.commit()
            && lastAltered.getOrDefault(oid, -1L) == transaction.xid()
        ? Standing.LIVE
        : Standing.PERHAPS_IDLE;
  }
}
