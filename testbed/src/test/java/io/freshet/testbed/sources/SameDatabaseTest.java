package io.freshet.testbed.sources;

import static io.freshet.testbed.sources.PostgresServer.DATABASE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.freshet.model.config.Setting;
import io.freshet.sources.capture.ConnectorSettings;
import io.freshet.sources.capture.SameDatabase;
import io.freshet.sources.sql.ReadOnlyLogin;
import io.freshet.sources.support.Secrets;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which real servers count as the database that a connector reads. */
class SameDatabaseTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void neitherAnotherPostgresWithTheSameSlotNorItsStandbyCounts() throws Exception {
    try (PostgresServer real = PostgresServer.start();
        PostgresServer copy = PostgresServer.start();
        PostgresServer standby = copy.startReplica(Duration.ZERO)) {
      copy.execute(DATABASE, "select pg_create_logical_replication_slot('debezium', 'pgoutput')");

      onlyItsOwnCount(real.url(DATABASE), copy.url(DATABASE), standby.url(DATABASE));

      ConnectorSettings ofOtherDatabase =
          new ConnectorSettings("shop", Map.of("database.dbname", "other"));
      assertThatThrownBy(() -> require(real.url(DATABASE), "", ofOtherDatabase))
          .hasMessageContaining("reads the database other");
    }
  }

  @Test
  void neitherAnotherMySqlNorItsReplicaCounts() throws Exception {
    try (CapturedMySql real = new CapturedMySql();
        CapturedMySql copy = CapturedMySql.withGtids();
        CapturedMySql replica = copy.startReplica()) {
      onlyItsOwnCount(real.url(), copy.url(), replica.url());
    }
  }

  private static void onlyItsOwnCount(String real, String copy, String replicaOfCopy)
      throws SQLException {
    require(real, "", reading("LocalHost", real));
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(() -> require(replicaOfCopy, "", reading("127.0.0.1", copy)));
    for (String other : List.of(copy, replicaOfCopy)) {
      assertThatThrownBy(() -> require(other, "", reading("127.0.0.1", real)))
          .hasMessageContaining("not known to be the same database");
    }

    for (String host : List.of("db.invalid", "${file:/secrets:host}")) {
      ConnectorSettings connector = reading(host, real);
      assertThatThrownBy(() -> require(real, "", connector))
          .satisfies(refusal -> {
            String line = String.valueOf(refusal.getMessage()).replaceAll(".*`(.*)`.*", "$1");
            require(real, line, connector);
            assertThatThrownBy(() -> require(copy, line, connector))
                .as("the statement is about the addresses that it names")
                .hasMessageContaining("not known to be the same database");
          });
    }
  }

  private static ConnectorSettings reading(String host, String url) {
    String port = Integer.toString(URI.create(url).getPort());
    return new ConnectorSettings("shop", Map.of("database.hostname", host, "database.port", port));
  }

  private static void require(String url, String line, ConnectorSettings connector)
      throws SQLException {
    ReadOnlyLogin login = new ReadOnlyLogin(Setting.root("url: " + url + "\n" + line));
    Secrets secrets = new Secrets();
    try (Connection connection = login.connect(secrets, PATIENCE)) {
      new SameDatabase(login, secrets, connection).require(List.of(connector));
    }
  }
}
