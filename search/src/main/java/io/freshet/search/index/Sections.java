package io.freshet.search.index;

import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.terms.DocOrder;
import java.util.Collection;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the keyword field by which a shard's text segments are ordered and its vectors divided:
 * of those that searches filter on, or of all until they do, the one whose common values divide the
 * items most finely. Only the writer calls it.
 */
final class Sections {
  private static final int SAMPLES = 1024;

  /** With this chance that two items share a section, a filter skips too little. */
  private static final double MOST_SHARING = 0.6;

  /** Another field must divide so much more finely, or rewrites would swing between the two. */
  private static final double ADVANTAGE_OF_THE_CHOSEN = 1.5;

  /** For the items that have no value, several or a rare one. */
  private static final int OTHERS = DocOrder.SECTIONS - 1;

  /** In a smaller shard, a search that lacks its filter takes a few milliseconds. */
  static final int LEAST_ITEMS_FOR_A_GUESS = 1 << 17;

  private static final int GROWTHS_TO_DOUBLE = 16;

  private final Columns columns;
  private final Collection<KeywordIndex> fields;
  private final FilterCache filters;
  private @Nullable Column chosen;
  private @Nullable Column filtered;
  private long filtersSeen;
  private long itemsOfTheNextGuess = LEAST_ITEMS_FOR_A_GUESS;

  Sections(Columns columns, Collection<KeywordIndex> fields, FilterCache filters) {
    this.columns = columns;
    this.fields = fields;
    this.filters = filters;
  }

  /**
   * Gives items' sections to any thread. It may see a value that is newer or older, which is
   * harmless.
   */
  IntUnaryOperator choose() {
    filtered = finest(/* onlyFiltered= */ true);
    Column masks = filtered != null ? filtered : finest(/* onlyFiltered= */ false);
    chosen = masks;
    return masks == null ? _ -> 0 : ordinal -> sectionOf(masks.get(ordinal));
  }

  /** The chosen field's masks, if searches filter on it. */
  @Nullable Column filtered() {
    if (filtersSeen != filters.added()) {
      filtersSeen = filters.added();
      filtered = finest(/* onlyFiltered= */ true);
    }
    return filtered;
  }

  /**
   * The filters that searches are most likely to want, while none has filtered on a keyword. On a
   * large shard a search that lacks its filter costs hundreds of times its usual CPU, so they are
   * found before the first comes. Like any others they go if they stay unused, and only growth
   * brings a new guess.
   *
   * @param known the tests that are kept, or are about to be
   */
  List<ColumnTest> guessFilters(Collection<ColumnTest> known) {
    if (columns.items() < itemsOfTheNextGuess
        || known.stream().anyMatch(ColumnTest.AnyBit.class::isInstance)) {
      return List.of();
    }
    itemsOfTheNextGuess = columns.items() + (long) columns.items() / GROWTHS_TO_DOUBLE;
    Column masks = finest(/* onlyFiltered= */ false);
    return masks == null ? List.of() : filters.usualKeywords(masks);
  }

  private @Nullable Column finest(boolean onlyFiltered) {
    Column finest = null;
    double least = MOST_SHARING;
    for (KeywordIndex field : fields) {
      if (!field.masks.isEmpty() && (!onlyFiltered || filters.tests(field.masks))) {
        double sharing =
            sharing(field.masks) / (field.masks.equals(chosen) ? ADVANTAGE_OF_THE_CHOSEN : 1);
        if (sharing < least) {
          finest = field.masks;
          least = sharing;
        }
      }
    }
    return finest;
  }

  /** The share of the items that a filter on a random item's value could not skip. */
  private double sharing(Column masks) {
    int[] counts = new int[DocOrder.SECTIONS];
    for (int i = 0; i < SAMPLES; i++) {
      counts[sectionOf(masks.get((int) ((long) columns.items() * i / SAMPLES)))]++;
    }
    double pairs = 0;
    for (int section = 0; section < OTHERS; section++) {
      pairs += counts[section] * counts[section];
    }
    return pairs / SAMPLES / SAMPLES + (double) counts[OTHERS] / SAMPLES;
  }

  private static int sectionOf(long mask) {
    return Long.bitCount(mask) == 1 ? Long.numberOfTrailingZeros(mask) : OTHERS;
  }
}
