package io.freshet.runtime;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Calls between nodes, over one batched connection for each pair.
 *
 * <p>Any thread may call. Handlers run, and futures complete, on the loop. A call to the node
 * itself skips the network and the encoding. Messages may be lost, delayed or duplicated.
 */
public interface Rpc {
  /**
   * A kind of call.
   *
   * @param name unique in the product, and part of the wire format
   * @param large whether it goes over the pair's second connection, out of the way of live traffic
   * @param detour concerns only the caller
   */
  record Method<Q extends MessageLite, R extends MessageLite>(
      String name, Parser<Q> request, Parser<R> reply, boolean large, Detour detour) {
    public Method(String name, Parser<Q> request, Parser<R> reply) {
      this(name, request, reply, false);
    }

    public Method(String name, Parser<Q> request, Parser<R> reply, boolean large) {
      this(name, request, reply, large, Detour.NEVER);
    }

    public Method<Q, R> with(Detour other) {
      return new Method<>(name, request, reply, large, other);
    }

    public Method<Q, R> named(String other) {
      return new Method<>(other, request, reply, large, detour);
    }
  }

  /** Whether a call goes through a third node while its link is cut. Its handler cannot tell. */
  enum Detour {
    NEVER,
    /** Only if the cut is known when it is made. */
    NEW_CALLS,
    /** It is also sent again if it is open when a way round is found. */
    OPEN_CALLS
  }

  /**
   * A kind of message that has no reply.
   *
   * @param detours whether it goes through a third node while its link is known to be cut
   */
  record Signal<M extends MessageLite>(String name, Parser<M> parser, boolean detours) {
    public Signal(String name, Parser<M> parser) {
      this(name, parser, false);
    }

    public Signal<M> withDetours() {
      return new Signal<>(name, parser, true);
    }

    public Signal<M> named(String other) {
      return new Signal<>(other, parser, detours);
    }
  }

  NodeId self();

  /** What pays for every call that is made because another was slow or failed. */
  Spares spares();

  /** From now on, nothing is exchanged with a node of another cluster. Call it on the loop. */
  void joinCluster(String id);

  /**
   * The number of the latest recovery of its cluster's control group that this node knows to have
   * begun; 0 if there was none. Every message carries it, so a node has it before it acts on
   * anything from a peer that has it. A node without a cluster takes it from nobody.
   */
  long recovery();

  /** Raises that number, unless it is as high already. Call it on the loop. */
  void reachRecovery(long number);

  /** Runs a listener on the loop whenever that number rises, before any message is acted on. */
  void watchRecoveries(Runnable watcher);

  /**
   * The handler's future may complete on any thread. Its failure reaches the caller as a plain
   * {@link UnavailableException} with the same message. A broken invariant (an {@link Error} or a
   * {@link com.google.common.base.VerifyException}) stops this node.
   */
  <Q extends MessageLite, R extends MessageLite> void serve(
      Method<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler);

  /**
   * Fails with {@link UnavailableException}: at the timeout, at once if the connection breaks, or
   * within about a second if the peer is found not to be working on the call. Cancelling the future
   * cancels the one that the peer's handler gave.
   */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      NodeId to, Method<Q, R> method, Q request, Duration timeout);

  /** Says which nodes could carry messages to a peer; none if it is dead. Call it on the loop. */
  void useCarriers(Function<NodeId, List<NodeId>> candidates);

  /**
   * Pings a peer unless a ping is open, and looks for a way round if that is not answered. Call it
   * on the loop.
   */
  void suspect(NodeId peer);

  /** For how long the peer has answered no ping by any way, or zero. Call it on the loop. */
  Duration silence(NodeId peer);

  /** Whether the peer is reached only through a third node. Call it on the loop. */
  boolean isDetoured(NodeId peer);

  /** The share of the packets sent to a peer that were lately lost, for each with 1% or more. */
  default Map<NodeId, Double> packetLoss() {
    return Map.of();
  }

  <M extends MessageLite> void listen(Signal<M> signal, BiConsumer<NodeId, M> handler);

  <M extends MessageLite> void send(NodeId to, Signal<M> signal, M message);

  /** Stops serving the method, or listening to the signal, of this name. */
  void withdraw(String name);

  /**
   * Tells of each peer whose connection for live traffic broke or could not be made. It is a hint
   * that the peer's process has ended, and no proof.
   */
  void watchBreaks(Consumer<NodeId> watcher);

  /** Tells of each node of another cluster that calls this one, and is refused. */
  void watchStrangers(Consumer<NodeId> watcher);
}
