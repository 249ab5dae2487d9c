package io.freshet.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.freshet.model.ByteSearch;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * Reads the usual line straight from its bytes: an id, a group, a version of one part and then the
 * fields, with no escape. It gives up on any other, and on any that is invalid, so it decides
 * nothing: what it gives is what {@link ChangeReader}'s parser would. See
 * journal/loading-a-fleet.md.
 */
final class PlainLine {
  /** Each is exact, so dividing an exact integer by one rounds as reading its digits would. */
  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private static final int MOST_DIGITS_OF_A_LONG = 18;
  private static final long LARGEST_EXACT_INTEGER = 1L << 53;
  private static final int LONGEST_NUMBER = 40;
  private static final int END = 0;

  private final byte[] utf8;
  private final int end;
  private int at;

  // Where the content of the last string lies.
  private int from;
  private int to;

  /** The digits of the last number, without its sign and its point. */
  private long digits;

  private PlainLine(byte[] utf8, int offset, int length) {
    this.utf8 = utf8;
    this.at = offset;
    this.end = offset + length;
  }

  /**
   * Null unless the line is a usual one.
   *
   * @param likelyId is used again if the line has it
   */
  static @Nullable ChangeLine read(
      Configuration configuration, @Nullable ItemId likelyId, byte[] utf8, int offset, int length) {
    try {
      ChangeLine line = new PlainLine(utf8, offset, length).line(configuration, likelyId);
      return line != null && Utf8.isWellFormed(utf8, offset, length) ? line : null;
    } catch (InvalidInputException leftToTheParser) {
      return null;
    }
  }

  private @Nullable ChangeLine line(Configuration configuration, @Nullable ItemId likelyId) {
    if (!(take('{') && key("id") && string(ItemId.MAX_BYTES) && to > from)) {
      return null;
    }
    ItemId id = id(likelyId);
    GroupSpec group =
        take(',') && key("group") && string(ValueReader.MAX_KEYWORD_BYTES)
            ? configuration.group(text())
            : null;
    if (group == null || !(take(',') && key("version") && integer())) {
      return null;
    }
    Version version = Version.of(digits);
    @Nullable Object[] values = new Object[group.fieldSlots()];
    boolean isWhole = take(',') && key("fields") && fields(group, values) && take('}');
    return isWhole && peek() == END && at == end
        ? ChangeLine.ofPut(id, group, version, FieldsReader.encode(values))
        : null;
  }

  private ItemId id(@Nullable ItemId likely) {
    return likely != null && Arrays.equals(utf8, from, to, likely.utf8(), 0, likely.utf8().length)
        ? likely
        : ItemId.fromUtf8(Arrays.copyOfRange(utf8, from, to));
  }

  private boolean fields(GroupSpec group, @Nullable Object[] values) {
    if (!take('{')) {
      return false;
    }
    int place = 0;
    do {
      FieldSpec field = string(ValueReader.MAX_KEYWORD_BYTES) ? field(group, place++) : null;
      if (field == null || values[field.id()] != null || !take(':')) {
        return false;
      }
      values[field.id()] = value(field);
      if (values[field.id()] == null) {
        return false;
      }
    } while (take(','));
    return take('}');
  }

  private @Nullable FieldSpec field(GroupSpec group, int likelyPlace) {
    List<FieldSpec> fields = group.fields();
    return likelyPlace < fields.size() && is(fields.get(likelyPlace).name())
        ? fields.get(likelyPlace)
        : group.field(text());
  }

  private @Nullable Object value(FieldSpec field) {
    return switch (field.type()) {
      case TEXT -> undecoded(ValueReader.MAX_TEXT_BYTES);
      case KEYWORD -> take('[') ? keywords() : undecoded(ValueReader.MAX_KEYWORD_BYTES);
      case LONG -> integer() ? Long.valueOf(digits) : null;
      case DOUBLE -> {
        double number = real();
        yield Double.isFinite(number) ? Double.valueOf(number) : null;
      }
      case BOOLEAN -> flag();
      case TIMESTAMP ->
          string(ValueReader.MAX_KEYWORD_BYTES) ? ValueReader.timestamp(text(), field) : null;
      case VECTOR -> vector(field);
      case JSON, GEO_POINT -> null;
    };
  }

