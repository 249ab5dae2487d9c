package io.freshet.testbed.api;

import static com.google.common.base.Preconditions.checkState;
import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.util.concurrent.Futures;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.freshet.model.json.Json;
import io.freshet.testbed.sources.KafkaBroker;
import io.freshet.testbed.sources.PostgresServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Uses each kind of group, source and write at random, and gives every value a word of its own. The
 * ids of items begin with v, those of creators with c, and those of networks with n.
 */
@SuppressWarnings("InlineFormatString")
final class TracedUse implements AutoCloseable {
  static final String GONE_FOR_GOOD =
      "  maker: {link: catalog.creator, fields: {name: text}}\n  draft: {fields: {body: text}}\n";
  static final String RENAMED = "  author: {link: catalog.creator, fields: {name: text}}\n";

  private static final String PROBE = "probe";
  private static final int ITEMS = 40;
  private static final int CREATORS = 6;
  private static final String PACKED = " of rye and spelt".repeat(4);
  private static final String YAML =
      """
      owner: catalog
      serve: {until: rights.ends}
      groups:
        catalog: {fields: {title: text, tag: keyword, creator: keyword, raw: json, year: TYPE}}
        moderation: {fields: {state: keyword, note: text}, hide_when: {state: down}}
        rights: {fields: {ends: timestamp, holder: keyword}}
        parts: {many: true, fields: {name: keyword}}
        counts: {versions: staging, fields: {views: long, viewer: keyword}}
        stock: {lookup: {url: 'SERVICE/stock/{id}'}, fields: {shelf: text}}
        tokens: {derive: {from: [catalog.title], builtin: tokens}, fields: {tokens: keyword}}
        echo: {derive: {from: [catalog.tag, moderation.note, parts.name], url: 'SERVICE/echo'}, fields: {heard: text}}
      EARLIER
        creator: {link: catalog.creator, fields: {name: text, network: keyword, banned: boolean}, hide_when: {banned: true}}
        network: {link: creator.network, fields: {name: text}}
      """;
  private static final String CONNECTORS =
      """
        comments: {fields: {body: text}}
        rating: {fields: {stars: long}}
        replies: {fields: {body: text}}
      sources:
        db:
          type: postgres
          url: '%s'
          tables: [{table: comments, group: comments, many: true, id: item}, {table: ratings, group: rating}]
        replies: {type: kafka, brokers: '%s', topic: replies, format: debezium, unchecked: true, group: replies, many: true, paths: {id: after.item}}
      """;

  private enum Kind {
    CATALOG,
    MODERATION,
    RIGHTS,
    DRAFT,
    PART,
    PATCH,
    ANNOUNCEMENT,
    BULK_ROW,
    ATOMIC,
    CORRECTION,
    NEXT_ITEM,
    COMMENT,
    REPLY,
    REFUSED_REPLY,
    DEAD_LETTER
  }

  private final Random random;
  private final boolean hasConnectors;
  private final Multimap<String, String> words = LinkedHashMultimap.create();
  private final Multimap<String, Long> replies = LinkedHashMultimap.create();

  /** By id and then by field, the last word that its present item was sent. */
  private final Map<String, Map<String, String>> latest = new HashMap<>();

  private final Map<String, Long> lives = new HashMap<>();
  private final Map<String, String> stock = new ConcurrentHashMap<>();
  private final HttpServer service;
  private PostgresServer postgres;
  private KafkaBroker kafka;
  private KafkaProducer<String, String> producer;
  private Caller node;

  private long version;

  TracedUse(Random random, boolean hasConnectors) throws IOException {
    this.random = random;
    this.hasConnectors = hasConnectors;
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/stock", call -> answer(call, stock.get(call.getRequestURI().getPath())));
    service.createContext("/echo", call -> answer(call, echo(call)));
    service.start();
    if (hasConnectors) {
      postgres = PostgresServer.start("fsync=off");
      kafka = new KafkaBroker();
      producer = kafka.producer();
      kafka.createTopic("replies", 1);
      sql("create table comments (key serial primary key, item text, body text)");
      sql("create table ratings (id text primary key, stars text)");
    }
  }

  String yaml(String typeOfYear, String earlierGroups) {
    return YAML.replace("TYPE", typeOfYear)
            .replace("EARLIER", earlierGroups)
            .replace("SERVICE", "http://127.0.0.1:" + service.getAddress().getPort())
        + (hasConnectors ? CONNECTORS.formatted(postgres.url("postgres"), kafka.address()) : "");
  }

