package io.freshet.testbed.load;

import io.freshet.model.InvalidInputException;
import io.freshet.testbed.workload.Mix;
import io.freshet.testbed.workload.Search;
import java.time.Duration;

/**
 * One stretch of steady load. Rates are for each second, and for all load machines together.
 *
 * @param probes for each source
 * @param vectors whether a tenth of the queries are vector queries
 * @param fetchEvery one query in so many fetches its hits, and the others ask for ids only
 * @param counts whether queries ask for facets and a count, as a results page does
 */
public record Phase(
    Mix mix,
    double changes,
    double queries,
    double probes,
    boolean vectors,
    int fetchEvery,
    boolean counts,
    Duration warmUp,
    Duration length) {
  /**
   * As a rate: as much as the cluster takes. Nothing is then due, so nothing can be timed from it.
   */
  public static final double FLAT_OUT = Double.POSITIVE_INFINITY;

  public static final double DEFAULT_PROBES = 10;

  public Phase {
    if (!(changes >= 0 && queries >= 0 && probes >= 0)
        || warmUp.isNegative()
        || !length.isPositive()) {
      throw new InvalidInputException(
          "rates and times cannot be negative, nor can a run last 0 seconds");
    }
    if (fetchEvery < 1) {
      throw new InvalidInputException("--fetch-every must be at least 1");
    }
    probes = changes == FLAT_OUT ? 0 : probes;
  }

  /** Live changes and their probes, and no queries. */
  public static Phase of(Mix mix, double changes, Duration warmUp, Duration length) {
    return new Phase(
        mix, changes, 0, changes == 0 ? 0 : DEFAULT_PROBES, false, 1, false, warmUp, length);
  }

  /** The query as this phase asks it, if it is the given one in a row. */
  Search shape(Search search, long number) {
    Search counted = counts ? search.withCounts() : search;
    return number % fetchEvery == 0 ? counted : counted.forIdsOnly();
  }

  public Phase withQueries(double rate) {
    return new Phase(mix, changes, rate, probes, vectors, fetchEvery, counts, warmUp, length);
  }

  public Phase withProbes(double rate) {
    return new Phase(mix, changes, queries, rate, vectors, fetchEvery, counts, warmUp, length);
  }
}
