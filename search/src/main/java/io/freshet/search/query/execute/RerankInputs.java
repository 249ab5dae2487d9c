package io.freshet.search.query.execute;

import io.freshet.search.index.IndexFields;
import io.freshet.search.index.Numbers;
import io.freshet.search.query.wire.NumberField;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;

/** Reads the values by which a second stage scores a hit. */
final class RerankInputs {
  private static final double MICROS_A_MILLI = 1000;

  private RerankInputs() {}

  static RankedItem.Builder add(Search search, TopHits.Candidate hit, RankedItem.Builder into) {
    for (NumberField field : search.getRerank().getFieldsList()) {
      Numbers numbers = hit.view().numbers(Segment.ref(field.getField()));
      long stored = numbers.get(hit.ordinal());
      into.addInputs(numbers.isValue(hit.ordinal(), stored) ? value(field, stored) : Double.NaN);
    }
    return into;
  }

  private static double value(NumberField field, long stored) {
    if (field.getIsDouble()) {
      return IndexFields.toDouble(stored);
    }
    return field.getIsTimestamp() ? stored / MICROS_A_MILLI : (double) stored;
  }
}
