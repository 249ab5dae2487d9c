package io.freshet.cli.files;

import com.google.common.base.Strings;
import io.freshet.cli.files.FileOptions.DateDigits;
import io.freshet.cli.files.FileOptions.DateOrder;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.LocalTimes;
import io.freshet.model.config.Names;
import io.freshet.model.json.ValueReader;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one file's dates and times, in their usual spellings. */
final class Times {
  private static final Pattern CLOCK =
      Pattern.compile(
          "(?i)(?:T|,? +(?:at )?)(?<hour>\\d\\d?):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?"
              + "[ \u202f]*(?<half>[AP]M)? *(?<zone>Z|UTC|GMT)? *(?<offset>[+-]\\d\\d(?::?\\d\\d)?)?$");
  private static final Pattern YEAR_FIRST = Pattern.compile("(\\d{4})([-/.])(\\d\\d?)\\2(\\d\\d?)");
  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d\\d?)([-/.]) ?(\\d\\d?)\\2 ?(\\d{4}|\\d\\d)");
  private static final Pattern DIGITS = Pattern.compile("\\d{8,14}");
  private static final Pattern ORNAMENTS =
      Pattern.compile(
          "(?i)^(mon|tue|wed|thu|fri|sat|sun)[a-z]*|(?<=\\d)(st|nd|rd|th)\\b|(?<=sep)t\\b");
  private static final DateTimeFormatter NAMED_MONTH =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[d MMMM ][d MMM ][MMMM d ][MMM d ]")
          .appendValueReduced(ChronoField.YEAR, 2, 4, 1969)
          .parseLenient()
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final DateTimeFormatter COMPACT =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("MMdd[HH[mm[ss]]]")
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** Two-digit years run from this one, as in POSIX. */
  private static final int FIRST_SHORT_YEAR = 1969;

  private final @Nullable DateOrder told;
  private final @Nullable DateDigits toldDigits;
  private final @Nullable ZoneId toldZone;

  /** By column. Any other is in UTC. */
  private final Map<String, LocalTimes> ofFields = new HashMap<>();

  private final Evidence<DateOrder> dottedOrder = new Evidence<>();
  private final Evidence<DateOrder> otherOrder = new Evidence<>();

  /** By column and length. */
  private final Map<String, DigitRuns> digitRuns = new HashMap<>();

  /**
   * Different runs of digits. Real counts since 1970 hardly ever look like dates, while a column of
   * dates may well hold a few typing errors and stand-ins.
   */
  private static final class DigitRuns {
    private static final int MAX_DATES = Table.SAMPLE_ROWS / 2;

    private final Set<String> dates = new HashSet<>();
    private final Set<String> others = new HashSet<>();

    /** Notes the digits, and says whether they are surely a count. */
    boolean isCount(String digits) {
      boolean date = isCompactDate(digits);
      if (date ? dates.size() < MAX_DATES : others.size() <= MAX_DATES) {
        (date ? dates : others).add(digits);
      }
      return others.size() > dates.size();
    }
  }

  Times(FileOptions options) {
    told = options.dateOrder;
    toldDigits = options.dateDigits;
    toldZone = options.timeZone;
  }

  void learn(Column column) {
    ofFields.put(column.name(), column.localTimes());
  }

  private Instant momentOf(LocalDateTime time, String column) {
    LocalTimes ofField = ofFields.getOrDefault(column, LocalTimes.IN_UTC);
    if (toldZone == null && ofField.needsZone()) {
      throw new AmbiguityException(
          "the time "
              + time
              + " names no zone, and decides when its item is served; name the zone, as in --time-zone Europe/Paris or --time-zone UTC");
    }
    return ValueReader.momentOf(
        time,
        toldZone == null ? ofField : new LocalTimes(toldZone, ofField.startsServing(), false),
        column);
  }

  Instant read(String text, String column) {
    try {
      if (DIGITS.matcher(text).matches()) {
        return fromDigits(text, column);
      }
      Matcher clock = CLOCK.matcher(text);
      if (!clock.find()) {
        return momentOf(date(text).atStartOfDay(), column);
      }
      LocalDateTime time = date(text.substring(0, clock.start())).atTime(time(clock));
      ZoneOffset offset = offset(clock);
      return offset == null ? momentOf(time, column) : time.toInstant(offset);
    } catch (DateTimeException e) {
      throw new InvalidInputException(
          "expected a date or a time such as 2026-03-01T09:30:00Z, but found " + Names.quote(text));
    }
  }

  void endSample() {
    dottedOrder.endSample();
    otherOrder.endSample();
  }

  /**
   * A date such as 20260301, perhaps with its hour, minute and second; or else seconds or
   * milliseconds since 1970, which their length tells apart.
   */
  private Instant fromDigits(String digits, String column) {
    int length = digits.length();
    if (length == 8 || length == 14 || toldDigits == DateDigits.CALENDAR) {
      return momentOf(LocalDateTime.parse(digits, COMPACT), column);
    }
    if (toldDigits == null
        && !digitRuns
            .computeIfAbsent(column + " " + length, _ -> new DigitRuns())
            .isCount(digits)) {
      throw new AmbiguityException(
          Names.quote(digits)
              + " can be a date with its time, or a count since 1970; say which with --date-digits calendar or --date-digits epoch");
    }
    long count = Long.parseLong(digits);
    return length <= 10 ? Instant.ofEpochSecond(count) : Instant.ofEpochMilli(count);
  }

  private static boolean isCompactDate(String digits) {
    if (digits.length() % 2 != 0
        || !(digits.startsWith("19") || digits.startsWith("20") || digits.startsWith("99991231"))) {
      return false;
    }
    try {
      COMPACT.parse(digits);
      return true;
    } catch (DateTimeException e) {
      return false;
    }
  }

  private LocalDate date(String text) {
    Matcher iso = YEAR_FIRST.matcher(text);
    if (iso.matches()) {
      return LocalDate.of(number(iso, 1), number(iso, 3), number(iso, 4));
    }
    Matcher local = YEAR_LAST.matcher(text);
    if (!local.matches()) {
      return LocalDate.parse(
          ORNAMENTS.matcher(text).replaceAll("").replaceAll("[-/., ]+", " ").strip(), NAMED_MONTH);
    }
    int year =
        local.group(4).length() == 4
            ? number(local, 4)
            : FIRST_SHORT_YEAR + Math.floorMod(number(local, 4) - FIRST_SHORT_YEAR, 100);
    return order(local) == DateOrder.DMY
        ? LocalDate.of(year, number(local, 3), number(local, 1))
        : LocalDate.of(year, number(local, 1), number(local, 3));
  }

  private DateOrder order(Matcher date) {
    if (told != null) {
      return told;
    }
    int first = number(date, 1);
    int second = number(date, 3);
    // With a short year, 26/03/01 could also begin with its year.
    if (date.group(4).length() == 4) {
      if (first == second || Math.min(first, second) > 12) {
        return DateOrder.DMY;
      }
      // With dots the day comes first, unless the file shows otherwise.
      boolean dotted = date.group(2).equals(".");
      Evidence<DateOrder> evidence = dotted ? dottedOrder : otherOrder;
      if (first > 12 || second > 12) {
        DateOrder only = first > 12 ? DateOrder.DMY : DateOrder.MDY;
        evidence.show(only);
        return dotted && evidence.settled() != only ? DateOrder.DMY : only;
      }
      DateOrder shown = evidence.settleDoubt();
      if (shown != null || (dotted && !evidence.hasSeen(DateOrder.MDY))) {
        return Objects.requireNonNullElse(shown, DateOrder.DMY);
      }
    }
    throw new AmbiguityException(
        "the date "
            + Names.quote(date.group())
            + " can be read in more than one order; say which with --date-order dmy or --date-order mdy");
  }

  private static LocalTime time(Matcher clock) {
    int hour = Integer.parseInt(clock.group("hour"));
    if (clock.group("half") != null) {
      hour =
          ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
              + (clock.group("half").equalsIgnoreCase("PM") ? 12 : 0);
    }
    return LocalTime.of(
        hour,
        Integer.parseInt(clock.group("minute")),
        Integer.parseInt(Objects.requireNonNullElse(clock.group("second"), "0")),
        Integer.parseInt(
            Strings.padEnd(Objects.requireNonNullElse(clock.group("fraction"), ""), 9, '0')));
  }

  private static @Nullable ZoneOffset offset(Matcher clock) {
    if (clock.group("offset") != null) {
      return ZoneOffset.of(clock.group("offset"));
    }
    return clock.group("zone") != null ? ZoneOffset.UTC : null;
  }

  private static int number(Matcher match, int group) {
    return Integer.parseInt(match.group(group));
  }
}
