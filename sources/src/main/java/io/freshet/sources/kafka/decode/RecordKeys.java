package io.freshet.sources.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.registry.SchemaRegistry;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds an item's id in a record's key. Its methods throw {@link InvalidInputException}.
 *
 * @param idInKey where a key that is JSON has the id; null if the key is text
 * @param pattern such a text with {@code {id}} in its id's place; null if none is stated
 */
public record RecordKeys(@Nullable JsonPath idInKey, @Nullable String pattern) {
  /** The key under {@code paths} that states the pattern. */
  public static final String PATTERN = "key_pattern";

  private static final String ID = "{id}";

  public static RecordKeys read(Setting paths) {
    Setting pattern = paths.get(PATTERN);
    if (pattern.isGiven() && paths.get("key").isGiven()) {
      throw pattern.error(
          "is for keys that are text, and paths.key for those that are JSON; give one");
    }
    if (pattern.isGiven() && Splitter.on(ID).splitToList(pattern.text()).size() != 2) {
      throw pattern.error("needs {id} once, as in \"video:{id}\"");
    }
    return new RecordKeys(
        paths.get("key").isGiven() ? JsonPath.read(paths.get("key"), ".") : null,
        pattern.isGiven() ? pattern.text() : null);
  }

  /** Whether a record shows that its topic's keys, of which nothing is stated, are not its ids. */
  boolean differs(byte @Nullable [] key, @Nullable JsonNode id) {
    // A key that is binary or JSON is refused for that.
    boolean isText =
        key != null && key.length > 0 && (key[0] & 0xff) >= ' ' && key[0] != '{' && key[0] != '"';
    return isText
        && idInKey == null
        && pattern == null
        && id != null
        && id.isValueNode()
        && !Arrays.equals(key, id.asString().getBytes(UTF_8));
  }

  /**
   * @param othersDiffer whether an earlier record of its partition {@link #differs}
   */
  ItemId idOf(byte @Nullable [] key, boolean othersDiffer) {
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
    // SnapshotTime as they are, such keys would name no real item, and their deletes would be lost.
    String text = new String(key, UTF_8);
    if (text.chars().anyMatch(Character::isISOControl)) {
      throw new InvalidInputException("its key is binary, so it names no item");
    }
    if ((text.startsWith("{") || text.startsWith("\"")) && !columns(key).isMissingNode()) {
      throw new InvalidInputException("its key is JSON; say where the id is in it with paths.key");
    }
    if (pattern != null) {
      return ItemId.of(idIn(text, pattern));
    }
    if (othersDiffer) {
      throw new InvalidInputException(
          "only its key names its item, and other keys here are not their events' ids; say how they"
              + " are made with paths.key_pattern, such as \"video:{id}\"");
    }
    return ItemId.of(text);
  }

  private static String idIn(String key, String pattern) {
    String prefix = pattern.substring(0, pattern.indexOf(ID));
    String suffix = pattern.substring(prefix.length() + ID.length());
    if (key.length() <= prefix.length() + suffix.length()
        || !key.startsWith(prefix)
        || !key.endsWith(suffix)) {
      throw new InvalidInputException(
          "its key " + Names.quote(key) + " does not fit paths.key_pattern");
    }
    return key.substring(prefix.length(), key.length() - suffix.length());
  }

  /** Debezium's key is an object of the table's key columns. It is missing if it is no JSON. */
  public static JsonNode columns(byte @Nullable [] key) {
    try {
      return key == null ? Json.MAPPER.missingNode() : Columns.payload(Json.readTree(key));
    } catch (InvalidInputException e) {
      return Json.MAPPER.missingNode();
    }
  }
}
