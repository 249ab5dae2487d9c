package io.freshet.sources.kafka.decode;

import io.freshet.model.Fields;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an update that are null, where Debezium also sends null for a large value that the
 * update left as it was.
 *
 * @param hasOldRow whether the event has a {@code before}, in which these fields are null too. That
 *     is the whole row unless the table's identity is an index that the update changed
 */
public record UnsureNulls(List<FieldSpec> fields, boolean hasOldRow) {
  public static final UnsureNulls NONE = new UnsureNulls(List.of(), false);

  /**
   * A field whose null cannot be trusted. One that was null before is null either way.
   *
   * @param last the group's newest value, if it has any
   * @param current whether no event came between that value and this one
   */
  public Optional<FieldSpec> doubt(@Nullable Fields last, boolean current) {
    if (hasOldRow && !current) {
      return Optional.empty();
    }
    return fields.stream()
        .filter(field -> {
          Object value = last == null ? null : last.get(field.id());
          // Without a schema, only an array that is stored shows that a json field's column is one.
          return field.type() == FieldType.JSON
              ? value instanceof String json && json.startsWith("[")
              : value != null || !current;
        })
        .findFirst();
  }
}
