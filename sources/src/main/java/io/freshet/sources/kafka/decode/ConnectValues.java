package io.freshet.sources.kafka.decode;

import static io.freshet.sources.kafka.decode.Columns.text;

import com.google.common.base.Splitter;
import io.freshet.model.InvalidInputException;
import io.freshet.sources.registry.ConnectJson;
import io.freshet.sources.values.ColumnType;
import io.freshet.sources.values.ColumnValue;
import io.freshet.sources.values.ColumnValue.Document;
import io.freshet.sources.values.ColumnValue.Many;
import io.freshet.sources.values.ColumnValue.Scalar;
import io.freshet.sources.values.Literals;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Undoes the encodings that a schema of Kafka Connect names. */
public final class ConnectValues {
  /** PostgreSQL's infinite dates, as Debezium counts their days. */
  private static final Set<Long> INFINITE_DAYS = Set.of(2_146_033_979L, -2_147_472_691L);

  /** Infinite times lie beyond this in every unit. */
  private static final long LAST_FINITE_COUNT = 9_223_372_036_800_000_000L;

  private static final Pattern INFINITE_YEAR = Pattern.compile("[+-]\\d{7,}-");

  private ConnectValues() {}

  /** The type of a schema that is no array's; null if it tells no more than the value's JSON. */
  public static @Nullable ColumnType typeOf(JsonNode schema) {
    return switch (nameOf(schema)) {
      case "Json" -> ColumnType.JSON;
      case "Enum" -> ColumnType.LABEL;
      case "Uuid" -> ColumnType.CODE;
      case "Bits" -> ColumnType.BITS;
      case "Decimal", "VariableScaleDecimal" -> ColumnType.FRACTION;
      case "Date",
          "IsoDate",
          "Timestamp",
          "MicroTimestamp",
          "NanoTimestamp",
          "IsoTimestamp",
          "ZonedTimestamp" ->
          ColumnType.TIMESTAMP;
      case "Time", "MicroTime", "NanoTime", "IsoTime" -> ColumnType.TIME_OF_DAY;
      case "MicroDuration", "NanoDuration", "Interval" -> ColumnType.INTERVAL;
      default ->
          switch (text(schema.path("type"))) {
            case "int8", "int16", "int32", "int64" -> ColumnType.INTEGER;
            case "boolean" -> ColumnType.BOOLEAN;
            case "bytes" -> ColumnType.CODE;
            default -> null;
          };
    };
  }

  /**
   * @param value with its decimals {@linkplain Columns#decoded decoded}
   * @param untyped reads a single value, and its schema, if that names no type
   */
  static ColumnValue read(
      JsonNode value, JsonNode schema, BiFunction<JsonNode, JsonNode, ColumnValue> untyped) {
    if (value.isArray() && schema.has(ConnectJson.MEMBERS)) {
      JsonNode members = schema.get(ConnectJson.MEMBERS);
      return new Many(
          IntStream.range(0, value.size())
              .mapToObj(i -> read(value.get(i), members.path(Integer.toString(i)), untyped))
              .toList());
    }
    if (value.isArray() && (schema.has("items") || !value.path(0).isNumber())) {
      return new Many(
          value.valueStream().map(item -> read(item, schema.path("items"), untyped)).toList());
    }
    if (value.isNull() || value.isContainer()) {
      return new Document(value);
    }
    if (nameOf(schema).equals("EnumSet")) {
      return set(value.asString());
    }
    ColumnType type = typeOf(schema);
    return type == null
        ? untyped.apply(value, schema)
        : new Scalar(type, spell(type, value, schema));
  }

  /** MySQL's {@code SET}, whose members cannot hold commas. */
  static ColumnValue set(String members) {
    return new Many(
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(members)
            .<ColumnValue>map(member -> new Scalar(ColumnType.LABEL, member))
            .toList());
  }

