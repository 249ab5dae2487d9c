package io.freshet.assembly;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.assembly.wire.BuildQuestion;
import io.freshet.assembly.wire.BuildStanding;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Cuts;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.Noticed;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A node's assembler role. It assembles each shard whose leader sends it notices. Made on the loop.
 */
public final class Assemblers {
  static final Rpc.Method<BuildQuestion, BuildStanding> STANDING =
      new Rpc.Method<>("assembly.standing", BuildQuestion.parser(), BuildStanding.parser())
          .with(Rpc.Detour.OPEN_CALLS);

  private static final Duration TICK = Duration.ofMillis(100);

  private final SortedMap<Integer, ShardAssembler> shards = new TreeMap<>();

  private final Set<Integer> unlisted = new HashSet<>();
  private final Environment env;
  private final ClusterView cluster;
  private final Cuts cuts;

  private Assemblers(Environment env, ClusterView cluster, Cuts cuts) {
    this.env = env;
    this.cluster = cluster;
    this.cuts = cuts;
  }

  public static void start(Environment env, ClusterView cluster, Cuts cuts) {
    Assemblers assemblers = new Assemblers(env, cluster, cuts);
    env.rpc().listen(StagingMethods.NOTICED, assemblers::notice);
    env.rpc().serve(STANDING, (_, question) -> completedFuture(assemblers.standing(question)));
    env.loop().repeat(TICK, () -> assemblers.shards.values().removeIf(shard -> !shard.tick()));
  }

  private void notice(NodeId leader, Noticed notices) {
    ClusterMap map = cluster.map();
    int shard = notices.getShard();
    if (map == null
        || map.configuration() == null
        || shard >= (notices.getUnlisted() ? map.placements() : map.shards()).size()) {
      return;
    }
    if (!notices.getUnlisted() && unlisted.remove(shard)) {
      shards.remove(shard);
    }
    shards.computeIfAbsent(shard, _ -> start(leader, notices)).notice(leader, notices);
  }

  /** A shard that a split is filling has no cut. Its releases only pace the filling. */
  private ShardAssembler start(NodeId leader, Noticed first) {
    int shard = first.getShard();
    if (first.getUnlisted()) {
      unlisted.add(shard);
      return new ShardAssembler(env, cluster, sequence -> completedFuture(sequence), leader, first);
    }
    return new ShardAssembler(
        env, cluster, sequence -> cuts.release(shard, sequence), leader, first);
  }

  private BuildStanding standing(BuildQuestion question) {
    ShardAssembler shard = shards.get(question.getShard());
    return shard == null ? BuildStanding.getDefaultInstance() : shard.standing(question.getIndex());
  }
}
