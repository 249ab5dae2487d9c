package io.freshet.sources.capture;

import io.freshet.model.config.FieldType;
import io.freshet.sources.support.JsonMapping;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * The columns that a source reads. What concerns only other columns does not concern the source.
 *
 * @param id the one with the item's id; null if no column holds just that
 * @param spelled those whose text counts, as for the id and for keywords
 * @param hasOneRowAnId false for a child table
 */
public record UsedColumns(
    @Nullable String id, Set<String> all, Set<String> spelled, boolean hasOneRowAnId) {

  public static UsedColumns of(JsonMapping mapping, boolean hasOneRowAnId) {
    Set<String> all = new TreeSet<>();
    Set<String> spelled = new TreeSet<>();
    mapping
        .places()
        .forEach((field, place) -> {
          String column = columnAt(mapping.container().pointer().append(place.pointer()));
          if (column != null) {
            all.add(column);
            if (field.type() == FieldType.KEYWORD || field.type() == FieldType.TEXT) {
              spelled.add(column);
            }
          }
        });
    Stream.of(mapping.id(), mapping.version(), mapping.life(), mapping.deleted(), mapping.create())
        .flatMap(path -> Stream.ofNullable(path == null ? null : columnAt(path.pointer())))
        .forEach(all::add);
    JsonPointer ofId = mapping.id().pointer();
    String id = columnAt(ofId);
    if (id == null || !ofId.tail().tail().matches()) {
      return new UsedColumns(null, all, spelled, hasOneRowAnId);
    }
    spelled.add(id);
    return new UsedColumns(id, all, spelled, hasOneRowAnId);
  }

  private static @Nullable String columnAt(JsonPointer inEnvelope) {
    return "after".equals(inEnvelope.getMatchingProperty())
        ? inEnvelope.tail().getMatchingProperty()
        : null;
  }
}
