package io.freshet.sources.values;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/** A source's value, with as much as the source says of its type. */
public sealed interface ColumnValue {
  ColumnValue NULL = new Document(NullNode.getInstance());

  /**
   * @param text as PostgreSQL prints such a value; times and intervals may also follow ISO 8601
   */
  record Scalar(ColumnType type, String text) implements ColumnValue {}

  /** An array or a set. */
  record Many(List<ColumnValue> items) implements ColumnValue {}

  /** A value that has only JSON's own types. */
  record Document(JsonNode json) implements ColumnValue {}
}
