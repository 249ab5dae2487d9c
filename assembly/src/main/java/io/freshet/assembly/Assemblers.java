package io.freshet.assembly;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.assembly.wire.BuildQuestion;
import io.freshet.assembly.wire.BuildStanding;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Cuts;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Rpc;
import io.freshet.staging.StagingMethods;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A node's assembler role. It assembles each shard whose leader sends it notices. Made on the loop.
 */
public final class Assemblers {
  static final Rpc.Method<BuildQuestion, BuildStanding> STANDING =
      new Rpc.Method<>("assembly.standing", BuildQuestion.parser(), BuildStanding.parser());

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
              if (map != null
                  && map.configuration() != null
                  && notices.getShard() < map.shards().size()) {
                assemblers
                    .shards
                    .computeIfAbsent(
                        notices.getShard(),
                        _ -> new ShardAssembler(env, cluster, cuts, leader, notices))
                    .notice(leader, notices);
              }
            });
    env.rpc().serve(STANDING, (_, question) -> completedFuture(assemblers.standing(question)));
    env.loop().repeat(TICK, () -> assemblers.shards.values().removeIf(shard -> !shard.tick()));
  }

  private BuildStanding standing(BuildQuestion question) {
    ShardAssembler shard = shards.get(question.getShard());
    return shard == null ? BuildStanding.getDefaultInstance() : shard.standing(question.getIndex());
  }
}
