package io.freshet.cli.files;

import io.freshet.model.config.FieldType;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A column that a reader wants.
 *
 * @param header what the file calls it; empty if the file is known to lack it
 * @param type null for a version
 */
public record Column(String name, String header, @Nullable FieldType type, boolean required) {
  /** The name of the column of item ids. */
  public static final String ID = "id";

  private static final Pattern DECORATION = Pattern.compile("[^\\p{L}\\p{N}]");

  public static Column id(FileOptions options) {
    return new Column(ID, options.columns.getOrDefault(ID, ID), FieldType.TEXT, true);
  }

  public static Column field(String name, FieldType type, FileOptions options) {
    return new Column(name, options.columns.getOrDefault(name, name), type, false);
  }

  public static Column version(String header) {
    return new Column(header, header, null, true);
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
