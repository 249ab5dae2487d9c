package io.freshet.search.index;

import io.freshet.model.config.FieldRef;
import java.time.Instant;
import org.apache.lucene.util.NumericUtils;

/**
 * How an item's indexed fields appear in a {@link SearchView#reader}.
 *
 * <ul>
 *   <li>Text has postings from {@code TextAnalyzer}, with frequencies and norms, and with positions
 *       if the field allows phrases. A field with a language has those of a {@code Stemmer} too.
 *   <li>Longs, doubles, booleans and timestamps are {@code NumericDocValues}, as {@link #toLong}
 *       gives them. {@code DocValues.getNumeric} also serves a leaf that lacks the field.
 *   <li>Keywords are reached only through the view's own methods.
 * </ul>
 */
public final class IndexFields {
  /** {@code NumericDocValues} of every doc: the item's ordinal. */
  public static final String ORDINAL = "_ordinal";

  /** {@code NumericDocValues} of every doc: {@link ItemId#hash}, unsigned, by which ids order. */
  public static final String ID_HASH = "_hash";

  private IndexFields() {}

  /** The field's name in Lucene. It is made of ids, so a field can be renamed. */
  public static String name(FieldRef field) {
    return field.group() + "." + field.field();
  }

  /** A long, double, boolean or timestamp as a long that sorts as the value does. */
  public static long toLong(Object value) {
    return switch (value) {
      case Long number -> number;
      // Adding zero turns -0.0 into 0.0, so that the two are equal in filters.
      case Double number -> NumericUtils.doubleToSortableLong(number + 0.0);
      case Boolean flag -> flag ? 1 : 0;
      case Instant time -> time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
      default -> throw new IllegalArgumentException("not a number: " + value.getClass());
    };
  }

  /** Undoes {@link #toLong} for a double. */
  public static double toDouble(long encoded) {
    return NumericUtils.sortableLongToDouble(encoded);
  }
}
