package io.freshet.search.query.route;

import java.time.Duration;

/**
 * The calls that set off together with one question. A call is a straggler only beside the others:
 * if all are slow, the question is costly, and a hedge would only pay for it twice.
 */
final class Siblings {
  private static final int STRAGGLER_FACTOR = 4;

  private final int half;
  private int finished;
  private Duration halfTook = Duration.ZERO;

  Siblings(int calls) {
    half = calls / 2;
  }

  void finished(Duration took) {
    if (++finished == half) {
      halfTook = took;
    }
  }

  /**
   * @param usual the time of the node's recent calls, which is all that a lone call has to go by
   */
  boolean isStraggler(Duration waited, Duration usual) {
    Duration expected = half == 0 ? usual : halfTook;
    return finished >= half && waited.compareTo(expected.multipliedBy(STRAGGLER_FACTOR)) > 0;
  }
}
