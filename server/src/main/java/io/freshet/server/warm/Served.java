package io.freshet.server.warm;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.model.config.Restoring;
import io.freshet.search.replica.Loading;
import io.freshet.server.routes.Backend;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A collection that a node warms up for.
 *
 * @param hasCaughtUp whether the node's copies of a shard, if it has any, are current
 */
public record Served(Backend backend, Supplier<Loading> loading, Predicate<Placement> hasCaughtUp) {
  /** The one to rehearse and practise with: that with the most shards, or else the first. */
  static Served largest(List<Served> all) {
    return Collections.max(all, Comparator.comparingInt(Served::shards));
  }

  /**
   * The shards for which this node still leans on one that is ready. To stop that one now would
   * leave the shard short of a copy. While viewers are refused, copies may rest on purpose.
   */
  Set<Integer> shardsThatLeanOnPeers() {
    ClusterMap map = backend.view().map();
    if (map == null
        || map.configuration() == null
        || map.configuration().restoring() != Restoring.NO) {
      return Set.of();
    }
    return map.shards().stream()
        .filter(hasCaughtUp.negate())
        .filter(
            at -> Stream.concat(at.staging().stream(), at.search().stream()).anyMatch(map::isReady))
        .map(Placement::shard)
        .collect(Collectors.toSet());
  }

  private int shards() {
    ClusterMap map = backend.view().map();
    return map == null || map.configuration() == null ? 0 : map.shards().size();
  }
}
