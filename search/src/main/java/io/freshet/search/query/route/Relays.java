package io.freshet.search.query.route;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.runtime.NodeId;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Works out from the map which nodes may relay for which shards, so that all hubs agree. Being few,
 * these relays keep their connections and their compiled code, and soon notice a lost replica. They
 * change only when copies move.
 */
final class Relays {
  /** Enough that some are on calm machines, also without a zone. */
  private static final int FOR_A_RANGE = 12;

  /** The shards from one up to, but not including, another. */
  record Range(int first, int end) {
    List<Placement> of(ClusterMap map) {
      return map.shards().subList(first, end);
    }
  }

  private Relays() {}

  /** About √n ranges of √n shards. */
  static List<Range> ranges(ClusterMap map) {
    int shards = map.shards().size();
    int ranges = IntMath.sqrt(shards, RoundingMode.HALF_UP);
    return IntStream.range(0, ranges)
        .mapToObj(range -> new Range(range * shards / ranges, (range + 1) * shards / ranges))
        .toList();
  }

  /** Some of the range's replicas, about as many from each zone. */
  static List<NodeId> of(ClusterMap map, Range range) {
    List<NodeInfo> replicas =
        new ArrayList<>(
            range.of(map).stream()
                .flatMap(at -> at.search().stream())
                .distinct()
                .map(id -> map.nodes().get(id))
                .filter(Objects::nonNull)
                .toList());
    replicas.sort(Comparator.comparingInt(Relays::lot));
    Multiset<String> zones = HashMultiset.create();
    Map<NodeId, Integer> placeInZone = new HashMap<>();
    replicas.forEach(node -> placeInZone.put(node.id(), zones.add(node.zone(), 1)));
    return replicas.stream()
        .map(NodeInfo::id)
        .sorted(Comparator.comparing(placeInZone::get))
        .limit(FOR_A_RANGE)
        .toList();
  }

  private static int lot(NodeInfo node) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(node.id().address() + " as relay").asInt();
  }
}
