package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.Setting;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.capture.SourceTables;
import io.freshet.sources.sql.Database;
import io.freshet.sources.sql.Dialect;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.sql.TableName;
import io.freshet.sources.support.Secrets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadOnlyLoginTest {
  @Test
  void postgres() throws Exception {
    try (CapturedPostgres database = new CapturedPostgres();
        Connection connection = open(database)) {
      assertThat(Dialect.of(connection)).isEqualTo(Dialect.POSTGRESQL);
      readsAndFindsTables(database, connection);
    }
  }

  @Test
  void mySqlOrMariaDb() throws Exception {
    try (CapturedMySql database = new CapturedMySql();
        Connection connection = open(database)) {
      assertThat(Dialect.of(connection))
          .isEqualTo(database.isMariaDb ? Dialect.MARIADB : Dialect.MYSQL);
      readsAndFindsTables(database, connection);
    }
  }

  private static Connection open(CapturedDatabase database) throws SQLException {
    return new ReadOnlyLogin(Setting.root("url: " + database.url()))
        .connect(new Secrets(), Duration.ofSeconds(30));
  }

  private static void readsAndFindsTables(CapturedDatabase database, Connection connection)
      throws SQLException {
    Dialect dialect = Dialect.of(connection);
    String odd = "odd `\"name";
    database.execute(
        """
        create table videos_1 (id int primary key); create table videos_2 (id int primary key);
        create table videos_3 (id int primary key);
        create table %1$s (id int primary key); insert into %1$s values (7)
        """
            .formatted(dialect.quote(odd)));
    ConnectorSettings routing =
        new ConnectorSettings(
            "routing",
            Map.of(
                "topic.prefix", "db",
                "table.exclude.list", ".*_3",
                "transforms", "route",
                "transforms.route.type", "org.apache.kafka.connect.transforms.RegexRouter",
                "transforms.route.regex", ".*videos_.",
                "transforms.route.replacement", "videos"));
    String ofOdd = "db." + database.qualified("odd___name");
    String unasked = "db." + database.qualified("videos_3");

    Map<String, List<TableName>> tables =
        SourceTables.find(
            connection,
            Map.of("videos", List.of(routing), ofOdd, List.of(routing), unasked, List.of()),
            List.of());

    assertThat(tables.get("videos")).map(TableName::name).containsExactly("videos_1", "videos_2");
    assertThat(tables.get(unasked)).map(TableName::name).containsExactly("videos_3");
    assertThat(tables.get(ofOdd)).map(TableName::name).containsExactly(odd);
    String quoted = tables.get(ofOdd).getFirst().quoted(dialect);
    assertThat(Database.column(connection, "select id from " + quoted + " where id = ?", "7"))
        .containsExactly("7");
    assertThatThrownBy(() -> connection.createStatement().execute("delete from " + quoted))
        .hasMessageMatching("(?i).*read.only.*");
  }
}
