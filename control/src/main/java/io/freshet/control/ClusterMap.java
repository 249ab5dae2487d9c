package io.freshet.control;

import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Release;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The control group's decisions at one moment. A node's copy may be out of date.
 *
 * @param configuration null until the first one is applied
 * @param connectors the node that runs each configured source
 */
public record ClusterMap(
    long version,
    String clusterId,
    SortedMap<NodeId, NodeInfo> nodes,
    Sharding sharding,
    @Nullable Configuration configuration,
    SortedMap<String, NodeId> connectors,
    List<Gap> gaps,
    int level) {

  public ClusterMap(
      long version,
      String clusterId,
      SortedMap<NodeId, NodeInfo> nodes,
      List<Placement> placements,
      @Nullable Configuration configuration,
      SortedMap<String, NodeId> connectors) {
    this(
        version,
        clusterId,
        nodes,
        new Sharding(placements),
        configuration,
        connectors,
        List.of(),
        Release.THIS.newestLevel());
  }

  /** A gap for which viewers are not served; null if there is none. A first read's comes last. */
  public @Nullable Gap closingGap() {
    Gap closing = null;
    for (Gap gap : gaps) {
      if ((closing == null || closing.kind().isFirstRead()) && isClosedBy(gap)) {
        closing = gap;
      }
    }
    return closing;
  }

  public boolean isClosedBy(Gap gap) {
    return configuration != null && isClosedBy(gap, configuration);
  }

  /** A release's new defaults begin when its upgrade is finished. */
  public boolean isClosedBy(Gap gap, Configuration under) {
    return gap.closes(under) && (isSince06() || gap.kind().closedBefore06());
  }

  /** Which recovery founded the control group that decided it; 0 for the cluster's first group. */
  public long recovery() {
    return Recoveries.of(version);
  }

  public boolean isSince06() {
    return level >= Release.LEVEL_06;
  }

  public boolean isSince07() {
    return level >= Release.LEVEL_07;
  }

  /** The shards that serve, by number. A split adds one, and none is ever taken away. */
  public List<Placement> shards() {
    return sharding.serving();
  }

  /** The shards that serve, and then those that a split is still filling. */
  public List<Placement> placements() {
    return sharding.placements();
  }

  public Placement placement(int shard) {
    return placements().get(shard);
  }

  public int shardOf(ItemId id) {
    return sharding.shardOf(id.hash());
  }

  /** The highest unsigned hash of a shard that serves. */
  public int lastHash(int shard) {
    return sharding.lastHash(shard);
  }

  public boolean isAlive(NodeId node) {
    NodeInfo info = nodes.get(node);
    return info != null && info.alive();
  }

  public boolean isReady(NodeId node) {
    NodeInfo info = nodes.get(node);
    return info != null && info.isReady();
  }
}