  /** What the value counts, if its schema says that it is a time since 1970; else null. */
  static @Nullable ChronoUnit unitOfTime(JsonNode value, JsonNode schema) {
    return isCount(value) && typeOf(schema) == ColumnType.TIMESTAMP ? unitOf(schema) : null;
  }

  /** A time that came without a schema. */
  static ColumnValue untypedTime(JsonNode value) {
    return value.isIntegralNumber() && !isInfinite(value)
        ? new Scalar(ColumnType.INTEGER, value.asString())
        : new Scalar(ColumnType.TEXT_OR_JSON, time(value, ChronoUnit.MILLIS));
  }

  private static String spell(ColumnType type, JsonNode value, JsonNode schema) {
    return switch (type) {
      case FRACTION ->
          value.isNumber()
                  && Math.abs((long) value.decimalValue().scale()) <= Literals.MAX_DECIMAL_SCALE
              ? value.decimalValue().toPlainString()
              : refuse("it is not a decimal as its schema says");
      case BITS -> bits(value, schema.path("parameters").path("length").asInt(0));
      case TIMESTAMP -> time(value, unitOf(schema));
      case TIME_OF_DAY, INTERVAL ->
          isCount(value)
              ? clock(Duration.of(value.longValue(), unitOf(schema)))
              : value.asString().replace("Z", "");
      default -> value.asString();
    };
  }

  private static String time(JsonNode value, ChronoUnit unit) {
    String text = value.asString();
    if (isInfinite(value)) {
      return text.startsWith("-") ? "-infinity" : "infinity";
    }
    if (!isCount(value)) {
      // Debezium ends even a date with a zone.
      return text.contains(":") ? text : text.replace("Z", "");
    }
    try {
      return unit == ChronoUnit.DAYS
          ? LocalDate.ofEpochDay(value.longValue()).toString()
          : Instant.EPOCH.plus(value.longValue(), unit).toString();
    } catch (DateTimeException | ArithmeticException e) {
      return refuse("the time " + text + " is out of range");
    }
  }

  private static boolean isInfinite(JsonNode value) {
    if (!isCount(value)) {
      return INFINITE_YEAR.matcher(value.asString()).lookingAt();
    }
    long count = value.longValue();
    return count > LAST_FINITE_COUNT || count < -LAST_FINITE_COUNT || INFINITE_DAYS.contains(count);
  }

  private static String clock(Duration time) {
    Duration size = time.abs();
    return String.format(
            Locale.ROOT,
            "%s%02d:%02d:%02d.%09d",
            time.isNegative() ? "-" : "",
            size.toHours(),
            size.toMinutesPart(),
            size.toSecondsPart(),
            size.toNanosPart())
        .replaceFirst("\\.0+$|0+$", "");
  }

  /** They come with the lowest byte first. A column of varying length names its longest. */
  private static String bits(JsonNode value, int length) {
    BitSet bits = BitSet.valueOf(value.binaryValue());
    StringBuilder digits = new StringBuilder();
    for (int bit = Math.max(bits.length(), length <= Short.MAX_VALUE ? length : 1);
        bit > 0;
        bit--) {
      digits.append(bits.get(bit - 1) ? '1' : '0');
    }
    return digits.toString();
  }

  private static boolean isCount(JsonNode value) {
    return value.isIntegralNumber() && value.canConvertToLong();
  }

  private static ChronoUnit unitOf(JsonNode schema) {
    return switch (nameOf(schema)) {
      case "Date" -> ChronoUnit.DAYS;
      case String name when name.startsWith("Micro") -> ChronoUnit.MICROS;
      case String name when name.startsWith("Nano") -> ChronoUnit.NANOS;
      default -> ChronoUnit.MILLIS;
    };
  }

  /** Without its package, since Connect's types and Debezium's agree where their names do. */
  private static String nameOf(JsonNode schema) {
    String name = text(schema.path("name"));
    return name.substring(name.lastIndexOf('.') + 1);
  }

  private static String refuse(String why) {
    throw new InvalidInputException(why);
  }
}
