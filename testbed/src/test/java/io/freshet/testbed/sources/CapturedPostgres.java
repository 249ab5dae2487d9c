package io.freshet.testbed.sources;

import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;

/** PostgreSQL as Debezium reads it. */
record CapturedPostgres(PostgresServer server) implements CapturedDatabase {
  CapturedPostgres() throws IOException {
    this(PostgresServer.start());
  }

  @Override
  public Connection connect() throws SQLException {
    return server.connect(PostgresServer.DATABASE);
  }

  @Override
  public String url() {
    return server.url(PostgresServer.DATABASE);
  }

  @Override
  public String qualified(String table) {
    return "public." + table;
  }

  @Override
  public Map<String, String> connectorSettings(String connector, KafkaBroker broker) {
    URI url = URI.create(server.url(PostgresServer.DATABASE));
    return Map.of(
        "connector.class",
        "io.debezium.connector.postgresql.PostgresConnector",
        "database.hostname",
        url.getHost(),
        "database.port",
        Integer.toString(url.getPort()),
        "database.user",
        url.getUserInfo().split(":")[0],
        "database.password",
        server.password(),
        "database.dbname",
        PostgresServer.DATABASE,
        "plugin.name",
        "pgoutput",
        "slot.name",
        connector,
        "publication.name",
        connector);
  }

  @Override
  public void beginNextLogFile() {
    // A file that holds nothing is not left.
    execute("select pg_logical_emit_message(false, 'filler', ''); select pg_switch_wal()");
  }

  @Override
  public CapturedDatabase promoteReplica() throws IOException {
    CapturedPostgres replica = new CapturedPostgres(server.startReplica(Duration.ZERO));
    close();
    replica.execute("select pg_promote()");
    return replica;
  }

  @Override
  public void close() {
    server.close();
  }
}
