package io.freshet.sources.kafka.decode;

import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BigIntegerNode;

/**
 * How a record's key spells its row. Under another shape, the same row may have other values.
 *
 * @param types each column's logical type, with any scale; empty if it has none, or no schema says
 */
public record KeyShape(List<String> columns, List<String> types) {
  public static final KeyShape NONE = new KeyShape(List.of(), List.of());

  private static final Map<String, Long> NANOS =
      Map.of(
          "Date", 86_400_000_000_000L,
          "Timestamp", 1_000_000L,
          "MicroTimestamp", 1_000L,
          "NanoTimestamp", 1L,
          "Time", 1_000_000L,
          "MicroTime", 1_000L,
          "NanoTime", 1L);

  public static KeyShape of(byte @Nullable [] key) {
    JsonNode document;
    try {
      document = key == null ? Json.MAPPER.missingNode() : Json.readTree(key);
    } catch (InvalidInputException e) {
      return NONE;
    }
    List<String> columns = List.copyOf(Columns.payload(document).propertyNames());
    return new KeyShape(columns, columns.stream().map(name -> typeOf(name, document)).toList());
  }

  private static String typeOf(String column, JsonNode key) {
    for (JsonNode field : key.path("schema").path("fields")) {
      if (Columns.text(field.path("field")).equals(column)) {
        String name = Columns.text(field.path("name"));
        return name.substring(name.lastIndexOf('.') + 1)
            + Columns.text(field.path("parameters").path("scale"));
      }
    }
    return "";
  }

  /**
   * The values of these columns, with their times in the units of another shape of the same ones.
   * Null if that cannot hold one of them.
   */
  @Nullable List<JsonNode> respelled(List<JsonNode> values, KeyShape other) {
    List<JsonNode> respelled = new ArrayList<>(values);
    for (int i = 0; i < values.size(); i++) {
      Long from = NANOS.get(types.get(i));
      Long to = NANOS.get(other.types.get(i));
      if (from != null && to != null && values.get(i).isIntegralNumber()) {
        BigInteger nanos = values.get(i).bigIntegerValue().multiply(BigInteger.valueOf(from));
        BigInteger[] count = nanos.divideAndRemainder(BigInteger.valueOf(to));
        if (count[1].signum() != 0) {
          return null;
        }
        respelled.set(i, BigIntegerNode.valueOf(count[0]));
      }
    }
    return respelled;
  }
}
