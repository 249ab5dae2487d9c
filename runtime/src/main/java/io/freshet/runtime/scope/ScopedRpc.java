package io.freshet.runtime.scope;

import com.google.protobuf.MessageLite;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares;
import io.freshet.runtime.UnavailableException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Calls that reach only the same scope on other nodes. The connections and their state are the
 * node's.
 */
final class ScopedRpc implements Rpc {
  private final Rpc rpc;
  private final Loop loop;
  private final String prefix;
  private final Map<String, String> wholeNames = new ConcurrentHashMap<>();
  private volatile boolean hasEnded;

  ScopedRpc(Rpc rpc, Loop loop, String prefix) {
    this.rpc = rpc;
    this.loop = loop;
    this.prefix = prefix;
  }

  void end() {
    hasEnded = true;
    wholeNames.values().forEach(rpc::withdraw);
  }

  private String whole(String name) {
    return wholeNames.computeIfAbsent(name, prefix::concat);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void serve(
      Method<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    if (!hasEnded) {
      rpc.serve(method.named(whole(method.name())), handler);
    }
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      NodeId to, Method<Q, R> method, Q request, Duration timeout) {
    if (hasEnded) {
      CompletableFuture<R> refused = new CompletableFuture<>();
      loop.execute(() ->
          refused.completeExceptionally(new UnavailableException("the collection was dropped")));
      return refused;
    }
    return rpc.call(to, method.named(whole(method.name())), request, timeout);
  }

  @Override
  public <M extends MessageLite> void listen(Signal<M> signal, BiConsumer<NodeId, M> handler) {
    if (!hasEnded) {
      rpc.listen(signal.named(whole(signal.name())), handler);
    }
  }

  @Override
  public <M extends MessageLite> void send(NodeId to, Signal<M> signal, M message) {
    if (!hasEnded) {
      rpc.send(to, signal.named(whole(signal.name())), message);
    }
  }

  @Override
  public void withdraw(String name) {
    rpc.withdraw(whole(name));
  }

  @Override
  public NodeId self() {
    return rpc.self();
  }

  @Override
  public Spares spares() {
    return rpc.spares();
  }

  @Override
  public void joinCluster(String id) {
    rpc.joinCluster(id);
  }

  @Override
  public long recovery() {
    return rpc.recovery();
  }

  @Override
  public void reachRecovery(long number) {
    rpc.reachRecovery(number);
  }

  @Override
  public void watchRecoveries(Runnable watcher) {
    rpc.watchRecoveries(watcher);
  }

  @Override
  public void useCarriers(Function<NodeId, List<NodeId>> candidates) {
    rpc.useCarriers(candidates);
  }

  @Override
  public void suspect(NodeId peer) {
    rpc.suspect(peer);
  }

  @Override
  public Duration silence(NodeId peer) {
    return rpc.silence(peer);
  }

  @Override
  public boolean isDetoured(NodeId peer) {
    return rpc.isDetoured(peer);
  }

  @Override
  public void watchBreaks(Consumer<NodeId> watcher) {
    rpc.watchBreaks(watcher);
  }

  @Override
  public void watchStrangers(Consumer<NodeId> watcher) {
    rpc.watchStrangers(watcher);
  }
}
