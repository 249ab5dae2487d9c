package io.freshet.control;

import io.freshet.runtime.NodeId;
import java.util.Set;

/**
 * A member of the cluster.
 *
 * @param zone its failure domain
 * @param url where clients reach it
 * @param alive whether the control group has heard from it lately; a hint, never a proof
 */
public record NodeInfo(
    NodeId id, Set<Role> roles, String zone, String url, boolean alive, boolean draining) {}
