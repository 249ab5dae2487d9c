package io.freshet.model.json;

import com.google.common.base.Utf8;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stored value as the type that its field has now. Staging keeps values as they were
 * written, so a change of type rewrites nothing there. A value converts only if nothing is lost.
 */
public final class Conversions {
  /** Longer text is no number, and would be slow to refuse. */
  private static final int MAX_NUMBER_CHARACTERS = 400;

  private Conversions() {}

  /** The value with the group's fields and types. A field that does not convert is left out. */
  public static Fields convert(GroupSpec group, Fields stored) {
    @Nullable Object[] held = stored.toArray(group.fieldSlots());
    @Nullable Object[] converted = new Object[group.fieldSlots()];
    for (FieldSpec field : group.fields()) {
      Object value = held[field.id()];
      converted[field.id()] = value == null ? null : convert(field, value);
    }
    return Fields.of(converted);
  }

  /** Names the first field that does not convert, with its value; null if all do. */
  public static @Nullable String misfit(GroupSpec group, Fields stored) {
    @Nullable Object[] held = stored.toArray(group.fieldSlots());
    for (FieldSpec field : group.fields()) {
      Object value = held[field.id()];
      if (value != null && convert(field, value) == null) {
        String place = group.name() + "." + field.name();
        return value instanceof float[] vector
            ? "%s has %d numbers, not %d".formatted(place, vector.length, field.dimensions())
            : "%s is %s, which is no %s"
                .formatted(place, Names.quote(value.toString()), field.type().label());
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
        case TEXT, JSON -> value.toString();
        case KEYWORD -> value instanceof List<?> ? value : keyword(value.toString());
        case LONG -> value instanceof Long ? value : exact(value).longValueExact();
        case DOUBLE -> value instanceof Double ? value : real(value);
        case BOOLEAN -> value instanceof Boolean ? value : flag(value.toString());
        case TIMESTAMP -> value instanceof Instant ? value : timestamp(value);
        case VECTOR ->
            field.dimensions() == 0 || ((float[]) value).length == field.dimensions()
                ? value
                : null;
      };
    } catch (ArithmeticException | NumberFormatException | InvalidInputException e) {
      return null;
    }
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

  private static Instant timestamp(Object value) {
    return value instanceof String text
        ? ValueReader.timestamp(text)
        : ValueReader.inRange(Instant.ofEpochMilli(exact(value).longValueExact()));
  }
}
