package io.freshet.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A group's version: one number, or parts that are compared in turn. */
public record Version(List<Long> parts) {
  public Version {
    parts = List.copyOf(parts);
  }

  public static Version of(long... parts) {
    return new Version(Arrays.stream(parts).boxed().toList());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Version fromJson(JsonNode json) {
    return json.isArray()
        ? new Version(json.valueStream().map(JsonNode::longValue).toList())
        : of(json.longValue());
  }

  @JsonValue
  Object toJson() {
    return parts.size() == 1 ? parts.getFirst() : parts;
  }

  @Override
  public String toString() {
    return toJson().toString();
  }
}
