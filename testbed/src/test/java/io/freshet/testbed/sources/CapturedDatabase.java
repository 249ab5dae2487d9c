package io.freshet.testbed.sources;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A real database server whose log Debezium can read. */
interface CapturedDatabase extends AutoCloseable {
  /** The table through which Debezium is asked for snapshots. */
  String SIGNALS = "signals";

  enum Snapshot {
    BLOCKING,
    INCREMENTAL
  }

  Connection connect() throws SQLException;

  /** What a source's {@code database} takes as its {@code url}, with the user and password. */
  String url();

  /** A table's name as Debezium writes it, in settings and in its topic's name. */
  String qualified(String table);

  /** What a connector of this name needs to read the database, and no more. */
  Map<String, String> connectorSettings(String connector, KafkaBroker broker);

  /** Raises the positions of later changes. */
  void beginNextLogFile();

  /** Stops this server, and gives a replica that has all its transactions and takes writes. */
  CapturedDatabase promoteReplica() throws IOException;

  /** Runs statements that are parted by semicolons. */
  default void execute(String sql) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  /** Asks every connector of this database for a snapshot, and does not wait for it. */
  default void signal(Snapshot kind, String... tables) {
    execute(
        """
        insert into %s values ('%s', 'execute-snapshot', '{"type":"%s","data-collections":["%s"]}')
        """
            .formatted(
                SIGNALS,
                UUID.randomUUID(),
                kind,
                Stream.of(tables).map(this::qualified).collect(Collectors.joining("\",\""))));
  }

  @Override
  void close();
}
