package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.staging.StagingMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Tells shards' leaders on which nodes searches wait for a core, so that bulk rows yield to them.
 * It sends nothing while none do. On the loop only.
 */
public final class Crowding {
  static final Duration PERIOD = Duration.ofMillis(500);

  /** Until the next report is due, if there is one. */
  private static final Duration MEMORY = PERIOD.plusMillis(50);

  private final Environment env;
  private final ClusterView cluster;
  private final Map<NodeId, Long> heardAtNanos = new HashMap<>();

  public Crowding(Environment env, ClusterView cluster) {
    this.env = env;
    this.cluster = cluster;
    env.rpc()
        .listen(StagingMethods.CROWDED, (from, _) -> heardAtNanos.put(from, env.loop().nanoTime()));
  }

  /**
   * @param searchesWaited whether they have on this node, since it was last asked
   */
  public void watch(BooleanSupplier searchesWaited) {
    env.loop()
        .repeat(
            PERIOD,
            () -> {
              ClusterMap map = cluster.map();
              if (searchesWaited.getAsBoolean() && map != null) {
                Allowances.stagingNodesOf(Allowances.searchedOn(env.self(), map))
                    .forEach(node ->
                        env.rpc().send(node, StagingMethods.CROWDED, Empty.getDefaultInstance()));
              }
            });
  }

  boolean isCrowded(int shard) {
    if (heardAtNanos.isEmpty()) {
      return false;
    }
    heardAtNanos.values().removeIf(at -> env.loop().nanoTime() - at > MEMORY.toNanos());
    return requireNonNull(cluster.map()).placement(shard).search().stream()
        .anyMatch(heardAtNanos::containsKey);
  }
}
