package io.freshet.server.routes;

import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.rules.Parents;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tokens, fences and cuts as users give and get them: marked with the cluster's epoch. */
public final class Fences {
  private Fences() {}

  public static long epoch(ClusterMap map) {
    Configuration configuration = map.configuration();
    return configuration == null ? 0 : configuration.epoch();
  }

  /** Gives {@link Fence#NONE} for null, and refuses a fence of another epoch. */
  public static Fence read(ClusterMap map, @Nullable String text) {
    return text == null ? Fence.NONE : Fence.parse(text, epoch(map));
  }

  /** Refuses a parameter's fence unless it says something about every shard. */
  public static Fence whole(ClusterMap map, String parameter, Fence fence) {
    if (map.sharding().isBehind(fence)) {
      throw new UnavailableException(
          parameter + " names a new shard that this node has not heard of yet");
    }
    if (!map.sharding().isWhole(fence)) {
      throw new InvalidInputException(
          parameter
              + " must name each of the "
              + map.shards().size()
              + " shards; take it from `freshet fence`");
    }
    return fence;
  }

  public static void requireReached(Fence head, Fence fence) {
    if (!head.covers(fence)) {
      throw new InvalidInputException(
          "the fence is ahead of this cluster, so it is not from this cluster's `freshet fence`");
    }
  }

  public static String write(ClusterMap map, Fence fence) {
    return fence.toString(epoch(map));
  }

  /** A token for all writes up to a fence. Unlike the fence, it covers their fan-outs too. */
  public static String tokenThrough(@Nullable Configuration configuration, Fence fence) {
    boolean hasLinks =
        configuration != null
            && configuration.groups().stream().anyMatch(group -> group.link() != null);
    SortedMap<Integer, Long> token = new TreeMap<>();
    fence
        .sequences()
        .forEach((shard, sequence) ->
            token.put(hasLinks ? shard + Parents.SPREAD_TOKEN : shard, sequence));
    return new Fence(token).toString(configuration == null ? 0 : configuration.epoch());
  }
}
