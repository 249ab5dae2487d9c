package io.freshet.search.index.records;

import io.freshet.search.index.column.Columns;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The ordinals that deleted items have left. One is given out again only when no snapshot knows its
 * last item, so an ordinal means the same item in every open view that has it. Only the writer
 * calls it.
 */
final class Vacancies {
  private record Leaving(long firstSnapshotWithout, IntStream.Builder ordinals) {}

  private final Columns columns;
  private final ArrayDeque<Leaving> leaving = new ArrayDeque<>();
  private final BitSet free = new BitSet();
  private int lowestFree;

  Vacancies(Columns columns) {
    this.columns = columns;
  }

  /** The lowest free ordinal, which keeps pages dense, or else a new one. */
  int take() {
    int ordinal = free.nextSetBit(lowestFree);
    if (ordinal < 0) {
      return columns.addItem();
    }
    free.clear(ordinal);
    lowestFree = ordinal;
    return ordinal;
  }

  /** The item is gone from every snapshot that is taken from now on. */
  void leave(int ordinal) {
    if (leaving.isEmpty() || leaving.getLast().firstSnapshotWithout() != columns.nextSnapshot()) {
      leaving.add(new Leaving(columns.nextSnapshot(), IntStream.builder()));
    }
    leaving.getLast().ordinals().add(ordinal);
  }

  /** Frees the ordinals of items that only snapshots below this number knew, and gives each. */
  void freeBefore(long snapshot, IntConsumer freed) {
    while (!leaving.isEmpty() && leaving.getFirst().firstSnapshotWithout() <= snapshot) {
      leaving
          .remove()
          .ordinals()
          .build()
          .forEach(ordinal -> {
            freed.accept(ordinal);
            free.set(ordinal);
            lowestFree = Math.min(lowestFree, ordinal);
          });
    }
  }
}
