package io.freshet.control.node;

import com.google.common.collect.Sets;
import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Role;
import io.freshet.control.Sharding;
import io.freshet.control.Warmth;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.Connectors;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Shard;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Turns layouts into the maps that other modules read, converting only what has changed. */
final class ClusterMaps {
  static final ClusterMap EMPTY =
      new ClusterMap(
          0, "", Collections.emptySortedMap(), List.of(), null, Collections.emptySortedMap());

  private ClusterMaps() {}

  /** The map of one collection's layout. {@code before} is that of {@code was}. */
  static ClusterMap next(
      ClusterMap before, Layout was, Layout is, SortedMap<NodeId, NodeInfo> nodes) {
    return new ClusterMap(
        is.version(),
        is.cluster(),
        nodes,
        is.shards().equals(was.shards())
            ? before.sharding()
            : new Sharding(placements(before, was.shards(), is.shards())),
        is.configuration().equals(was.configuration())
            ? before.configuration()
            : is.configuration().isEmpty() ? null : Configuration.decode(is.configuration()),
        is.connectors().equals(was.connectors())
            ? before.connectors()
            : connectors(is.connectors()),
        is.gaps().equals(was.gaps()) ? before.gaps() : Gap.decode(is.gaps()),
        is.level());
  }

  private static List<Placement> placements(ClusterMap before, List<Shard> were, List<Shard> are) {
    return IntStream.range(0, are.size())
        .mapToObj(number ->
            number < were.size() && were.get(number).equals(are.get(number))
                ? before.placement(number)
                : placement(are.get(number)))
        .toList();
  }

  static SortedMap<NodeId, NodeInfo> nodes(SortedMap<NodeId, NodeInfo> before, Delta delta) {
    if (!delta.getWhole() && delta.getMembersCount() + delta.getForgottenCount() == 0) {
      return before;
    }
    NavigableMap<NodeId, NodeInfo> nodes =
        delta.getWhole() ? new TreeMap<>() : new TreeMap<>(before);
    for (Member member : delta.getMembersList()) {
      NodeId id = new NodeId(member.getAddress());
      Set<Role> roles =
          member.getRolesList().stream().map(Role::valueOf).collect(Sets.toImmutableEnumSet());
      nodes.put(
          id,
          new NodeInfo(
              id,
              roles,
              member.getZone(),
              member.getUrl(),
              member.getAlive(),
              member.getDraining(),
              member.getSpeed(),
              member.getSlow(),
              member.getCold() ? Warmth.COLD : member.getWarming() ? Warmth.WARMING : Warmth.READY,
              Layout.hasBadDisk(member)));
    }
    Layout.nodeIds(delta.getForgottenList()).forEach(nodes::remove);
    return Collections.unmodifiableNavigableMap(nodes);
  }

  private static Placement placement(Shard shard) {
    return new Placement(
        shard.getNumber(),
        shard.getFirstHash(),
        Layout.nodeIds(Layout.holders(shard.getStaging())),
        Layout.nodeIds(Layout.holders(shard.getSearch())),
        Layout.nodeIds(shard.getAssemblersList()),
        shard.hasSplit() ? shard.getSplit() : null);
  }

  private static SortedMap<String, NodeId> connectors(Connectors connectors) {
    SortedMap<String, NodeId> nodes = new TreeMap<>();
    connectors.getNodeBySourceMap().forEach((source, node) -> nodes.put(source, new NodeId(node)));
    return Collections.unmodifiableSortedMap(nodes);
  }
}
