package io.freshet.staging;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.wire.Bypassed;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An assembler's traffic and the grants of room, which go through a third node while their own link
 * is cut. There may be no other assembler or replica to turn to.
 *
 * <p>A link is probed during a slow call, after a failed one, or after signals that no signal
 * answered. A carrier is used only while probes come back through it and not directly. When the way
 * to a peer changes, its open calls are sent again on the new way. Unlike other {@link Rpc}s, this
 * one may be used only on the loop.
 */
public final class Bypass implements Rpc {
  private static final Method<Empty, Empty> PROBE =
      new Method<>("bypass.probe", Empty.parser(), Empty.parser());
  private static final Method<Bypassed, BytesValue> CALL =
      new Method<>("bypass.call", Bypassed.parser(), BytesValue.parser());
  private static final Method<Bypassed, BytesValue> LARGE_CALL =
      new Method<>("bypass.large-call", Bypassed.parser(), BytesValue.parser(), true);
  private static final Signal<Bypassed> SIGNAL = new Signal<>("bypass.signal", Bypassed.parser());

  private static final Duration PATIENCE = Duration.ofMillis(600);
  private static final Duration PAUSE_BETWEEN_PROBES = Duration.ofMillis(200);

  /** A call that may be carried. It ends as the first of its copies does. */
  private final class OpenCall<Q extends MessageLite, R extends MessageLite> {
    private final NodeId to;
    private final Method<Q, R> method;
    private final Q request;
    private final long deadlineNanos;
    private final CompletableFuture<R> reply = new CompletableFuture<>();
    private Loop.Timer doubt;

    OpenCall(NodeId to, Method<Q, R> method, Q request, Duration timeout) {
      this.to = to;
      this.method = method;
      this.request = request;
      this.deadlineNanos = env.loop().nanoTime() + timeout.toNanos();
      this.doubt = env.loop().schedule(PATIENCE, this::doubtTheWay);
    }

    CompletableFuture<R> start() {
      openCalls.add(this);
      send();
      return reply;
    }

    void send() {
      Duration left = Duration.ofNanos(Math.max(1, deadlineNanos - env.loop().nanoTime()));
      NodeId carrier = carriers.get(to);
      CompletableFuture<R> copy =
          carrier == null
              ? direct.call(to, method, request, left)
              : callThrough(carrier, to, method, request, left);
      var _ = copy.whenComplete(this::end);
      var _ =
          reply.whenComplete((_, _) -> {
            if (reply.isCancelled()) {
              copy.cancel(false);
            }
          });
    }

    private void doubtTheWay() {
      doubt = env.loop().schedule(PATIENCE, this::doubtTheWay);
      probeIf(true, to);
    }

    private void end(R answer, @Nullable Throwable failure) {
      openCalls.remove(this);
      doubt.cancel();
      if (failure == null) {
        reply.complete(answer);
      } else {
        reply.completeExceptionally(failure);
      }
    }
  }

  private final Environment env;
  private final Rpc direct;
  private final ClusterView cluster;
  private final Map<String, Method<?, ?>> methods = new HashMap<>();
  private final Map<String, BiConsumer<NodeId, ByteString>> listeners = new HashMap<>();
  private final Map<NodeId, NodeId> carriers = new HashMap<>();
  private final Map<NodeId, Long> unansweredSinceNanos = new HashMap<>();
  private final Set<NodeId> probing = new HashSet<>();
  private final Set<OpenCall<?, ?>> openCalls = new LinkedHashSet<>();
  private int turn;

  Bypass(Environment env, ClusterView cluster) {
    this.env = env;
    this.direct = env.rpc();
    this.cluster = cluster;
    alsoCarry(PROBE);
    direct.serve(PROBE, (_, nothing) -> completedFuture(nothing));
    direct.serve(CALL, (_, call) -> carry(call));
    direct.serve(LARGE_CALL, (_, call) -> carry(call));
    direct.listen(SIGNAL, (_, signal) -> receive(signal));
  }

  /** The node's environment, with this in place of its own {@link Rpc}. */
  public Environment environment() {
    return new Environment(
        env.loop(),
        env.workers(),
        this,
        env.disk(),
        env.memory(),
        env.meters(),
        env.defences(),
        env.level());
  }

  /** Every node must name the same calls. Their handlers may see the carrier as the caller. */
  public void alsoCarry(Method<?, ?>... kinds) {
    for (Method<?, ?> method : kinds) {
      methods.put(method.name(), method);
    }
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      NodeId to, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply =
        methods.containsKey(method.name()) && !to.equals(self())
            ? new OpenCall<>(to, method, request, timeout).start()
            : direct.call(to, method, request, timeout);
    Futures.guard(env.loop(), failure(reply).thenAccept(failed -> probeIf(failed, to)));
    return reply;
  }

  @Override
  public <M extends MessageLite> void send(NodeId to, Signal<M> signal, M message) {
    NodeId carrier = carriers.get(to);
    if (carrier == null) {
      direct.send(to, signal, message);
    } else {
      direct.send(carrier, SIGNAL, wrap(to, signal.name(), message).build());
    }
    long now = env.loop().nanoTime();
    probeIf(now - unansweredSinceNanos.computeIfAbsent(to, _ -> now) > PATIENCE.toNanos(), to);
  }

