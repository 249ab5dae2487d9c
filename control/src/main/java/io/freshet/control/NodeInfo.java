package io.freshet.control;

import io.freshet.runtime.NodeId;
import java.util.Set;

/**
 * A member of the cluster.
 *
 * @param zone its failure domain
 * @param url where clients reach it
 * @param alive whether the control group has heard from it lately; a hint, never a proof
 * @param speed how fast one of its cores is, in a unit that all nodes share; 0 if that is not known
 * @param slow whether its cores are much slower than most, or its host or other programs have
 *     lately taken much more of them. At most a third of the nodes are
 * @param hasBadDisk whether its disk has lately been full, failed or hung
 */
public record NodeInfo(
    NodeId id,
    Set<Role> roles,
    String zone,
    String url,
    boolean alive,
    boolean draining,
    int speed,
    boolean slow,
    Warmth warmth,
    boolean hasBadDisk) {
  /** A warm node of unknown speed. */
  public NodeInfo(
      NodeId id, Set<Role> roles, String zone, String url, boolean alive, boolean draining) {
    this(id, roles, zone, url, alive, draining, 0, false, Warmth.READY, false);
  }

  /** Whether it may be given its full share of searches and of leadership. */
  public boolean isReady() {
    return alive && warmth == Warmth.READY;
  }
}
