package io.freshet.search.query.execute.filters;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.ItemFilter;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.wire.NumberRange;
import java.util.ArrayList;
import java.util.List;

/**
 * A range of times whose ends follow a clock. Its middle, and a band around each end, stay the same
 * for many minutes and so become bit sets. Only the few items in the bands are tested.
 */
final class MovingRange {
  /** A band is about 18 minutes of microseconds wide. */
  private static final long WITHIN_BAND = (1L << 30) - 1;

  private static final int MOST_LISTED = 256;

  private MovingRange() {}

  /** The conditions of which one holds for each item in the range. */
  static List<Condition> ways(NumberRange range, Deadline deadline) {
    FieldRef field = Segment.ref(range.getField());
    long min = range.getMin();
    long max = range.getMax();
    List<Condition> ways = new ArrayList<>();
    ways.add(
        FilterConditions.passing(
            ItemFilter.numberRange(
                field,
                min == Long.MIN_VALUE ? min : (min | WITHIN_BAND) + 1,
                max == Long.MAX_VALUE ? max : (max & ~WITHIN_BAND) - 1),
            deadline));
    Condition exact =
        FilterConditions.passing(ItemFilter.numberRange(field, min, max).fleeting(), deadline);
    for (long end : new long[] {min, max}) {
      if (end != Long.MIN_VALUE && end != Long.MAX_VALUE) {
        Condition band =
            FilterConditions.passing(
                ItemFilter.numberRange(field, end & ~WITHIN_BAND, end | WITHIN_BAND), deadline);
        ways.add(segment -> both(band.in(segment), exact.in(segment)));
      }
    }
    return ways;
  }

  /** Bits are listed, so that the range stays a set that a search can skip through. */
  private static DocSet both(DocSet band, DocSet exact) {
    if (!(band instanceof DocBits few) || few.size() > MOST_LISTED) {
      return DocSets.all(List.of(band, exact));
    }
    DocBits.Builder passing = new DocBits.Builder();
    few.forEach(doc -> passing.set(doc, exact.contains(doc)));
    return passing.size() == 0 ? DocSets.NONE : passing.freeze();
  }
}
