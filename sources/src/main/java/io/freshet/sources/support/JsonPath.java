package io.freshet.sources.support;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.model.config.Setting;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/** A place in a JSON document: keys and array indexes joined by dots, or "." for all of it. */
public record JsonPath(String text, JsonPointer pointer) {
  public static JsonPath of(String text) {
    JsonPointer pointer = JsonPointer.empty();
    if (!text.equals(".")) {
      for (String step : text.split("\\.", -1)) {
        pointer = pointer.appendProperty(step);
      }
    }
    return new JsonPath(text, pointer);
  }

  public static JsonPath read(Setting setting, String absent) {
    String text = setting.isGiven() ? setting.text() : absent;
    if (!text.matches("\\.|[^.]+(\\.[^.]+)*")) {
      throw setting.error("expected keys joined by dots, such as data.id, or a lone dot");
    }
    return of(text);
  }

  /** The value, or null if it is absent or JSON's null. */
  public @Nullable JsonNode find(JsonNode document) {
    JsonNode value = document.at(pointer);
    return value.isMissingNode() || value.isNull() ? null : value;
  }

  public JsonNode require(JsonNode document, String what) {
    JsonNode value = find(document);
    if (value == null) {
      throw new InvalidInputException("there is no " + what + " at " + Names.quote(text));
    }
    return value;
  }
}
