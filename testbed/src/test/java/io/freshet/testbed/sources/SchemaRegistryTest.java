package io.freshet.testbed.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.freshet.model.json.Json;
import io.freshet.sources.DeadLetter;
import io.freshet.testbed.Run;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Events in a registry's framing. The registry is a stand-in with Confluent's API.
 *
 * <p>The recorded events and schemas are those that Debezium 3.7.1 wrote for one PostgreSQL table,
 * through Connect's JSON converter and Confluent's converters 8.1.0: row 1 from the snapshot, row 2
 * inserted with a large value and renamed, row 3 inserted and deleted, a column added and one
 * dropped, row 4, and a truncation. {@code wrapped} is Protobuf with wrappers for NULL, Connect's
 * own types for times, and the schemas' ids in headers.
 */
class SchemaRegistryTest extends KafkaFixture {
  private static final String ITEM =
      "{'type':'record','name':'Item','fields':[{'name':'version','type':'long'},%s]}";
  private static final String TITLE = "{'name':'title','type':'string'}";

  private final Map<String, Object> entries = new ConcurrentHashMap<>();
  private volatile int outage;
  private volatile Runnable afterAMiss = () -> {};
  private final JsonServer registry = new JsonServer(this::answer);
  private final KafkaProducer<byte[], byte[]> bytes =
      new KafkaProducer<>(
          Map.of("bootstrap.servers", broker.address()),
          new ByteArraySerializer(),
          new ByteArraySerializer());

  @AfterEach
  void stopRegistry() {
    bytes.close(Duration.ZERO);
    registry.close();
  }

  private JsonServer.Reply answer(JsonServer.Request request) {
    int status = "Basic dTpw".equals(request.header().apply("Authorization")) ? outage : 401;
    if (status != 0) {
      return new JsonServer.Reply(status, Map.of("error_code", status));
    }
    Object entry = entries.get(request.uri());
    if (entry instanceof JsonServer.Reply refusal) {
      return refusal;
    }
    if (entry == null) {
      afterAMiss.run();
    }
    return entry == null
        ? new JsonServer.Reply(404, Map.of("error_code", 40403))
        : new JsonServer.Reply(200, entry);
  }

