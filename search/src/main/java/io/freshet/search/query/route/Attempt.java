package io.freshet.search.query.route;

import io.freshet.control.ClusterMap;
import io.freshet.model.Cut;
import io.freshet.model.config.Configuration;
import io.freshet.search.query.wire.ShardCut;

/**
 * One try at a query.
 *
 * @param cut read after the query arrived
 * @param deadlineNanos on the loop's clock
 * @param mayDetour whether a node that does not answer may be asked through another
 * @param earlierNanos the time since the query's first attempt began
 */
public record Attempt(
    ClusterMap map,
    Cut cut,
    long deadlineNanos,
    int earlierFailures,
    OpenCalls calls,
    boolean mayDetour,
    long earlierNanos) {
  public Attempt(
      ClusterMap map, Cut cut, long deadlineNanos, int earlierFailures, OpenCalls calls) {
    this(map, cut, deadlineNanos, earlierFailures, calls, true, 0);
  }

  /** For a hub whose gateway can still turn to another, which is the shorter way round. */
  public Attempt withoutDetours() {
    return new Attempt(map, cut, deadlineNanos, earlierFailures, calls, false, earlierNanos);
  }

  /** The index that serves under this attempt's map. */
  public long index() {
    Configuration configuration = map.configuration();
    return configuration == null ? 0 : configuration.index();
  }

  /** What a replica of the shard is asked for. */
  public ShardCut cutOf(int shard) {
    ShardCut.Builder at = ShardCut.newBuilder().setShard(shard).setSequence(cut.sequence(shard));
    return (mayHoldOthersItems(shard) ? at.setLastHash(map.lastHash(shard)) : at).build();
  }

  /** A parent does until it has dropped them, and so may a child that release 0.2.0 made. */
  private boolean mayHoldOthersItems(int shard) {
    return map.sharding().splitsOf(shard) > 0 || map.placement(shard).split() != null;
  }
}
