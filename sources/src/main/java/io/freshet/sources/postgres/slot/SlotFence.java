package io.freshet.sources.postgres.slot;

import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Backoff;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.TimeoutException;

/**
 * Lines a table up with staging, from any node. It goes by the slot, whose confirmed position
 * passes only what staging has acknowledged. A standby, or a server without the slot, passes no
 * fence. All waits share one deadline.
 */
public final class SlotFence {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final Connection connection;
  private final String slot;
  private final long deadline = System.nanoTime() + PATIENCE.toNanos();
  private final Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(250));

  public SlotFence(Connection connection, String slot) {
    this.connection = connection;
    this.slot = slot;
  }

  /**
   * Marks the log, waits until staging has every commit before the mark, and gives its position.
   */
  public long awaitStaging() throws SQLException, InterruptedException, TimeoutException {
    long mark = Watermark.mark(connection);
    while (Database.column(
            connection,
            "select confirmed_flush_lsn from pg_replication_slots where slot_name = ? and confirmed_flush_lsn is not null",
            slot)
        .stream()
        .noneMatch(confirmed -> Slots.position(confirmed) >= mark)) {
      pause("the connector has not caught up with the log");
    }
    return mark;
  }

  /** Waits until queries see every commit to the table that is in the log by now. */
  public void awaitTable(Table table) throws SQLException, InterruptedException, TimeoutException {
    Set<Long> open = table.openWriters(connection);
    while (!open.isEmpty()) {
      pause("transaction " + Collections.min(open) + " has not ended");
      open.retainAll(table.openWriters(connection));
    }
  }

  private void pause(String why) throws InterruptedException, TimeoutException {
    if (System.nanoTime() - deadline > 0) {
      throw new TimeoutException("the table cannot be read in step with its log, since " + why);
    }
    backoff.sleep();
  }
}
