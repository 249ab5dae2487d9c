package io.freshet.server.warm;

import io.freshet.control.ClusterMap;
import io.freshet.search.replica.Loading;
import io.freshet.server.routes.Backend;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** A collection that a node warms up for. */
public record Served(Backend backend, Supplier<Loading> loading) {
  /** The one to rehearse and practise with: that with the most shards, or else the first. */
  static Served largest(List<Served> all) {
    return Collections.max(all, Comparator.comparingInt(Served::shards));
  }

  private int shards() {
    ClusterMap map = backend.view().map();
    return map == null || map.configuration() == null ? 0 : map.shards().size();
  }
}
