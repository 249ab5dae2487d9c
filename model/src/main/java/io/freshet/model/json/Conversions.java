package io.freshet.model.json;

import com.google.common.base.Utf8;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stored value as the type that its field has now. Staging keeps values as they were
 * written, so a change of type rewrites nothing there. A value converts only if nothing is lost.
 */
public final class Conversions {
  /** Longer text is no number, and would be slow to refuse. */
  private static final int MAX_NUMBER_CHARACTERS = 400;

  private static final Pattern NANOSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");

  private Conversions() {}

  /** The value with the group's fields and types. A field that does not convert is left out. */
  public static Fields convert(GroupSpec group, Fields stored) {
    if (group.many()) {
      // Its fields never change their types, and no reader asks for one that was removed.
      return stored;
    }
    @Nullable Object[] held = stored.toArray(group.fieldSlots());
    @Nullable Object[] converted = new Object[group.fieldSlots()];
    for (FieldSpec field : group.fields()) {
      Object value = held[field.id()];
      converted[field.id()] = value == null ? null : convert(field, value);
    }
    return Fields.of(converted);
  }

  /** The same, for a group whose stored values may or may not need it. */
  public static Fields asConfigured(Configuration configuration, GroupSpec group, Fields stored) {
    return configuration.isReshaped(group) ? convert(group, stored) : stored;
  }

  /**
   * One form for all that the same JSON value is read as, whatever its field's type: a whole number
   * is a long, and a time is its milliseconds. Stored hashes depend on it.
   */
  public static Object untyped(Object value) {
    return switch (value) {
      case Double number when number == (double) number.longValue() && number < 0x1p63 ->
          number.longValue();
      case Instant time when time.equals(time.truncatedTo(ChronoUnit.MILLIS)) ->
          time.toEpochMilli();
      case String text when ValueReader.looksLikeATime(text) -> timeOrText(text);
      default -> value;
    };
  }

  private static Object timeOrText(String text) {
    try {
      return untyped(ValueReader.timestamp(text));
    } catch (InvalidInputException e) {
      return text;
    }
  }

  /** Names the first field that does not convert, with its value; null if all do. */
  public static @Nullable String misfit(GroupSpec group, Fields stored) {
    return misfit(group, stored, true);
  }

  /**
   * @param countsRounding false for the log entries of earlier releases, which let text be rounded
   */
  public static @Nullable String misfit(GroupSpec group, Fields stored, boolean countsRounding) {
    return firstMisfit(group, stored, _ -> countsRounding);
  }

  /** For a change of the configuration. A value that is served rounded already may stay so. */
  public static @Nullable String misfit(
      @Nullable GroupSpec present, GroupSpec target, Fields stored) {
    return firstMisfit(
        target,
        stored,
        field -> {
          FieldSpec was = present == null ? null : present.field(field.name());
          return was == null || was.type() != field.type();
        });
  }

  /** Whether a value that is no vector converts to a type, and is not rounded by that. */
  public static boolean fits(FieldType type, Object value) {
    Object converted = convert(new FieldSpec(0, "", type, false, 1, false, 0), value);
    return converted != null && !isRounded(value, converted);
  }

  private static @Nullable String firstMisfit(
      GroupSpec group, Fields stored, Predicate<FieldSpec> countsRounding) {
    if (group.many()) {
      return null;
    }
    @Nullable Object[] held = stored.toArray(group.fieldSlots());
    for (FieldSpec field : group.fields()) {
      Object value = held[field.id()];
      Object converted = value == null ? null : convert(field, value);
      if (value != null
          && (converted == null || (countsRounding.test(field) && isRounded(value, converted)))) {
        String place = group.name() + "." + field.name();
        return value instanceof float[] vector
            ? "%s has %d numbers, not %d".formatted(place, vector.length, field.dimensions())
            : "%s is %s, which is no %s"
                .formatted(place, Names.quote(value.toString()), field.type().label());
      }
    }
    return null;
  }

