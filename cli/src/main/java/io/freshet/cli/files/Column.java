package io.freshet.cli.files;

import io.freshet.model.config.FieldType;
import io.freshet.model.config.LocalTimes;
import io.freshet.model.json.Json;
import io.freshet.sources.values.Takedowns;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A column that a reader wants.
 *
 * @param header what the file calls it; empty if the file is known to lack it
 * @param type null for a version
 * @param hiding its keywords under {@code hide_when}
 * @param canHide whether an item may be revealed if it is emptied
 * @param holdsIds whether its values must equal those of other writers, as ids and links must
 */
public record Column(
    String name,
    String header,
    @Nullable FieldType type,
    boolean required,
    List<String> hiding,
    boolean canHide,
    boolean holdsIds,
    LocalTimes localTimes) {
  /** The name of the column of item ids. */
  public static final String ID = "id";

  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern DECORATION = Pattern.compile("[^\\p{L}\\p{N}]");

  public static Column id(FileOptions options) {
    return new Column(
        ID,
        options.columns.getOrDefault(ID, ID),
        FieldType.TEXT,
        true,
        List.of(),
        false,
        true,
        LocalTimes.IN_UTC);
  }

  public static Column field(String name, FieldType type, FileOptions options) {
    return new Column(
        name,
        options.columns.getOrDefault(name, name),
        type,
        false,
        List.of(),
        false,
        false,
        LocalTimes.IN_UTC);
  }

  public static Column version(String header) {
    return new Column(header, header, null, true, List.of(), false, false, LocalTimes.IN_UTC);
  }

  /** The column of a field that can hide an item, by these keywords or otherwise. */
  public Column hidingAt(List<String> keywords) {
    boolean hasCodes =
        type == FieldType.KEYWORD && keywords.stream().anyMatch(DIGITS.asMatchPredicate());
    return new Column(
        name, header, type, required, keywords, true, holdsIds || hasCodes, localTimes);
  }

  /** The column of a field that names the parent of a linked group. */
  public Column asLink() {
    return new Column(name, header, type, required, hiding, canHide, true, localTimes);
  }

  /** The column of a timestamp field that reads times without a zone in this way. */
  public Column reading(LocalTimes times) {
    return new Column(name, header, type, required, hiding, canHide, holdsIds, times);
  }

  /** A file does not say how its source compared text, so a takedown counts in any spelling. */
  @Nullable JsonNode withTakedownsSpelled(@Nullable JsonNode cell) {
    return cell == null || type != FieldType.KEYWORD || hiding.isEmpty()
        ? cell
        : Json.MAPPER.valueToTree(
            new Takedowns(hiding).spellLoosely(Json.MAPPER.treeToValue(cell, Object.class)));
  }

  /** Whether a header names this column, whatever its case, spaces and punctuation. */
  boolean isCalled(String other) {
    return !header.isEmpty() && fold(header).equals(fold(other));
  }

  /** Matches what {@link #isCalled} accepts, and turns other text down at its first letter. */
  Pattern anySpelling() {
    String gap = DECORATION.pattern() + "*+";
    return Pattern.compile(
        fold(header)
            .codePoints()
            .mapToObj(Character::toString)
            .collect(Collectors.joining(gap, gap, gap)),
        Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);
  }

  static String fold(String header) {
    return DECORATION.matcher(header).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
