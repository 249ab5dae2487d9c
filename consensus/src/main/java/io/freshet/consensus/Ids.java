package io.freshet.consensus;

import io.freshet.runtime.Loop;

/** Names for disks, runs, incarnations, stores and copies. */
final class Ids {
  private Ids() {}

  /** Never 0, which stands for none. */
  static long fresh(Loop loop) {
    return loop.random().nextLong(1, Long.MAX_VALUE);
  }
}
