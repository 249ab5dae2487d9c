package io.freshet.sources.kafka.decode;

import static io.freshet.sources.kafka.decode.Columns.text;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.LogEvent;
import io.freshet.model.Sent;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.sources.rows.Commit;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/**
 * One change event of Debezium, with its schema or without. {@link RowValues} reads its row. Its
 * methods throw {@link InvalidInputException}.
 */
public final class Envelope {
  private static final Set<String> OPS = Set.of("c", "r", "u", "d", "t");
  private static final Set<String> ITEMS_WITH_A_PLACEHOLDER =
      Set.of(
          "string",
          "bytes",
          "int32",
          "int64",
          "io.debezium.data.Json",
          "io.debezium.data.Uuid",
          "io.debezium.time.Date");

  /**
   * What Debezium puts in a partial old row for a column that cannot be null, and has no default.
   */
  private static final Set<String> MADE_UP = Set.of("0", "", new UUID(0, 0).toString());

  private static final List<String> NAMES_OF_TRANSACTIONS =
      List.of("txId", "gtid", "thread", "ts_ms");

  /** Five bytes as it is stored. */
  private static final long DIGEST_MASK = (1L << 35) - 1;

  /** No entry has as many. It keeps a stored number small, whatever an event says. */
  private static final long MOST_ROWS = 1 << 24;

  /** The event without its schema. Decimals are numbers, and a delete's old row is its "after". */
  public final JsonNode payload;

  final LogPosition inLog;

  private final JsonNode schema;
  private final String op;

  public Envelope(JsonNode event) {
    payload = Columns.payload(event);
    inLog = LogPosition.of(payload.path("source"));
    schema = event.path("schema");
    op = text(payload.path("op"));
    if (!OPS.contains(op)) {
      throw new InvalidInputException(
          "expected Debezium's op to be c, r, u, d or t, but found " + Names.quote(op));
    }
    if (is("d")) {
      payload.asObject().set("after", payload.path("before"));
    }
  }

  public boolean is(String operation) {
    return op.equals(operation);
  }

  /** The new row, or in a delete the old one. */
  JsonNode row() {
    return payload.path("after");
  }

  @Nullable JsonNode schemaOf(String column) {
    JsonNode found =
        RowValues.member(
            schema, JsonPointer.empty().appendProperty("after").appendProperty(column));
    return found.isMissingNode() ? null : found;
  }

  /**
   * The record's place, with the database's time and log position if the event has them. That of a
   * snapshot orders nothing, as a transaction that was open meanwhile has lower ones.
   */
  Change.Place placeOf(KafkaEvent event) {
    return new Change.Place(
        event.past().stream(),
        event.offset(),
        event.epoch(),
        LogPosition.count(payload.path("source"), "ts_ms"),
        is("r") ? 0 : inLog.position(),
        table(event.topic()));
  }

  /**
   * Several tables may share a topic, also the like-named ones of several servers. It is never 0.
   */
  private int table(String topic) {
    JsonNode source = payload.path("source");
    String name =
        source.hasNonNull("table")
            ? Stream.of("name", "db", "schema", "table")
                .map(key -> text(source.path(key)))
                .collect(Collectors.joining("/"))
            : topic;
    return Hashing.farmHashFingerprint64().hashUnencodedChars(name).asInt() >>> 1 | 1;
  }

  /**
   * Null unless it is a change in MySQL's log.
   *
   * @param changesId whether its old row is another item's
   */
  LogEvent.@Nullable Images images(KafkaEvent event, boolean changesId) {
    return is("r") || !inLog.isInBinaryLog()
        ? null
        : new LogEvent.Images(
            changesId ? 0 : digest("before"),
            is("d") ? 0 : digest("after"),
            event.followsAHole(),
            LogPosition.count(payload.path("source"), "row") % MOST_ROWS + 1,
            false);
  }

  /** It is stored, so it must not change. */
  private long digest(String image) {
    JsonNode row = payload.path(image);
    if (!row.isObject()) {
      return 0;
    }
    long digest = 0;
    for (JsonNode column : row) {
      String text = column.isValueNode() && !column.isNull() ? column.asString() : column + "\0";
      digest = digest * 31 + Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
    }
    return (digest & DIGEST_MASK) | 1;
  }

  /** Whether the row is from a snapshot that has paused the stream, and so is ahead of it. */
  boolean isOfBlockingSnapshot() {
    return is("r") && inLog.showsStream() && !isOfIncrementalSnapshot();
  }

