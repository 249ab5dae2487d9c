package io.freshet.search.vector;

import com.google.common.collect.Iterables;
import io.freshet.search.index.VectorIndex;
import java.util.List;

/**
 * The log as it was at one epoch. The garbage collector frees the blocks that no view holds.
 *
 * @param full the blocks that were full
 * @param filling the others, each with the number of slots that it had
 */
record VectorView(long epoch, List<Part> full, List<Part> filling) implements VectorIndex.View {
  /** The first {@code size} slots of a block. */
  record Part(Block block, int size) {}

  /** The full blocks come first. */
  Iterable<Part> parts() {
    return Iterables.concat(full, filling);
  }

  @Override
  public void release() {}
}