  /** The handler sees the sender, and never the carrier. */
  @Override
  public <M extends MessageLite> void listen(Signal<M> signal, BiConsumer<NodeId, M> handler) {
    BiConsumer<NodeId, M> hear =
        (from, message) -> {
          unansweredSinceNanos.remove(from);
          handler.accept(from, message);
        };
    direct.listen(signal, hear);
    listeners.put(signal.name(), (from, bytes) -> hear.accept(from, parse(signal.parser(), bytes)));
  }

  private void receive(Bypassed signal) {
    NodeId to = new NodeId(signal.getTo());
    BiConsumer<NodeId, ByteString> listener = listeners.get(signal.getKind());
    if (!to.equals(self())) {
      direct.send(to, SIGNAL, signal);
    } else if (listener != null) {
      NodeId from = new NodeId(signal.getFrom());
      probeIf(true, from);
      listener.accept(from, signal.getMessage());
    }
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callThrough(
      NodeId carrier, NodeId to, Method<Q, R> method, Q request, Duration timeout) {
    Bypassed call = wrap(to, method.name(), request).setTimeoutMillis(timeout.toMillis()).build();
    return direct
        .call(carrier, method.large() ? LARGE_CALL : CALL, call, timeout)
        .thenApply(reply -> parse(method.reply(), reply.getValue()));
  }

  private CompletableFuture<BytesValue> carry(Bypassed call) {
    Method<?, ?> method = methods.get(call.getKind());
    return method == null
        ? failedFuture(new UnavailableException(call.getKind() + " is not carried here"))
        : carry(method, call);
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<BytesValue> carry(
      Method<Q, R> method, Bypassed call) {
    Q request = parse(method.request(), call.getMessage());
    return direct
        .call(new NodeId(call.getTo()), method, request, Duration.ofMillis(call.getTimeoutMillis()))
        .thenApply(reply -> BytesValue.of(reply.toByteString()));
  }

  /** Probes go on for as long as a carrier is in use. */
  private void probeIf(boolean inDoubt, NodeId peer) {
    if (!inDoubt || peer.equals(self()) || !probing.add(peer)) {
      return;
    }
    Futures.guard(
        env.loop(),
        failure(direct.call(peer, PROBE, Empty.getDefaultInstance(), PATIENCE))
            .thenCompose(cut -> cut ? findCarrier(peer) : completedFuture(false))
            .thenCompose(found -> {
              if (!found && carriers.remove(peer) != null) {
                sendOpenCallsAgain(peer);
              }
              return Futures.delay(env.loop(), PAUSE_BETWEEN_PROBES);
            })
            .thenRun(() -> {
              probing.remove(peer);
              probeIf(carriers.containsKey(peer), peer);
            }));
  }

  private CompletableFuture<Boolean> findCarrier(NodeId peer) {
    NodeId carrier = candidateFor(peer);
    if (carrier == null || !(carriers.containsKey(peer) || spares().pay(Spares.Use.FAILOVER, 1))) {
      return completedFuture(false);
    }
    return failure(callThrough(carrier, peer, PROBE, Empty.getDefaultInstance(), PATIENCE))
        .thenApply(failed -> {
          if (!failed && !carrier.equals(carriers.put(peer, carrier))) {
            sendOpenCallsAgain(peer);
          }
          return !failed;
        });
  }

  /** Else a call that the old way lost would hold up its caller for its whole timeout. */
  private void sendOpenCallsAgain(NodeId peer) {
    openCalls.stream().filter(call -> call.to.equals(peer)).toList().forEach(OpenCall::send);
  }

  private @Nullable NodeId candidateFor(NodeId peer) {
    ClusterMap map = cluster.map();
    if (map == null || !map.isAlive(peer)) {
      return null;
    }
    if (carriers.containsKey(peer)) {
      return carriers.get(peer);
    }
    List<NodeId> others =
        map.nodes().keySet().stream()
            .filter(node -> map.isAlive(node) && !node.equals(peer) && !node.equals(self()))
            .toList();
    return others.isEmpty() ? null : others.get(Math.floorMod(turn++, others.size()));
  }

  private static CompletableFuture<Boolean> failure(CompletableFuture<?> call) {
    return call.handle((_, failure) -> failure != null);
  }

  private Bypassed.Builder wrap(NodeId to, String kind, MessageLite message) {
    return Bypassed.newBuilder()
        .setFrom(self().address())
        .setTo(to.address())
        .setKind(kind)
        .setMessage(message.toByteString());
  }

  private static <M extends MessageLite> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException garbled) {
      throw new UnavailableException("a carried message is unreadable: " + garbled.getMessage());
    }
  }

  @Override
  public NodeId self() {
    return direct.self();
  }

  @Override
  public Spares spares() {
    return direct.spares();
  }

  @Override
  public void joinCluster(String id) {
    direct.joinCluster(id);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void serve(
      Method<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    direct.serve(method, handler);
  }

  @Override
  public void watchBreaks(Consumer<NodeId> watcher) {
    direct.watchBreaks(watcher);
  }

  @Override
  public void watchStrangers(Consumer<NodeId> watcher) {
    direct.watchStrangers(watcher);
  }
}