  /**
   * See {@link io.freshet.model.LogEvent#aheadUntil}. Only a connector's very first snapshot is
   * read at the place where its stream begins. The database dates a snapshot by its start, and so
   * only Connect's clock bounds the reading of a row, once the database's lead is added.
   */
  long aheadUntil(KafkaEvent event) {
    long origin = event.past().origin();
    boolean isRepeated =
        event.offset() != 0 ? origin != inLog.position() : origin != 0 && origin < inLog.position();
    if (!is("r") || isOfIncrementalSnapshot() || !(inLog.showsStream() || isRepeated)) {
      return 0;
    }
    Change.Place began = placeOf(event);
    return Math.max(
        began.sourceMillis() + (began.hasRoundedTime() ? 1000 : 0),
        sentAt() + 1 + Math.max(ClockLead.shownBy(began, sentAt()), event.past().clockLead()));
  }

  /** Kafka Connect's time when it made the event; 0 if it names none. */
  long sentAt() {
    return LogPosition.count(payload, "ts_ms");
  }

  /** Debezium's name for the kind of database; empty if the event has none. */
  String connector() {
    return text(payload.path("source").path("connector"));
  }

  boolean isOfMariaDb() {
    return connector().equals("mariadb");
  }

  /** Whether it is a row of any snapshot but its connector's first. */
  boolean isBesideStream(KafkaEvent event) {
    return is("r") && (isOfIncrementalSnapshot() || aheadUntil(event) != 0);
  }

  /**
   * The same for the changes of one transaction. Without GTIDs, MySQL names at best the connection
   * that made them.
   */
  String transaction() {
    JsonNode source = payload.path("source");
    for (String key : NAMES_OF_TRANSACTIONS) {
      if (source.hasNonNull(key)) {
        return source.get(key).asString("");
      }
    }
    return "";
  }

  Commit commit() {
    JsonNode source = payload.path("source");
    long millis = LogPosition.count(source, "ts_ms");
    String marked = text(payload.path("transaction").path("id"));
    boolean isNamed = source.hasNonNull("txId") || source.hasNonNull("gtid");
    return new Commit(
        text(source.path("name")),
        !marked.isEmpty() ? nameIn(marked) : transaction() + (isNamed ? "" : "@" + millis),
        millis,
        inLog.isInBinaryLog() ? inLog.position() : inLog.commit(),
        marked.isEmpty() ? Commit.Kind.CHANGE : Commit.Kind.MARKED_CHANGE);
  }

  /**
   * The transaction of a change in any table, or of a marker in the topic of transactions. It is
   * null for any other record.
   */
  public static @Nullable Commit commitOf(JsonNode event) {
    JsonNode payload = payloadIn(event);
    String status = text(payload.path("status"));
    if (status.equals("BEGIN") || status.equals("END")) {
      return new Commit(
          "",
          nameIn(text(payload.path("id"))),
          LogPosition.count(payload, "ts_ms"),
          0,
          Commit.Kind.valueOf(status));
    }
    String op = text(payload.path("op"));
    return OPS.contains(op) && !op.equals("r") ? new Envelope(event).commit() : null;
  }

  /** PostgreSQL's connector follows a transaction's number with each record's own position. */
  private static String nameIn(String transactionId) {
    return transactionId.replaceFirst("^(\\d+):\\d+$", "$1");
  }

  Sent sent() {
    String connector = text(payload.path("source").path("name"));
    return new Sent(
        Hashing.farmHashFingerprint64().hashUnencodedChars(connector).asInt() >>> 1,
        sentAt(),
        inLog.reached(payload.path("source")));
  }

  /** For a change whose old row is whole, a snapshot's row with that content; else null. */
  static byte @Nullable [] asOldRow(byte[] change) {
    JsonNode payload = payloadIn(Json.readExactTree(change));
    // PostgreSQL makes up the old row of a delete, unless the table's identity is FULL.
    if (!payload.path("before").isObject()
        || (text(payload.path("op")).equals("d") && !payload.path("source").has("file"))) {
      return null;
    }
    return asRow(change);
  }

  /** The same, whether or not the old row is whole. */
  public static byte[] asRow(byte[] change) {
    JsonNode event = Json.readExactTree(change);
    JsonNode payload = payloadIn(event);
    payload.asObject().put("op", "r").set("after", payload.path("before"));
    return Json.MAPPER.writeValueAsBytes(event);
  }

