package io.freshet.consensus;

import io.freshet.consensus.wire.Endpoint;
import io.freshet.runtime.NodeId;
import io.microraft.RaftEndpoint;
import java.util.HexFormat;

/**
 * One life of a replica. A replica that loses its state comes back under a new incarnation, so
 * nobody can take it for the one that voted and acknowledged before.
 */
record Member(NodeId node, long incarnation) implements RaftEndpoint {
  static Member of(Endpoint endpoint) {
    return new Member(new NodeId(endpoint.getAddress()), endpoint.getIncarnation());
  }

  Endpoint toWire() {
    return Endpoint.newBuilder().setAddress(node.address()).setIncarnation(incarnation).build();
  }

  @Override
  public Object getId() {
    return toString();
  }

  @Override
  public String toString() {
    return node + "#" + HexFormat.of().toHexDigits((short) incarnation);
  }
}
