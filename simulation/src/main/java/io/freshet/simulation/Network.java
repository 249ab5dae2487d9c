package io.freshet.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Header;
import io.freshet.runtime.rpc.Lane;
import io.freshet.runtime.rpc.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The links between the nodes, and their faults. */
public final class Network {
  /** A message as it is sent, whether or not it will arrive. */
  public record Message(NodeId from, NodeId to, Lane lane, Header header, MessageLite body) {
    public int bytes() {
      return body.getSerializedSize();
    }
  }

  private record Direction(NodeId from, NodeId to) {}

  private record Peer(NodeId id, Lane lane) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<NodeId, Endpoint> listening = new HashMap<>();
  private final Map<NodeId, Set<Peer>> callers = new HashMap<>();
  private final Set<NodeId> refusing = new HashSet<>();
  private final Set<NodeId> isolated = new HashSet<>();
  private final Set<Direction> blocked = new HashSet<>();
  private final List<Predicate<Message>> filters = new ArrayList<>();
  private final List<Consumer<Message>> observers = new ArrayList<>();
  private Conditions conditions = Conditions.HEALTHY;

  Network(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  /** Silently loses what one node sends to another, but not what comes back. */
  public void block(NodeId from, NodeId to) {
    blocked.add(new Direction(from, to));
  }

  /** Silently loses what one side sends to another, but not what comes back. */
  public void block(Collection<NodeId> from, Collection<NodeId> to) {
    from.forEach(sender -> to.forEach(receiver -> block(sender, receiver)));
  }

  /** Silently loses everything between two sides, both ways. It adds to earlier faults. */
  public void partition(Collection<NodeId> side, Collection<NodeId> otherSide) {
    block(side, otherSide);
    block(otherSide, side);
  }

  /** Cuts a node off from all others. */
  public void isolate(NodeId node) {
    isolated.add(node);
  }

  /** Silently loses the messages that match. */
  public void drop(Predicate<Message> which) {
    filters.add(which);
  }

  /** Ends every block, partition, isolation and drop. The conditions stay. */
  public void heal() {
    isolated.clear();
    blocked.clear();
    filters.clear();
  }

  /** Shows the observer every message between two nodes from now on. */
  public void observe(Consumer<Message> observer) {
    observers.add(observer);
  }

  /** Breaks the connections to a node, so that the calls waiting on it fail at once. */
  public void resetConnections(NodeId node) {
    Set<Peer> peers = callers.remove(node);
    if (peers != null) {
      peers.forEach(peer -> reset(node, peer, "the connection was reset"));
    }
  }

  Transport attach(NodeId node, SimulatedLoop loop) {
    resetConnections(node);
    refusing.remove(node);
    Endpoint endpoint = new Endpoint(node, loop);
    listening.put(node, endpoint);
    return endpoint;
  }

  /** The machine is off, and says nothing. */
  void detach(NodeId node) {
    listening.remove(node);
    refusing.remove(node);
  }

  /** The machine is on, but the process is gone. */
  void refuseConnections(NodeId node) {
    listening.remove(node);
    refusing.add(node);
    resetConnections(node);
  }

  private void reset(NodeId node, Peer peer, String reason) {
    Endpoint caller = listening.get(peer.id());
    if (caller != null && !isCut(node, peer.id())) {
      caller.hearAt(
          scheduler.now() + drawDelay(), receiver -> receiver.broken(node, peer.lane(), reason));
    }
  }

  private boolean isCut(NodeId from, NodeId to) {
    return isolated.contains(from)
        || isolated.contains(to)
        || (!blocked.isEmpty() && blocked.contains(new Direction(from, to)));
  }

  private long drawDelay() {
    return conditions.delay().toNanos() + random.nextLong(conditions.jitter().toNanos() + 1);
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  private final class Endpoint implements Transport {
    private final NodeId self;
    private final SimulatedLoop loop;
    private final Map<Peer, Long> lastArrival = new HashMap<>();
    private @Nullable Receiver receiver;
    private String cluster = "";

    Endpoint(NodeId self, SimulatedLoop loop) {
      this.self = self;
      this.loop = loop;
    }

    @Override
    public NodeId self() {
      return self;
    }

    @Override
    public void joinCluster(String id) {
      cluster = id;
    }

    @Override
    public void deliverTo(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public void send(NodeId to, Lane lane, Header header, MessageLite body) {
      if (!loop.isAlive()) {
        return;
      }
      loop.processor().sends(to, body.getSerializedSize());
      Message message = new Message(self, to, lane, header, body);
      observers.forEach(observer -> observer.accept(message));
      if (isCut(self, to) || isFiltered(message) || happens(conditions.loss())) {
        return;
      }
      if (refusing.contains(to)) {
        reset(to, new Peer(self, lane), "the connection was refused");
        return;
      }
      callers.computeIfAbsent(to, _ -> new LinkedHashSet<>()).add(new Peer(self, lane));
      Endpoint target = listening.get(to);
      if (target != null) {
        byte[] bytes = body.toByteArray();
        String sentFor = cluster;
        Consumer<Receiver> arrival =
            r -> {
              target.loop.processor().receives(self, bytes.length);
              String clash = Transport.clash(to, target.cluster, self, sentFor);
              if (clash == null) {
                r.received(self, lane, header, ByteBuffer.wrap(bytes));
              } else {
                r.refused(self);
                reset(to, new Peer(self, lane), clash);
              }
            };
        boolean late = happens(conditions.reordering());
        target.hearAt(late ? outOfOrder() : inOrder(new Peer(to, lane)), arrival);
        if (happens(conditions.duplication())) {
          target.hearAt(outOfOrder(), arrival);
        }
      }
    }

    private boolean isFiltered(Message message) {
      return !filters.isEmpty() && filters.stream().anyMatch(filter -> filter.test(message));
    }

    private long inOrder(Peer peer) {
      return lastArrival.merge(peer, loop.now() + drawDelay(), Math::max);
    }

    private long outOfOrder() {
      return loop.now() + drawDelay() * random.nextInt(2, 11);
    }

    void hearAt(long time, Consumer<Receiver> news) {
      loop.runAt(time, loop, () -> news.accept(requireNonNull(receiver)));
    }
  }
}
