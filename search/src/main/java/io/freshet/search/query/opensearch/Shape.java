package io.freshet.search.query.opensearch;

import io.freshet.model.config.FieldType;
import io.freshet.search.query.request.Input;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * How OpenSearch shows one aggregation.
 *
 * @param kind its name in OpenSearch, such as {@code terms}
 * @param type of its field; null if it has none
 * @param labels for each range or filter, the properties that name its bucket
 * @param isKeyed whether its buckets are an object, by their keys
 */
record Shape(
    String name,
    String kind,
    Input settings,
    @Nullable FieldType type,
    Dates dates,
    List<ObjectNode> labels,
    boolean isKeyed,
    List<Shape> inner,
    Optional<Input> meta) {

  /** Whether it is a {@code value_count} of {@code _id}, which is asked for as one bucket. */
  boolean countsItems() {
    return kind.equals("value_count") && type == null;
  }

  /** What clients with types ask to have before its name. */
  String typedName() {
    String prefix =
        !kind.equals("terms")
            ? kind
            : type == FieldType.KEYWORD ? "sterms" : type == FieldType.DOUBLE ? "dterms" : "lterms";
    return prefix + "#" + name;
  }
}
