package io.freshet.sources.compare;

import com.google.common.base.Splitter;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the login's server says of its own place in the log. It may be a replica. */
record Server(Connection connection, Dialect dialect) {
  private static final String NOW_IN_POSTGRESQL =
      """
      select (extract(epoch from clock_timestamp()) * 1000)::bigint,
        case when pg_is_in_recovery() then pg_last_wal_replay_lsn()
          else pg_current_wal_flush_lsn() end - '0/0'
      """;
  private static final String NOW_IN_MYSQL = "select floor(unix_timestamp(now(3)) * 1000), 0";

  /**
   * A change lies before its commit, so a standby must also have applied that. One that has been
   * restarted may know no commit's time, and then shows that the transaction has ended, if there is
   * one. A primary shows a logged commit only once its synchronous standbys have it.
   */
  private static final String HAS_COMMITTED =
      """
      select case when pg_is_in_recovery()
        then extract(epoch from pg_last_xact_replay_timestamp()) * 1000 >= ?::bigint
          or pg_last_wal_replay_lsn() >= pg_last_wal_receive_lsn() and case when xid = 0 then true
            when age not between 1 and least(next, 2147483647) then false
            else txid_status(next - age) is distinct from 'in progress' end
        else not exists (select from pg_locks
          where locktype = 'transactionid' and transactionid::text = xid::text) end
      from (select ?::bigint xid, txid_snapshot_xmax(txid_current_snapshot()) next) given,
        lateral (select (next - xid) & 4294967295 age) since
      """;

  private static final String MAY_BE_READ =
      """
      select pg_is_in_recovery() or exists (select from pg_replication_slots
        where slot_name = ? and database = current_database())
      """;

  /** The position is null for a role without {@code pg_read_all_stats}. */
  private static final String SLOT =
      """
      select active, write_lsn - '0/0' from pg_replication_slots
      left join pg_stat_replication on pid = active_pid
      where slot_name = ? and database = current_database() and not pg_is_in_recovery()
      """;

  private static final String SENDERS =
      "select state from information_schema.processlist where command like 'Binlog Dump%' and user = ?";
  private static final String SEES_SENDERS =
      """
      select 1 from information_schema.user_privileges where privilege_type = 'PROCESS'
      and replace(grantee, '''', '') = current_user()
      """;

  /**
   * A moment by the server's own clock.
   *
   * @param position in PostgreSQL's log; 0 for any other
   */
  record Mark(long millis, long position) {}

  /** Whether the server has sent a connector its log up to a mark. */
  enum Sent {
    ALL,
    NOT_ALL,
    /** The connector reads another server, or the login may not look. */
    UNKNOWN
  }

  /** All that an earlier query has seen was committed before it. */
  Mark now() throws SQLException {
    return Database.query(
            connection,
            dialect == Dialect.POSTGRESQL ? NOW_IN_POSTGRESQL : NOW_IN_MYSQL,
            row -> new Mark(row.getLong(1), row.getLong(2)))
        .getFirst();
  }

  /**
   * Refuses a server of PostgreSQL's that has a log of its own, such as a copy for tests or a
   * logical replica. Its positions say nothing of the stream, and its rows are not the table's.
   */
  void requireLogOf(ConnectorSettings connector) throws SQLException {
    String slot = connector.get("slot.name", "debezium");
    // Connect shows a value from a provider of secrets only as its reference.
    if (dialect == Dialect.POSTGRESQL
        && connector.streams()
        && !slot.contains("${")
        && !Database.query(connection, MAY_BE_READ, row -> row.getBoolean(1), slot).getFirst()) {
      throw new UnavailableException(
          "the server of `database` lacks Debezium's replication slot %s. Start the connector, or let the url name the server that it reads or a physical replica of that"
              .formatted(Names.quote(slot)));
    }
  }

  /** Whether its queries see the stream up to a point. */
  boolean hasPassed(StreamPoint point) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      return now().position() >= point.position()
          && Database.query(
                  connection,
                  HAS_COMMITTED,
                  row -> row.getBoolean(1),
                  Long.toString(point.millis()),
                  Long.toString(point.transaction()))
              .getFirst();
    }
    if (point.gtids().isEmpty()) {
      return Database.query(
              connection,
              "select @@server_id, @@read_only + 0",
              row ->
                  point.serverId() == 0 ? !row.getBoolean(2) : row.getLong(1) == point.serverId())
          .getFirst();
    }
    if (dialect == Dialect.MYSQL) {
      return Database.query(
              connection,
              "select gtid_subset(?, @@global.gtid_executed)",
              row -> row.getBoolean(1),
              point.gtids())
          .getFirst();
    }
    Map<String, Long> applied =
        byDomain(
            Database.column(connection, "select concat(@@gtid_binlog_pos, ',', @@gtid_slave_pos)")
                .getFirst());
    return byDomain(point.gtids()).entrySet().stream()
        .allMatch(needed -> applied.getOrDefault(needed.getKey(), 0L) >= needed.getValue());
  }

  /** MariaDB numbers the transactions of each domain, whichever server commits them. */
  private static Map<String, Long> byDomain(String gtids) {
    Map<String, Long> highest = new HashMap<>();
    for (String gtid : Splitter.on(',').trimResults().omitEmptyStrings().split(gtids)) {
      List<String> parts = Splitter.on('-').splitToList(gtid);
      highest.merge(parts.getFirst(), Long.parseLong(parts.getLast()), Math::max);
    }
    return highest;
  }

  Sent hasSent(ConnectorSettings connector, Mark mark) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      return Database.query(
              connection,
              SLOT,
              row -> {
                if (row.getBoolean(1) && row.getString(2) == null) {
                  return Sent.UNKNOWN;
                }
                return row.getLong(2) >= mark.position() ? Sent.ALL : Sent.NOT_ALL;
              },
              connector.get("slot.name", "debezium"))
          .stream()
          .findFirst()
          .orElse(Sent.UNKNOWN);
    }
    List<String> senders = sendersTo(connector);
    if (!senders.isEmpty()) {
      return senders.stream().allMatch(state -> state.contains("has sent all"))
          ? Sent.ALL
          : Sent.NOT_ALL;
    }
    return wouldSeeSenderTo(connector) ? Sent.NOT_ALL : Sent.UNKNOWN;
  }

  /** Whether it shows that the connector is not reading its log just now. */
  boolean lacksReader(ConnectorSettings connector) throws SQLException {
    return dialect == Dialect.POSTGRESQL
        ? Database.query(
                connection, SLOT, row -> row.getBoolean(1), connector.get("slot.name", "debezium"))
            .contains(false)
        : sendersTo(connector).isEmpty() && wouldSeeSenderTo(connector);
  }

  /** The states of MySQL's or MariaDB's threads that send the log to the connector's user. */
  private List<String> sendersTo(ConnectorSettings connector) throws SQLException {
    return Database.query(
        connection,
        SENDERS,
        row -> String.valueOf(row.getString(1)),
        connector.get("database.user", ""));
  }

  private boolean wouldSeeSenderTo(ConnectorSettings connector) throws SQLException {
    String port = connector.get("database.port", "3306");
    // The driver leaves the usual port out of its URL.
    String place =
        "//"
            + connector.get("database.hostname", "")
            + (port.equals("3306") ? "" : ":" + port)
            + "/";
    return !connector.get("database.user", "").contains("${")
        && connection.getMetaData().getURL().contains(place)
        && !Database.column(connection, SEES_SENDERS).isEmpty();
  }
}
