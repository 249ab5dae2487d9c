package io.freshet.cli.files;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One row of a file.
 *
 * @param line its first line, counted from 1; in Parquet, its number
 * @param cells null where a cell is empty
 * @param problem why the row cannot be used, if it cannot
 */
public record Row(long line, @Nullable JsonNode[] cells, @Nullable String problem) {
  static Row bad(long line, String problem) {
    return new Row(line, new JsonNode[0], problem);
  }

  public @Nullable JsonNode cell(int column) {
    JsonNode cell = names(column) ? cells[column] : null;
    return cell == null || cell.isNull() ? null : cell;
  }

  /** Whether the row has the column at all, if only as JSON's null. */
  boolean names(int column) {
    return column >= 0 && column < cells.length && cells[column] != null;
  }
}
