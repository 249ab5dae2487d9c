package io.freshet.sources.compare;

import static io.freshet.testbed.sources.PostgresServer.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.testbed.sources.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which real servers of PostgreSQL's may stand for the one that Debezium reads. */
class LoginServerTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void standbyThatIsCutOffBetweenAChangeAndItsCommitHasNotPassedIt() throws Exception {
    try (PostgresServer primary = PostgresServer.start();
        PostgresServer replica = primary.startReplica(Duration.ZERO);
        Connection writer = primary.connect(DATABASE);
        Connection reader = replica.connect(DATABASE);
        Statement statement = writer.createStatement()) {
      Server standby = new Server(reader, Dialect.POSTGRESQL);
      writer.setAutoCommit(false);
      long position = number(writer, "pg_current_wal_insert_lsn() - '0/0'");
      statement.execute("create table videos (id int)");
      long transaction = number(writer, "txid_current()");
      // This time is after every commit, so that only the transaction's state can answer.
      StreamPoint change = new StreamPoint(Long.MAX_VALUE, position, transaction, "", 0, false);
      primary.execute(DATABASE, "create table later (id int)");
      awaitOne(reader, "(select count(*) from pg_tables where tablename = 'later')");
      replica.execute(DATABASE, "alter system set primary_conninfo = ''");
      replica.execute(DATABASE, "select pg_reload_conf()");
      awaitOne(
          reader,
          """
          (not exists (select from pg_stat_wal_receiver)
            and pg_last_wal_replay_lsn() >= pg_last_wal_receive_lsn())::int
          """);
      writer.commit();

      assertThat(standby.hasPassed(change)).isFalse();
      assertThat(standby.hasPassed(new StreamPoint(Long.MAX_VALUE, position, 0, "", 0, false)))
          .as("a snapshot's row, which has no transaction")
          .isTrue();

      replica.execute(
          DATABASE, "alter system set primary_conninfo = '" + primary.url(DATABASE) + "'");
      replica.execute(DATABASE, "select pg_reload_conf()");
      await().atMost(PATIENCE).until(() -> standby.hasPassed(change));
    }
  }

  @Test
  void serverWithALogOfItsOwnNeedsTheConnectorsSlot() throws Exception {
    ConnectorSettings connector = new ConnectorSettings("shop", Map.of("slot.name", "shop"));
    try (PostgresServer primary = PostgresServer.start();
        PostgresServer replica = primary.startReplica(Duration.ZERO);
        Connection toPrimary = primary.connect(DATABASE);
        Connection toReplica = replica.connect(DATABASE)) {
      Server server = new Server(toPrimary, Dialect.POSTGRESQL);

      assertThatThrownBy(() -> server.requireLogOf(connector))
          .hasMessageContaining("lacks Debezium's replication slot 'shop'");

      new Server(toReplica, Dialect.POSTGRESQL).requireLogOf(connector);
      primary.execute(DATABASE, "select pg_create_logical_replication_slot('shop', 'pgoutput')");
      server.requireLogOf(connector);
    }
  }

  private static long number(Connection connection, String expression) throws SQLException {
    return Long.parseLong(Database.column(connection, "select " + expression).getFirst());
  }

  private static void awaitOne(Connection connection, String expression) {
    await().atMost(PATIENCE).until(() -> number(connection, expression) == 1);
  }
}