  /**
   * Names the first field whose type changes a second time, and which would come out otherwise from
   * the value as it was written than from the value as it is served; null if none does. Equal
   * values would then part. A return to the written type gives the written value.
   */
  public static @Nullable String detour(GroupSpec present, GroupSpec target, Fields stored) {
    Fields served = convert(present, stored);
    for (FieldSpec field : target.fields()) {
      FieldSpec was = present.field(field.name());
      Object written = stored.get(field.id());
      Object shown = served.get(field.id());
      if (was != null && was.type() != field.type() && written != null && shown != null) {
        Object direct = convert(field, written);
        if (!written.equals(direct) && !Objects.equals(direct, convert(field, shown))) {
          return "%s.%s is served as %s, but was written as %s under an earlier type, and must be written again"
              .formatted(
                  target.name(),
                  field.name(),
                  Names.quote(shown.toString()),
                  Names.quote(written.toString()));
        }
      }
    }
    return null;
  }

  private static @Nullable Object convert(FieldSpec field, Object value) {
    if (value instanceof Fields.Marker) {
      return value;
    }
    if (value instanceof List<?> keywords && field.type() != FieldType.KEYWORD) {
      return keywords.size() == 1 ? convert(field, keywords.getFirst()) : null;
    }
    try {
      return switch (field.type()) {
        case TEXT, JSON, GEO_POINT -> value.toString();
        case KEYWORD -> value instanceof List<?> ? value : keyword(value.toString());
        case LONG -> value instanceof Long ? value : exact(value).longValueExact();
        case DOUBLE -> value instanceof Double ? value : real(value);
        case BOOLEAN -> value instanceof Boolean ? value : flag(value.toString());
        case TIMESTAMP -> value instanceof Instant ? value : timestamp(value, field);
        case VECTOR ->
            field.dimensions() == 0 || ((float[]) value).length == field.dimensions()
                ? value
                : null;
      };
    } catch (ArithmeticException | NumberFormatException | InvalidInputException e) {
      return null;
    }
  }

  /** A double holds a number if it is that number, or prints as it, as 0.1 does. */
  private static boolean isRounded(Object value, Object converted) {
    Object one = value instanceof List<?> list && list.size() == 1 ? list.getFirst() : value;
    return switch (converted) {
      case Double nearest when !(one instanceof Double) ->
          BigDecimal.valueOf(nearest).compareTo(exact(one)) != 0
              && new BigDecimal(nearest).compareTo(exact(one)) != 0;
      case Instant _ when one instanceof String text -> NANOSECONDS.matcher(text).find();
      default -> false;
    };
  }

  private static @Nullable String keyword(String text) {
    return Utf8.encodedLength(text) <= ValueReader.MAX_KEYWORD_BYTES ? text : null;
  }

  /** A time counts as its milliseconds since 1970. */
  private static BigDecimal exact(Object value) {
    return switch (value) {
      case Long number -> BigDecimal.valueOf(number);
      case Double number -> new BigDecimal(number);
      case Instant time -> BigDecimal.valueOf(ChronoUnit.MICROS.between(Instant.EPOCH, time), 3);
      case String text when text.length() <= MAX_NUMBER_CHARACTERS -> new BigDecimal(text);
      default -> throw new NumberFormatException();
    };
  }

  private static @Nullable Double real(Object value) {
    BigDecimal exact = exact(value);
    double nearest = exact.doubleValue() + 0.0;
    if (value instanceof Long && new BigDecimal(nearest).compareTo(exact) != 0) {
      return null;
    }
    return Double.isFinite(nearest) ? nearest : null;
  }

  private static @Nullable Boolean flag(String text) {
    return (text.equals("true") || text.equals("false")) ? Boolean.valueOf(text) : null;
  }

  private static Instant timestamp(Object value, FieldSpec field) {
    return value instanceof String text
        ? ValueReader.timestamp(text, field.unrounded())
        : ValueReader.inRange(Instant.ofEpochMilli(exact(value).longValueExact()));
  }
}
