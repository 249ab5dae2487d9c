package io.freshet.cli.files;

import io.freshet.model.config.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a file's cells stand for "no value". Among numbers and dates every usual mark
 * does. Among words, a mark such as NULL or NA could be a word too.
 */
final class NullMarks {
  /** The mark of PostgreSQL, MySQL and Hive, which is nobody's word. */
  static final String ESCAPED = "\\N";

  private static final int MAX_CHARS = 4;
  private static final Set<String> USUAL =
      Set.of("", "null", "\\n", "na", "n/a", "#n/a", "<na>", "none", "nan", "nat");

  private final @Nullable List<String> told;

  /** The marks that the file has among its numbers and dates, the empty one included. */
  private final Set<String> shown = new HashSet<>();

  NullMarks(@Nullable List<String> told) {
    this.told = told;
  }

  static boolean isUsual(String text) {
    return text.length() <= MAX_CHARS && USUAL.contains(text.toLowerCase(Locale.ROOT));
  }

  /** For a CSV cell of a column that holds no words. */
  boolean isMarkAmongValues(String cell) {
    if (isUsual(cell)) {
      shown.add(cell);
      return true;
    }
    return told != null && told.contains(cell);
  }

  /** For a CSV cell of ids, text or keywords. */
  boolean isMarkAmongWords(String cell) {
    if (told != null) {
      return told.contains(cell);
    }
    if (cell.equals(ESCAPED)) {
      return true;
    }
    if (shown.contains(cell) || (shown.isEmpty() && (cell.equals("NULL") || cell.equals("null")))) {
      throw new AmbiguityException(
          Names.quote(cell)
              + " could be a word or stand for no value; say --null "
              + Names.quote(cell)
              + " if it stands for no value, or --null '' if only empty cells do");
    }
    return false;
  }
}
