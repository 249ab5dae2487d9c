package io.freshet.sources.compare;

import io.freshet.sources.audit.Check;
import java.util.ArrayList;
import java.util.List;

/** What one pass has found so far. */
final class Tally {
  private static final int MOST_NAMED = 100;

  long compared;

  /** The rows and values that could not be compared or repaired, for the reason in the problem. */
  long unchecked;

  String problem = "";

  /** The differences that were let go, since the stream has changed their cells meanwhile. */
  long excused;

  long repaired;
  final List<Check.Missed> firstRepaired = new ArrayList<>();

  void noteUnchecked(String why) {
    unchecked++;
    problem = why;
  }

  void noteRepaired(Check.Missed change) {
    repaired++;
    if (firstRepaired.size() < MOST_NAMED) {
      firstRepaired.add(change);
    }
  }
}
