package io.freshet.search.query.opensearch;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.freshet.model.config.Names;
import io.freshet.search.query.request.Input;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** Reads and writes times in the formats and the zone that a clause names, with date arithmetic. */
final class Dates {
  private static final String USUAL_FORMATS = "strict_date_optional_time||epoch_millis";
  private static final String MILLIS = "epoch_millis";
  private static final String SECONDS = "epoch_second";
  private static final long FIRST = Instant.parse("0000-01-01T00:00:00Z").toEpochMilli();
  private static final long LAST = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();
  private static final int MOST_CHARS = 128;

  private static final Pattern EPOCH = Pattern.compile("-?\\d{1,18}(\\.\\d{1,9})?([eE]\\d{1,2})?");
  private static final Pattern STEP = Pattern.compile("(?:([+-])(\\d{0,9})|/)([yMwdhHms])");
  private static final Pattern SPAN = Pattern.compile("([+-]?\\d{1,9}) *(ms|s|m|h|d)");

  private static final DateTimeFormatter FULL = pattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX");
  private static final DateTimeFormatter OPTIONAL_TIME =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR, 4)
          .appendPattern("[-MM[-dd]]['T'[HH[:mm[:ss")
          .optionalStart()
          .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
          .appendPattern("]]][XXX][XX][X]]]")
          .toFormatter(Locale.ROOT);

  /** OpenSearch's names for patterns. Each may also start with {@code strict_}. */
  private static final Map<String, String> NAMED =
      Map.of(
          "date", "uuuu-MM-dd",
          "year_month_day", "uuuu-MM-dd",
          "year_month", "uuuu-MM",
          "year", "uuuu",
          "basic_date", "uuuuMMdd",
          "date_time", "uuuu-MM-dd'T'HH:mm:ss.SSSXXX",
          "date_time_no_millis", "uuuu-MM-dd'T'HH:mm:ssXXX",
          "date_hour", "uuuu-MM-dd'T'HH",
          "date_hour_minute", "uuuu-MM-dd'T'HH:mm",
          "date_hour_minute_second", "uuuu-MM-dd'T'HH:mm:ss");

  /**
   * @param pattern null for a count since 1970
   */
  private record Format(String name, @Nullable DateTimeFormatter pattern) {}

  private final List<Format> formats;
  private final ZoneId zone;
  private final long nowMillis;

  /**
   * @param settings may have {@code format} and {@code time_zone}
   */
  Dates(Input settings, long nowMillis) {
    this.nowMillis = nowMillis;
    zone = settings.optional("time_zone").map(Input::zone).orElse(ZoneOffset.UTC);
    String names = settings.optional("format").map(at -> at.text(MOST_CHARS)).orElse(USUAL_FORMATS);
    formats = Splitter.on("||").splitToStream(names).map(name -> format(name, settings)).toList();
  }

  static Dates usual(long nowMillis) {
    return new Dates(new Input(Nodes.object(), ""), nowMillis);
  }

  ZoneId zone() {
    return zone;
  }

  private static DateTimeFormatter pattern(String pattern) {
    // Weeks are those of ISO 8601, which Britain has.
    boolean countsWeeks =
        CharMatcher.anyOf("YwWec").matchesAnyOf(pattern.replaceAll("'[^']*'", ""));
    return DateTimeFormatter.ofPattern(pattern, countsWeeks ? Locale.UK : Locale.ENGLISH);
  }

  private static Format format(String name, Input at) {
    String plain = name.replaceFirst("^strict_", "");
    if (name.equals(MILLIS) || name.equals(SECONDS)) {
      return new Format(name, null);
    }
    try {
      return new Format(
          name,
          plain.equals("date_optional_time")
              ? OPTIONAL_TIME
              : pattern(NAMED.getOrDefault(plain, name)));
    } catch (IllegalArgumentException _) {
      throw at.refuse("Freshet does not support the format " + Names.quote(name));
    }
  }

  /** In the first format. */
  String write(long millis) {
    Format first = formats.getFirst();
    DateTimeFormatter pattern = first.pattern;
    if (pattern == null) {
      return BigDecimal.valueOf(millis, first.name.equals(SECONDS) ? 3 : 0)
          .stripTrailingZeros()
          .toPlainString();
    }
    return (pattern.equals(OPTIONAL_TIME) ? FULL : pattern)
        .format(Instant.ofEpochMilli(millis).atZone(zone));
  }

  /** A time for Freshet's own API, which ends with the years 0 and 9999. */
  static JsonNode toJson(long millis, int micros) {
    return StringNode.valueOf(
        Instant.ofEpochMilli(Math.clamp(millis, FIRST, LAST))
            .plus(micros, ChronoUnit.MICROS)
            .toString());
  }

  /** A span such as {@code 90m} or {@code -6h}. */
  static long span(Input given) {
    Matcher span = SPAN.matcher(Literals.text(given));
    if (!span.matches()) {
      throw given.refuse("expected a span such as 90m (units: ms, s, m, h, d)");
    }
    ChronoUnit unit = span.group(2).equals("ms") ? ChronoUnit.MILLIS : unitOf(span.group(2));
    return Long.parseLong(span.group(1)) * unit.getDuration().toMillis();
  }

  /**
   * @param roundsUp whether a day, or a rounded time, stands for its last millisecond
   */
  long millis(Input given, boolean roundsUp) {
    String text = Literals.textAt(Literals.text(given), given).text(MOST_CHARS);
    int bars = text.indexOf("||");
    try {
      if (text.startsWith("now")) {
        return calculate(nowMillis, text.substring("now".length()), roundsUp);
      }
      return bars < 0
          ? read(text, roundsUp)
          : calculate(read(text.substring(0, bars), false), text.substring(bars + 2), roundsUp);
    } catch (DateTimeException | ArithmeticException _) {
      throw given.refuse(
          "expected a time in the format %s, or one such as now-7d/d, but found %s"
              .formatted(
                  String.join("||", Lists.transform(formats, Format::name)), Names.quote(text)));
    }
  }

  /** Here a number is always milliseconds, whatever the format. */
  long millisOrNumber(Input given) {
    return given.json().isNumber() ? Literals.decimal(given).longValue() : millis(given, false);
  }

  private long read(String text, boolean roundsUp) {
    for (Format format : formats) {
      DateTimeFormatter pattern = format.pattern;
      if (pattern != null) {
        ParsePosition end = new ParsePosition(0);
        TemporalAccessor parts = pattern.parseUnresolved(text, end);
        if (parts != null && end.getIndex() == text.length()) {
          return millisOf(parts, roundsUp);
        }
      } else if (EPOCH.matcher(text).matches()) {
        boolean isSeconds = format.name.equals(SECONDS);
        BigDecimal millis = new BigDecimal(text).movePointRight(isSeconds ? 3 : 0);
        return millis.setScale(0, RoundingMode.FLOOR).longValueExact()
            + (roundsUp && isSeconds && !text.contains(".") ? 999 : 0);
      }
    }
    throw new DateTimeException("no format fits");
  }

  /** A missing month or day is the first one, also when rounding up. */
  private long millisOf(TemporalAccessor parts, boolean roundsUp) {
    Map<ChronoField, Integer> values = new EnumMap<>(ChronoField.class);
    for (ChronoField field : ChronoField.values()) {
      if (parts.isSupported(field)) {
        values.put(field, Math.toIntExact(parts.getLong(field)));
      }
    }
    int up = roundsUp ? 1 : 0;
    LocalDateTime local =
        LocalDateTime.of(
            take(values, ChronoField.YEAR, take(values, ChronoField.YEAR_OF_ERA, 1970)),
            take(values, ChronoField.MONTH_OF_YEAR, 1),
            take(values, ChronoField.DAY_OF_MONTH, 1),
            take(values, ChronoField.HOUR_OF_DAY, 23 * up),
            take(values, ChronoField.MINUTE_OF_HOUR, 59 * up),
            take(values, ChronoField.SECOND_OF_MINUTE, 59 * up),
            take(values, ChronoField.NANO_OF_SECOND, 999_999_999 * up));
    values.keySet().removeAll(List.of(ChronoField.OFFSET_SECONDS, ChronoField.DAY_OF_WEEK));
    if (!values.isEmpty()) {
      throw new DateTimeException("the format has parts that are not read");
    }
    return local
        .atZone(requireNonNullElse(parts.query(TemporalQueries.zone()), zone))
        .toInstant()
        .toEpochMilli();
  }

  private static int take(Map<ChronoField, Integer> values, ChronoField field, int usual) {
    return requireNonNullElse(values.remove(field), usual);
  }

  private long calculate(long from, String steps, boolean roundsUp) {
    ZonedDateTime time = Instant.ofEpochMilli(from).atZone(zone);
    Matcher step = STEP.matcher(steps);
    for (int at = 0; at < steps.length(); at = step.end()) {
      if (!step.region(at, steps.length()).lookingAt()) {
        throw new DateTimeException("no step of date arithmetic");
      }
      ChronoUnit unit = unitOf(step.group(3));
      if (step.group(1) != null) {
        time =
            time.plus(
                Long.parseLong(step.group(1) + (step.group(2).isEmpty() ? "1" : step.group(2))),
                unit);
      } else {
        time = startOf(unit, time);
        time = roundsUp ? time.plus(1, unit).minus(1, ChronoUnit.MILLIS) : time;
      }
    }
    return time.toInstant().toEpochMilli();
  }

  private static ZonedDateTime startOf(ChronoUnit unit, ZonedDateTime time) {
    return switch (unit) {
      case YEARS -> time.withDayOfYear(1).with(LocalTime.MIN);
      case MONTHS -> time.withDayOfMonth(1).with(LocalTime.MIN);
      case WEEKS -> time.with(DayOfWeek.MONDAY).with(LocalTime.MIN);
      default -> time.truncatedTo(unit);
    };
  }

  private static ChronoUnit unitOf(String letter) {
    return switch (letter) {
      case "y" -> ChronoUnit.YEARS;
      case "M" -> ChronoUnit.MONTHS;
      case "w" -> ChronoUnit.WEEKS;
      case "d" -> ChronoUnit.DAYS;
      case "h", "H" -> ChronoUnit.HOURS;
      case "m" -> ChronoUnit.MINUTES;
      default -> ChronoUnit.SECONDS;
    };
  }
}
