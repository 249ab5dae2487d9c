package io.freshet.assembly;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Cuts;
import io.freshet.runtime.Environment;
import io.freshet.staging.StagingMethods;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A node's assembler role. It assembles each shard whose leader sends it notices. Made on the loop.
 */
public final class Assemblers {
  private static final Duration TICK = Duration.ofMillis(100);

  private final SortedMap<Integer, ShardAssembler> shards = new TreeMap<>();

  private Assemblers() {}

  public static void start(Environment env, ClusterView cluster, Cuts cuts) {
    Assemblers assemblers = new Assemblers();
    env.rpc()
        .listen(
            StagingMethods.NOTICED,
            (leader, notices) -> {
              ClusterMap map = cluster.map();
              if (map != null && notices.getShard() < map.shards().size()) {
                assemblers
                    .shards
                    .computeIfAbsent(
                        notices.getShard(),
                        _ -> new ShardAssembler(env, cluster, cuts, leader, notices))
                    .notice(leader, notices);
              }
            });
    env.loop().repeat(TICK, () -> assemblers.shards.values().removeIf(shard -> !shard.tick()));
  }
}
