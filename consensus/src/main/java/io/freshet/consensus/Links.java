package io.freshet.consensus;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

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

  private record Heard(Wait told, long at) {}

  private static final long WAIT_LAPSES_NANOS = Limits.TICK.multipliedBy(6).toNanos();

  private final Environment env;
  private final SharedLog log;
  private final DiskCheck check;
  private final Map<NodeId, Outgoing> outgoing = new LinkedHashMap<>();

  private final SetMultimap<NodeId, Urgency> refused = HashMultimap.create();
  private final Set<NodeId> confirming = new HashSet<>();

  /** Who was heard while this disk waited. Some may have joined its groups in its absence. */
  private final Set<NodeId> callers = new TreeSet<>();

  private final Map<NodeId, Heard> waits = new TreeMap<>();

  /** The peers that were sent messages, and so a stamp, since the last {@link #showStamp}. */
  private final Set<NodeId> shown = new HashSet<>();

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
    Verdict objection = check.objectTo(from, envelope.getStamp());
    if (objection != null) {
      env.rpc().send(from, VERDICT, objection);
      return;
    }
    if (!check.hasPassed()) {
      callers.add(from);
    }
    if (envelope.getChecking()) {
      confirm(from, envelope);
    }
    if (!check.hasPassed()) {
      return;
    }
    noteRoom(from, envelope);
    for (GroupMessage message : envelope.getMessagesList()) {
      if (check.admitsFrom(from, message)) {
        receiver.deliver(from, message);
      }
    }
  }

  private void confirm(NodeId peer, Envelope envelope) {
    waits.put(peer, new Heard(Wait.toldIn(envelope), env.loop().nanoTime()));
    if (check.confirmsFromMemory()) {
      env.rpc().send(peer, VERDICT, check.confirmFromMemory(peer, envelope.getStamp()));
    } else if (confirming.add(peer)) {
      check
          .confirm(peer, envelope.getStamp())
          .thenAccept(verdict -> {
            confirming.remove(peer);
            env.rpc().send(peer, VERDICT, verdict);
          });
    }
  }

  /** For each peer that has lately said that it waits, whom it waits for. */
  SortedMap<NodeId, Wait> waitingPeers() {
    long now = env.loop().nanoTime();
    waits.values().removeIf(heard -> heard.told().isOver() || now - heard.at() > WAIT_LAPSES_NANOS);
    return new TreeMap<>(Maps.transformValues(waits, Heard::told));
  }

  private void noteRoom(NodeId peer, Envelope envelope) {
    refused.removeAll(peer);
    if (envelope.getDiskFull()) {
      refused.put(peer, Urgency.ORDINARY);
      if (!envelope.getTakesUrgent()) {
        refused.put(peer, Urgency.URGENT);
      }
      if (!envelope.getTakesVital()) {
        refused.put(peer, Urgency.VITAL);
      }
    }
  }

  /** Whether a node last said that its disk has room for such entries. */
  boolean hasRoom(NodeId node, Urgency urgency) {
    return node.equals(env.self()) ? log.hasRoom(urgency) : !refused.containsEntry(node, urgency);
  }

  void send(NodeId to, GroupMessage message) {
    if (!check.admitsTo(to, message)) {
      return;
    }
    Outgoing next = due(to);
    next.envelope.addMessages(message);
    next.bytes += message.getSerializedSize();
    if (next.bytes >= Limits.MESSAGE_BYTES) {
      flush();
    }
  }

  /** Puts a message in the next envelope that goes to a peer anyway, at the latest with a stamp. */
  void sendLater(NodeId to, GroupMessage message) {
    if (check.admitsTo(to, message)) {
      outgoing.computeIfAbsent(to, _ -> new Outgoing()).envelope.addMessages(message);
    }
  }

  /** Sends each peer an envelope, even an empty one, unless messages have taken a stamp there. */
  void showStamp(Set<NodeId> peers, Wait wait) {
    shown.retainAll(peers);
    if (!check.wantsVerdicts()) {
      callers.clear();
    }
    // A member that only a witness knows of may have no copy yet, and then never calls.
    for (NodeId peer : Sets.union(Sets.union(peers, callers), new TreeSet<>(wait.awaited()))) {
      if (!check.wantsVerdicts() && wait.isOver() && check.mayShowStamp() && shown.remove(peer)) {
        continue;
      }
      wait.tellIn(due(peer).envelope.setChecking(check.wantsVerdicts()));
    }
    check.awaitedPartners().forEach(partner -> due(partner).envelope.setChecking(true));
    List.copyOf(outgoing.keySet()).forEach(this::due);
  }

  /** Lets a node judge this disk, though they may share no group. */
  void showStampTo(NodeId node) {
    due(node);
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
      if (next.due && check.mayShowStamp()) {
        if (!check.hasPassed()) {
          next.envelope.clearMessages();
        }
        next.envelope.setStamp(check.stamp()).setDiskFull(log.isNearlyFull());
        if (log.isNearlyFull()) {
          next.envelope
              .setTakesUrgent(log.hasRoom(Urgency.URGENT))
              .setTakesVital(log.hasRoom(Urgency.VITAL));
        }
        if (next.envelope.getMessagesCount() > 0) {
          shown.add(to);
        }
        env.rpc().send(to, ENVELOPE, next.envelope.build());
      }
    });
    outgoing.values().removeIf(next -> next.due);
  }
}
