package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.Futures;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.disk.FileDisk;
import io.freshet.runtime.level.Release;
import io.freshet.search.index.UnpackedIndexes;
import io.freshet.staging.shard.UnpackedStore;
import io.freshet.testbed.faults.clients.ByteSearch;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Uses each kind of group at random through changes of the configuration, and erases some items and
 * parents. Every value has a word of its own, which is then looked for in all files, also unpacked.
 */
@Timeout(600)
class ErasureOfEverythingTest {
  private static final int ITEMS = 40;
  private static final int CREATORS = 6;

  /** A change of type first samples fewer rows than each shard gets of these. */
  private static final int FILLERS = 12_000;

  private static final String YAML =
      """
      owner: catalog
      sources:
        db:
          type: postgres
          url: 'URL'
          tables: [{table: comments, group: comments, many: true, id: item}, {table: ratings, group: rating}]
        replies: {type: kafka, brokers: 'BROKERS', topic: replies, format: debezium, group: replies, many: true, paths: {id: after.item}}
      serve: {until: rights.ends}
      groups:
        catalog: {fields: {title: text, tag: keyword, creator: keyword, raw: json, year: TYPE}}
        moderation: {fields: {state: keyword, note: text}, hide_when: {state: down}}
        rights: {fields: {ends: timestamp, holder: keyword}}
        parts: {many: true, fields: {name: keyword}}
        comments: {fields: {body: text}}
        rating: {fields: {stars: long}}
        replies: {fields: {body: text}}
      EARLIER
        creator: {link: catalog.creator, fields: {name: text, network: keyword, banned: boolean}, hide_when: {banned: true}}
        network: {link: creator.network, fields: {name: text}}
      """;
  private static final String GONE_FOR_GOOD =
      "  maker: {link: catalog.creator, fields: {name: text}}\n  draft: {fields: {body: text}}\n";
  private static final String RENAMED = "  author: {link: catalog.creator, fields: {name: text}}\n";

  private final Random random = new Random(Long.getLong("freshet.seed", 1));
  private final Multimap<String, String> words = LinkedHashMultimap.create();
  private final Multimap<String, Long> replies = LinkedHashMultimap.create();
  @TempDir Path folder;
  private PostgresServer postgres;
  private KafkaBroker kafka;
  private KafkaProducer<String, String> producer;
  private Caller node;
  private long version;

  @Test
  void noFileHasAnErasedValueAndNoLivingRecordChanges() throws IOException {
    try (PostgresServer database = PostgresServer.start("fsync=off");
        KafkaBroker broker = new KafkaBroker();
        KafkaProducer<String, String> sender = broker.producer()) {
      postgres = database;
      kafka = broker;
      producer = sender;
      broker.createTopic("replies", 1);
      sql("create table comments (key serial primary key, item text, body text)");
      sql("create table ratings (id text primary key, stars text)");
      try (LocalCluster cluster =
          LocalCluster.builder(folder.resolve("cluster"))
              .nodes(1)
              .nodeFlags("--shards", "4")
              .yaml(yaml("keyword", GONE_FOR_GOOD + RENAMED))
              .jvmOptions("-Xmx512m")
              .start()) {
        node = new Caller(cluster.url(0));
        useAndErase(cluster);
      }
    }
  }

  private void useAndErase(LocalCluster cluster) throws IOException {
    useEverything();
    assertThat(apply(yaml("keyword", RENAMED)).exitCode()).isZero();
    assertThat(apply(yaml("keyword", "")).exitCode()).isZero();
    String misfit = giveUpABuild();

    // An item comes first and alone, so that no parent's erasure reaches the other shards for it.
    List<String> erased = new ArrayList<>();
    for (List<String> ids : List.of(List.of(misfit), List.of("v0"), List.of("c0", "n1"))) {
      ids.forEach(this::delete);
      erase(ids, ids, erased, cluster);
    }
    List<String> rest = List.of("v1", "v2", "v3", "c1");
    rest.forEach(this::delete);
    erase(List.of("--all"), rest, erased, cluster);

    cluster.stop();
    String unpacked = unpacked(cluster.data(0));
    assertThat(erased).noneMatch(unpacked::contains);
    assertThat(words.get("v9")).anyMatch(unpacked::contains);

    cluster.restart(0);
    cluster.awaitServing();
    assertThat(node.command("config", "rollback", "--yes").exitCode()).isZero();
    String served = records().toString();
    assertThat(erased).noneMatch(served::contains);
    assertThat(words.get("c2")).filteredOn(served::contains).hasSize(2);
  }

