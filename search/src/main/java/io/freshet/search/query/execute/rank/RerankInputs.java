package io.freshet.search.query.execute.rank;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.IndexFields;
import io.freshet.search.index.Numbers;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.TopHits;
import io.freshet.search.query.wire.NumberField;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import java.util.Arrays;
import java.util.List;

/** Reads the values by which a second stage scores a hit. */
final class RerankInputs {
  private static final double MICROS_A_MILLI = 1000;

  private RerankInputs() {}

  static RankedItem.Builder add(Search search, TopHits.Candidate hit, RankedItem.Builder into) {
    for (double[] ofField : of(search, List.of(hit))) {
      into.addInputs(ofField[0]);
    }
    return into;
  }

  /** By field and hit. Each field is read in a short loop, so that its cache misses overlap. */
  static double[][] of(Search search, List<TopHits.Candidate> hits) {
    double[][] inputs = new double[search.getRerank().getFieldsCount()][];
    for (int place = 0; place < inputs.length; place++) {
      NumberField field = search.getRerank().getFields(place);
      FieldRef name = Segment.ref(field.getField());
      Numbers[] numbers = new Numbers[hits.size()];
      Arrays.setAll(numbers, i -> hits.get(i).view().numbers(name));
      inputs[place] = new double[hits.size()];
      for (int i = 0; i < numbers.length; i++) {
        inputs[place][i] = (double) numbers[i].touch(hits.get(i).ordinal());
      }
      for (int i = 0; i < numbers.length; i++) {
        int ordinal = hits.get(i).ordinal();
        long stored = numbers[i].get(ordinal);
        inputs[place][i] = numbers[i].isValue(ordinal, stored) ? value(field, stored) : Double.NaN;
      }
    }
    return inputs;
  }

  private static double value(NumberField field, long stored) {
    if (field.getIsDouble()) {
      return IndexFields.toDouble(stored);
    }
    return field.getIsTimestamp() ? stored / MICROS_A_MILLI : (double) stored;
  }
}