  /** The cluster must have all the earlier groups. Later calls go to the same node. */
  void useEverything(Caller through) {
    node = through;

    for (int n = 0; n < 2; n++) {
      write(put("n" + n, "network", ++version, "{'name':'" + text("n" + n, "name") + "'}"));
    }
    for (int c = 0; c < CREATORS; c++) {
      String id = "c" + c;
      String fields = "{'name':'%s','network':'n%d'}".formatted(text(id, "creator"), c % 2);
      write(
          put(id, "creator", ++version, fields),
          put(id, "maker", ++version, "{'name':'" + text(id, "maker") + "'}"),
          put(id, "author", ++version, "{'name':'" + text(id, "author") + "'}"));
    }
    for (int item = 0; item < ITEMS; item++) {
      if (random.nextBoolean()) {
        lives.put("v" + item, 1L);
      }
      use("v" + item, Kind.CATALOG);
    }
    int kinds = hasConnectors ? Kind.values().length : List.of(Kind.values()).indexOf(Kind.COMMENT);
    for (int step = 0; step < 10 * ITEMS; step++) {
      use(
          "v" + random.nextInt(1 + random.nextInt(ITEMS)),
          List.of(Kind.values()).get(random.nextInt(kinds)));
    }
    if (hasConnectors) {
      write(put(PROBE, "catalog", 1, "{}"));
      IntStream.range(0, 12).forEach(n -> use("v0", n % 2 == 0 ? Kind.COMMENT : Kind.REPLY));
      awaitConnectors();
    }
  }

  private void use(String id, Kind kind) {
    switch (kind) {
      case CATALOG -> write(catalog(id));
      case MODERATION -> write(moderation(id));
      case RIGHTS ->
          write(
              line(
                  id,
                  "rights",
                  "'fields':{'ends':'2999-01-01T00:00:00Z','holder':'%s'}"
                      .formatted(word(id, "holder"))));
      case DRAFT -> write(line(id, "draft", "'fields':{'body':'" + text(id, "draft") + "'}"));
      case PART -> {
        int key = random.nextInt(3);
        String child = "'children':{'%d':{'name':'%s'}}".formatted(key, word(id, "part" + key));
        String line = line(id, "parts", child);
        write(line);
      }
      case PATCH ->
          write(
              "{%s,'group':'counts','writer':'w','seq':%d,'patch':{'viewer':'%s'}}"
                  .formatted(named(id), ++version, word(id, "viewer")));
      case ANNOUNCEMENT -> {
        stock.put(
            "/stock/" + id,
            "{\"version\":%d,\"fields\":{\"shelf\":\"%s\"}}"
                .formatted(++version, text(id, "shelf")));
        write("{'id':'%s','group':'stock','announce':%d}".formatted(id, version));
        var _ = settledRecord(id);
      }
      case BULK_ROW -> send("?bulk=nightly", catalog(id));
      case ATOMIC -> send("?atomic=true", catalog(id), moderation(id));
      case CORRECTION -> {
        String right = catalog(id);
        write(catalog(id));
        send("?replaces=any&correct=" + node.command("fence").out().strip(), right);
      }
      case NEXT_ITEM -> {
        deleteStock(id);
        if (!lives.containsKey(id) || random.nextBoolean()) {
          write(deletion(id));
        }
        lives.computeIfPresent(id, (_, life) -> life + 1);
        latest.get(id).keySet().removeIf(field -> !field.startsWith("row"));
        write("{'create':true," + catalog(id).substring(1));
      }
      case COMMENT ->
          sql(
              "insert into comments (item, body) values ('%s', '%s')"
                  .formatted(id, text(id, "row" + ++version)));
      case REPLY -> reply(id, "'" + text(id, "row" + ++version) + "'");
      case REFUSED_REPLY -> reply(id, "{'no':'" + text(id, "row" + ++version) + "'}");
      // It is no number.
      case DEAD_LETTER ->
          sql(
              "insert into ratings values ('%s', '%s') on conflict (id) do update set stars = excluded.stars"
                  .formatted(id, word(id, "row" + ++version)));
    }
  }

  private String catalog(String id) {
    return line(
        id,
        "catalog",
        "'fields':{'title':'%s','tag':'%s','creator':'c%d','raw':['%s']}"
            .formatted(
                text(id, "title"),
                word(id, "tag"),
                Integer.parseInt(id.substring(1)) % CREATORS,
                text(id, "raw")));
  }

  private String moderation(String id) {
    return line(
        id,
        "moderation",
        "'fields':{'state':'%s','note':'%s'}"
            .formatted(random.nextBoolean() ? "ok" : "down", text(id, "note")));
  }

  private String deletion(String id) {
    return "{%s,'delete':true,'version':%d}".formatted(named(id), ++version);
  }

  private String line(String id, String group, String rest) {
    return "{%s,'group':'%s','version':%d,%s}".formatted(named(id), group, ++version, rest);
  }

  private String named(String id) {
    return "'id':'" + id + "'" + (lives.containsKey(id) ? ",'life':" + lives.get(id) : "");
  }

