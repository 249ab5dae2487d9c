package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldType;
import io.freshet.model.config.Names;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue;
import io.freshet.sources.values.ConversionTable;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * How a connector's {@code time.precision.mode} sends dates and times. Each spelling takes the text
 * that the databases print in UTC.
 */
record TimeSpellings(String mode) {
  private static final String DEBEZIUM = "io.debezium.time.";
  private static final String CONNECT = "org.apache.kafka.connect.data.";
  private static final Pattern MOMENT =
      Pattern.compile("(\\d+)-(\\d\\d)-(\\d\\d)(?: ([\\d:.]+))?(?:\\+00)?( BC)?");
  private static final int DIGITS_OF_MILLIS = 3;

  // What Debezium sends for PostgreSQL's infinities.
  private static final long LAST_DAY = 2_146_033_979L;
  private static final long FIRST_DAY = -2_147_472_691L;
  private static final long LAST_MILLI = 9_223_372_036_825_200_000L;
  private static final long FIRST_MILLI = -9_223_372_036_832_400_000L;

  Spelling date() {
    if (mode.equals("isostring")) {
      return iso(
          "IsoDate", moment -> moment.toLocalDate() + "Z", "+5877611-06-21Z", "-5877611-06-22Z");
    }
    return known(
        Spelling.of(
            "int32",
            (mode.equals("connect") ? CONNECT : DEBEZIUM) + "Date",
            text -> count(text, LAST_DAY, FIRST_DAY, moment -> moment.toLocalDate().toEpochDay())));
  }

  /** One without a zone, of so many fractional digits. */
  Spelling timestamp(int digits) {
    if (mode.equals("isostring")) {
      return iso(
          "IsoTimestamp",
          moment -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(moment) + "Z",
          Instant.ofEpochMilli(LAST_MILLI).toString(),
          Instant.ofEpochMilli(FIRST_MILLI).toString());
    }
    ChronoUnit unit = unitFor(digits);
    return known(
        Spelling.of(
            "int64",
            nameOf("Timestamp", unit),
            text ->
                count(
                    text,
                    unit == ChronoUnit.MILLIS ? LAST_MILLI : Long.MAX_VALUE,
                    unit == ChronoUnit.MILLIS ? FIRST_MILLI : Long.MIN_VALUE,
                    moment ->
                        moment.toEpochSecond(ZoneOffset.UTC) * perSecond(unit)
                            + moment.getLong(ChronoField.NANO_OF_SECOND)
                                / unit.getDuration().toNanos())));
  }

  Spelling zonedTimestamp(int digits) {
    DateTimeFormatter format =
        DateTimeFormatter.ofPattern(
            "uuuu-MM-dd'T'HH:mm:ss" + (digits > 0 ? "." + "S".repeat(digits) : "") + "'Z'",
            Locale.ROOT);
    return known(iso("ZonedTimestamp", format::format, "infinity", "-infinity"));
  }

  /** A time of day or, with MySQL, a length of time. */
  Spelling time(int digits) {
    if (mode.equals("isostring")) {
      return Spelling.text(DEBEZIUM + "IsoTime")
          .after(text -> text.replaceFirst("\\.0+$|(\\.\\d*[1-9])0+$", "$1") + "Z");
    }
    ChronoUnit unit =
        mode.equals("adaptive_time_microseconds") ? ChronoUnit.MICROS : unitFor(digits);
    return known(
        Spelling.of(
            "int64", nameOf("Time", unit), text -> lengthOf(ColumnType.TIME_OF_DAY, text, unit)));
  }

  /** It takes an interval as PostgreSQL prints it. */
  static Spelling duration() {
    return Spelling.of(
        "int64",
        DEBEZIUM + "MicroDuration",
        text -> lengthOf(ColumnType.INTERVAL, text, ChronoUnit.MICROS));
  }

  private static JsonNode lengthOf(ColumnType type, String text, ChronoUnit unit) {
    JsonNode seconds =
        requireNonNull(
            ConversionTable.convert(new ColumnValue.Scalar(type, text), FieldType.DOUBLE));
    return Spelling.NODES.numberNode(
        seconds.decimalValue().multiply(BigDecimal.valueOf(perSecond(unit))).longValue());
  }

  private Spelling known(Spelling spelling) {
    return mode.matches("adaptive.*|connect|isostring|microseconds|nanoseconds")
        ? spelling
        : Spelling.UNKNOWN;
  }

  private ChronoUnit unitFor(int digits) {
    return switch (mode) {
      case "connect" -> ChronoUnit.MILLIS;
      case "microseconds" -> ChronoUnit.MICROS;
      case "nanoseconds" -> ChronoUnit.NANOS;
      default -> digits <= DIGITS_OF_MILLIS ? ChronoUnit.MILLIS : ChronoUnit.MICROS;
    };
  }

  private String nameOf(String kind, ChronoUnit unit) {
    return switch (unit) {
      case MICROS -> DEBEZIUM + "Micro" + kind;
      case NANOS -> DEBEZIUM + "Nano" + kind;
      default -> (mode.equals("connect") ? CONNECT : DEBEZIUM) + kind;
    };
  }

  private static long perSecond(ChronoUnit unit) {
    return Duration.ofSeconds(1).dividedBy(unit.getDuration());
  }

  private static Spelling iso(
      String name, Function<LocalDateTime, String> print, String last, String first) {
    return Spelling.text(DEBEZIUM + name)
        .after(text ->
            switch (text) {
              case "infinity" -> last;
              case "-infinity" -> first;
              default -> print.apply(parse(text));
            })
        .like(Likeness.TIME);
  }

  private static JsonNode count(
      String text, long last, long first, Function<LocalDateTime, Long> counting) {
    return Spelling.NODES.numberNode(
        switch (text) {
          case "infinity" -> last;
          case "-infinity" -> first;
          default -> (long) counting.apply(parse(text));
        });
  }

  private static LocalDateTime parse(String text) {
    Matcher parts = MOMENT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalStateException("the server gave the time " + Names.quote(text));
    }
    int year = Integer.parseInt(parts.group(1));
    // MySQL can be made to store a day that its month lacks.
    return LocalDate.of(
            parts.group(5) == null ? year : 1 - year, Integer.parseInt(parts.group(2)), 1)
        .plusDays(Integer.parseInt(parts.group(3)) - 1L)
        .atTime(parts.group(4) == null ? LocalTime.MIDNIGHT : LocalTime.parse(parts.group(4)));
  }
}
