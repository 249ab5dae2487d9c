package io.freshet.runtime.rpc;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.VerifyException;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares;
import io.freshet.runtime.StoreException;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.rpc.Header.Kind;
import io.freshet.runtime.wire.Carried;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Call ids, timeouts, dispatch and errors, over any transport. */
public final class TransportRpc implements Rpc, Transport.Receiver {
  /** Counts the handlers that failed with something other than a refusal. */
  public static final String HANDLER_FAILURES = "freshet.rpc.handler.failures";

  private static final Logger LOG = LoggerFactory.getLogger(TransportRpc.class);

  private static final Duration REMINDER_PERIOD = Duration.ofMillis(500);

  private static final String CARRIED = "rpc.carried";
  private static final Method<Empty, Empty> PING =
      new Method<>("rpc.ping", Empty.parser(), Empty.parser());

  /** The way of one message. A reply goes back as its request came. */
  private record Path(NodeId peer, Lane lane, @Nullable NodeId carrier) {}

  private record Caller(NodeId node, long call) {}

  private record Service<Q extends MessageLite, R extends MessageLite>(
      Method<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {}

  private record Listener<M extends MessageLite>(Signal<M> signal, BiConsumer<NodeId, M> handler) {}

  private final Loop loop;
  private final Transport transport;
  private final MeterRegistry meters;
  private final PendingCalls pending;
  private final Spares spares;
  private final Detours detours;
  private final Multimap<Caller, CompletableFuture<?>> unanswered = ArrayListMultimap.create(64, 1);
  private final Map<String, Service<?, ?>> services = new ConcurrentHashMap<>();
  private final Map<String, Listener<?>> listeners = new ConcurrentHashMap<>();
  private final List<Consumer<NodeId>> breakWatchers = new CopyOnWriteArrayList<>();
  private final List<Consumer<NodeId>> strangerWatchers = new CopyOnWriteArrayList<>();

  private final List<Runnable> recoveryWatchers = new CopyOnWriteArrayList<>();

  private String cluster = "";
  private volatile long recovery;

  private TransportRpc(Loop loop, Transport transport, MeterRegistry meters) {
    this.loop = loop;
    this.transport = transport;
    this.meters = meters;
    this.spares = new Spares(loop, meters);
    this.detours = new Detours(loop, transport.self(), spares, new Pings());
    // A random start keeps a late reply to an earlier run of this node from matching a new call.
    this.pending = new PendingCalls(loop, loop.random().nextLong(1L << 62));
  }

  /** Takes over a transport. Call it on the loop. */
  public static TransportRpc over(Transport transport, Loop loop, MeterRegistry meters) {
    TransportRpc rpc = new TransportRpc(loop, transport, meters);
    rpc.serve(PING, (_, nothing) -> CompletableFuture.completedFuture(nothing));
    transport.deliverTo(rpc);
    loop.repeat(REMINDER_PERIOD, () -> rpc.pending.sweep(rpc::remind));
    return rpc;
  }

  @Override
  public NodeId self() {
    return transport.self();
  }

  @Override
  public Spares spares() {
    return spares;
  }

  @Override
  public void joinCluster(String id) {
    cluster = id;
    transport.joinCluster(id);
  }

  @Override
  public long recovery() {
    return recovery;
  }

  @Override
  public void reachRecovery(long number) {
    if (number > recovery) {
      recovery = number;
      recoveryWatchers.forEach(Runnable::run);
    }
  }

  @Override
  public void watchRecoveries(Runnable watcher) {
    recoveryWatchers.add(watcher);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> void serve(
      Method<Q, R> method, BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
    Service<?, ?> earlier = services.putIfAbsent(method.name(), new Service<>(method, handler));
    verify(earlier == null, "%s is served twice", method.name());
  }

  @Override
  public <M extends MessageLite> void listen(Signal<M> signal, BiConsumer<NodeId, M> handler) {
    Listener<?> earlier = listeners.putIfAbsent(signal.name(), new Listener<>(signal, handler));
    verify(earlier == null, "%s is listened to twice", signal.name());
  }

  @Override
  public void withdraw(String name) {
    services.remove(name);
    listeners.remove(name);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      NodeId to, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    onLoop(() -> open(to, carrierFor(to, method), method, request, timeout, reply));
    return reply;
  }

  private @Nullable NodeId carrierFor(NodeId peer, Method<?, ?> method) {
    return method.detour() == Detour.NEVER ? null : detours.sendingTo(peer);
  }

  private <R extends MessageLite> void open(
      NodeId to,
      @Nullable NodeId carrier,
      Method<?, R> method,
      MessageLite request,
      Duration timeout,
      CompletableFuture<R> reply) {
    Lane lane = method.large() ? Lane.LARGE : Lane.LIVE;
    MessageLite kept = method.detour() == Detour.OPEN_CALLS ? request : Empty.getDefaultInstance();
    long id = pending.add(to, carrier, kept, lane, method, reply, timeout);
    try {
      transmit(new Path(to, lane, carrier), new Header(Kind.REQUEST, id, method.name()), request);
    } catch (UnavailableException refusal) {
      loop.execute(() -> pending.fail(id, describe(refusal)));
    }
    reply.whenComplete((_, failure) -> {
      if (failure instanceof CancellationException) {
        onLoop(() -> cancel(id));
      }
    });
  }

  @Override
  public void useCarriers(Function<NodeId, List<NodeId>> candidates) {
    detours.useCarriers(candidates);
  }

  @Override
  public void suspect(NodeId peer) {
    detours.suspect(peer);
  }

  @Override
  public Duration silence(NodeId peer) {
    return detours.silence(peer);
  }

  @Override
  public Map<NodeId, Double> packetLoss() {
    return transport.packetLoss();
  }

  @Override
  public boolean isDetoured(NodeId peer) {
    return detours.hasCarrier(peer);
  }

  @Override
  public <M extends MessageLite> void send(NodeId to, Signal<M> signal, M message) {
    onLoop(() -> {
      Path path = new Path(to, Lane.LIVE, signal.detours() ? detours.sendingTo(to) : null);
      transmitOrDrop(path, new Header(Kind.SIGNAL, 0, signal.name()), message);
    });
  }

  @Override
  public void received(NodeId from, Lane lane, Header header, ByteBuffer body) {
    if (header.kind() == Kind.REPLY || header.kind() == Kind.FAILURE) {
      detours.answeredDirectly(from);
    }
    if (header.name().equals(CARRIED)) {
      receiveCarried(from, lane, header, body);
    } else {
      dispatch(new Path(from, lane, null), takeRecovery(header), new Body.Encoded(body));
    }
  }

  /** Learns of the recovery that a message names, and gives the header as its sender made it. */
  private Header takeRecovery(Header header) {
    long number = header.recovery();
    if (!cluster.isEmpty()) {
      reachRecovery(number);
    }
    return number == 0 ? header : header.withoutRecovery();
  }

  private void receiveCarried(NodeId lastHop, Lane lane, Header outer, ByteBuffer bytes) {
    Carried carried;
    try {
      carried = Carried.parseFrom(bytes);
    } catch (InvalidProtocolBufferException garbled) {
      LOG.warn("dropped an unreadable {} from {}", CARRIED, lastHop, garbled);
      return;
    }
    NodeId from = new NodeId(carried.getFrom());
    NodeId to = new NodeId(carried.getTo());
    if (!to.equals(self())) {
      transmitOrDrop(new Path(to, lane, null), outer, carried);
    } else if (Transport.clash(to, cluster, from, carried.getCluster()) == null) {
      dispatch(
          new Path(from, lane, lastHop),
          takeRecovery(
              new Header(Kind.valueOf(carried.getKind()), carried.getCall(), carried.getName())),
          new Body.Encoded(carried.getBody().asReadOnlyByteBuffer()));
    }
  }

  @Override
  public void broken(NodeId peer, Lane lane, String reason) {
    pending.failAll(
        call -> call.lane() == lane && call.firstHop().equals(peer),
        "no connection to " + peer + ": " + reason);
    if (lane == Lane.LIVE) {
      breakWatchers.forEach(watcher -> watcher.accept(peer));
    }
  }

  @Override
  public void watchBreaks(Consumer<NodeId> watcher) {
    breakWatchers.add(watcher);
  }

  @Override
  public void refused(NodeId stranger) {
    strangerWatchers.forEach(watcher -> watcher.accept(stranger));
  }

  @Override
  public void watchStrangers(Consumer<NodeId> watcher) {
    strangerWatchers.add(watcher);
  }

  /** Tells a lost request or reply from a slow one, so that a long timeout is not waited out. */
  private void remind(long id, PendingCalls.Call<?> call) {
    if (!call.to().equals(self())) {
      Header reminder = new Header(Kind.REMINDER, id, call.method().name());
      // It keeps the peer in doubt, and follows its request so as not to overtake it.
      var _ = carrierFor(call.to(), call.method());
      transmitOrDrop(pathOf(call), reminder, Empty.getDefaultInstance());
    }
  }

  private void cancel(long id) {
    PendingCalls.Call<?> call = pending.remove(id);
    if (call != null) {
      Header cancellation = new Header(Kind.CANCELLATION, id, call.method().name());
      transmitOrDrop(pathOf(call), cancellation, Empty.getDefaultInstance());
    }
  }

  private static Path pathOf(PendingCalls.Call<?> call) {
    return new Path(call.to(), call.lane(), call.carrier());
  }

  private void onLoop(Runnable task) {
    if (loop.isCurrent()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  private void transmit(Path path, Header header, MessageLite body) {
    NodeId to = path.peer();
    if (to.equals(self())) {
      loop.execute(() -> dispatch(path, header, new Body.Local(body)));
    } else if (body.getSerializedSize() > Transport.MAX_MESSAGE_BYTES) {
      String problem =
          "a %s message of %d bytes is over the limit of %d"
              .formatted(header.name(), body.getSerializedSize(), Transport.MAX_MESSAGE_BYTES);
      LOG.warn(problem);
      throw new UnavailableException(problem);
    } else if (path.carrier() == null) {
      transport.send(to, path.lane(), header.withRecovery(recovery), body);
    } else {
      Carried carried =
          Carried.newBuilder()
              .setFrom(self().address())
              .setTo(to.address())
              .setCluster(cluster)
              .setKind(header.kind().name())
              .setCall(header.call())
              .setName(header.withRecovery(recovery).name())
              .setBody(body.toByteString())
              .build();
      transport.send(path.carrier(), path.lane(), new Header(Kind.SIGNAL, 0, CARRIED), carried);
    }
  }

  private void transmitOrDrop(Path path, Header header, MessageLite body) {
    try {
      transmit(path, header, body);
    } catch (UnavailableException refusal) {
      LOG.debug("dropped {} for {}: {}", header.name(), path.peer(), refusal.getMessage());
      if (header.kind() == Kind.REPLY) {
        refuse(path, header, refusal);
      }
    }
  }

  private void dispatch(Path path, Header header, Body body) {
    switch (header.kind()) {
      case REQUEST -> {
        Service<?, ?> service = services.get(header.name());
        if (service == null) {
          String problem = self() + " does not serve " + header.name();
          refuse(path, header, new UnavailableException(problem));
        } else {
          answer(service, path, header, body);
        }
      }
      case REMINDER -> {
        if (!unanswered.containsKey(new Caller(path.peer(), header.call()))) {
          String problem = "a " + header.name() + " call to " + self() + ", or its reply, was lost";
          refuse(path, header, new UnavailableException(problem));
        }
      }
      case CANCELLATION ->
          unanswered
              .removeAll(new Caller(path.peer(), header.call()))
              .forEach(answer -> answer.cancel(false));
      case SIGNAL -> {
        Listener<?> listener = listeners.get(header.name());
        if (listener != null) {
          hear(listener, path.peer(), body);
        }
      }
      case REPLY, FAILURE -> {
        PendingCalls.Call<?> call = pending.remove(header.call());
        if (call != null) {
          if (header.kind() == Kind.REPLY) {
            spares.earn();
          }
          finish(call, header.kind(), body);
        }
      }
    }
  }

  private <Q extends MessageLite, R extends MessageLite> void answer(
      Service<Q, R> service, Path path, Header request, Body body) {
    Caller caller = new Caller(path.peer(), request.call());
    CompletableFuture<R> answer = start(service, path.peer(), body);
    unanswered.put(caller, answer);
    answer.whenComplete((reply, failure) -> {
      try {
        onLoop(() -> {
          if (unanswered.remove(caller, answer)) {
            respond(path, request, reply, failure);
          }
        });
      } catch (RuntimeException | Error broken) {
        loop.fail(broken);
      }
    });
  }

  private static <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> start(
      Service<Q, R> service, NodeId from, Body body) {
    try {
      return service.handler().apply(from, body.as(service.method().request()));
    } catch (InvalidProtocolBufferException | RuntimeException failure) {
      return failedFuture(failure);
    }
  }

  private void respond(Path path, Header request, MessageLite reply, @Nullable Throwable failure) {
    if (failure == null) {
      transmitOrDrop(path, new Header(Kind.REPLY, request.call(), request.name()), reply);
    } else {
      refuse(path, request, Futures.cause(failure));
    }
  }

  private void refuse(Path path, Header request, Throwable cause) {
    if (cause instanceof Error || cause instanceof VerifyException) {
      loop.fail(cause);
      return;
    }
    if (cause instanceof UncheckedIOException) {
      LOG.warn("{} from {} failed: {}", request.name(), path.peer(), cause.getMessage());
    } else if (!(cause instanceof UnavailableException)) {
      LOG.warn("{} from {} failed", request.name(), path.peer(), cause);
      meters.counter(HANDLER_FAILURES).increment();
    }
    Header header = new Header(Kind.FAILURE, request.call(), request.name());
    transmitOrDrop(path, header, StringValue.of(describe(cause)));
  }

  private static <M extends MessageLite> void hear(Listener<M> listener, NodeId from, Body body) {
    try {
      listener.handler().accept(from, body.as(listener.signal().parser()));
    } catch (InvalidProtocolBufferException garbled) {
      LOG.warn("dropped an unreadable {} from {}", listener.signal().name(), from, garbled);
    } catch (StoreException failure) {
      // As in a call, it costs only the replica, whose store reports it at its next check.
      LOG.debug("dropped {} from {}", listener.signal().name(), from, failure);
    }
  }

  private static <R extends MessageLite> void finish(
      PendingCalls.Call<R> call, Kind kind, Body body) {
    try {
      if (kind == Kind.REPLY) {
        call.reply().complete(body.as(call.method().reply()));
      } else {
        call.fail(body.as(StringValue.parser()).getValue());
      }
    } catch (InvalidProtocolBufferException garbled) {
      call.fail(call.to() + " sent an unreadable reply to " + call.method().name());
    }
  }

  private static String describe(Throwable cause) {
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }

  private final class Pings implements Detours.Pings {
    @Override
    public CompletableFuture<?> ping(NodeId peer, @Nullable NodeId carrier, Duration timeout) {
      CompletableFuture<Empty> reply = new CompletableFuture<>();
      open(peer, carrier, PING, Empty.getDefaultInstance(), timeout, reply);
      return reply;
    }

    @Override
    public void linkHealed(NodeId peer) {
      pending.makeDirect(
          peer,
          (id, call) ->
              transmitOrDrop(
                  new Path(peer, call.lane(), null),
                  new Header(Kind.REQUEST, id, call.method().name()),
                  call.request()));
    }

    @Override
    public void carrierFound(NodeId peer, NodeId carrier) {
      pending.reroute(
          peer,
          carrier,
          (id, call) ->
              transmitOrDrop(
                  new Path(peer, call.lane(), carrier),
                  new Header(Kind.REQUEST, id, call.method().name()),
                  call.request()));
    }
  }
}
