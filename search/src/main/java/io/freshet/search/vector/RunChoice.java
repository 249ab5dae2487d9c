package io.freshet.search.vector;

import java.util.List;

/**
 * Picks neighbouring runs to merge. A search pays a little for each run, and a merge needs disk and
 * page cache for a second copy of what it writes, so a run's size is bounded.
 *
 * @param leastLog how many slots are worth a file
 */
record RunChoice(int leastLog) {
  /** About 450 MB. */
  private static final int LEAST_LOGS_PER_FULL_RUN = 96;

  /** The heap waits for a merge of the log, so it takes in runs only up to this. */
  private static final int LEAST_LOGS_WITH_THE_LOG = 16;

  /** While vectors pour in, runs wait to be merged until so many fit in one. */
  private static final int LEAST_MERGED_IN_A_HURRY = 4;

  /** Otherwise a run is rewritten for neighbours that have one vector for so many of its own. */
  private static final int RUN_PER_NEIGHBOUR = 4;

  private static final double LEAST_CURRENT_SHARE = 0.8;

  /** The last few runs, which are written anew together with a log of this size. */
  List<Run> withLog(List<Run> runs, long logSize) {
    int from = runs.size();
    long size = logSize;
    while (from > 0
        && size + runs.get(from - 1).current <= (long) LEAST_LOGS_WITH_THE_LOG * leastLog) {
      size += runs.get(--from).current;
    }
    return List.copyOf(runs.subList(from, runs.size()));
  }

  /** Empty if no merge is due. */
  List<Run> among(List<Run> runs, boolean isCalm) {
    for (int last = runs.size() - 1; last >= 0; last--) {
      Run run = runs.get(last);
      List<Run> chosen = endingAt(runs, last);
      if (chosen.size() >= (isCalm ? 2 : LEAST_MERGED_IN_A_HURRY)
          || run.current < LEAST_CURRENT_SHARE * run.size()
          || run.trainedAt != runs.getLast().trainedAt) {
        return chosen;
      }
    }
    return List.of();
  }

  private List<Run> endingAt(List<Run> runs, int last) {
    int from = last;
    long size = runs.get(last).current;
    while (from > 0
        && runs.get(from - 1).current <= RUN_PER_NEIGHBOUR * size
        && size + runs.get(from - 1).current <= (long) LEAST_LOGS_PER_FULL_RUN * leastLog) {
      size += runs.get(--from).current;
    }
    return List.copyOf(runs.subList(from, last + 1));
  }
}
