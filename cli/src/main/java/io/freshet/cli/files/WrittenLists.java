package io.freshet.cli.files;

import com.google.common.base.Splitter;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * Tells the lists in one column of CSV keywords from keywords that have brackets. An export
 * encloses every cell of a column of lists, so its other cells say what {@code [2024]} is.
 */
final class WrittenLists {
  private enum Holds {
    LISTS,
    KEYWORDS
  }

  /** Python writes a list with single quotes. */
  private static final ObjectReader JSON =
      Json.MAPPER.reader().with(JsonReadFeature.ALLOW_SINGLE_QUOTES);

  private static final Pattern OF_QUOTED = Pattern.compile("\\[\\s*+(?:\"|'[^']*+')");

  /** Quoted words and gaps, also as NumPy and Python write them, which is not JSON. */
  private static final Pattern WORDS =
      Pattern.compile(
          "\\[(?=[^'\"]*+['\"])(?:[\\s,]*+(?:'[^']*+'|\"[^\"]*+\"|None|null|nan))++[\\s,]*+]");

  /** Such as PostgreSQL's {@code {a,b}} and Spark's {@code [a, b]}. */
  private static final Pattern ENCLOSED = Pattern.compile("\\[[^\\[\\]]*+]|\\{[^{}]*+}");

  final @Nullable Splitter splitter;
  private final String column;
  private final @Nullable String separator;
  private final boolean commasSeparate;

  /** A separator for all columns may be meant for another. One for this column settles doubts. */
  private final boolean separatorIsOwn;

  private final Evidence<Holds> evidence = new Evidence<>();

  WrittenLists(String column, FileOptions options) {
    this.column = column;
    separatorIsOwn = options.listSeparatorsByField.containsKey(column);
    separator = separatorIsOwn ? options.listSeparatorsByField.get(column) : options.listSeparator;
    commasSeparate = separator != null && separator.contains(",");
    splitter =
        separator == null || separator.isEmpty()
            ? null
            : Splitter.on(separator).trimResults().omitEmptyStrings();
  }

  /** The list that a cell spells out; null if the cell is plain text. */
  @Nullable JsonNode read(String text) {
    if ("".equals(separator) && !text.startsWith("[\"") && !text.equals("[]")) {
      return null;
    }
    JsonNode list = parse(text);
    if (list != null && list.path(0).isString()) {
      // Such a list may stand beside single keywords, and says nothing about unquoted ones.
      return list;
    }
    if (list != null && list.size() != 1) {
      evidence.show(Holds.LISTS);
      return list;
    }
    if (list == null && !ENCLOSED.matcher(text).matches()) {
      evidence.show(Holds.KEYWORDS);
      return null;
    }
    Holds settled = evidence.settleDoubt();
    if (settled == Holds.KEYWORDS && mayBeKeyword(text)) {
      return null;
    }
    if (list != null && (settled == Holds.LISTS || commasSeparate)) {
      return list;
    }
    if (separatorIsOwn && mayBeKeyword(text)) {
      return null;
    }
    String kept = separator != null && mayBeKeyword(text) ? separator : "";
    throw new AmbiguityException(
        Names.quote(text)
            + (list == null
                ? " looks like a list, but is not JSON. Export lists as JSON, or"
                : " may be a list of one. Say that it is with --list-separator '"
                    + column
                    + "=,', or")
            + " say that it is one keyword by adding --list-separator '%s=%s'"
                .formatted(column, kept));
  }

  /**
   * The same for a string in a format that has lists of its own. Only a list of quoted words is in
   * doubt there: as one keyword it would match no {@code hide_when}. Where commas separate, no list
   * is cut with its brackets on.
   */
  @Nullable JsonNode readString(String text) {
    if ("".equals(separator) || (separatorIsOwn && !commasSeparate)) {
      return null;
    }
    if (commasSeparate) {
      boolean enclosed = ENCLOSED.matcher(text).matches();
      if ((enclosed && text.contains(",")) || isJson(text) || spellsQuotedWords(text)) {
        return read(text);
      }
      if (!enclosed) {
        evidence.show(Holds.KEYWORDS);
      }
      return null;
    }
    if (!spellsQuotedWords(text)) {
      return null;
    }
    throw new AmbiguityException(
        ("%s is a string that spells a list. Say that it is a list with --list-separator '%s=,',"
                + " or that it is one keyword with --list-separator '%s=%s'")
            .formatted(Names.quote(text), column, column, separator == null ? "" : separator));
  }

  private static boolean spellsQuotedWords(String text) {
    return WORDS.matcher(text).matches() || (OF_QUOTED.matcher(text).lookingAt() && isJson(text));
  }

  private static boolean isJson(String text) {
    try {
      return text.startsWith("[") && JSON.readTree(text).isArray();
    } catch (JacksonException notAList) {
      return false;
    }
  }

  void endSample() {
    evidence.endSample();
  }

  /** Braces and commas are seldom a keyword's, unless the user has said how lists are written. */
  private boolean mayBeKeyword(String text) {
    return separator == null
        ? text.startsWith("[") && !text.contains(",")
        : !(commasSeparate && text.contains(","));
  }

  private static @Nullable JsonNode parse(String text) {
    if (!text.startsWith("[") || !text.endsWith("]")) {
      return null;
    }
    try {
      return JSON.readTree(text);
    } catch (JacksonException e) {
      if (OF_QUOTED.matcher(text).lookingAt()) {
        throw Json.malformed(e);
      }
      return null;
    }
  }
}