  /** Whether it was read beside the stream, in its order. */
  boolean isOfIncrementalSnapshot() {
    return text(payload.path("source").path("snapshot")).equals("incremental");
  }

  /** The event that deletes its old row or, if it shows none, its new one. */
  public static byte[] asDelete(byte[] update) {
    JsonNode event = Json.readExactTree(update);
    JsonNode payload = payloadIn(event);
    if (!payload.path("before").isObject()) {
      payload.asObject().set("before", payload.path("after"));
    }
    payload.asObject().put("op", "d").putNull("after");
    return Json.MAPPER.writeValueAsBytes(event);
  }

  private static JsonNode payloadIn(JsonNode event) {
    return event.has("schema") ? event.path("payload") : event;
  }

  /** Whether it is an update whose old row shows another value in this column. */
  boolean changes(JsonPath path) {
    if (!is("u") || !payload.path("before").isObject()) {
      return false;
    }
    String column = column(JsonPath.of("."), path);
    JsonNode before = payload.at("/before/" + column);
    return (before.isString() || before.isNumber())
        && !before.equals(path.find(payload))
        && !mayBeMadeUp(before, column);
  }

  /** What the row had in these columns, as far as the event shows; null if it lacks one. */
  @Nullable List<JsonNode> oldValuesOf(List<String> columns) {
    JsonNode row = payload.path(payload.path("before").isObject() ? "before" : "after");
    boolean mayBePartial = is("d") && !inLog.isInBinaryLog();
    return columns.stream()
            .allMatch(name ->
                row.hasNonNull(name)
                    && row.get(name).isValueNode()
                    && !(mayBePartial && mayBeMadeUp(row.get(name), name)))
        ? columns.stream().map(row::get).toList()
        : null;
  }

  boolean lacksOldRow() {
    return is("u") && !payload.path("before").isObject();
  }

  boolean leavesOutValues() {
    return payload.path("after").valueStream().anyMatch(Columns::isPlaceholder);
  }

  /** Whether a column of a delete's old row has what Debezium puts there if it does not know it. */
  boolean mayBeMadeUp(JsonPath path) {
    JsonNode value = path.find(payload);
    return value != null
        && value.isValueNode()
        && mayBeMadeUp(value, column(JsonPath.of("."), path));
  }

  /** Whether the column is there, and null. */
  boolean isNull(JsonPath path) {
    return payload.at(path.pointer()).isNull();
  }

  boolean mayBeMadeUp(JsonNode value, String column) {
    JsonNode ofColumn = schemaOf(column);
    return MADE_UP.contains(value.asString())
        || (ofColumn != null && value.equals(ofColumn.path("default")));
  }

  /** The group's nulls that may stand for an array that the event's update left as it was. */
  UnsureNulls unsureNulls(JsonMapping mapping, boolean keyChanged) {
    if (!keyChanged && !is("u")) {
      return UnsureNulls.NONE;
    }
    List<FieldSpec> fields = new ArrayList<>();
    JsonNode row = payload.at(mapping.container().pointer());
    mapping
        .places()
        .forEach((field, place) -> {
          if (!row.at(place.pointer()).isNull()) {
            return;
          }
          String column = column(mapping.container(), place);
          if (payload.at("/after/" + column).isNull()
              && !payload.path("before").hasNonNull(column)
              && mayLackAPlaceholder(field, schemaOf(column))) {
            fields.add(field);
          }
        });
    return new UnsureNulls(fields, payload.path("before").isObject());
  }

  /** Debezium has placeholders only for strings, bytes, and arrays of a few types. */
  private static boolean mayLackAPlaceholder(FieldSpec field, @Nullable JsonNode schema) {
    if (schema == null || field.type() == FieldType.VECTOR) {
      return field.type() == FieldType.VECTOR || field.type() == FieldType.JSON;
    }
    JsonNode items = schema.path("items");
    String name = text(items.path("name"));
    return items.isObject()
        && !ITEMS_WITH_A_PLACEHOLDER.contains(name.isEmpty() ? text(items.path("type")) : name);
  }

  private static String column(JsonPath container, JsonPath place) {
    String path = container.pointer().toString() + place.pointer();
    return path.startsWith("/after/") ? path.substring("/after/".length()) : path;
  }
}
