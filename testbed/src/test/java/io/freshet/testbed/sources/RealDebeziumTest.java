package io.freshet.testbed.sources;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source on the topics that a real Debezium fills from a real database. */
class RealDebeziumTest {
  private static KafkaBroker broker;
  private static KafkaConnect connect;

  @TempDir Path folder;

  @BeforeAll
  static void start() throws IOException {
    broker = new KafkaBroker();
    connect = new KafkaConnect(broker);
  }

  @AfterAll
  static void stop() {
    connect.close();
    broker.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql"})
  void changesArriveThroughACrashOfConnect(String name) throws IOException {
    try (CapturedDatabase database =
        name.equals("mysql") ? new CapturedMySql() : new CapturedPostgres()) {
      database.execute(
          """
          create table items (id varchar(20) primary key, revision int, title text);
          insert into items values ('a', 1, 'copied')
          """);
      String topic = name + "." + database.qualified("items");
      broker.createTopic(topic, 3);
      connect.capture(name, database, KafkaConnect.LOSSLESS);
      String yaml =
          """
          owner: catalog
          groups: {catalog: {fields: {title: text}}}
          sources:
            items: {type: kafka, brokers: "%s", topic: %s, group: catalog, format: debezium,
                    paths: {version: after.revision}}
          """
              .formatted(broker.address(), topic);
      try (Rig rig = new Rig(yaml, folder).start()) {
        rig.expect("a", "catalog", "{'title':'copied'}");
        connect.kill();
        database.execute("update items set revision = 2, title = 'edited'");
        connect.restart();
        rig.expect("a", "catalog", "{'title':'edited'}");
        database.execute("insert into items values ('b', 1, 'streamed')");
        rig.expect("b", "catalog", "{'title':'streamed'}");
      } finally {
        connect.remove(name);
      }
    }
  }
}
