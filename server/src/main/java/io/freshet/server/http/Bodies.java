package io.freshet.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** Maps the API's small JSON bodies to records and back. */
public final class Bodies {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              rule -> rule.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Bodies() {}

  /** Reads a JSON object as a record, whose components are null for the keys left out. */
  public static <T extends Record> T read(byte[] body, Class<T> type) {
    JsonNode tree = Json.readTree(body);
    if (!tree.isObject()) {
      throw new InvalidInputException("the body must be a JSON object");
    }
    try {
      return MAPPER.treeToValue(tree, type);
    } catch (UnrecognizedPropertyException e) {
      List<String> known = e.getKnownPropertyIds().stream().map(Object::toString).toList();
      throw new InvalidInputException(Names.unknown("key", e.getPropertyName(), known));
    } catch (JacksonException e) {
      String key = e.getPath().isEmpty() ? "" : e.getPath().getFirst().getPropertyName();
      throw new InvalidInputException(
          "the value of " + Names.quote(key) + " is missing or has the wrong type");
    }
  }
}
