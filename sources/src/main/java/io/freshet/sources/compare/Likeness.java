package io.freshet.sources.compare;

import io.freshet.model.json.Conversions;
import io.freshet.sources.values.ConversionTable;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** When a stored value counts as the one that its column has. */
enum Likeness {
  EXACT,
  /**
   * A float of 32 bits. A snapshot may have read it as six digits, and the log has all its bits.
   */
  ROUNDED,
  /** The log and a snapshot differ in spaces, and in how they write a number. */
  JSON,
  /** A time that is stored as text may have trailing zeros or not. */
  TIME,
  /** MySQL's {@code boolean} comes as a number or as a word, by how its table was first seen. */
  FLAG,
  /** Debezium's spelling is not known, so any value counts. */
  UNKNOWN;

  private static final double SIX_DIGITS = 1e-5;

  boolean holds(@Nullable Object stored, @Nullable Object read) {
    if (this == UNKNOWN || Objects.deepEquals(stored, read)) {
      return true;
    }
    if (stored == null || read == null) {
      return false;
    }
    if (stored instanceof List<?> some && read instanceof List<?> others) {
      return some.size() == others.size()
          && IntStream.range(0, some.size()).allMatch(i -> holds(some.get(i), others.get(i)));
    }
    return switch (this) {
      case ROUNDED -> sameJson(stored, read, SIX_DIGITS);
      case JSON -> sameJson(stored, read, 0);
      case TIME -> Conversions.untyped(stored).equals(Conversions.untyped(read));
      case FLAG -> asDigit(stored).equals(asDigit(read));
      case EXACT, UNKNOWN -> false;
    };
  }

  private static String asDigit(Object flag) {
    return flag.toString().replace("true", "1").replace("false", "0");
  }

  private static boolean sameJson(Object stored, Object read, double tolerance) {
    JsonNode one = treeOf(stored);
    return !one.isMissingNode()
        && one.equals((a, b) -> sameScalar(a, b, tolerance) ? 0 : 1, treeOf(read));
  }

  private static JsonNode treeOf(Object value) {
    return ConversionTable.tryJson(
        value instanceof float[] vector ? Arrays.toString(vector) : value.toString());
  }

  private static boolean sameScalar(JsonNode one, JsonNode other, double tolerance) {
    if (!one.isNumber() || !other.isNumber()) {
      return one.equals(other);
    }
    BigDecimal allowed = one.decimalValue().abs().multiply(BigDecimal.valueOf(tolerance));
    return one.decimalValue().subtract(other.decimalValue()).abs().compareTo(allowed) <= 0;
  }
}
