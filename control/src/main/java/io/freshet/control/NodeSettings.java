package io.freshet.control;

import io.freshet.runtime.NodeId;
import java.util.List;
import java.util.Set;

/**
 * What a node says about itself, and how it finds its cluster.
 *
 * @param zone its failure domain; if empty, its host is one
 * @param url where clients reach it
 * @param seeds some nodes of the cluster, the same list on each founder; empty for a node alone
 * @param networked whether its peers may be on other machines
 */
public record NodeSettings(
    Set<Role> roles, String zone, String url, List<NodeId> seeds, boolean networked) {
  private static final int MAX_FOUNDERS = 3;

  /** For a node whose peers are all on its own machine. */
  public NodeSettings(Set<Role> roles, String zone, String url, List<NodeId> seeds) {
    this(roles, zone, url, seeds, false);
  }

  /** The nodes that start a new cluster together: the lowest seeds. */
  public List<NodeId> founders(NodeId self) {
    return seeds.isEmpty()
        ? List.of(self)
        : seeds.stream().distinct().sorted().limit(MAX_FOUNDERS).toList();
  }
}
