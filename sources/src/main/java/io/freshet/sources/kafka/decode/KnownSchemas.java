package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.sources.support.JsonPath;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Kafka Connect writes a table's whole schema before each of its events, which is most of their
 * bytes. One source's schemas are parsed once here, and known again by those bytes. Any thread may
 * call.
 */
public final class KnownSchemas {
  private static final byte[] START = "{\"schema\":{".getBytes(UTF_8);
  private static final byte[] END = "},\"payload\":".getBytes(UTF_8);
  private static final byte[] CLOSE = {'}'};
  private static final int MOST_SCHEMAS = 64;
  private static final int LONGEST_HEAD = 256 << 10;

  /** A schema that events share, so nothing may change it. */
  @SuppressWarnings("serial")
  static final class Schema extends ObjectNode {
    /** All of an event before its payload. */
    private final byte[] head;

    final boolean hasDecimals;

    /** What {@link RowValues} has found in it. */
    final Map<JsonPath, JsonNode> columns = new ConcurrentHashMap<>();

    private Schema(byte[] head, ObjectNode parsed) {
      super(JsonNodeFactory.instance);
      setAll(parsed);
      this.head = head;
      hasDecimals = parsed.toString().contains("Decimal");
    }

    byte[] payloadOf(byte[] event) {
      return Arrays.copyOfRange(event, head.length, event.length - CLOSE.length);
    }

    byte[] eventOf(byte[] payload) {
      return Bytes.concat(head, payload, CLOSE);
    }

    /** The same as parsing the whole event gives. */
    JsonNode parse(byte[] payload) {
      try {
        JsonNode parsed = Json.readExactTree(payload);
        if (parsed.isObject()) {
          return objectNode().set("schema", this).set("payload", parsed);
        }
      } catch (InvalidInputException e) {
        // Other keys may follow the payload. If not, the whole event says where the fault is.
      }
      return Json.readExactTree(eventOf(payload));
    }
  }

  /** The newest first. */
  private volatile List<Schema> known = List.of();

  /** The schema with which the event begins; null if it is not laid out as Connect does that. */
  @Nullable Schema of(byte[] event) {
    if (!startsWith(event, START) || event[event.length - 1] != CLOSE[0]) {
      return null;
    }
    for (Schema schema : known) {
      if (startsWith(event, schema.head)) {
        return schema;
      }
    }
    int end = Bytes.indexOf(event, END);
    return end < 0 || end > LONGEST_HEAD ? null : learn(Arrays.copyOf(event, end + END.length));
  }

  private @Nullable Schema learn(byte[] head) {
    JsonNode empty;
    try {
      empty = Json.readExactTree(Bytes.concat(head, "{}}".getBytes(UTF_8)));
    } catch (InvalidInputException notTheSchemasEnd) {
      return null;
    }
    if (empty.size() != 2 || !empty.has("payload")) {
      return null;
    }
    Schema schema = new Schema(head, empty.get("schema").asObject());
    known = Stream.concat(Stream.of(schema), known.stream()).limit(MOST_SCHEMAS).toList();
    return schema;
  }

  private static boolean startsWith(byte[] bytes, byte[] start) {
    return bytes.length > start.length
        && Arrays.equals(bytes, 0, start.length, start, 0, start.length);
  }
}
