package io.freshet.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Floats;
import io.freshet.model.GeoPoint;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.LocalTimes;
import io.freshet.model.config.Names;
import java.io.StringWriter;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.JsonNodeException;

/**
 * Reads one field's value as the Java type that {@link Fields} lists, within the index's limits.
 */
public final class ValueReader {
  public static final int MAX_KEYWORD_BYTES = 8 << 10;
  public static final int MAX_KEYWORDS = 10_000;
  public static final int MAX_TEXT_BYTES = 1 << 20;

  private static final Instant FIRST_TIME = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant LAST_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");

  /** A DateTimeFormatter with these optional parts takes as long as the rest of a catalog line. */
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)"
              + "(?:[Tt ](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{0,9}))?)?(?:[Zz]|([+-]\\d\\d[:\\d]*))?)?");

  private ValueReader() {}

  /** Reads a value that is not null. */
  public static Object read(JsonNode value, FieldSpec field) {
    if (value.isMissingNode()) {
      throw new InvalidInputException("expected a value, but found nothing");
    }
    try (JsonParser in = Json.parser(value)) {
      return read(in, field);
    } catch (JsonNodeException e) {
      // A tree's parser throws where that of a text gives an infinity.
      throw new InvalidInputException("expected a finite number, but found a larger one");
    }
  }

  /** Reads the value whose first token the parser stands on, and leaves it on the last. */
  public static Object read(JsonParser in, FieldSpec field) {
    return switch (field.type()) {
      case TEXT -> string(in, "text", MAX_TEXT_BYTES);
      case KEYWORD -> in.hasToken(JsonToken.START_ARRAY) ? keywords(in) : keyword(in);
      case LONG -> integer(in);
      case DOUBLE -> real(in);
      case BOOLEAN -> flag(in);
      case TIMESTAMP -> timestamp(in, field);
      case VECTOR -> field.precision().round(vector(in, field.dimensions()));
      case JSON -> jsonText(in);
      case GEO_POINT -> GeoPoint.of(Json.readTree(jsonText(in).getBytes(UTF_8))).toJson();
    };
  }

  /** Reads an ISO 8601 date or time. A space may stand for the T, and no offset means UTC. */
  public static Instant timestamp(String text) {
    return timestamp(text, LocalTimes.IN_UTC, "");
  }

  /** The same, but a time without an offset is in the field's zone. */
  public static Instant timestamp(String text, FieldSpec field) {
    return timestamp(text, field.localTimes(), field.name());
  }

  /** Gives a time without an offset its moment. The ends of the calendar stand for "never". */
  public static Instant momentOf(LocalDateTime time, LocalTimes zone, String field) {
    Instant moment = zone.momentOf(time, field);
    return (time.getYear() < 0 || time.getYear() > 9999)
        ? moment
        : Comparators.min(Comparators.max(moment, FIRST_TIME), LAST_TIME);
  }

  private static Instant timestamp(String text, LocalTimes zone, String field) {
    Matcher time = TIMESTAMP.matcher(text);
    if (!time.matches()) {
      throw notATime(text);
    }
    try {
      int nanos = time.start(7) < 0 ? 0 : Integer.parseInt(Strings.padEnd(time.group(7), 9, '0'));
      LocalDateTime local =
          LocalDateTime.of(
              part(time, 1),
              part(time, 2),
              part(time, 3),
              part(time, 4),
              part(time, 5),
              part(time, 6),
              nanos);
      if (time.start(8) >= 0) {
        return inRange(local.toInstant(ZoneOffset.of(time.group(8))));
      }
      char last = text.charAt(text.length() - 1);
      return inRange(
          (last == 'Z' || last == 'z')
              ? local.toInstant(ZoneOffset.UTC)
              : momentOf(local, zone, field));
    } catch (DateTimeException e) {
      throw notATime(text);
    }
  }

  static boolean looksLikeATime(String text) {
    return TIMESTAMP.matcher(text).matches();
  }

  private static int part(Matcher time, int group) {
    return time.start(group) < 0 ? 0 : Integer.parseInt(time.group(group));
  }

  private static InvalidInputException notATime(String text) {
    return new InvalidInputException(
        "expected a time such as 2026-03-01T09:30:00Z, but found " + Names.quote(text));
  }

  static String string(JsonParser in, String kind, int maxBytes) {
    if (!in.hasToken(JsonToken.VALUE_STRING)) {
      throw Json.expected("a string", in);
    }
    return wellFormed(in.getString(), kind, maxBytes);
  }

  /** Reads a 64-bit integer, however it is spelled: 5, 5.0 or 5e0. */
  static long integer(JsonParser in) {
    if (in.hasToken(JsonToken.VALUE_NUMBER_INT)
        && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      return in.getLongValue();
    }
    if (!isNumber(in) || in.isNaN()) {
      throw Json.expected("an integer", in);
    }
    try {
      return in.getDecimalValue().longValueExact();
    } catch (ArithmeticException | NumberFormatException e) {
      throw Json.expected("an integer that fits in 64 bits", in);
    }
  }

  static boolean flag(JsonParser in) {
    if (!in.hasToken(JsonToken.VALUE_TRUE) && !in.hasToken(JsonToken.VALUE_FALSE)) {
      throw Json.expected("true or false", in);
    }
    return in.getBooleanValue();
  }

  private static String keyword(JsonParser in) {
    return string(in, "a keyword", MAX_KEYWORD_BYTES);
  }

  private static List<String> keywords(JsonParser in) {
    List<String> keywords = new ArrayList<>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      if (keywords.size() == MAX_KEYWORDS) {
        throw new InvalidInputException("a list may hold at most " + MAX_KEYWORDS + " keywords");
      }
      keywords.add(keyword(in));
    }
    return keywords;
  }

  private static double real(JsonParser in) {
    if (!isNumber(in) || !Double.isFinite(in.getDoubleValue())) {
      throw Json.expected("a finite number", in);
    }
    // Adding zero turns -0.0 into 0.0, so that equal numbers have equal bytes.
    return in.getDoubleValue() + 0.0;
  }

  private static Instant timestamp(JsonParser in, FieldSpec field) {
    if (in.hasToken(JsonToken.VALUE_STRING)) {
      return timestamp(in.getString(), field);
    }
    if (!isNumber(in)) {
      throw Json.expected("an ISO 8601 time, or milliseconds since 1970", in);
    }
    return inRange(Instant.ofEpochMilli(integer(in)));
  }

  static Instant inRange(Instant time) {
    if (time.isBefore(FIRST_TIME) || time.isAfter(LAST_TIME)) {
      throw new InvalidInputException("the time " + time + " is outside the years 0 to 9999");
    }
    return time.truncatedTo(ChronoUnit.MICROS);
  }

  /** Reads a vector of the given length, or of any length if that is 0. */
  private static float[] vector(JsonParser in, int dimensions) {
    if (!in.hasToken(JsonToken.START_ARRAY)) {
      throw Json.expected("an array of numbers", in);
    }
    float[] vector = new float[dimensions > 0 ? dimensions : 128];
    int count = 0;
    float squaredLength = 0;
    while (in.nextToken() != JsonToken.END_ARRAY) {
      if (count == FieldSpec.MAX_DIMENSIONS) {
        throw new InvalidInputException("a vector may have at most " + count + " numbers");
      }
      float component = (float) real(in) + 0f; // Narrowing can give -0.0 again.
      squaredLength += component * component;
      vector = Floats.ensureCapacity(vector, count + 1, count);
      vector[count++] = component;
    }
    if (dimensions > 0 ? count != dimensions : count == 0) {
      throw new InvalidInputException(
          "expected " + (dimensions > 0 ? dimensions : "some") + " numbers, but found " + count);
    }
    if (!Float.isFinite(squaredLength)) {
      throw new InvalidInputException("the vector's length overflows a 32-bit float");
    }
    return count == vector.length ? vector : Arrays.copyOf(vector, count);
  }

  /** The value without its white space. Numbers keep every digit. */
  private static String jsonText(JsonParser in) {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = Json.MAPPER.createGenerator(text)) {
      out.configure(StreamWriteFeature.AUTO_CLOSE_CONTENT, false);
      do {
        if (isNumber(in)) {
          out.writeNumber(in.getString());
        } else {
          out.copyCurrentEvent(in);
        }
      } while (!out.streamWriteContext().inRoot() && in.nextToken() != null);
    }
    return wellFormed(text.toString(), "a JSON value", MAX_TEXT_BYTES);
  }

  private static boolean isNumber(JsonParser in) {
    return in.hasToken(JsonToken.VALUE_NUMBER_INT) || in.hasToken(JsonToken.VALUE_NUMBER_FLOAT);
  }

  static String wellFormed(String text, String kind, int maxBytes) {
    int bytes;
    try {
      bytes = Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("the text has half of a Unicode surrogate pair");
    }
    if (bytes > maxBytes) {
      throw new InvalidInputException(
          kind + " may have at most " + maxBytes + " bytes, but this has " + bytes);
    }
    return text;
  }
}
