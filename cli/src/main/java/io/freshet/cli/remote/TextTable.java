package io.freshet.cli.remote;

import com.google.common.base.CharMatcher;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Aligned columns for a terminal, one row for each element of a JSON array. */
public final class TextTable {
  private static final int MAX_CELL_CHARS = 100;

  private final Map<String, Function<JsonNode, String>> columns = new LinkedHashMap<>();

  /** Users' text without control characters, which could drive the terminal. */
  public static String printable(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }

  /** A JSON value as a cell: a scalar as it is, the elements of an array between commas. */
  public static String text(JsonNode value) {
    if (value.isMissingNode() || value.isNull()) {
      return "-";
    }
    if (value.isArray()) {
      return value.valueStream().map(TextTable::text).collect(Collectors.joining(","));
    }
    return value.isObject()
        ? value
            .propertyStream()
            .map(entry -> entry.getKey() + "=" + text(entry.getValue()))
            .collect(Collectors.joining(" "))
        : value.asString();
  }

  /** Adds a column for each of these properties. */
  public TextTable properties(String... names) {
    for (String name : names) {
      column(name.replace('_', ' '), row -> text(row.path(name)));
    }
    return this;
  }

  public TextTable column(String title, Function<JsonNode, String> cell) {
    columns.put(title.toUpperCase(Locale.ROOT), cell);
    return this;
  }

  public void print(Iterable<? extends JsonNode> rows, PrintWriter out) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(List.copyOf(columns.keySet()));
    for (JsonNode row : rows) {
      lines.add(columns.values().stream().map(cell -> printable(cell.apply(row))).toList());
    }
    StringBuilder format = new StringBuilder();
    for (int column = 0; column < columns.size() - 1; column++) {
      int index = column;
      int width =
          Math.min(
              MAX_CELL_CHARS,
              lines.stream().mapToInt(line -> line.get(index).length()).max().orElseThrow());
      format.append("%-").append(width).append('.').append(width).append("s  ");
    }
    lines.forEach(line -> out.println((format + "%s").formatted(line.toArray())));
  }
}
