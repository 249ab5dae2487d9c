package io.freshet.search.query.route;

import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;

/**
 * One try at a query.
 *
 * @param cut read after the query arrived
 * @param deadlineNanos on the loop's clock
 */
public record Attempt(ClusterMap map, Fence cut, long deadlineNanos, int earlierFailures) {}
