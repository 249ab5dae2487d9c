package io.freshet.cli.files;

import com.google.common.base.CharMatcher;
import io.freshet.cli.files.FileOptions.Ids;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one CSV column of ids. An id must equal another writer's letter for letter, and data frames
 * and spreadsheets respell those that look like numbers.
 */
final class WrittenIds {
  /** From here on, a floating-point number may have lost digits. */
  private static final BigDecimal INEXACT = BigDecimal.valueOf(1L << 53);

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** The two ways in which a spreadsheet is told to keep a cell's digits. */
  private static final Pattern GUARDED = Pattern.compile("=\"([^\"]+)\"|'([+-]?\\d[^']*)");

  private static final Pattern GROUPED =
      Pattern.compile("[1-9]\\d{0,2}([,. '\u2019\u00a0\u202f])\\d{3}(?:\\1\\d{3})*+");
  private static final Pattern FLOATING =
      Pattern.compile(
          "-?(?:(?:0|[1-9]\\d*+)[.,]00?|\\d(?:[.,]\\d++)?[eE]\\+\\d\\d|\\d\\.\\d++E\\d\\d?)");

  /** Such ids as 4.2 and 10.0.0.1 show that a column's punctuation belongs to its ids. */
  private static final Pattern PUNCTUATED = Pattern.compile("\\d++(?:[,. ]\\d++)++");

  private final @Nullable Ids told;
  private final Evidence<Ids> evidence = new Evidence<>();

  WrittenIds(@Nullable Ids told) {
    this.told = told;
  }

  String read(String cell) {
    if (told == Ids.TEXT || !mayBeRespelled(cell)) {
      return cell;
    }
    Matcher guarded = GUARDED.matcher(cell);
    if (guarded.matches()) {
      String plain = guarded.group(1) != null ? guarded.group(1) : guarded.group(2);
      return told == Ids.PLAIN ? plain : refuse(cell, plain);
    }
    boolean grouped = GROUPED.matcher(cell).matches();
    if (!grouped && !FLOATING.matcher(cell).matches()) {
      if (PUNCTUATED.matcher(cell).matches()) {
        evidence.show(Ids.TEXT);
      }
      return cell;
    }
    String plain = grouped ? DIGIT.retainFrom(cell) : exactDigits(cell);
    if (told == null) {
      return evidence.settleDoubt() == Ids.TEXT ? cell : refuse(cell, plain);
    }
    if (plain == null) {
      throw new InvalidInputException(lostDigits(cell));
    }
    return plain;
  }

  void endSample() {
    evidence.endSample();
  }

  private static boolean mayBeRespelled(String cell) {
    return !DIGIT.matchesAllOf(cell) && !Character.isLetter(cell.charAt(0));
  }

  /** Null if digits may be lost. A spreadsheet writes "E+", and only the digits that it shows. */
  private static @Nullable String exactDigits(String floating) {
    BigDecimal shown = new BigDecimal(floating.replace(',', '.'));
    BigDecimal number = shown.stripTrailingZeros();
    return (floating.contains("E+") && shown.scale() < 0)
            || number.scale() > 0
            || number.abs().compareTo(INEXACT) >= 0
        ? null
        : number.toPlainString();
  }

  private static String refuse(String cell, @Nullable String plain) {
    throw new AmbiguityException(
        plain == null
            ? lostDigits(cell) + ". If it really is spelled so, say --ids text"
            : Names.quote(cell)
                + " may be the id "
                + Names.quote(plain)
                + ", as a spreadsheet or a data frame writes it; say --ids plain if it is, or --ids text if the id really is spelled so");
  }

  private static String lostDigits(String cell) {
    return Names.quote(cell)
        + " looks like an id that was rounded as a number; export the column again, as text";
  }
}