  /** Deletes a parent, or an item with its rows in all sources. */
  void delete(String id) {
    switch (id.charAt(0)) {
      case 'c' -> write(put(id, "creator", ++version, "{}"));
      case 'n' -> write(put(id, "network", ++version, "{}"));
      default -> {
        deleteStock(id);
        if (hasConnectors) {
          sql(
              "delete from comments where item = '%1$s'; delete from ratings where id = '%1$s'"
                  .formatted(id));
          replies.removeAll(id).forEach(key -> sendReply("d", key, "'before':{'key':" + key + "}"));
          awaitConnectors();
        }
        write(deletion(id));
      }
    }
  }

  /** The audit would send a row again that its source still has. */
  private void deleteStock(String id) {
    stock.remove("/stock/" + id);
  }

  /** Sends a deleted item values that its tombstone keeps. */
  void writeAfterDelete(String id) {
    write(moderation(id));
    lives.computeIfPresent(id, (_, life) -> life + 1);
    write(line(id, "stock", "'fields':{'shelf':'" + word(id, "shelf") + PACKED + "'}"));
  }

  Collection<String> wordsOf(String id) {
    return words.get(id);
  }

  /** The words that an edit has replaced, or whose item has ended, and that no record shows. */
  List<String> outdatedWords() {
    String served = records().toString();
    return words.entries().stream()
        .filter(word -> !latest.get(word.getKey()).containsValue(word.getValue()))
        .map(Map.Entry::getValue)
        .filter(word -> !served.contains(word))
        .toList();
  }

  /** Of all items, hidden ones too. */
  Map<String, JsonNode> records() {
    Map<String, JsonNode> records = new TreeMap<>();
    IntStream.range(0, ITEMS).forEach(item -> records.put("v" + item, settledRecord("v" + item)));
    return records;
  }

  /** Waits until nothing of the item is being looked up, derived or linked. */
  private JsonNode settledRecord(String id) {
    AtomicReference<JsonNode> groups = new AtomicReference<>();
    eventually(() -> {
      Caller.Answer answer = node.get("/v1/items/" + id + "?include_hidden=true");
      assertThat(answer.status()).isIn(200, 404);
      groups.set(answer.json().path("groups"));
      assertThat(List.of("stock", "tokens", "echo", "creator", "network"))
          .as(answer.body())
          .noneMatch(group -> groups.get().path(group).has("pending"));
    });
    return groups.get();
  }

  String word(String id, String field) {
    StringBuilder word = new StringBuilder();
    random.ints(12, 'a', 'z' + 1).forEach(word::appendCodePoint);
    // A list of words may store just what follows the letters that a word shares with the last.
    String traced = word.substring(3);
    words.put(id, traced);
    latest.computeIfAbsent(id, _ -> new HashMap<>()).put(field, traced);
    return word + "x";
  }

  /** A short one stays in its row, and a long one is packed. */
  private String text(String id, String field) {
    return word(id, field) + (random.nextBoolean() ? PACKED : "");
  }

  private static String echo(HttpExchange call) {
    List<ObjectNode> items = new ArrayList<>();
    for (JsonNode item : Json.MAPPER.readTree(call.getRequestBody()).path("items")) {
      items.add(Json.MAPPER.createObjectNode().set("id", item.get("id")));
      items.getLast().putObject("fields").put("heard", item.path("inputs").toString());
    }
    return Json.MAPPER.writeValueAsString(Map.of("items", items));
  }

  private static void answer(HttpExchange call, String body) throws IOException {
    try (call) {
      call.sendResponseHeaders(body == null ? 404 : 200, 0);
      call.getResponseBody().write(String.valueOf(body).getBytes(UTF_8));
    }
  }

  private void sql(String statement) {
    postgres.execute("postgres", statement);
  }

  private void reply(String item, String body) {
    long key = ++version;
    replies.put(item, key);
    sendReply("c", key, "'after':{'key':%d,'item':'%s','body':%s}".formatted(key, item, body));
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
    reply(PROBE, "'" + lastReply + "'");
    sql("insert into comments (item, body) values ('%s', '%s')".formatted(PROBE, last));
    eventually(() -> assertThat(node.get("/v1/items/" + PROBE).body()).contains(last, lastReply));
  }

  void write(String... lines) {
    send("", lines);
  }

  private void send(String query, String... lines) {
    eventually(() -> {
      Caller.Answer answer = node.send("POST", "/v1/changes" + query, String.join("\n", lines));
      checkState(answer.status() != 400, "%s: %s", lines[0], answer.body());
      assertThat(answer.status()).as(answer.body()).isEqualTo(200);
      assertThat(node.get("/v1/cut?wait_for=" + answer.token()).status()).isEqualTo(200);
    });
  }

  static void eventually(ThrowingRunnable assertion) {
    Awaitility.await()
        .pollDelay(Duration.ZERO)
        .dontCatchUncaughtExceptions()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(assertion);
  }

  @Override
  public void close() {
    service.stop(0);
    if (hasConnectors) {
      producer.close();
      kafka.close();
      postgres.close();
    }
  }
}
