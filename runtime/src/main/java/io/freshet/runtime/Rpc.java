package io.freshet.runtime;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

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
   */
  record Method<Q extends MessageLite, R extends MessageLite>(
      String name, Parser<Q> request, Parser<R> reply, boolean large) {
    public Method(String name, Parser<Q> request, Parser<R> reply) {
      this(name, request, reply, false);
    }
  }

  /** A kind of message that has no reply. */
  record Signal<M extends MessageLite>(String name, Parser<M> parser) {}

  NodeId self();

  /** What pays for every call that is made because another was slow or failed. */
  Spares spares();

  /** From now on, nothing is exchanged with a node of another cluster. Call it on the loop. */
  void joinCluster(String id);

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

  <M extends MessageLite> void listen(Signal<M> signal, BiConsumer<NodeId, M> handler);

  <M extends MessageLite> void send(NodeId to, Signal<M> signal, M message);

  /**
   * Tells of each peer whose connection for live traffic broke or could not be made. It is a hint
   * that the peer's process has ended, and no proof.
   */
  void watchBreaks(Consumer<NodeId> watcher);

  /** Tells of each node of another cluster that calls this one, and is refused. */
  void watchStrangers(Consumer<NodeId> watcher);
}
