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
import io.freshet.runtime.level.Release;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Turns layouts into the maps that other modules read, converting only what a delta names. */
final class ClusterMaps {
  static final ClusterMap EMPTY =
      new ClusterMap(
          0, "", Collections.emptySortedMap(), List.of(), null, Collections.emptySortedMap());

  private ClusterMaps() {}

  static ClusterMap with(ClusterMap before, Delta delta) {
    ClusterMap base = delta.getWhole() ? EMPTY : before;
    return new ClusterMap(
        delta.getVersion(),
        delta.getWhole() ? delta.getCluster() : before.clusterId(),
        nodes(base.nodes(), delta),
        delta.getShardsCount() == 0
            ? base.sharding()
            : new Sharding(
                Layout.replaced(
                    base.placements(),
                    delta.getShardsList(),
                    Shard::getNumber,
                    ClusterMaps::placement)),
        delta.getConfiguration().isEmpty()
            ? base.configuration()
            : Configuration.decode(delta.getConfiguration()),
        delta.hasConnectors() ? connectors(delta.getConnectors()) : base.connectors(),
        delta.hasGaps() ? Gap.decode(delta.getGaps()) : base.gaps(),
        Math.max(delta.getLevel(), delta.getWhole() ? Release.FIRST_LEVEL : before.level()));
  }

  private static SortedMap<NodeId, NodeInfo> nodes(
      SortedMap<NodeId, NodeInfo> before, Delta delta) {
    if (delta.getMembersCount() + delta.getForgottenCount() == 0) {
      return before;
    }
    NavigableMap<NodeId, NodeInfo> nodes = new TreeMap<>(before);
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
