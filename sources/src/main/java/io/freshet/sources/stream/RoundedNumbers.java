package io.freshet.sources.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.model.json.ValueReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Releases up to 0.3.0 stored the fractions in an event's {@code json} field as doubles. When such
 * an event is read again, it is a duplicate and no conflict.
 */
final class RoundedNumbers {
  private RoundedNumbers() {}

  /** Whether that is all by which the stored value differs from the one that was sent. */
  static boolean explain(GroupSpec group, Fields stored, Fields sent) {
    return group.fields().stream()
        .allMatch(field -> {
          Object exact = sent.get(field.id());
          Object held = stored.get(field.id());
          return exact == Fields.Marker.KEEP
              || Objects.deepEquals(exact, held)
              || (held != null && held.equals(rounded(exact, field)));
        });
  }

  private static @Nullable Object rounded(@Nullable Object value, FieldSpec field) {
    try {
      return field.type() == FieldType.JSON && value instanceof String json
          ? ValueReader.read(Json.readTree(json.getBytes(UTF_8)), field)
          : null;
    } catch (InvalidInputException tooLong) {
      return null;
    }
  }
}
