package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Child tables, through a real Debezium. */
class DebeziumChildrenTest {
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
  @CsvSource({"postgres, id", "mysql, id", "postgres, 'video_id, id'"})
  void childrenFollowTheirTableThroughMovesRestartsAndATruncation(String kind, String key)
      throws Exception {
    String name = kind + key.length();
    try (CapturedDatabase database =
        kind.equals("mysql") ? new CapturedMySql() : new CapturedPostgres()) {
      database.execute(
          "create table items (id int, video_id varchar(20), tag text, primary key (%s));"
                  .formatted(key)
              + " insert into items values (1, 'v0', 't1'), (2, 'v0', 't2')");
      Map<Integer, String> homes = new HashMap<>(Map.of(1, "v0", 2, "v0"));
      String topic = name + "." + database.qualified("items");
      broker.createTopic(topic, 3);
      connect.capture(name, database, KafkaConnect.LOSSLESS);
      try (Rig rig = new Rig(yaml(topic), folder).start()) {
        expect(rig, homes);
        Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());

        Random random = new Random(name.hashCode());
        for (int step = 1; step <= 600; step++) {
          int id = random.nextInt(30);
          String item = "v" + random.nextInt(5);
          if (!homes.containsKey(id)) {
            database.execute("insert into items values (%d, '%s', 't%1$d')".formatted(id, item));
            homes.put(id, item);
          } else if (random.nextInt(3) == 0) {
            database.execute("delete from items where id = " + id);
            homes.remove(id);
          } else {
            database.execute("update items set video_id = '%s' where id = %d".formatted(item, id));
            homes.put(id, item);
          }
          if (step % 150 == 75) {
            rig.stop();
            rig.start();
          }
        }
        expect(rig, homes);
        assertThat(rig.letters("tags")).isEmpty();

        database.execute("insert into items values (98, 'unfit', '" + "x".repeat(9000) + "')");
        rig.expect("unfit", "tags", "pending");
        database.execute("delete from items where id = 98");
        rig.expect("unfit", "tags", "{}");

        database.execute("insert into items values (99, 'held', 'blocked')");
        database.execute("truncate table items; insert into items values (3, 'v1', 't3')");
        expect(rig, Map.of(3, "v1"));
        rig.expect("held", "tags", "{'tag':['blocked']}");
      } finally {
        connect.remove(name);
      }
    }
  }

  private static String yaml(String topic) {
    return """
    owner: catalog
    groups:
      catalog: {fields: {title: text}}
      tags: {fields: {tag: keyword}, hide_when: {tag: [blocked]}}
    sources:
      tags: {type: kafka, brokers: "%s", topic: %s, group: tags, format: debezium, many: true,
             paths: {id: after.video_id}}
    """
        .formatted(broker.address(), topic);
  }

  private static void expect(Rig rig, Map<Integer, String> homes) {
    Rig.eventually(() -> {
      Map<Integer, String> staged = new HashMap<>();
      for (int item = 0; item < 5; item++) {
        String shown = rig.shown("v" + item, "tags").replace("absent", "{}").replace('\'', '"');
        assertThat(shown).startsWith("{");
        for (JsonNode tag : Json.MAPPER.readTree(shown).path("tag")) {
          assertThat(staged.put(Integer.valueOf(tag.asString().substring(1)), "v" + item)).isNull();
        }
      }
      assertThat(staged).as("%s", rig.sources.status().join()).isEqualTo(homes);
    });
  }
}