  private void useEverything() {
    for (int n = 0; n < 2; n++) {
      write(put("n" + n, "network", ++version, "{'name':'" + text("n" + n) + "'}"));
    }
    for (int c = 0; c < CREATORS; c++) {
      String id = "c" + c;
      write(
          put(id, "creator", ++version, "{'name':'%s','network':'n%d'}".formatted(text(id), c % 2)),
          put(id, "maker", ++version, "{'name':'" + text(id) + "'}"),
          put(id, "author", ++version, "{'name':'" + text(id) + "'}"));
    }
    for (int step = 0; step < 10 * ITEMS; step++) {
      int item = step < ITEMS ? step : random.nextInt(1 + random.nextInt(ITEMS));
      use("v" + item, step < ITEMS ? 0 : random.nextInt(8), "c" + item % CREATORS);
    }
    IntStream.range(0, 12).forEach(n -> use("v0", 5 + n % 2, ""));
    awaitConnectors();
  }

  private void use(String id, int kind, String creator) {
    switch (kind) {
      case 0 ->
          write(
              put(
                  id,
                  "catalog",
                  ++version,
                  "{'title':'%s','tag':'%s','creator':'%s','raw':['%s']}"
                      .formatted(text(id), word(id), creator, text(id))));
      case 1 ->
          write(
              put(
                  id,
                  "moderation",
                  ++version,
                  "{'state':'%s','note':'%s'}"
                      .formatted(random.nextBoolean() ? "ok" : "down", text(id))));
      case 2 ->
          write(
              put(
                  id,
                  "rights",
                  ++version,
                  "{'ends':'2999-01-01T00:00:00Z','holder':'" + word(id) + "'}"));
      case 3 -> write(put(id, "draft", ++version, "{'body':'" + text(id) + "'}"));
      case 4 ->
          write(
              "{'id':'%s','group':'parts','version':%d,'children':{'%d':{'name':'%s'}}}"
                  .formatted(id, ++version, random.nextInt(3), word(id)));
      case 5 ->
          sql("insert into comments (item, body) values ('%s', '%s')".formatted(id, text(id)));
      case 6 -> reply(id, text(id));
      // It is no number, and so becomes a dead letter.
      default ->
          sql(
              "insert into ratings values ('%s', '%s') on conflict (id) do update set stars = excluded.stars"
                  .formatted(id, word(id)));
    }
  }

