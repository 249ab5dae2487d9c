package io.freshet.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.freshet.runtime.NodeId;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Moves messages between nodes, without any promise that they arrive. Use it on the loop. */
public interface Transport {
  /** The largest encoded message. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Hears from the transport, on the loop, and never inside {@link #send}. */
  interface Receiver {
    /** A message has arrived. The buffer is valid only during the call. */
    void received(NodeId from, Lane lane, Header header, ByteBuffer body);

    /** No reply will come to anything that was sent to the peer on this lane so far. */
    void broken(NodeId peer, Lane lane, String reason);

    /** A node of another cluster has called. */
    void refused(NodeId stranger);
  }

  NodeId self();

  /**
   * See {@link io.freshet.runtime.Rpc#joinCluster}. A node without a cluster may speak with any.
   */
  void joinCluster(String id);

  /** Why two nodes with these clusters must not speak, or null if they may. */
  static @Nullable String clash(NodeId one, String cluster, NodeId other, String otherCluster) {
    return cluster.isEmpty() || otherCluster.isEmpty() || cluster.equals(otherCluster)
        ? null
        : "%s belongs to cluster %s, and %s to cluster %s; to move a node, empty its data folder"
            .formatted(one, cluster, other, otherCluster);
  }

  /** See {@link io.freshet.runtime.Rpc#packetLoss}. */
  default Map<NodeId, Double> packetLoss() {
    return Map.of();
  }

  /** Starts delivering. It is called once, before anything is sent. */
  void deliverTo(Receiver receiver);

  /**
   * Queues a message for another node.
   *
   * @throws UnavailableException if the message was not queued
   */
  void send(NodeId to, Lane lane, Header header, MessageLite body);
}
