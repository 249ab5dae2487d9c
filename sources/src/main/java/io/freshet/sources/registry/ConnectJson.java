package io.freshet.sources.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Writes documents of one schema as Kafka Connect does: {@code {"schema":…,"payload":…}}. */
public final class ConnectJson {
  /** Begins the name of a time that a clock in some unnamed zone showed. */
  public static final String LOCAL = "local.";

  /** Marks a string whose schema would not say so if it were JSON, a set or an enum. */
  public static final String UNNAMED = "unnamed";

  /** Marks the schema of an event that its producer sent without {@code payload} around it. */
  public static final String WRAPPED = "wrapped";

  /**
   * In a schema, the types of this one event's times where the rest does not reach, as in a union
   * or a map. It is a tree whose every node has its children under {@link #MEMBERS}.
   */
  public static final String TIMES = "times";

  public static final String MEMBERS = "members";

  /** In the schema of a Protobuf field, the value that it has if its producer does not set it. */
  public static final String UNSET = "unset";

  /** In the schema of a Protobuf field, the name of the {@code oneof} whose branch it is. */
  public static final String ONEOF = "oneof";

  static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";
  static final String SCALED_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  /** The most that a number of 38 digits takes. Debezium's placeholder is longer. */
  private static final int MOST_DECIMAL_BYTES = 16;

  private static final int MOST_DECIMAL_PLACES = 100;

  interface Payload {
    void writeTo(JsonGenerator out) throws IOException;
  }

  /** Spells out named types, which may hold themselves, or each other many times over. */
  static final class Structs {
    private static final int MOST_FIELDS = 20_000;

    private final Set<String> open = new HashSet<>();
    private int fields;

    ObjectNode describe(String name, Consumer<ArrayNode> addFields) {
      ObjectNode struct = type("struct");
      ArrayNode members = struct.putArray("fields");
      if (open.add(name)) {
        addFields.accept(members);
        open.remove(name);
      }
      fields += members.size();
      if (fields > MOST_FIELDS) {
        throw new InvalidInputException("it has more than " + MOST_FIELDS + " fields in all");
      }
      return struct;
    }
  }

  private final ObjectNode schema;
  private final byte[] head;

  ConnectJson(ObjectNode schema) {
    this.schema = schema.put(WRAPPED, true);
    head =
        ("{\"schema\":" + Json.MAPPER.writeValueAsString(schema) + ",\"payload\":").getBytes(UTF_8);
  }

  /**
   * @param times is filled as the payload is written
   */
  byte[] document(Payload payload, ObjectNode times) throws IOException {
    byte[] plain = document(payload);
    return times.isEmpty()
        ? plain
        : Bytes.concat(
            new ConnectJson(schema.objectNode().setAll(schema).set(TIMES, times)).head,
            Arrays.copyOfRange(plain, head.length, plain.length));
  }

  static ObjectNode memberAt(ObjectNode times, JsonPointer place) {
    ObjectNode node = times;
    for (JsonPointer rest = place; !rest.matches(); rest = rest.tail()) {
      node = node.withObjectProperty(MEMBERS).withObjectProperty(rest.getMatchingProperty());
    }
    return node;
  }

  byte[] document(Payload payload) throws IOException {
    ByteArrayBuilder bytes = new ByteArrayBuilder(head.length + 1024);
    bytes.write(head);
    try (JsonGenerator out = Json.MAPPER.createGenerator(bytes)) {
      payload.writeTo(out);
    }
    bytes.write('}');
    return bytes.toByteArray();
  }

  static ObjectNode type(String type) {
    return Json.MAPPER.createObjectNode().put("type", type);
  }

  static ObjectNode arrayOf(ObjectNode items) {
    return type("array").set("items", items);
  }

  /**
   * Writes a decimal as a number, which is read even where no schema reaches, as in a union.
   *
   * @return false if it is too long for that, and nothing was written
   */
  static boolean writeIfShort(byte[] unscaled, int scale, JsonGenerator out) {
    if (unscaled.length > MOST_DECIMAL_BYTES || Math.abs((long) scale) > MOST_DECIMAL_PLACES) {
      return false;
    }
    BigInteger digits = unscaled.length == 0 ? BigInteger.ZERO : new BigInteger(unscaled);
    out.writeNumber(new BigDecimal(digits, scale).toPlainString());
    return true;
  }
}
