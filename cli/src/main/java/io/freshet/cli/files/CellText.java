package io.freshet.cli.files;

import io.freshet.model.config.FieldType;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** Takes off a CSV cell what the exporting program added: escapes, marks and respelled ids. */
final class CellText {
  private final FileOptions options;
  private final Backslashes backslashes;
  private final NullMarks marks;
  private final Map<String, WrittenIds> ids = new HashMap<>();
  private boolean sampling = true;

  CellText(Table table, FileOptions options) {
    this.options = options;
    backslashes = new Backslashes(options.escapes, table.isTabSeparated());
    marks = new NullMarks(options.nullMarks);
  }

  /** Takes and gives null for a cell without a value. */
  @Nullable JsonNode read(@Nullable JsonNode cell, Column column) {
    String written = cell == null ? "" : cell.stringValue();
    String text = backslashes.read(written);
    boolean amongWords = column.type() == FieldType.TEXT || column.type() == FieldType.KEYWORD;
    if (amongWords
        ? (written.isEmpty() || marks.isMarkAmongWords(written))
        : marks.isMarkAmongValues(written)) {
      return null;
    }
    if (column.holdsIds()) {
      text = ids.computeIfAbsent(column.name(), _ -> newIds()).read(text);
    }
    return text.equals(written) ? cell : StringNode.valueOf(text);
  }

  void endSample() {
    sampling = false;
    ids.values().forEach(WrittenIds::endSample);
  }

  private WrittenIds newIds() {
    WrittenIds made = new WrittenIds(options.ids);
    if (!sampling) {
      made.endSample();
    }
    return made;
  }
}
