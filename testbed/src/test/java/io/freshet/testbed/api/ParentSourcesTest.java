package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.sources.JsonServer;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One cluster, with a linked group for each kind of source, and items of its own for each. */
@Timeout(300)
class ParentSourcesTest {
  private static final int ITEMS = 200;
  private static final List<String> GROUPS = List.of("table", "topic", "service", "quiet", "file");

  /** By the parent's name. The service fails for any other. */
  private static final Map<String, Object> SERVED = new ConcurrentHashMap<>();

  private static PostgresServer postgres;
  private static KafkaBroker kafka;
  private static JsonServer service;
  private static LocalCluster cluster;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    postgres = PostgresServer.start("fsync=off");
    postgres.execute(
        "postgres",
        "create extension citext; create table creators (id text primary key, state citext); insert into creators values ('table', 'ok')");
    kafka = new KafkaBroker();
    kafka.createTopic("creators", 1);
    service =
        new JsonServer(request -> {
          Object held = SERVED.get(request.uri().substring(1));
          return held == null
              ? new JsonServer.Reply(503, Map.of())
              : new JsonServer.Reply(200, held);
        });
    String linked = "link: catalog.creator, fields: {state: keyword}, hide_when: {state: banned}";
    String lookup = "lookup: {url: '" + service.url() + "/{id}', audit_per_second: %d}";
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {creator: keyword}}
          table: {%1$s}
          topic: {%1$s, %2$s}
          service: {%1$s, %2$s}
          quiet: {%1$s, %3$s}
          file: {%1$s}
        sources:
          db: {type: postgres, url: '%4$s', audit_per_second: 2000, tables: [{table: creators, group: table}]}
          events: {type: kafka, brokers: '%5$s', topic: creators, group: topic, format: announcements}
        """
            .formatted(
                linked,
                lookup.formatted(0),
                lookup.formatted(2000),
                postgres.url("postgres"),
                kafka.address());
    cluster = LocalCluster.builder(folder).nodes(2).yaml(yaml).jvmOptions("-Xmx512m").start();
    node = new Caller(cluster.url(0));
    for (String creator : GROUPS) {
      node.write(
          IntStream.range(0, ITEMS)
              .mapToObj(i -> put(creator + i, "catalog", 1, "{'creator':'" + creator + "'}"))
              .toArray(String[]::new));
      expectVisible(creator, ITEMS);
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
    service.close();
    kafka.close();
    postgres.close();
  }

  @Test
  void aTableBansAndOnlyTheUserLiftsABanWhoseRowLeftWithNoEvent() {
    String inAnyCase = "{\"filter\":{\"table.state\":\"OK\"},\"count\":true,\"limit\":0}";
    eventually(() ->
        assertThat(node.send("POST", "/v1/search", inAnyCase).json().path("total").asInt())
            .isEqualTo(ITEMS));
    String boosted = "{'searches':[{'boost_when':[{'filter':{'table.state':'OK'},'factor':3}]}]}";
    assertThat(
            node.send("POST", "/v1/searches", boosted)
                .json()
                .at("/results/0/hits/0/score")
                .asDouble())
        .isEqualTo(3);
    postgres.execute("postgres", "update creators set state = 'Banned'");
    expectVisible("table", 0);

    postgres.execute(
        "postgres",
        """
        begin;
        alter publication freshet_db set (publish = '');
        delete from creators;
        alter publication freshet_db set (publish = 'insert, update, delete, truncate');
        commit\
        """);
    eventually(
        () -> assertThat(node.get("/v1/status").body()).contains("db is paused: 1 takedowns"));
    expectVisible("table", 0);

    assertThat(node.command("sources", "resume", "db").err()).isEmpty();
    expectVisible("table", ITEMS);

    postgres.execute("postgres", "insert into creators values ('table', 'banned')");
    expectVisible("table", 0);
    postgres.execute("postgres", "delete from creators");
    eventually(() ->
        assertThat(node.command("dead-letters", "list", "db", "--json").out())
            .contains("they stay hidden"));
    assertThat(node.get("/v1/staging/table?group=table").body()).contains("banned");
    assertThat(visible("table", "")).isZero();
  }

  @Test
  void anEventWithoutAValueBansThroughTheLookup() {
    serve("topic", 1, "ok");
    try (KafkaProducer<String, String> producer = kafka.producer()) {
      producer.send(new ProducerRecord<>("creators", "topic", "{\"id\":\"topic\",\"version\":2}"));
    }
    expectVisible("topic", 0);
    serve("topic", 2, "banned");
    eventually(() ->
        assertThat(node.get("/v1/explain/topic0").body())
            .contains("matches the hide_when of topic"));
    assertThat(visible("topic", "")).isZero();
  }

  @Test
  void aParentThatIsOwedHidesItsItemsAndShowsInStatusUntilTheLookupAnswers() {
    Caller.Answer announced = node.write("{'id':'service','group':'service','announce':3}");
    assertThat(announced.outcomes()).containsExactly("applied");
    assertThat(visible("service", ",'wait_for':'" + announced.token() + "'")).isZero();
    eventually(() ->
        assertThat(node.get("/v1/status").json().get("problems").toString())
            .contains("group service is owed for " + ITEMS + " items"));

    serve("service", 3, "ok");
    expectVisible("service", ITEMS);
    eventually(() ->
        assertThat(node.get("/v1/status").json().at("/groups/service/owed_ms").asLong()).isZero());
  }

  @Test
  void theBackgroundAuditFindsABanThatWasNeverSentAndReportsIt() {
    serve("quiet", 1, "ok");
    node.write(put("quiet", "quiet", 1, "{'state':'ok'}"));
    serve("quiet", 2, "banned");

    expectVisible("quiet", 0);
    eventually(() ->
        assertThat(node.command("status").out())
            .containsPattern("quiet +[\\d,]+ +[\\d,]+ +0 +1 +quiet"));
    assertThat(node.get("/metrics").body() + new Caller(cluster.url(1)).get("/metrics").body())
        .containsOnlyOnce("freshet_source_audit_repaired{group=\"quiet\"} 1.0");
  }

  @Test
  void aFileOfParentsIsImported(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("creators.csv"), "id,state\nfile,banned\n");
    Caller.Run run = node.command("import", file, "--group", "file", "--version", "1");
    assertThat(run.exitCode()).as(run.err()).isZero();
    expectVisible("file", 0);
  }

  private static void serve(String parent, long version, String state) {
    SERVED.put(parent, Map.of("version", version, "fields", Map.of("state", state)));
  }

  private static int visible(String creator, String more) {
    String search = "{'count':true,'filter':{'catalog.creator':'%s'}%s}".formatted(creator, more);
    return node.send("POST", "/v1/search", search).json().path("total").asInt(-1);
  }

  private static void expectVisible(String creator, int items) {
    eventually(() -> assertThat(visible(creator, "")).isEqualTo(items));
  }

  private static void eventually(ThrowingRunnable assertion) {
    await().atMost(Duration.ofSeconds(90)).untilAsserted(assertion);
  }
}
