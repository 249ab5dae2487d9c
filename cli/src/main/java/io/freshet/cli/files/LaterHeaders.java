package io.freshet.cli.files;

import com.google.common.collect.Iterables;
import io.freshet.model.InvalidInputException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the headers of CSV files that were joined together. A cell that spells the id's name may
 * also be a country or a language, so such a row's id is compared with those before it.
 */
final class LaterHeaders {
  private static final Pattern DIGITS = Pattern.compile("\\d++");
  private static final Pattern HASH = Pattern.compile("(?=(?:\\D*+\\d++){2})\\S{11,}+");
  private static final Pattern NUMBERED = Pattern.compile("\\D*+\\d++|[\\p{XDigit}-]{16,}+");
  private static final Pattern NAME = Pattern.compile("\\D++");
  private static final Pattern CODE = Pattern.compile("\\p{Lu}++");
  private static final Pattern LOCALE = Pattern.compile("\\p{Alpha}{2}(?:[-_]\\p{Alpha}{2,4})?");
  private static final Comparator<String> COUNTING =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /** A cell that spelt the id's name in an earlier row. */
  private record Spelling(int column, String cell) {}

  private final Set<Spelling> spellings = new HashSet<>();
  private final List<String> header;
  private final List<String> known;
  private final Pattern idName;
  private final int idColumn;
  private final BitSet hadValue = new BitSet();
  private final BitSet hadLocale = new BitSet();
  private String firstId = "";
  private String lastId = "";
  private boolean allHadDigits = true;
  private boolean anyWasACode;

  LaterHeaders(List<String> header, Column id) {
    this.header = header;
    known = folded(header);
    idName = id.anySpelling();
    idColumn =
        header.contains(id.header())
            ? header.indexOf(id.header())
            : Iterables.indexOf(header, id::isCalled);
  }

  /** Whether the next row repeats the header. A header that differs stops the file. */
  boolean isRepeat(long line, List<String> cells, Supplier<@Nullable List<String>> below) {
    String id = idColumn < cells.size() ? cells.get(idColumn) : "";
    if (cells.stream().anyMatch(cell -> idName.matcher(cell).matches())) {
      boolean isNew = cells.size() != header.size();
      for (int column = 0; column < Math.min(cells.size(), header.size()); column++) {
        String cell = cells.get(column);
        isNew |= idName.matcher(cell).matches() && spellings.add(new Spelling(column, cell));
      }
      List<String> names = folded(cells);
      if (names.equals(known)) {
        return true;
      }
      if ((sharesNames(names) && !followsLastItem(id, cells))
          || headsIds(id)
          || (isNew && isNoId(id) && !tableGoesOn(cells, below.get()))) {
        throw new InvalidInputException(
            "line "
                + line
                + " is a header with other columns, or another order, than the first. Import the files that were joined one by one. If it is an item, give the column of ids another name, and say that with --column id=NAME");
      }
    }
    if (!id.isEmpty()) {
      firstId = firstId.isEmpty() ? id : firstId;
      lastId = id;
      anyWasACode = anyWasACode || CODE.matcher(id).matches();
      allHadDigits = allHadDigits && !NAME.matcher(id).matches();
    }
    if (allHadDigits) {
      noteValues(cells);
    }
    return false;
  }

  private void noteValues(List<String> cells) {
    for (int column = 0; column < cells.size(); column++) {
      if (!hadLocale.get(column) && !cells.get(column).isEmpty()) {
        hadValue.set(column);
        hadLocale.set(column, LOCALE.matcher(cells.get(column)).matches());
      }
    }
  }

  private boolean sharesNames(List<String> names) {
    List<String> filled = names.stream().filter(name -> !name.isEmpty()).toList();
    long shared = filled.stream().distinct().filter(known::contains).count();
    return shared > 1 && 2 * shared >= Math.min(filled.size(), known.size());
  }

  /**
   * Whether a row such as {@code v4000,ID,country} is an item: it fits the header, lacks the id's
   * exact name, and has an id of the same make as the row before, a counter or a hash.
   */
  private boolean followsLastItem(String id, List<String> cells) {
    if (cells.size() != header.size() || cells.contains(header.get(idColumn))) {
      return false;
    }
    return isLikeLastId(id) && !known.contains(Column.fold(id));
  }

  private boolean isLikeLastId(String id) {
    boolean counted =
        DIGITS.matcher(id).find()
            && DIGITS.matcher(id).replaceAll("0").equals(DIGITS.matcher(lastId).replaceAll("0"));
    boolean hashed =
        id.length() == lastId.length()
            && HASH.matcher(id).matches()
            && HASH.matcher(lastId).matches();
    return counted || hashed;
  }

  /**
   * Whether the row below has an id where the ids were, and a language or country under each cell
   * that spells the id's name. Under a header, it would have an id there.
   */
  private boolean tableGoesOn(List<String> cells, @Nullable List<String> below) {
    return below != null
        && cells.size() == header.size()
        && below.size() == header.size()
        && isLikeLastId(below.get(idColumn))
        && IntStream.range(0, cells.size())
            .filter(column -> idName.matcher(cells.get(column)).matches())
            .allMatch(column ->
                LOCALE.matcher(below.get(column)).matches()
                    && !beginsAnew(below.get(idColumn), column));
  }

  /**
   * Ids that do not rise are another table's if they repeat, or the column held only other text.
   */
  private boolean beginsAnew(String id, int column) {
    return COUNTING.compare(id, lastId) <= 0
        && (id.equals(firstId) || (hadValue.get(column) && !hadLocale.get(column)));
  }

  /** The id column has its own name, except as {@code ID} after {@code HU} in a list of codes. */
  private boolean headsIds(String id) {
    boolean isCode = CODE.matcher(id).matches() && (anyWasACode || lastId.isEmpty());
    return id.replaceAll("[\uFEFF\"]", "").equals(header.get(idColumn))
        || (idName.matcher(id).matches() && !isCode);
  }

  /** A word where every id so far was numbered: the id's name has moved to another column. */
  private boolean isNoId(String id) {
    return allHadDigits && NUMBERED.matcher(lastId).matches() && NAME.matcher(id).matches();
  }

  /** Without the empty ones at the end. */
  private static List<String> folded(List<String> names) {
    return names.reversed().stream()
        .map(Column::fold)
        .dropWhile(String::isEmpty)
        .toList()
        .reversed();
  }
}
