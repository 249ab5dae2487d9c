package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.config.Configuration;
import io.freshet.sources.Sources;
import io.freshet.testbed.load.Tasks;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Settings of the server and the driver that change what the replication stream does. */
class PostgresProtocolTest extends PostgresFixture {
  private static final Duration PAST_THE_STATUS_INTERVAL = Duration.ofSeconds(3);

  @Test
  void changesThatThePublicationLeftOutForAWhileAreNotLost() {
    sql("insert into videos values ('a', 'old')");
    startWithoutAudit(yaml());

    sql("alter publication freshet_db set (publish = 'insert')");
    sql("update videos set name = 'new'");
    rig.expectState("db", "retrying", "leaves some kinds of change out");
    sql("alter publication freshet_db set (publish = 'insert, update, delete, truncate')");

    expectTitle("a", "new");
  }

  @Test
  void changesToATableThatWasUnloggedForAWhileAreNotLost() {
    sql("insert into videos values ('a', 'old'); create publication freshet_db for all tables");
    startWithoutAudit(yaml());

    sql("alter table videos set unlogged");
    sql("update videos set name = 'new'");
    rig.expectState("db", "retrying", "is not a logged table");
    sql("alter table videos set logged");

    expectTitle("a", "new");
  }

  @Test
  void serverThatWouldTakeTheConnectorForASynchronousStandbyIsRefused() {
    sql("alter system set synchronous_standby_names = 'ANY 1 (*)'");
    try {
      sql("select pg_reload_conf()");
      Rig.eventually(
          () -> assertThat(query("show synchronous_standby_names")).contains("ANY 1 (*)"));

      assertThat(Sources.check(Configuration.parse(yaml())).toString())
          .contains("synchronous standby");
    } finally {
      sql("alter system reset synchronous_standby_names");
      sql("select pg_reload_conf()");
      Rig.eventually(() -> assertThat(query("show synchronous_standby_names")).contains(""));
    }
  }

  @Test
  void idleStreamOutlivesAShortSenderTimeout() throws SQLException {
    sql("alter database " + database + " set wal_sender_timeout = '1s'");
    startStreaming();

    expectSameSenderAfterIdling();
  }

  @Test
  void idleStreamOutlivesASocketTimeoutInTheUrl() throws SQLException {
    rig.node.apply(
        yaml().replace(server.url(database), server.url(database) + "?socketTimeout=30"));
    startStreaming();

    expectSameSenderAfterIdling();
  }

  private void expectSameSenderAfterIdling() throws SQLException {
    List<String> sender = sender();
    Tasks.sleep(PAST_THE_STATUS_INTERVAL);
    catchUp();
    assertThat(sender()).isEqualTo(sender);
  }

  private List<String> sender() throws SQLException {
    return query("select active_pid from pg_replication_slots where database = current_database()");
  }
}
