package io.freshet.sources.kafka.decode;

import static io.freshet.sources.kafka.decode.Columns.text;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.registry.ConnectJson;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.JsonPath;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/**
 * An event in Avro or Protobuf that is no database's row. These encodings cannot leave out a field
 * of their schema: it is read as null, or as Protobuf's default. So neither states anything.
 */
record BinaryEvent(RowValues values, JsonNode schema, JsonMapping.Decoder decoder)
    implements JsonMapping.Decoder {
  @Override
  public @Nullable Object read(JsonNode value, FieldSpec field, JsonPath place) {
    return decoder.read(value, field, place);
  }

  @Override
  public boolean mayBeUnset(JsonNode value, JsonPath place) {
    return value.isNull() || value.equals(values.schemaAt(schema, place).path(ConnectJson.UNSET));
  }

  /**
   * A branch of a {@code oneof} that nothing reads may be a new kind of takedown, as an unknown key
   * may be in JSON.
   *
   * @throws InvalidInputException if such a branch is set in place of one with a field that can
   *     hide
   */
  void requireKnownBranches(JsonNode document) {
    JsonMapping mapping = values.mapping();
    if (!mapping.statements().isInForce().getAsBoolean()) {
      return;
    }
    mapping
        .places()
        .forEach((field, place) -> {
          JsonPointer stray =
              mapping.statements().hiding().contains(field.id())
                  ? strayBranch(document, mapping.container().pointer().append(place.pointer()))
                  : null;
          if (stray != null) {
            throw new InvalidInputException(
                ("%s.%s is not set, and the unknown branch %s is; correct paths.fields, or list the"
                        + " branch in paths.ignore")
                    .formatted(
                        mapping.group().name(),
                        field.name(),
                        Names.quote(stray.toString().substring(1).replace('/', '.'))));
          }
        });
  }

  private @Nullable JsonPointer strayBranch(JsonNode document, JsonPointer place) {
    JsonPointer unset = place;
    while (document.at(unset).isMissingNode()) {
      unset = unset.head();
    }
    String oneof =
        document.at(unset).isNull()
            ? text(RowValues.schemaAt(schema, unset).path(ConnectJson.ONEOF))
            : "";
    if (oneof.isEmpty()) {
      return null;
    }
    for (JsonNode member : RowValues.schemaAt(schema, unset.head()).path("fields")) {
      JsonPointer branch = unset.head().appendProperty(text(member.path("field")));
      if (text(member.path(ConnectJson.ONEOF)).equals(oneof)
          && !document.at(branch).isNull()
          && !values.mapping().drift().knows(branch)) {
        return branch;
      }
    }
    return null;
  }
}
