package io.freshet.testbed.load;

import java.util.NavigableSet;
import java.util.TreeSet;

/** How far the live changes have come, by their numbers. */
final class Progress {
  private final NavigableSet<Long> openBatches = new TreeSet<>();
  private long next;

  /** The first change that no batch has taken. */
  synchronized long next() {
    return next;
  }

  /** Every change before this one is acknowledged. */
  synchronized long acknowledged() {
    return openBatches.isEmpty() ? next : openBatches.first();
  }

  synchronized void skipTo(long number) {
    next = number;
  }

  /** Opens a batch of the changes before {@code to}. */
  synchronized void take(long to) {
    if (to > next) {
      openBatches.add(next);
      next = to;
    }
  }

  synchronized void finish(long from, long to) {
    if (to > from) {
      openBatches.remove(from);
    }
  }
}
