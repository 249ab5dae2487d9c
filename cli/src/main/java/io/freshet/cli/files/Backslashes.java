package io.freshet.cli.files;

import io.freshet.cli.files.FileOptions.Escapes;
import io.freshet.model.config.Names;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the backslashes in one CSV file's cells, which may be text or begin escapes. */
final class Backslashes {
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(x\\p{XDigit}{2}|.?)");

  /** What PostgreSQL and MySQL write after a backslash. A cell ends early at an escaped tab. */
  private static final Pattern WRITTEN = Pattern.compile("[\\\\\"tnrbfv0,;|]?");

  private final @Nullable Escapes told;

  /** Whether the file looks like one that a database wrote in its own text format. */
  private boolean suspect;

  /** Whether some backslash is one that no database would have written. */
  private boolean plain;

  Backslashes(@Nullable Escapes told, boolean tabSeparated) {
    this.told = told;
    suspect = tabSeparated;
  }

  String read(String cell) {
    if (cell.indexOf('\\') < 0 || (told != null && told != Escapes.ALL)) {
      return cell;
    }
    if (cell.equals(NullMarks.ESCAPED)) {
      suspect = true;
      return cell;
    }
    Matcher escapes = ESCAPE.matcher(cell);
    if (told == Escapes.ALL) {
      return escapes.replaceAll(escape -> Matcher.quoteReplacement(meaning(escape.group(1))));
    }
    plain = plain || !escapes.results().allMatch(one -> WRITTEN.matcher(one.group(1)).matches());
    if (suspect && !plain) {
      throw new AmbiguityException(
          "the backslash in "
              + Names.quote(cell)
              + " could be text or begin an escape; say which with "
              + FileOptions.ESCAPES_ADVICE
              + ", or --escapes none");
    }
    return cell;
  }

  private static String meaning(String escaped) {
    return switch (escaped) {
      case "" -> "\\";
      case "t" -> "\t";
      case "n" -> "\n";
      case "r" -> "\r";
      case "b" -> "\b";
      case "f" -> "\f";
      case "v" -> "\u000b";
      case "0" -> "\0";
      default ->
          escaped.length() == 3
              ? Character.toString(Integer.parseInt(escaped.substring(1), 16))
              : escaped;
    };
  }
}