  /** Gives the item whose value did not fit. It is among its shard's last, which no sample has. */
  private String giveUpABuild() throws IOException {
    for (int from = 0; from < FILLERS; from += 1000) {
      write(
          IntStream.range(from, from + 1000)
              .mapToObj(n -> put("f" + n, "catalog", 1, "{}"))
              .toArray(String[]::new));
    }
    String id =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "misfit" + n)
            .filter(one -> ItemId.of(one).hash() >>> 24 == 0xFF)
            .findFirst()
            .orElseThrow();
    String year = word(id);
    write(put(id, "catalog", ++version, "{'year':'" + year + "'}"));
    assertThat(apply(yaml("long", "")).exitCode()).isNotZero();
    assertThat(node.get("/v1/config/change").json().path("abandoned").asString()).contains(year);
    return id;
  }

  private void delete(String id) {
    switch (id.charAt(0)) {
      case 'c' -> write(put(id, "creator", ++version, "{}"));
      case 'n' -> write(put(id, "network", ++version, "{}"));
      default -> {
        sql(
            "delete from comments where item = '%1$s'; delete from ratings where id = '%1$s'"
                .formatted(id));
        replies.removeAll(id).forEach(key -> sendReply("d", key, "'before':{'key':" + key + "}"));
        awaitConnectors();
        write("{'id':'%s','delete':true,'version':%d}".formatted(id, ++version));
      }
    }
  }

  private void erase(
      List<String> arguments, List<String> ids, List<String> erased, LocalCluster cluster) {
    Map<String, JsonNode> before = records();
    List<String> command = new ArrayList<>(List.of("erase"));
    command.addAll(arguments);
    Caller.Run run = node.command(command.toArray());

    assertThat(run.exitCode()).as(run.err()).isZero();
    ids.forEach(id -> erased.addAll(words.get(id)));
    assertThat(ByteSearch.find(erased, List.of(cluster.data(0)))).as("after %s", command).isEmpty();
    assertThat(records()).isEqualTo(before);
  }

  private Map<String, JsonNode> records() {
    Map<String, JsonNode> records = new TreeMap<>();
    for (int item = 0; item < ITEMS; item++) {
      String target = "/v1/items/v" + item + "?include_hidden=true";
      eventually(() -> {
        Caller.Answer answer = node.get(target);
        assertThat(answer.status()).isIn(200, 404);
        records.put(target, answer.json().path("groups"));
      });
    }
    return records;
  }

  private static String unpacked(Path data) {
    StringBuilder text = new StringBuilder();
    Configuration configuration = null;
    try (FileDisk disk = FileDisk.open(data, Release.THIS, 32 << 20)) {
      for (String name : disk.list("raft/stores")) {
        if (!name.startsWith("control")) {
          try (KeyValueStore store = disk.openStore("raft/stores/" + name)) {
            text.append(new UnpackedStore(store).largeValues());
            configuration = new UnpackedStore(store).configuration();
          }
        }
      }
    }
    return text + UnpackedIndexes.records(data, configuration);
  }

  private String yaml(String typeOfYear, String earlierGroups) {
    return YAML.replace("TYPE", typeOfYear)
        .replace("EARLIER", earlierGroups)
        .replace("BROKERS", kafka.address())
        .replace("URL", postgres.url("postgres"));
  }

  private Caller.Run apply(String yaml) throws IOException {
    Caller.Run run =
        node.command(
            "config", "apply", Files.writeString(folder.resolve("next.yaml"), yaml), "--yes");
    eventually(() -> assertThat(node.get("/v1/config/change").body()).contains("settled"));
    return run;
  }

  private String word(String id) {
    StringBuilder word = new StringBuilder();
    random.ints(12, 'a', 'z' + 1).forEach(word::appendCodePoint);
    words.put(id, word.substring(3));
    // A list of words may store just what follows the letters that a word shares with the last.
    return word + "x";
  }

  /** A short one stays in its row, and a long one is packed. */
  private String text(String id) {
    return word(id) + " of rye and spelt".repeat(4 * random.nextInt(2));
  }

  private void sql(String statement) {
    postgres.execute("postgres", statement);
  }

  private void reply(String item, String body) {
    long key = ++version;
    replies.put(item, key);
    sendReply("c", key, "'after':{'key':%d,'item':'%s','body':'%s'}".formatted(key, item, body));
  }

  private void sendReply(String operation, long key, String row) {
    String event =
        "{'op':'%s',%s,'source':{'connector':'postgresql','table':'replies','lsn':%d}}"
            .formatted(operation, row, ++version);
    Futures.getUnchecked(
        producer.send(
            new ProducerRecord<>("replies", "{\"key\":" + key + "}", event.replace('\'', '"'))));
  }

  private void awaitConnectors() {
    String last = "last" + ++version;
    String lastReply = "reply" + version;
    reply("v9", lastReply);
    sql("insert into comments (item, body) values ('v9', '" + last + "')");
    eventually(() ->
        assertThat(node.get("/v1/items/v9?include_hidden=true").body()).contains(last, lastReply));
  }

  private void write(String... lines) {
    eventually(() -> {
      Caller.Answer answer = node.write(lines);
      assertThat(answer.status()).as(answer.body()).isEqualTo(200);
      String token = answer.headers().firstValue("Freshet-Token").orElseThrow();
      assertThat(node.get("/v1/cut?wait_for=" + token).status()).isEqualTo(200);
    });
  }

  private static void eventually(ThrowingRunnable assertion) {
    Awaitility.await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(assertion);
  }
}
