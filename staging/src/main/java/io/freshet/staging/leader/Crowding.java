package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.Crowded;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Tells shards' leaders which nodes have many searches, so that bulk rows yield to them. It sends
 * nothing while none do. On the loop only.
 */
public final class Crowding {
  public static final Duration PERIOD = Duration.ofMillis(500);

  /** Until the next report is due, if there is one. */
  private static final Duration MEMORY = PERIOD.plusMillis(50);

  /** For one period and one core. A search makes a call to rank, and often another for its hits. */
  private static final int MANY_CALLS = 125;

  /** The weight of one period in the mean of the calls, so that a burst is not a crowd. */
  private static final double WEIGHT = 0.25;

  /** How a node's searches fare, from the best to the worst. */
  enum Searches {
    FEW,
    MANY,
    WAITING
  }

  private record Heard(Searches searches, long atNanos) {}

  private final Environment env;
  private final ClusterView cluster;
  private final Map<NodeId, Heard> heard = new HashMap<>();
  private double meanCalls;

  public Crowding(Environment env, ClusterView cluster) {
    this.env = env;
    this.cluster = cluster;
    env.rpc()
        .listen(
            StagingMethods.CROWDED,
            (from, crowd) ->
                heard.put(
                    from,
                    new Heard(
                        crowd.getWaited() ? Searches.WAITING : Searches.MANY,
                        env.loop().nanoTime())));
  }

  /**
   * Call it once in each {@link #PERIOD}.
   *
   * @param calls how many this node's search replicas have answered since
   * @param waited whether those waited for a core
   */
  public void report(long calls, boolean waited) {
    meanCalls += WEIGHT * (calls - meanCalls);
    boolean areMany = meanCalls > MANY_CALLS * Math.max(2, env.workers().cores());
    ClusterMap map = cluster.map();
    if ((waited || areMany) && map != null) {
      Crowded crowd = Crowded.newBuilder().setAreMany(areMany).setWaited(waited).build();
      map.placements().stream()
          .filter(shard -> shard.search().contains(env.self()))
          .flatMap(shard -> shard.staging().stream())
          .distinct()
          .forEach(node -> env.rpc().send(node, StagingMethods.CROWDED, crowd));
    }
  }

  /** The worst of the shard's search nodes. */
  Searches of(int shard) {
    return heardOf(shard).map(Heard::searches).max(Comparator.naturalOrder()).orElse(Searches.FEW);
  }

  private Stream<Heard> heardOf(int shard) {
    if (heard.isEmpty()) {
      return Stream.empty();
    }
    heard.values().removeIf(last -> env.loop().nanoTime() - last.atNanos() > MEMORY.toNanos());
    return requireNonNull(cluster.map()).placement(shard).search().stream()
        .map(heard::get)
        .filter(Objects::nonNull);
  }
}
