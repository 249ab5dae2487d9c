package io.freshet.consensus;

import io.freshet.runtime.NodeId;
import java.util.List;

/** The nodes of a group, sorted. A learner receives the log but is no part of any majority. */
public record Members(List<NodeId> voters, List<NodeId> learners) {
  public boolean contains(NodeId node) {
    return voters.contains(node) || learners.contains(node);
  }
}
