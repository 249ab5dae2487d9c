package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sources.sql.Database;
import io.freshet.staging.Origin;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real server, with a database of its own for each test and a connector that is not started. */
abstract class PostgresFixture {
  /** Stored out of line, so that the log leaves it out of an update that does not touch it. */
  static final String LONG_TEXT = "x".repeat(10_000);

  private static final AtomicInteger DATABASES = new AtomicInteger();
  static PostgresServer server;

  @TempDir Path folder;
  final String database = "test" + DATABASES.incrementAndGet();
  Rig rig;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.start("fsync=off");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createDatabase() {
    server.execute("postgres", "create database " + database);
    sql(
        """
        create table videos (id text primary key, name text, body text, views bigint);
        alter table videos alter body set storage external;
        create table other (n int)
        """);
    rig = new Rig(yaml(), folder);
  }

  @AfterEach
  void stopConnector() {
    rig.close();
  }

  String yaml() {
    return """
    owner: catalog
    groups:
      catalog:
        fields: {title: text, body: text}
    sources:
      db:
        type: postgres
        url: "%s"
        tables:
          - {table: videos, group: catalog, columns: {title: name}}
    """
        .formatted(server.url(database));
  }

  void startStreaming() {
    rig.start().expectState("db", "running", "");
  }

  /** Starts the connector, and keeps the snapshot's first rows from landing. */
  void startWithSnapshotHeld() {
    rig.throttledBatches.set(0);
    rig.throttle = Origin::bulk;
    rig.start();
    Rig.eventually(() -> assertThat(rig.throttledBatches).hasPositiveValue());
  }

  void releaseSnapshot() {
    rig.throttle = _ -> false;
    rig.expectState("db", "running", "");
  }

  void expectTitle(String id, String title) {
    rig.expect(id, "catalog", "{'title':'" + title + "'}");
  }

  void expectLongRow(String id, String title) {
    rig.expect(id, "catalog", "{'title':'%s','body':'%s'}".formatted(title, LONG_TEXT));
  }

  /**
   * Returns once the stream has delivered everything committed so far. The marker shows that the
   * connector runs, but may pass the batches of other items. The slot passes none.
   */
  void catchUp() {
    String id = "marker" + System.nanoTime();
    String before = logEnd();
    sql("insert into videos values ('" + id + "', 'marker')");
    expectTitle(id, "marker");
    awaitSlot(before);
  }

  /** Returns once the slot has passed everything committed so far. */
  void awaitSlot() {
    awaitSlot(logEnd());
  }

  /** A temporary slot is the one that looks past a large transaction, and runs ahead. */
  private void awaitSlot(String position) {
    String passed =
        """
        select 1 from pg_replication_slots
          where database = current_database() and not temporary and confirmed_flush_lsn >= '%s'
        """
            .formatted(position);
    Rig.eventually(() -> assertThat(query(passed)).isNotEmpty());
  }

  private String logEnd() {
    try {
      return query("select pg_current_wal_insert_lsn()").getFirst();
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  void sql(String statements) {
    server.execute(database, statements);
  }

  List<String> query(String sql) throws SQLException {
    try (Connection connection = server.connect(database)) {
      return Database.column(connection, sql);
    }
  }

  /** Runs statements in a transaction that stays open. */
  Connection begin(String statements) throws SQLException {
    Connection connection = server.connect(database);
    connection.setAutoCommit(false);
    connection.createStatement().execute(statements);
    return connection;
  }

  /** The connector's own checks and the log's reader both miss what these statements change. */
  void withNoEvent(String statements) {
    sql(
        """
        begin;
        update pg_publication_rel set prrelid = 'other'::regclass;
        %s;
        update pg_publication_rel set prrelid = 'videos'::regclass;
        commit
        """
            .formatted(statements));
  }

  /** The audit would repair what the connector lost. */
  void startWithoutAudit(String yaml) {
    rig.node.apply(yaml.replace("type: postgres", "type: postgres\n    audit_per_second: 0"));
    startStreaming();
  }

  /** With a table of verdicts, whose group hides an item that is banned. */
  String yamlWithVerdicts() {
    sql("create table verdicts (id text primary key, state text)");
    return yaml()
            .replace(
                "sources:",
                "  verdict: {fields: {state: keyword}, hide_when: {state: [banned]}}\nsources:")
        + "      - {table: verdicts, group: verdict}\n";
  }

  void expectWithdrawn(String id) {
    rig.expect(id, "catalog", "withdrawn");
  }

  long epochOf(String id) {
    return rig.cell(id, "catalog").version().part(0);
  }

  void loseSlot() {
    rig.stop();
    sql(
        """
        select pg_terminate_backend(active_pid, 10000) from pg_replication_slots
          where database = current_database();
        select pg_drop_replication_slot(slot_name) from pg_replication_slots
          where database = current_database()
        """);
  }

  /** With a standby that never answers, a commit is in the log but shows to no query. */
  void withSilentStandby(Runnable meanwhile) throws SQLException {
    sql("alter system set synchronous_standby_names = 'missing'");
    try {
      query("select pg_reload_conf()");
      Rig.eventually(() -> assertThat(query("show synchronous_standby_names")).contains("missing"));
      // The checkpointer tells the other processes, once it has read the setting.
      sql("checkpoint");
      meanwhile.run();
    } finally {
      sql("alter system reset synchronous_standby_names");
      query("select pg_reload_conf()");
    }
  }
}
