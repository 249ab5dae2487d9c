package io.freshet.sources.postgres.audit;

import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.session.PostgresSettings;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** The rate of a table's audit. Unless the source names one, a pass takes about half a day. */
public final class AuditRate {
  /** The other half of a day is left for outages, and for estimates that are too low. */
  private static final long PASS_SECONDS = Duration.ofHours(12).toSeconds();

  private static final Duration KEPT = Duration.ofMinutes(10);

  /** The planner's estimate, with the table's partitions. It is -1 for one never analysed. */
  private static final String ROWS =
      """
      with recursive tree(member) as (
        select ?::oid union all select inhrelid from pg_inherits join tree on inhparent = member)
      select coalesce(sum(greatest(reltuples, 0)), 0)::bigint from pg_class join tree on oid = member
      where relkind = 'r'
      """;

  private final PostgresSettings source;
  private final Context context;
  private volatile int perSecond;
  private volatile long measuredAt = System.nanoTime() - KEPT.toNanos();

  public AuditRate(PostgresSettings source, Context context) {
    this.source = source;
    this.context = context;
    perSecond = source.auditPerSecond;
  }

  int perSecond() {
    return perSecond;
  }

  /** A pass goes through all items in staging, and then through the table. */
  void follow(Connection connection, Table table) throws SQLException, InterruptedException {
    if (source.namesAuditRate || System.nanoTime() - measuredAt < KEPT.toNanos()) {
      return;
    }
    long values =
        Long.parseLong(Database.column(connection, ROWS, Long.toString(table.oid())).getFirst());
    for (int shard = 0; shard < context.shards(); shard++) {
      values += Task.await(context.staging().status(shard)).items();
    }
    perSecond = Math.clamp(values / PASS_SECONDS, source.auditPerSecond, Integer.MAX_VALUE);
    measuredAt = System.nanoTime();
  }
}
