package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @Test
  void checkNamesEachSettingThatLosesChanges() throws IOException {
    try (CapturedDatabase database = new CapturedPostgres()) {
      database.execute(
          "create table items (id text primary key, title text); insert into items values ('a')");
      String topic = "checked.public.items";
      String address = ", unchecked: true, connect: {url: \"%s/\"}".formatted(connect.url());
      broker.createTopic(topic, 1);
      broker.createTopic("routed", 1);
      Run unchecked = check(topic, "");
      assertThat(unchecked.exit()).isOne();
      assertThat(unchecked.out())
          .contains("unchecked", "skipped.operations=none", "replace.null.with.default=false");
      assertThat(check(topic, address).out()).contains("no Debezium connector that writes");
      assertThat(check(topic, address.replace("/\"", "/elsewhere\"")).out())
          .contains("cannot read Debezium's settings", "404");

      connect.capture("checked", database, Map.of());
      Run defaults = check(topic, address);
      assertThat(defaults.exit()).isOne();
      assertThat(fixes(defaults))
          .containsExactlyInAnyOrderElementsOf(
              KafkaConnect.LOSSLESS.entrySet().stream().map(each -> "set " + each).toList());

      Map<String, String> settings = new HashMap<>(KafkaConnect.LOSSLESS);
      connect.capture("checked", database, settings);
      assertThat(check(topic, address).succeeded().out())
          .matches("Note: .*unchecked: true.*\nNo problems found.\n");

      settings.put("errors.tolerance", "all");
      settings.put("snapshot.select.statement.overrides", "public.other, public.items");
      settings.put("table.include.list", "public.items");
      settings.put("transforms", "flat, route");
      settings.put("transforms.flat.type", "io.debezium.transforms.ExtractNewRecordState");
      settings.put("transforms.route.type", "org.apache.kafka.connect.transforms.RegexRouter");
      settings.put("transforms.route.regex", ".*items");
      settings.put("transforms.route.replacement", "routed");
      connect.capture("checked", database, settings);
      database.execute("insert into items values ('b')");
      Rig.eventually(() ->
          assertThat(fixes(check("routed", address)))
              .containsExactly(
                  "set errors.tolerance=none",
                  "take the table out of snapshot.select.statement.overrides",
                  "take 'flat' out of transforms"));
      assertThat(fixes(check(topic, address)))
          .contains("take the table out of snapshot.select.statement.overrides");
      connect.remove("checked");
    }
  }

  private Run check(String topic, String more) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("freshet.yaml"),
            """
            owner: catalog
            groups: {catalog: {fields: {title: text}}}
            sources:
              items: {type: kafka, brokers: "%s", topic: %s, group: catalog, format: debezium,
                      paths: {version: source.lsn}%s}
            """
                .formatted(broker.address(), topic, more));
    return Run.of("sources check " + file);
  }

  private static Stream<String> fixes(Run check) {
    String label = "  Fix: ";
    return check
        .out()
        .lines()
        .filter(line -> line.startsWith(label))
        .map(line -> line.substring(label.length()));
  }

  @ParameterizedTest
  @CsvSource({"postgres, false", "mysql, false", "postgres, true", "mysql, true"})
  void secondSnapshotWithdrawsARowThatWentInSilence(String kind, boolean asksConnect)
      throws Exception {
    String name = kind + "_again_" + asksConnect;
    try (CapturedDatabase database =
        kind.equals("mysql") ? new CapturedMySql() : new CapturedPostgres()) {
      String rows = "insert into items values ('a', 'x'), ('b', 'x'), ('c', 'x')";
      database.execute(
          "create table items (id varchar(20) primary key, title text); "
              + rows
              + ", ('gone', 'x')");
      String topic = name + "." + database.qualified("items");
      broker.createTopic(topic, 3);
      Map<String, String> settings = Map.of("snapshot.mode", "always");
      connect.capture(name, database, settings);
      String address = asksConnect ? ", connect: {url: '" + connect.url() + "'}" : "";
      try (Rig rig = startOn(topic, address)) {
        rig.expect("gone", "catalog", "{'title':'x'}");
        connect.remove(name);
        database.execute("truncate table items; " + rows);
        // MySQL dates a snapshot to the second.
        Thread.sleep(1000);
        connect.capture(name, database, settings);
        if (!asksConnect) {
          rig.expectState("items", "paused", "quiet partition");
          rig.expect("gone", "catalog", "{'title':'x'}");
          rig.sources.resume("items").join();
        }

        rig.expect("gone", "catalog", "withdrawn");
        rig.expectState("items", "running", "");
        Stream.of("a", "b", "c").forEach(id -> rig.expect(id, "catalog", "{'title':'x'}"));
      } finally {
        connect.remove(name);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql"})
  void connectShowsThatATableOfTakedownsIsEmpty(String kind) throws Exception {
    String name = kind + "_empty";
    try (CapturedDatabase database =
            kind.equals("mysql") ? new CapturedMySql() : new CapturedPostgres();
        KafkaConnect prompt = new KafkaConnect(broker, "offset.flush.interval.ms=1000")) {
      database.execute(
          """
          create table items (id varchar(20) primary key, title text);
          create table verdicts (id varchar(20) primary key, state text);
          insert into items values ('a', 'x'), ('b', 'x')
          """);
      StringBuilder yaml =
          new StringBuilder(
              """
              owner: items
              groups:
                items: {fields: {title: text}}
                verdicts: {fields: {state: keyword}, hide_when: {state: taken_down}}
              sources:
              """);
      for (String table : List.of("items", "verdicts")) {
        yaml.append(
            "  %s: {type: kafka, brokers: '%s', topic: %s.%s, group: %1$s, format: debezium, connect: {url: '%s'}}\n"
                .formatted(table, broker.address(), name, database.qualified(table), prompt.url()));
      }
      broker.createTopic(name + "." + database.qualified("items"), 1);
      try (Rig rig = new Rig(yaml.toString(), folder).start()) {
        Rig.eventually(() -> assertThat(rig.gaps().toString()).contains("no Debezium connector"));
        prompt.capture(name, database, KafkaConnect.LOSSLESS);
        // The connector lists no table, so the topic's name could be misspelt.
        Rig.eventually(() -> assertThat(rig.gaps().toString()).contains("there is no topic"));
        broker.createTopic(name + "." + database.qualified("verdicts"), 1);
        rig.expect("a", "items", "{'title':'x'}");
      }
    }
  }

  private Rig startOn(String topic) {
    return startOn(topic, "");
  }

  private Rig startOn(String topic, String more) {
    String yaml =
        """
        owner: catalog
        groups: {catalog: {fields: {title: text}}}
        sources:
          items: {type: kafka, brokers: "%s", topic: %s, group: catalog, format: debezium%s}
        """
            .formatted(broker.address(), topic, more);
    return new Rig(yaml, folder).start();
  }

  /** MariaDB has no such setting, and logs the same transaction in several entries. */
  @Test
  void compressedTransactionEndsInItsLastState() throws Exception {
    String name = "compressed";
    try (CapturedMySql database = new CapturedMySql()) {
      database.execute(
          """
          create table items (id varchar(20) primary key, title text);
          insert into items values ('a', 'copied'), ('b', 'copied'), ('c', 'copied'), ('d', 'copied')
          """);
      String topic = name + "." + database.qualified("items");
      broker.createTopic(topic, 1);
      connect.capture(name, database, KafkaConnect.LOSSLESS);
      try (Rig rig = startOn(topic)) {
        rig.expect("d", "catalog", "{'title':'copied'}");
        database.execute(
            database.compressingTransactions()
                + """
                begin;
                update items set title = 'first';
                update items set title = 'second' where id = 'b';
                update items set title = 'first' where id = 'b';
                update items set title = 'third' where id = 'b';
                delete from items where id in ('c', 'd');
                insert into items values ('c', 'again');
                commit;
                insert into items values ('last', 'x')
                """);
        rig.expect("last", "catalog", "{'title':'x'}");
        rig.expect("a", "catalog", "{'title':'first'}");
        rig.expect("b", "catalog", "{'title':'third'}");
        rig.expect("c", "catalog", "{'title':'again'}");
        rig.expect("d", "catalog", "deleted");
        assertThat(rig.gaps()).isEmpty();
        assertThat(rig.letters("items")).isEmpty();
      } finally {
        connect.remove(name);
      }
    }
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
