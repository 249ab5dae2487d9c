package io.freshet.search.index.terms;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The latest {@link Yardstick} of some indexes that hold the same fields. For the writer. */
final class Yardsticks {
  private static final int DOCS_SAMPLED_FOR_LENGTHS = 4000;

  private final List<TermIndex> indexes = new ArrayList<>();
  private Map<Integer, Float> weights = Map.of();
  Yardstick latest = Yardstick.NONE;

  void add(TermIndex index) {
    indexes.add(index);
  }

  /** Returns whether the weights are new. */
  boolean weigh(Map<Integer, Float> usual) {
    boolean changed = !weights.equals(usual);
    weights = usual;
    return changed;
  }

  Yardstick revise() {
    if (!weights.isEmpty()) {
      latest = latest.revised(weights, lengths(DOCS_SAMPLED_FOR_LENGTHS));
    }
    return latest;
  }

  FieldLengths lengths(int docs) {
    return FieldLengths.sample(
        indexes.stream().flatMap(index -> index.view().stream()).toList(), docs);
  }
}
