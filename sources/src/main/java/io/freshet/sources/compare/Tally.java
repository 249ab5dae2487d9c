package io.freshet.sources.compare;

import io.freshet.sources.audit.Check;
import java.util.ArrayList;
import java.util.List;

/** What one pass has found so far. */
final class Tally {
  /**
   * @param named some of the repairs
   */
  record News(long compared, long unchecked, long repaired, List<Check.Missed> named) {}

  long compared;
  long repaired;
  String lastRepaired = "";

  /** Why some rows or values could not be compared or repaired; empty if all could. */
  String problem = "";

  /** The differences that were let go, since the stream has changed their cells meanwhile. */
  long excused;

  private final List<Check.Missed> named = new ArrayList<>();
  private long unchecked;
  private News taken = new News(0, 0, 0, List.of());

  void noteUnchecked(String why) {
    unchecked++;
    problem = why;
  }

  void noteRepaired(Check.Missed change) {
    repaired++;
    lastRepaired = change.id();
    if (named.size() < Progress.Findings.MOST_NAMED) {
      named.add(change);
    }
  }

  /** What has been found since the last call. */
  News takeNews() {
    News news =
        new News(
            compared - taken.compared,
            unchecked - taken.unchecked,
            repaired - taken.repaired,
            List.copyOf(named));
    taken = new News(compared, unchecked, repaired, List.of());
    named.clear();
    return news;
  }
}
