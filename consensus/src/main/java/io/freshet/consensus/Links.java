package io.freshet.consensus;

import io.freshet.consensus.wire.Envelope;
import io.freshet.consensus.wire.GroupMessage;
import io.freshet.consensus.wire.Verdict;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Carries the messages of all groups, one envelope to a peer for each turn of the loop. Envelopes
 * also carry the disk stamps, and nothing from or for a suspect disk gets through.
 */
final class Links {
  /** The node's side of the links. */
  interface Receiver {
    void deliver(NodeId from, GroupMessage message);

    void diskPassed();

    void diskIsOld();
  }

  private static final Rpc.Signal<Envelope> ENVELOPE =
      new Rpc.Signal<>("raft.v1.envelope", Envelope.parser());
  private static final Rpc.Signal<Verdict> VERDICT =
      new Rpc.Signal<>("raft.v1.verdict", Verdict.parser());

  private static final class Outgoing {
    final Envelope.Builder envelope = Envelope.newBuilder();
    long bytes;
    boolean due;
  }

  private final Environment env;
  private final SharedLog log;
  private final DiskCheck check;
  private final Map<NodeId, Outgoing> outgoing = new LinkedHashMap<>();

  private final Set<NodeId> full = new HashSet<>();
  private boolean flushDue;

  Links(Environment env, SharedLog log, DiskCheck check) {
    this.env = env;
    this.log = log;
    this.check = check;
  }

  void listen(Receiver receiver) {
    env.rpc().listen(ENVELOPE, (from, envelope) -> receive(from, envelope, receiver));
    env.rpc()
        .listen(
            VERDICT,
            (from, verdict) -> {
              boolean checking = !check.hasPassed();
              if (check.hear(from, verdict)) {
                receiver.diskIsOld();
              } else if (checking && check.hasPassed()) {
                receiver.diskPassed();
              }
            });
  }

  private void receive(NodeId from, Envelope envelope, Receiver receiver) {
    Verdict verdict = check.witness(from, envelope.getStamp());
    if (verdict.getOld() || envelope.getChecking()) {
      env.rpc()
          .send(from, VERDICT, verdict.toBuilder().addAllEnds(check.endsSharedWith(from)).build());
    }
    if (verdict.getOld() || !check.hasPassed()) {
      return;
    }
    check.confirm(from, envelope.getWitnessed());
    if (envelope.getDiskFull()) {
      full.add(from);
    } else {
      full.remove(from);
    }
    for (GroupMessage message : envelope.getMessagesList()) {
      receiver.deliver(from, message);
    }
  }

  /** Whether a node last said that its disk has no room for writes. */
  boolean isFull(NodeId node) {
    return node.equals(env.self()) ? log.isNearlyFull() : full.contains(node);
  }

  void send(NodeId to, GroupMessage message) {
    Outgoing next = due(to);
    next.envelope.addMessages(message);
    next.bytes += message.getSerializedSize();
    if (next.bytes >= Limits.MESSAGE_BYTES) {
      flush();
    }
  }

  /** Puts a message in the next envelope that goes to a peer anyway, at the latest with a stamp. */
  void sendLater(NodeId to, GroupMessage message) {
    outgoing.computeIfAbsent(to, _ -> new Outgoing()).envelope.addMessages(message);
  }

  /** Sends each peer an envelope, even an empty one. */
  void showStamp(Set<NodeId> peers) {
    peers.forEach(this::due);
    List.copyOf(outgoing.keySet()).forEach(this::due);
  }

  private Outgoing due(NodeId to) {
    if (!flushDue) {
      flushDue = true;
      env.loop().execute(this::flush);
    }
    Outgoing next = outgoing.computeIfAbsent(to, _ -> new Outgoing());
    next.due = true;
    return next;
  }

  private void flush() {
    flushDue = false;
    outgoing.forEach((to, next) -> {
      if (next.due) {
        next.envelope
            .setStamp(check.stamp())
            .setChecking(!check.hasPassed())
            .setWitnessed(check.witnessed(to))
            .setDiskFull(log.isNearlyFull());
        env.rpc().send(to, ENVELOPE, next.envelope.build());
      }
    });
    outgoing.values().removeIf(next -> next.due);
  }
}
