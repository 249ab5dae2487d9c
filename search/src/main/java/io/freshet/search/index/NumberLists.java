package io.freshet.search.index;

import io.freshet.model.Fields;
import io.freshet.model.config.FieldRef;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How a list of numbers is indexed: as keywords that order as the numbers do, and with its lowest
 * and its highest in columns, which serve sorts and ranges that are open at one end.
 */
public final class NumberLists {
  // Each is added to a field's id, to name one of its columns.
  private static final int LOWEST = 1 << 20;
  private static final int HIGHEST = 2 << 20;

  private NumberLists() {}

  /** The field under which a list's lowest or highest number is kept. */
  public static FieldRef end(FieldRef list, boolean highest) {
    return new FieldRef(list.group(), list.field() + (highest ? HIGHEST : LOWEST));
  }

  /** Each once, and in order, as {@link IndexFields#toLong} gives them. */
  static long[] of(@Nullable Object value) {
    List<?> list =
        value instanceof List<?> many ? many : value == null ? List.of() : List.of(value);
    return list.stream().mapToLong(IndexFields::toLong).sorted().distinct().toArray();
  }

  static Fields.Strings asKeywords(long[] numbers) {
    return Fields.of(LongStream.of(numbers).mapToObj(NumberLists::keyword).toList()).strings();
  }

  /** The keyword under which a list with this number is found. */
  public static String keyword(long number) {
    return HexFormat.of().toHexDigits(number ^ Long.MIN_VALUE);
  }

  /** The items that have a number from min to max. */
  static ItemFilter anyWithin(FieldRef list, long min, long max) {
    if (min == Long.MIN_VALUE || max == Long.MAX_VALUE) {
      return ItemFilter.numberRange(end(list, max == Long.MAX_VALUE), min, max);
    }
    return min == max
        ? ItemFilter.keywordIn(list, List.of(keyword(min)))
        : ItemFilter.keywordRange(
            list,
            new ItemFilter.Bound(keyword(min), true),
            new ItemFilter.Bound(keyword(max), true));
  }
}
