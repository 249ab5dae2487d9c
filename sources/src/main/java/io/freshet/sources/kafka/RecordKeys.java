package io.freshet.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.json.Json;
import io.freshet.sources.registry.SchemaRegistry;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds an item's id in a record's key. Its methods throw {@link InvalidInputException}.
 *
 * @param idInKey where a key that is JSON has the id; null if the key is the id itself
 */
record RecordKeys(@Nullable JsonPath idInKey) {
  ItemId idOf(byte @Nullable [] key) {
    if (key != null && SchemaRegistry.isFramedByHeader(key)) {
      throw new InvalidInputException(
          "its key's header names a schema that is unknown, or may be another record's; say which"
              + " the keys are with `keys: text` or `keys: schema` under schema_registry");
    }
    if (key == null || !Utf8.isWellFormed(key)) {
      throw new InvalidInputException("its key is missing or is not text, so it names no item");
    }
    if (idInKey != null) {
      JsonNode document = Json.readTree(key);
      // It decodes in place. In a key with its schema, the path may name the payload or start in
      // it.
      JsonNode payload = Columns.payload(document);
      JsonNode id = idInKey.find(document);
      return JsonMapping.toId(
          id != null && id.isValueNode() ? id : idInKey.require(payload, "id in the key"));
    }
    // Taken as they are, such keys would name no real item, and their deletes would be lost.
    String text = new String(key, UTF_8);
    if (text.chars().anyMatch(Character::isISOControl)) {
      throw new InvalidInputException("its key is binary, so it names no item");
    }
    if ((text.startsWith("{") || text.startsWith("\"")) && !columns(key).isMissingNode()) {
      throw new InvalidInputException("its key is JSON; say where the id is in it with paths.key");
    }
    return ItemId.of(text);
  }

  /** Debezium's key is an object of the table's key columns. It is missing if it is no JSON. */
  static JsonNode columns(byte @Nullable [] key) {
    try {
      return key == null ? Json.MAPPER.missingNode() : Columns.payload(Json.readTree(key));
    } catch (InvalidInputException e) {
      return Json.MAPPER.missingNode();
    }
  }
}
