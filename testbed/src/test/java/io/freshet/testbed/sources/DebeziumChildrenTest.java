package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Restoring;
import io.freshet.model.json.Json;
import io.freshet.staging.Origin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Child tables, through a real Debezium. */
class DebeziumChildrenTest {
  private static final Pattern TAG = Pattern.compile("'t(\\d+)'");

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
        // Nothing shows yet that the empty partition has no row to come.
        Rig.eventually(
            () -> assertThat(rig.gaps()).anyMatch(gap -> gap.closes(rig.node.configuration())));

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
        // Each partition has shown by now that the snapshot is over.
        Rig.eventually(() -> assertThat(rig.gaps()).isEmpty());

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

  /** Each write gives its child a tag that no earlier one had, so a tag must never come back. */
  @Test
  void noChildGoesBackOrReturnsThroughCrashesOfConnectAndRestarts() throws Exception {
    String name = "history";
    try (CapturedDatabase database = new CapturedPostgres()) {
      database.execute(
          "create table items (id int primary key, video_id varchar(20), tag text);"
              + " insert into items values (0, 'v0', 't0')");
      record Write(int child, String item) {}
      List<Write> writes = new CopyOnWriteArrayList<>(List.of(new Write(0, "v0")));
      Map<Integer, String> homes = new HashMap<>(Map.of(0, "v0"));
      String topic = name + "." + database.qualified("items");
      broker.createTopic(topic, 3);
      connect.capture(name, database, KafkaConnect.LOSSLESS);
      Map<String, List<String>> reads = new ConcurrentHashMap<>();
      try (Rig rig = new Rig(yaml(topic), folder)) {
        rig.afterEachChange =
            change ->
                reads.computeIfPresent(
                    change.id().toString(),
                    (item, shown) -> {
                      shown.add(rig.shown(item, "tags"));
                      return shown;
                    });
        IntStream.range(0, 5).forEach(item -> reads.put("v" + item, new ArrayList<>()));
        expect(rig.start(), homes);
        // A stop in good order stores the offset, so that a crash resends and takes no snapshot.
        connect.remove(name);
        connect.capture(name, database, KafkaConnect.LOSSLESS);

        Random random = new Random(Long.getLong("seed", 1));
        for (int step = 1; step <= 900; step++) {
          Write write = new Write(random.nextInt(30), "v" + random.nextInt(5));
          writes.add(write);
          homes.keySet().removeIf(tag -> writes.get(tag).child() == write.child());
          if (random.nextInt(4) == 0) {
            database.execute("delete from items where id = " + write.child());
          } else {
            database.execute(
                "insert into items values (%d, '%s', 't%d') on conflict (id) do update set video_id = '%2$s', tag = 't%3$d'"
                    .formatted(write.child(), write.item(), step));
            homes.put(step, write.item());
          }
          if (step % 400 == 300) {
            connect.crash(name);
          } else if (step % 110 == 0) {
            rig.stop();
            rig.start();
          } else if (step % 50 == 25) {
            expect(rig, homes);
          }
        }
        expect(rig, homes);
        assertThat(rig.letters("tags")).isEmpty();
      } finally {
        connect.remove(name);
      }

      reads.forEach((item, history) -> {
        Map<Integer, Integer> newest = new HashMap<>();
        List<Integer> before = List.of();
        for (String shown : history) {
          List<Integer> tags =
              TAG.matcher(shown).results().map(tag -> Integer.valueOf(tag.group(1))).toList();
          assertThat(tags).map(tag -> writes.get(tag).child()).doesNotHaveDuplicates();
          for (int tag : tags) {
            assertThat(writes.get(tag).item()).isEqualTo(item);
            Integer last = newest.put(writes.get(tag).child(), tag);
            assertThat(last == null || tag > last || before.contains(tag))
                .as("%s shows t%d after %s", item, tag, before)
                .isTrue();
          }
          before = tags;
        }
        assertThat(Set.copyOf(history)).hasSizeGreaterThan(10);
      });
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CATCHING_UP", "NO"})
  void listThatIsOlderThanItsChildrensOwnRowsLosesThoseThatLeft(Restoring step) {
    String topic = "restored-" + step;
    broker.createTopic(topic, 1);
    try (Rig rig = new Rig(yaml(topic), folder)) {
      Configuration items = rig.node.configuration();
      int tags = rig.group("tags");
      Version before = Version.of(1);
      Version after = Version.of(2);
      List<Change> ownRows = new ArrayList<>();
      List<Child> listed = new ArrayList<>();
      for (String key : List.of("1", "2", "3")) {
        ownRows.add(new Change.Put(ItemId.of(key), tags, before, Fields.of("v0", "t" + key)));
        listed.add(Child.live(key, before, Fields.of("v0", "t" + key)));
      }
      ownRows.add(new Change.Remove(ItemId.of("1"), tags, after));
      ownRows.add(new Change.Put(ItemId.of("2"), tags, after, Fields.of("v1", "t2")));
      for (String key : List.of("1", "2")) {
        ownRows.add(new Change.FormerItems(ItemId.of(key), tags, after, List.of()));
      }
      Origin backup = Origin.live("backup");
      rig.staging.write(items.ofChildRows(items.group("tags")), backup, ownRows).join();
      rig.staging
          .write(items, backup, List.of(Change.Children.some(ItemId.of("v0"), tags, listed)))
          .join();

      rig.node.restoring(step);
      rig.start().expect("v0", "tags", "{'tag':['t3']}");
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
