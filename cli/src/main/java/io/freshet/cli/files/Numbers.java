package io.freshet.cli.files;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.freshet.cli.files.FileOptions.Decimal;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one file's numbers, with either decimal mark and with grouped digits. */
final class Numbers {
  private static final int MAX_CHARS = 100;
  private static final Pattern WITH_POINT = pattern('.', ',');
  private static final Pattern WITH_COMMA = pattern(',', '.');
  private static final CharMatcher SPACING = CharMatcher.anyOf(" '\u2019\u00a0\u202f");

  private final @Nullable Decimal told;
  private final boolean pointImplied;

  private final Evidence<Decimal> evidence = new Evidence<>();

  Numbers(@Nullable Decimal told, boolean pointImplied) {
    this.told = told;
    this.pointImplied = pointImplied;
  }

  /**
   * @param whole whether the column holds integers
   */
  BigDecimal read(String cell, boolean whole) {
    String text = cell.replace('\u2212', '-');
    boolean hasPoint = text.indexOf('.') >= 0;
    boolean hasComma = text.indexOf(',') >= 0;
    BigDecimal withPoint = told == Decimal.COMMA ? null : parse(text, Decimal.POINT);
    if (withPoint != null && !hasPoint && !hasComma) {
      return withPoint;
    }
    BigDecimal withComma = told == Decimal.POINT ? null : parse(text, Decimal.COMMA);
    if (withPoint == null || withComma == null) {
      if (withPoint == null && withComma == null) {
        throw new InvalidInputException("expected a number, but found " + Names.quote(cell));
      }
      evidence.show(withPoint != null ? Decimal.POINT : Decimal.COMMA);
      return requireNonNull(withPoint != null ? withPoint : withComma);
    }
    Decimal shown = evidence.settleDoubt();
    if (pointImplied && hasPoint) {
      // Decimal commas elsewhere put the format's own mark in doubt, but never overrule it.
      shown = evidence.hasSeen(Decimal.COMMA) ? null : Decimal.POINT;
    }
    if (shown != null) {
      return shown == Decimal.POINT ? withPoint : withComma;
    }
    if (whole && isWhole(withPoint) != isWhole(withComma)) {
      return isWhole(withPoint) ? withPoint : withComma;
    }
    throw new AmbiguityException(
        Names.quote(cell)
            + " could be "
            + withPoint
            + " or "
            + withComma
            + "; say which with --decimal point or --decimal comma");
  }

  void endSample() {
    evidence.endSample();
  }

  private static @Nullable BigDecimal parse(String text, Decimal mark) {
    if (text.length() > MAX_CHARS
        || !(mark == Decimal.POINT ? WITH_POINT : WITH_COMMA).matcher(text).matches()) {
      return null;
    }
    String digits = SPACING.removeFrom(text);
    return new BigDecimal(
        mark == Decimal.POINT
            ? digits.replace(",", "")
            : digits.replace(".", "").replace(',', '.'));
  }

  private static boolean isWhole(BigDecimal number) {
    return number.stripTrailingZeros().scale() <= 0;
  }

  private static Pattern pattern(char decimal, char grouping) {
    return Pattern.compile(
        "[+-]?(?=[%1$s]?\\d)(?:\\d*+|[1-9]\\d{0,2}(?:[%2$s '\u2019\u00a0\u202f]\\d{3})+)(?:[%1$s]\\d*+)?(?:[eE][+-]?\\d{1,3})?"
            .formatted(decimal, grouping));
  }
}
