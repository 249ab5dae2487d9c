package io.freshet.cli.files;

import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * Tells the lists in CSV's keyword cells from keywords that have brackets. An export encloses every
 * cell of a column of lists, so a column's other cells say what {@code [2024]} is.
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

  /** Such as PostgreSQL's {@code {a,b}} and Spark's {@code [a, b]}. */
  private static final Pattern ENCLOSED = Pattern.compile("\\[[^\\[\\]]*+]|\\{[^{}]*+}");

  private final @Nullable String separator;
  private final boolean commasSeparate;
  private final Map<String, Evidence<Holds>> columns = new HashMap<>();
  private boolean sampling = true;

  WrittenLists(@Nullable String separator) {
    this.separator = separator;
    commasSeparate = separator != null && separator.contains(",");
  }

  /** The list that a cell spells out; null if the cell is plain text. */
  @Nullable JsonNode read(String text, String column) {
    if ("".equals(separator) && !text.startsWith("[\"") && !text.equals("[]")) {
      return null;
    }
    Evidence<Holds> evidence = evidenceOf(column);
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
    throw new AmbiguityException(
        Names.quote(text)
            + (list == null
                ? " looks like a list, but is not JSON. Export lists as JSON, or"
                : " may be a list of one. Say that it is with --list-separator ',', or")
            + (separator == null
                ? " say that it is one keyword with --list-separator ''"
                : " import JSON Lines, since --list-separator speaks for all columns"));
  }

  void endSample() {
    sampling = false;
    columns.values().forEach(Evidence::endSample);
  }

  private Evidence<Holds> evidenceOf(String column) {
    Evidence<Holds> evidence = columns.computeIfAbsent(column, _ -> new Evidence<>());
    if (!sampling) {
      evidence.endSample();
    }
    return evidence;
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