  private @Nullable ByteBuffer undecoded(int mostBytes) {
    return string(mostBytes) ? ByteBuffer.wrap(utf8, from, to - from) : null;
  }

  private @Nullable List<String> keywords() {
    List<String> keywords = new ArrayList<>();
    do {
      if (keywords.size() == ValueReader.MAX_KEYWORDS || !string(ValueReader.MAX_KEYWORD_BYTES)) {
        return null;
      }
      keywords.add(text());
    } while (take(','));
    return take(']') ? keywords : null;
  }

  private @Nullable Boolean flag() {
    boolean flag = peek() == 't';
    from = at;
    to = Math.min(end, from + Boolean.toString(flag).length());
    at = to;
    return is(Boolean.toString(flag)) ? Boolean.valueOf(flag) : null;
  }

  private float @Nullable [] vector(FieldSpec field) {
    float[] vector = new float[field.dimensions()];
    float squaredLength = 0;
    for (int i = 0; i < vector.length; i++) {
      if (!take(i == 0 ? '[' : ',')) {
        return null;
      }
      vector[i] = (float) real() + 0f;
      squaredLength += vector[i] * vector[i];
    }
    return vector.length > 0 && take(']') && Float.isFinite(squaredLength)
        ? field.precision().round(vector)
        : null;
  }

  /** Leaves its value in {@link #digits}. The caller fails at a fraction that follows. */
  private boolean integer() {
    boolean isNegative = take('-');
    int count = wholeDigits();
    digits = isNegative ? -digits : digits;
    return count > 0 && count <= MOST_DIGITS_OF_A_LONG;
  }

  /** Not a number if there is none. Never -0.0. */
  private double real() {
    int minus = peek() == '-' ? 1 : 0;
    int start = at;
    at += minus;
    int whole = wholeDigits();
    boolean hasPoint = next() == '.';
    at += hasPoint ? 1 : 0;
    int decimals = hasPoint ? moreDigits() : 0;
    boolean hasExponent = (next() | ' ') == 'e';
    if (whole == 0 || (hasPoint && decimals == 0) || (hasExponent && !exponent())) {
      return Double.NaN;
    }
    if (hasExponent || whole + decimals > MOST_DIGITS_OF_A_LONG || digits > LARGEST_EXACT_INTEGER) {
      return at - start > LONGEST_NUMBER
          ? Double.NaN
          : NumberInput.parseDouble(new String(utf8, start, at - start, UTF_8), true) + 0.0;
    }
    return (double) ((digits ^ -minus) + minus) / POWERS_OF_TEN[decimals];
  }

  private boolean exponent() {
    at++;
    at += next() == '-' || next() == '+' ? 1 : 0;
    return moreDigits() > 0;
  }

  /** How many there are, or 0 if they have a leading zero. */
  private int wholeDigits() {
    digits = 0;
    int count = moreDigits();
    return count > 1 && utf8[at - count] == '0' ? 0 : count;
  }

  private int moreDigits() {
    int start = at;
    int place = start;
    long number = digits;
    for (; place < end && (char) (utf8[place] - '0') < 10; place++) {
      number = 10 * number + (utf8[place] - '0');
    }
    digits = number;
    at = place;
    return place - start;
  }

  private boolean key(String name) {
    return string(name.length()) && is(name) && take(':');
  }

  private boolean string(int mostBytes) {
    if (!take('"')) {
      return false;
    }
    from = at;
    to = ByteSearch.endOfPlainString(utf8, from, end);
    at = to;
    return to - from <= mostBytes && take('"');
  }

  private boolean is(String ascii) {
    if (to - from != ascii.length()) {
      return false;
    }
    for (int i = 0; i < ascii.length(); i++) {
      if (utf8[from + i] != ascii.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private String text() {
    return new String(utf8, from, to - from, UTF_8);
  }

  private boolean take(char wanted) {
    boolean isThere = peek() == wanted;
    at += isThere ? 1 : 0;
    return isThere;
  }

  /** Moves past spaces. */
  private int peek() {
    while (next() == ' ') {
      at++;
    }
    return next();
  }

  private int next() {
    return at < end ? utf8[at] : END;
  }
}
