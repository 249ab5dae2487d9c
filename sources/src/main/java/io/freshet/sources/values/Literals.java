package io.freshet.sources.values;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NumericNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the text of single values. Its methods throw {@link InvalidInputException}. */
public final class Literals {
  /** PostgreSQL's limit. Past it, writing a number out could take any amount of memory. */
  public static final int MAX_DECIMAL_SCALE = 16_383;

  /** Text in quotes with backslash escapes. Its one group is for {@link #unescaped}. */
  public static final String QUOTED = "\"((?:[^\"\\\\]++|\\\\(?s:.))*+)\"";

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);
  private static final Pattern PAIR = Pattern.compile(QUOTED + "=>(?:NULL|" + QUOTED + ")");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(?=\\.?\\d)\\d{0,400}+(?:\\.\\d{0,16383}+)?(?:[eE][+-]?\\d{1,3})?");
  private static final Pattern BITS = Pattern.compile("0*([01]{1,64})");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private static final Pattern INTERVAL =
      Pattern.compile(
          "(?:# years? ?)?(?:# mons? ?)?(?:# days? ?)?(?:#:#:#)?"
              .replace("#", "([+-]?\\d{1,19}(?:\\.\\d{1,9})?)"));
  private static final Pattern ISO_INTERVAL =
      Pattern.compile(
          "P(?:#Y)?(?:#M)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?"
              .replace("#", "(-?\\d{1,19}(?:\\.\\d{1,9})?)"));

  /** For each group of the two patterns. A year has 365.25 days, and a month a twelfth of that. */
  private static final long[] SECONDS_IN_PART = {31_557_600, 2_629_800, 86_400, 3600, 60, 1};

  private static final int HOURS_GROUP = 4;

  /** Four months in milliseconds, and over 300 years in seconds. */
  private static final long FEWEST_SURE_MILLIS = 10_000_000_000L;

  /** Over 300 years in milliseconds, and four months in microseconds. */
  private static final long MOST_SURE_MILLIS = 1000 * FEWEST_SURE_MILLIS;

  /** The far dates that stand for "never" and "always". */
  private static final Pattern TURN_OF_A_YEAR = Pattern.compile("\\d{4}-(01-01|12-31)T.*");

  private Literals() {}

  /** Without the spaces that {@code char(n)} adds, which databases ignore too. */
  public static String unpadded(String text) {
    return CharMatcher.is(' ').trimTrailingFrom(text);
  }

  public static String unescaped(String quoted) {
    return ESCAPE.matcher(quoted).replaceAll("$1");
  }

  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  static boolean isFinite(JsonNode json) {
    return json instanceof NumericNode number && !number.isNaN();
  }

  /** Without an exponent. A whole number has no point, since 7.0 is how a dataframe writes 7. */
  static String digits(JsonNode number) {
    if (!isFinite(number) || number.isIntegralNumber()) {
      return number.asString();
    }
    BigDecimal exact = new BigDecimal(number.asString());
    if (Math.abs((long) exact.scale()) > MAX_DECIMAL_SCALE) {
      throw expected("a shorter number", exact.toString());
    }
    BigDecimal shortest = exact.stripTrailingZeros();
    return (shortest.scale() <= 0 ? shortest : exact).toPlainString();
  }

  static boolean flag(String text) {
    Boolean flag = tryFlag(text);
    if (flag == null) {
      throw expected("true or false", text);
    }
    return flag;
  }

  static @Nullable Boolean tryFlag(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> null;
    };
  }

  static BigInteger bits(String text) {
    Matcher bits = BITS.matcher(text);
    if (!bits.matches()) {
      throw expected("at most 64 bits", text);
    }
    return new BigInteger(bits.group(1), 2);
  }

  /** Every amount has all of its currency's decimals, and no locale has three after a comma. */
  static BigDecimal money(String text) {
    String amount = DIGIT.negate().trimFrom(text);
    int mark = DIGIT.negate().lastIndexIn(amount);
    int after = mark < 0 ? 0 : amount.length() - mark - 1;
    if (amount.isEmpty() || (after == 3 && amount.charAt(mark) == '.')) {
      throw new InvalidInputException(
          Names.quote(text) + " may have three decimals or none; cast the column to numeric");
    }
    BigDecimal size =
        new BigDecimal(new BigInteger(DIGIT.retainFrom(amount)), after == 3 ? 0 : after);
    return CharMatcher.anyOf("-(\u2212").matchesAnyOf(text) ? size.negate() : size;
  }

  /** An interval's length, or a time's distance from midnight. */
  static BigDecimal seconds(String text) {
    boolean iso = text.startsWith("P");
    Matcher parts = (iso ? ISO_INTERVAL : INTERVAL).matcher(text);
    if (!parts.matches()) {
      throw expected("a length of time", text);
    }
    BigDecimal sum = BigDecimal.ZERO;
    for (int group = 1; group <= SECONDS_IN_PART.length; group++) {
      if (parts.group(group) != null) {
        // In -01:30:00, the minutes and seconds have the hours' sign.
        boolean negated = !iso && group > HOURS_GROUP && parts.group(HOURS_GROUP).startsWith("-");
        long unit = SECONDS_IN_PART[group - 1] * (negated ? -1 : 1);
        sum = sum.add(new BigDecimal(parts.group(group)).multiply(BigDecimal.valueOf(unit)));
      }
    }
    return sum;
  }

  /** A count since 1970 whose unit nobody has named. It is refused if another unit is likely. */
  static long epochMillis(String text) {
    Long count = Longs.tryParse(text);
    if (count == null || !isSurelyMillis(count)) {
      throw new InvalidInputException(
          text
              + " may count days or microseconds, or else seconds; use a column of dates or times,"
              + " and have Debezium send schemas, or set its time.precision.mode to isostring");
    }
    return count;
  }

  private static boolean isSurelyMillis(long count) {
    return (count > MOST_SURE_MILLIS || count < -MOST_SURE_MILLIS)
        ? TURN_OF_A_YEAR.matcher(Instant.ofEpochMilli(count).toString()).matches()
        : count == 0 || Math.abs(count) >= FEWEST_SURE_MILLIS;
  }

  static ObjectNode hstore(String text) {
    ObjectNode object = Json.MAPPER.createObjectNode();
    for (Matcher pair = PAIR.matcher(text); pair.find(); ) {
      object.put(unescaped(pair.group(1)), pair.group(2) == null ? null : unescaped(pair.group(2)));
    }
    return object;
  }

  static InvalidInputException expected(String wanted, String found) {
    return new InvalidInputException("expected " + wanted + ", but found " + Names.quote(found));
  }
}
