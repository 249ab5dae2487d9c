package io.freshet.search.vector;

import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Accepts the ordinals below a number that pass a test. */
public record Only(int items, IntPredicate accepted) implements VectorScan.Sieve {
  @Override
  public IntPredicate among(int[] ordinals) {
    return accepted;
  }

  @Override
  public void forEachAccepted(IntConsumer action) {
    IntStream.range(0, items).filter(accepted).forEach(action);
  }

  @Override
  public long mostAccepted() {
    return items;
  }
}