  private String withRegistry() {
    return "group: catalog, schema_registry: {url: \"%s\", headers: {Authorization: Basic dTpw}}"
        .formatted(registry.url());
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "avro", "protobuf", "wrapped"})
  void debeziumsRowsAreTheSameThroughEveryConverter(String converter) throws IOException {
    int id = 0;
    for (JsonNode schema : recorded("schemas")) {
      entries.put("/schemas/ids/" + ++id, schema);
      entries.put("/schemas/guids/" + new UUID(7, id), schema);
    }
    List<JsonNode> events = recorded(converter);
    events.subList(0, events.size() - 1).forEach(this::sendRecorded);
    String fields =
        """
        title: text, body: text, state: keyword, views: long, small: long, score: double,
          price: double, ratio: keyword, huge: keyword, live: boolean, published: timestamp,
          released: timestamp, tags: keyword, extra: json, labels: keyword, code: keyword,
          mood: keyword, raw: keyword, attrs: json, lang: keyword\
        """;
    String yaml =
        yaml("format: debezium, " + withRegistry())
            .replace("title: text, body: text", fields.replace("\n", ""));
    rig = new Rig(yaml, folder).start();

    rig.expect("4", "catalog", "pending");
    rig.expect("3", "catalog", "deleted");
    rig.expect(
        "2",
        "catalog",
        "{'title':'Renamed','body':'" + "x".repeat(2500) + "','views':0,'live':false}");
    rig.expect(
        "1",
        "catalog",
        """
        {'title':'Crème brûlée','body':'short','state':'listed','views':9007199254740993,\
        'small':3,'score':0.1,'price':-12.34,'ratio':'0.125',\
        'huge':'123456789012345678901234567890123456789012345678.91','live':true,\
        'published':'2026-03-01T09:30:00Z','released':'2026-03-01T00:00:00Z','tags':['a','b'],\
        'extra':{'k':[1]},'labels':['x','y'],'code':'0b7f6a3e-52c1-4c0e-9d53-0c1f6d1f2a11',\
        'mood':'wild','raw':'AP8=','attrs':{'a':'1'}}\
        """);
    Rig.eventually(() ->
        assertThat(rig.letters("events")).singleElement().asString().contains("column 'small'"));
    restart(yaml.replace("small: long,", ""));
    rig.sources.replay("events", DeadLetter.Selection.ALL).join();
    rig.expect("4", "catalog", "{'title':'Later','state':'listed','lang':'fr'}");
    assertThat(rig.letters("events")).isEmpty();

    sendRecorded(events.getLast());
    List.of("1", "2", "4").forEach(row -> rig.expect(row, "catalog", "withdrawn"));
  }

  @ParameterizedTest
  @ValueSource(ints = {503, 401, 404})
  void registryThatFailsDelaysEventsAndLosesNone(int status) throws IOException {
    register(1, ITEM.formatted(TITLE));
    register(2, ITEM.formatted("{'name':'body','type':'string'}," + TITLE));
    start(withRegistry() + ", paths: {fields: .}");
    sendAvro("a", 1, 1, "First");
    rig.expect("a", "catalog", "{'title':'First'}");

    outage = status;
    sendAvro("b", 1, 1, "Known schema");
    rig.expect("b", "catalog", "{'title':'Known schema'}");
    sendAvro("a", 2, 2, "Added", "Second");
    sendAvro("c", 1, 1, "Behind it");
    rig.expectState("events", "retrying", "schema registry: HTTP status " + status);
    Rig.eventually(() -> assertThat(catchingUp()).isNotEmpty());
    rig.stop();
    rig.start();
    rig.expectState("events", "retrying", "schema registry");

    outage = 0;
    rig.expect("a", "catalog", "{'title':'Second','body':'Added'}");
    rig.expect("c", "catalog", "{'title':'Behind it'}");
    assertThat(rig.letters("events")).isEmpty();
  }

  @Test
  void eventOfAnUnknownSchemaIsKeptUntilTheRegistryHasIt() throws IOException {
    register(1, ITEM.formatted(TITLE));
    start(withRegistry() + ", paths: {fields: .}");
    sendAvro("a", 1, 1, "First");
    sendAvro("a", 9, 2, "Second");
    sendAvro("b", 1, 1, "Passes");
    rig.expect("b", "catalog", "{'title':'Passes'}");
    rig.expect("a", "catalog", "pending");
    Rig.eventually(
        () -> assertThat(rig.letters("events").toString()).contains("registry has no schema 9"));

    register(9, ITEM.formatted(TITLE));
    Rig.eventually(() -> {
      rig.sources.replay("events", new DeadLetter.Selection(null, "", 10)).join();
      assertThat(rig.shown("a", "catalog")).isEqualTo("{'title':'Second'}");
    });
  }

  @Test
  void referencesAreFollowedAndAFramedKeyNamesItsItem() throws IOException {
    entries.put(
        "/subjects/shop%2Ftexts/versions/2?deleted=true",
        Map.of("schema", json("{'type':'record','name':'Texts','fields':[" + TITLE + "]}")));
    entries.put(
        "/subjects/wrapper/versions/1?deleted=true",
        Map.of(
            "schema",
            json("{'type':'record','name':'Wrapper','fields':[{'name':'in','type':'Texts'}]}"),
            "references",
            List.of(Map.of("name", "Texts", "subject", "shop/texts", "version", 2))));
    entries.put(
        "/schemas/ids/1",
        Map.of(
            "schema",
            json(ITEM.formatted("{'name':'outer','type':'Wrapper'}")),
            "references",
            List.of(Map.of("name", "Wrapper", "subject", "wrapper", "version", 1))));
    register(2, "'string'");
    start(withRegistry() + ", paths: {fields: outer.in}");

    bytes.send(new ProducerRecord<>(topic, 0, avro(2, "é"), avro(1, 1, "Nested")));
    rig.expect("é", "catalog", "{'title':'Nested'}");
    bytes.send(new ProducerRecord<>(topic, 0, avro(2, "é"), null));
    rig.expect("é", "catalog", "deleted");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ['null','string',DATE]                                                  | 2 20513     | at
          [EMPTY,{'type':'record','name':'B','fields':[{'name':'on','type':DATE}]}] | 1 20513   | at.on
          {'type':'map','values':DATE}                                            | 1 on 20513 0 | at.on
          {'type':'array','items':DATE}                                           | 1 20513 0   | at.0
          {'type':'array','items':['string',DATE]}                                | 1 1 20513 0 | at
          """)
  void timeKeepsItsTypeWhereverItLies(String type, String values, String path) throws IOException {
    register(
        1,
        ITEM.formatted("{'name':'at','type':" + type + "}")
            .replace("EMPTY", "{'type':'record','name':'A','fields':[]}")
            .replace("DATE", "{'type':'int','logicalType':'date'}"));
    String yaml = yaml(withRegistry() + ", paths: {fields: {title: " + path + "}}");
    rig = new Rig(yaml.replace("title: text, body: text", "title: keyword"), folder).start();
    Object[] written =
        Splitter.on(' ')
            .splitToStream("1 " + values)
            .map(value -> value.equals("on") ? (Object) value : (Object) Integer.valueOf(value))
            .toArray();
    sendAvro("a", 1, written);
    Rig.eventually(() -> assertThat(rig.shown("a", "catalog")).contains("2026-03-01"));
  }

  @Test
  void recordOfFieldsMayBeNamedPayload() throws IOException {
    String texts = "{'type':'record','name':'Texts','fields':[" + TITLE + "]}";
    register(1, ITEM.formatted("{'name':'payload','type':" + texts + "}"));
    start(withRegistry() + ", paths: {fields: payload}");
    sendAvro("a", 1, 1, "Inside");
    rig.expect("a", "catalog", "{'title':'Inside'}");
  }

  @Test
  void checkNamesAMissingRegistryAWrongOneAndAColumnThatCannotFit() throws IOException {
    register(1, ITEM.formatted("{'name':'title','type':{'type':'int','logicalType':'date'}}"));
    sendAvro("a", 1, 1, 20_000);
    bytes.flush();

    assertThat(check("group: catalog").out()).contains("give the source a schema_registry");
    assertThat(check(withRegistry().replace("dTpw", "other")).out()).contains("HTTP status 401");
    assertThat(check(withRegistry()).out()).contains("title in " + topic, "Date");
  }

  @Test
  void checkNamesATimeThatIsTakenForTheMarkOfADelete() throws IOException {
    String time = "{'type':'long','logicalType':'timestamp-millis'}";
    register(1, ITEM.formatted("{'name':'deleted','type':['null'," + time + "]}"));
    sendAvro("a", 1, 1, 0);
    bytes.flush();

    assertThat(check(withRegistry()).out()).contains("paths.deleted", "serve.until");
  }

  private Run check(String settings) throws IOException {
    String yaml = yaml(settings + ", paths: {fields: .}").replace("title: text", "title: boolean");
    Path file = Files.writeString(folder.resolve("freshet.yaml"), yaml);
    return Run.of("sources check " + file);
  }

  private static List<JsonNode> recorded(String name) throws IOException {
    return Resources.readLines(
            SchemaRegistryTest.class.getResource("framed-" + name + ".jsonl"), UTF_8)
        .stream()
        .map(Json.MAPPER::readTree)
        .toList();
  }

  private void sendRecorded(JsonNode event) {
    var record =
        new ProducerRecord<>(topic, 0, binary(event.get("key")), binary(event.get("value")));
    event.path("headers").forEachEntry((name, value) -> record.headers().add(name, binary(value)));
    bytes.send(record);
  }

  private static byte[] binary(JsonNode base64) {
    return base64.isNull() ? null : base64.binaryValue();
  }

  private static byte[] plainKey(long id) {
    return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfEightBytesIsFramedOnlyIfItsSchemaIsTheTopics(boolean isTheTopics) throws IOException {
    register(1, ITEM.formatted(TITLE));
    register(2, "'long'");
    entries.put(
        "/schemas/ids/2/versions?deleted=true",
        List.of(Map.of("subject", (isTheTopics ? topic : "other") + "-key", "version", 1)));
    start(withRegistry() + ", paths: {fields: .}");
    sendAvro("10000", 1, 1, "A bystander");
    // The same bytes as 10000 under schema 2.
    bytes.send(new ProducerRecord<>(topic, 0, plainKey(44_080_129), null));
    awaitCommit(2);
    rig.expect("10000", "catalog", isTheTopics ? "deleted" : "{'title':'A bystander'}");
    assertThat(rig.letters("events")).hasSize(isTheTopics ? 0 : 1);
  }

  @Test
  void binaryKeyThatIsNotNeededWaitsForNoRegistry() throws IOException {
    register(1, ITEM.formatted("{'name':'id','type':'long'}," + TITLE));
    start(withRegistry() + ", paths: {fields: .}");
    sendAvro("7", 1, 1, 7, "First");
    rig.expect("7", "catalog", "{'title':'First'}");
    outage = 503;
    bytes.send(new ProducerRecord<>(topic, 0, plainKey(7), avro(1, 2, 7, "Second")));
    rig.expect("7", "catalog", "{'title':'Second'}");
  }

  @Test
  void tombstoneWaitsForItsKeysSchema() throws IOException {
    register(1, ITEM.formatted(TITLE));
    start(withRegistry() + ", paths: {fields: .}");
    sendAvro("a", 1, 1, "First");
    rig.expect("a", "catalog", "{'title':'First'}");
    afterAMiss = () -> register(2, "'string'");
    bytes.send(new ProducerRecord<>(topic, 0, avro(2, "a"), null));
    rig.expect("a", "catalog", "deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jsonEventIsReadThoughItCarriesAnotherRecordsHeaders(boolean hasRegistry) {
    start(hasRegistry ? withRegistry() : "group: catalog");
    entries.put("/schemas/guids/" + new UUID(7, 1), Map.of("schema", json("'string'")));
    sendUnderHeaders("a", json("{'version':1,'fields':{'title':'Plain'}}").getBytes(UTF_8));
    rig.expect("a", "catalog", "{'title':'Plain'}");
    sendUnderHeaders("a", null);
    rig.expect("a", "catalog", "deleted");
  }

  @Test
  void keyThatReadsAsTextAndByAnothersHeaderNamesNoItem() {
    start(withRegistry());
    entries.put("/schemas/guids/" + new UUID(7, 1), Map.of("schema", json("'long'")));
    sendUnderHeaders("8", json("{'version':1,'fields':{'title':'Plain'}}").getBytes(UTF_8));
    awaitCommit(1);
    assertThat(rig.shown("28", "catalog")).isEqualTo("absent");
    assertThat(rig.letters("events")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"no registry, 8", "text, 8", "schema, 28"})
  void statedEncodingOfKeysHoldsUnderAnothersHeaders(String keys, String id) {
    start(
        keys.equals("no registry")
            ? "group: catalog"
            : withRegistry().replace("{url", "{keys: " + keys + ", url"));
    entries.put("/schemas/guids/" + new UUID(7, 1), Map.of("schema", json("'long'")));
    sendUnderHeaders("8", json("{'version':1,'fields':{'title':'Plain'}}").getBytes(UTF_8));
    rig.expect(id, "catalog", "{'title':'Plain'}");
    sendUnderHeaders("8", null);
    rig.expect(id, "catalog", "deleted");
  }

  private void sendUnderHeaders(String key, byte[] value) {
    byte[] guid = ByteBuffer.allocate(17).put((byte) 1).putLong(7).putLong(1).array();
    var record = new ProducerRecord<>(topic, 0, key.getBytes(UTF_8), value);
    record.headers().add("__key_schema_id", guid).add("__value_schema_id", guid);
    bytes.send(record);
  }

  @Test
  void registryThatRefusesToListSubjectsStopsNothing() throws IOException {
    register(1, ITEM.formatted(TITLE));
    register(2, "'string'");
    entries.put("/schemas/ids/2/versions?deleted=true", new JsonServer.Reply(403, Map.of()));
    start(withRegistry() + ", paths: {fields: .}");
    sendAvro("ab", 1, 1, "First");
    bytes.send(new ProducerRecord<>(topic, 0, avro(2, "ab"), null));
    rig.expect("ab", "catalog", "deleted");
  }

  private void register(int id, String schema) {
    entries.put("/schemas/ids/" + id, Map.of("schema", json(schema)));
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  private void sendAvro(String key, int schema, Object... values) throws IOException {
    bytes.send(new ProducerRecord<>(topic, 0, key.getBytes(UTF_8), avro(schema, values)));
  }

  private static byte[] avro(int schema, Object... values) throws IOException {
    ByteArrayOutputStream framed = new ByteArrayOutputStream();
    framed.write(ByteBuffer.allocate(5).put((byte) 0).putInt(schema).array());
    BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(framed, null);
    for (Object value : values) {
      if (value instanceof Integer number) {
        out.writeLong(number);
      } else {
        out.writeString((String) value);
      }
    }
    return framed.toByteArray();
  }
}
