package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.freshet.sources.DeadLetter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Events that Debezium 3.2.2 wrote for a PostgreSQL 15 table with the default replica identity: row
 * 1 from its snapshot, row 2 inserted with large values and then renamed, row 3 inserted at
 * revision 7 and deleted, a tombstone, and a truncation. The files differ in Debezium's settings.
 */
class DebeziumTest {
  private static KafkaBroker broker;
  private static KafkaProducer<String, String> producer;

  @TempDir Path folder;
  private Rig rig;

  @BeforeAll
  static void startBroker() throws IOException {
    broker = new KafkaBroker();
    producer = broker.producer();
  }

  @AfterAll
  static void stopBroker() {
    producer.close(Duration.ZERO);
    broker.close();
  }

  @AfterEach
  void stopConnector() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "schemas, 1971-03-01T09:30:00.123456Z",
    "connect, 1971-03-01T09:30:00.123Z",
    "isostring, 1971-03-01T09:30:00.123456Z"
  })
  void datesAndTimesAreReadInTheirOwnUnits(String file, String edited) throws IOException {
    read(
        file, "released: timestamp, edited: timestamp, edited_ms: timestamp, published: timestamp");

    rig.expect(
        "1",
        "video",
        "{'released':'2026-03-01T00:00:00Z','edited':'"
            + edited
            + "','edited_ms':'2026-03-01T09:30:00.123Z','published':'2026-03-01T09:30:00Z'}");
  }

  @Test
  void decimalsAndJsonAreDecodedByTheSchema() throws IOException {
    read("schemas", "price: double, ratio: keyword, extra: json");

    rig.expect("1", "video", "{'price':-12.34,'ratio':'0.125','extra':{'k':[1]}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"released", "edited"})
  void timeWhoseUnitIsUnknownIsADeadLetter(String column) throws IOException {
    read("bare", column + ": timestamp");

    rig.expect("1", "video", "pending");
    Rig.eventually(() ->
        assertThat(rig.letters("events").toString()).contains("may count days or microseconds"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"schemas", "bare"})
  void unchangedLargeValuesAreKeptInEachTypeOfColumn(String file) throws IOException {
    read(
        file,
        "title: text, body: text, tags: keyword, extra: json, counts: json, raw: text, uuids: keyword");

    Rig.eventually(() -> assertThat(rig.shown("2", "video")).contains("renamed"));
    assertThat(rig.shown("2", "video"))
        .contains("xxxx", "tttt", "jjjj", "[1,1,1,", "cnJy", "-000000000001")
        .doesNotContain("unavailable");
  }

  @ParameterizedTest
  @ValueSource(strings = {"schemas", "bare"})
  void unchangedFloatArrayThatArrivesAsNullIsWithheldAndNotCleared(String file) throws IOException {
    read(file, "title: text, embedding: json");

    assertThat(rig.shown("2", "video")).isEqualTo("pending");
    assertThat(rig.appliedTo("2")).noneMatch(change -> change.toString().contains("renamed"));
    assertThat(rig.letters("events").toString()).contains("video.embedding is null");
  }

  @Test
  void nullVectorCountsOnlyWhereItCannotBeAnUnchangedValue() {
    String created = "{'op':'c','after':{'id':'ID','rev':1,'title':'one','v':[1,0]}}";
    String cleared = "'after':{'id':'ID','rev':2,'title':'two','v':null}}";
    String withoutOldRow = "{'op':'u','before':null," + cleared;
    Map<String, List<String>> histories = new LinkedHashMap<>();
    histories.put("unsure", List.of(created, withoutOldRow, withoutOldRow.replace("2", "3")));
    histories.put("unknown", List.of(withoutOldRow));
    histories.put(
        "keyOnly", List.of(created, "{'op':'u','before':{'id':'ID','v':null}," + cleared));
    histories.put(
        "wholeRow", List.of(created, "{'op':'u','before':{'id':'ID','v':[1,0]}," + cleared));
    histories.put("wasNull", List.of(created.replace("[1,0]", "null"), withoutOldRow));
    histories.put("late", List.of(created.replace("1,'title", "9,'title"), withoutOldRow));
    List<String> events = new ArrayList<>();
    histories.forEach((id, history) ->
        history.forEach(event -> events.add(event.replace("ID", id).replace('\'', '"'))));

    read(events, "title: text, v: {type: vector, dimensions: 2}");

    rig.expect("late", "video", "{'title':'one','v':[1.0,0.0]}");
    rig.expect("wasNull", "video", "{'title':'two'}");
    rig.expect("wholeRow", "video", "{'title':'two'}");
    Stream.of("unsure", "unknown", "keyOnly")
        .forEach(id -> assertThat(rig.shown(id, "video")).as(id).isEqualTo("pending"));
    Rig.eventually(() -> assertThat(rig.letters("events")).hasSize(4));
    rig.sources.replay("events", DeadLetter.Selection.ALL).join();
    Stream.of("unsure", "unknown", "keyOnly")
        .forEach(id -> assertThat(rig.shown(id, "video")).as(id).isEqualTo("pending"));
  }

  @Test
  void deleteWithAMadeUpOldRowIsOrderedByTheLog() throws IOException {
    read("schemas", "title: text");

    assertThat(rig.letters("events")).isEmpty();
    assertThat(rig.shown("3", "video")).isEqualTo("{}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"schemas", "bare"})
  void truncationEmptiesEveryRow(String file) throws IOException {
    read(events(file), "title: text");

    Stream.of("1", "2", "3").forEach(id -> rig.expect(id, "video", "{}"));
  }

  /** Leaves out the truncation, which would soon take away what the test looks at. */
  private void read(String file, String fields) throws IOException {
    read(events(file).stream().filter(event -> !event.contains("\"op\":\"t\"")).toList(), fields);
  }

  private static List<String> events(String file) throws IOException {
    return Resources.readLines(
        Resources.getResource(DebeziumTest.class, "debezium-" + file + ".jsonl"), UTF_8);
  }

  /** Returns once every event has had its effect. */
  private void read(List<String> events, String fields) {
    String topic = UUID.randomUUID().toString();
    broker.createTopic(topic, 1);
    for (String event : events) {
      producer.send(new ProducerRecord<>(topic, event.equals("null") ? null : event));
    }
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {name: text}}
          video: {fields: {%s}}
        sources:
          events: {type: kafka, brokers: "%s", topic: %s, group: video, format: debezium, paths: {version: after.rev}}
        """
            .formatted(fields, broker.address(), topic);
    rig = new Rig(yaml, folder).start();
    String group = "freshet-" + rig.node.map().clusterId() + "-events";
    KafkaFixture.awaitCommit(broker, topic, group, events.size());
  }
}
