package io.freshet.control;

import io.freshet.runtime.NodeId;
import java.util.Set;

/**
 * A member of the cluster.
 *
 * @param zone its failure domain
 * @param url where clients reach it
 * @param alive whether the control group has heard from it lately; a hint, never a proof
 * @param protocol what its release understands: 0 for 0.1.0
 */
public record NodeInfo(
    NodeId id,
    Set<Role> roles,
    String zone,
    String url,
    boolean alive,
    boolean draining,
    int protocol) {
  /** That of this release. */
  public static final int PROTOCOL = 1;

  /** A node that runs this release. */
  public NodeInfo(
      NodeId id, Set<Role> roles, String zone, String url, boolean alive, boolean draining) {
    this(id, roles, zone, url, alive, draining, PROTOCOL);
  }
}
