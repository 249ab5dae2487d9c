package io.freshet.control;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's copy of the cluster map. */
public interface ClusterView {
  /** The newest map, for any thread; null until the node has joined and the shards are placed. */
  @Nullable ClusterMap map();

  /**
   * Calls the listener on the loop with the present map, if there is one, and with each later one.
   */
  void watch(Consumer<ClusterMap> listener);
}
