package io.freshet.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how a file is written, for where the file itself does not. */
public final class FileOptions {
  /** Wider than a field's name, so that a wrong name is refused and not taken for a separator. */
  private static final Pattern FOR_FIELD =
      Pattern.compile("(?s)([^=\\p{L}\\p{N}_]*+[\\p{L}\\p{N}_][^=]*+)=(.*)");

  enum Format {
    CSV,
    JSONL,
    PARQUET
  }

  enum Decimal {
    POINT,
    COMMA
  }

  enum DateOrder {
    DMY,
    MDY
  }

  enum DateDigits {
    CALENDAR,
    EPOCH
  }

  enum Quotes {
    CSV,
    NONE
  }

  enum Ids {
    PLAIN,
    TEXT
  }

  enum Escapes {
    NONE,
    QUOTES,
    ALL
  }

  static final String ESCAPES_ADVICE =
      "--escapes all (as PostgreSQL and MySQL write text), --escapes quotes (as Spark does)";

  @Option(
      names = "--format",
      order = 50,
      paramLabel = "FORMAT",
      description = "csv, jsonl or parquet (default: by the file's name, else csv).")
  @Nullable Format format;

  @Option(
      names = "--column",
      order = 51,
      paramLabel = "FIELD=COLUMN",
      description =
          "Takes a field, or the id, from a column of another name; FIELD= takes it from none.")
  Map<String, String> columns = new LinkedHashMap<>();

  @Option(
      names = "--encoding",
      order = 52,
      paramLabel = "CHARSET",
      description = "Of a file without a byte-order mark (default: UTF-8).")
  Charset encoding = UTF_8;

  @Option(
      names = "--decimal",
      order = 53,
      paramLabel = "MARK",
      description = "point or comma: says what 1.234 and 1,234 mean.")
  @Nullable Decimal decimal;

  @Option(
      names = "--date-order",
      order = 54,
      paramLabel = "ORDER",
      description = "dmy or mdy: says what 01/02/2026 means.")
  @Nullable DateOrder dateOrder;

  @Option(
      names = "--time-zone",
      order = 55,
      paramLabel = "ZONE",
      description =
          "Of times that name none, such as Europe/Paris (default: the field's time_zone, else UTC).")
  @Nullable ZoneId timeZone;

  /** Of the fields that have none of their own. */
  @Nullable String listSeparator;

  final Map<String, String> listSeparatorsByField = new LinkedHashMap<>();

  @Option(
      names = "--list-separator",
      order = 56,
      paramLabel = "[FIELD=]TEXT",
      description = "Splits keyword cells into lists. A JSON array needs none.")
  void listSeparators(List<String> all) {
    for (String given : all) {
      Matcher named = FOR_FIELD.matcher(given);
      if (named.matches()) {
        listSeparatorsByField.put(named.group(1), named.group(2));
      } else {
        listSeparator = given;
      }
    }
  }

  @Option(
      names = "--date-digits",
      order = 57,
      paramLabel = "KIND",
      description = "calendar or epoch: says whether 2026031510 is a date and hour, or seconds.")
  @Nullable DateDigits dateDigits;

  @Option(
      names = "--quotes",
      order = 58,
      paramLabel = "RULE",
      description = "csv or none: says whether a quote encloses a cell, or is part of its text.")
  @Nullable Quotes quotes;

  @Option(
      names = "--ids",
      order = 59,
      paramLabel = "FORM",
      description = "plain or text: says whether the id 101.0 or '101 means 101, or is spelled so.")
  @Nullable Ids ids;

  @Option(
      names = "--null",
      order = 60,
      paramLabel = "TEXT",
      description = "A cell that stands for no value, such as NULL; '' if only empty cells do.")
  @Nullable List<String> nullMarks;

  @Option(
      names = "--escapes",
      order = 61,
      paramLabel = "RULE",
      description = "all, quotes or none: says what a backslash escapes.")
  @Nullable Escapes escapes;

  /** Every setting, so that a job read one way is never resumed in another. */
  @Override
  public String toString() {
    return Arrays.asList(
            format,
            columns,
            encoding,
            decimal,
            dateOrder,
            timeZone,
            listSeparator,
            dateDigits,
            quotes,
            ids,
            nullMarks,
            escapes)
        + (listSeparatorsByField.isEmpty() ? "" : listSeparatorsByField.toString());
  }
}
