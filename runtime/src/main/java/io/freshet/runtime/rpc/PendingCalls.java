package io.freshet.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that wait for a reply. Use it on the loop. */
final class PendingCalls {
  /**
   * One waiting call.
   *
   * @param carrier the node through which it was last sent, if any
   */
  record Call<R extends MessageLite>(
      NodeId to,
      @Nullable NodeId carrier,
      MessageLite request,
      Lane lane,
      Rpc.Method<?, R> method,
      CompletableFuture<R> reply,
      Loop.Timer timeout) {
    NodeId firstHop() {
      return carrier == null ? to : carrier;
    }

    Call<R> through(@Nullable NodeId node) {
      return new Call<>(to, node, request, lane, method, reply, timeout);
    }

    void fail(String reason) {
      reply.completeExceptionally(new UnavailableException(reason));
    }
  }

  private final Loop loop;
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private long lastId;
  private long lastIdAtSweep;

  /** The ids count up from {@code firstId}. */
  PendingCalls(Loop loop, long firstId) {
    this.loop = loop;
    this.lastId = firstId;
  }

  <R extends MessageLite> long add(
      NodeId to,
      @Nullable NodeId carrier,
      MessageLite request,
      Lane lane,
      Rpc.Method<?, R> method,
      CompletableFuture<R> reply,
      Duration timeout) {
    long id = ++lastId;
    Loop.Timer timer =
        loop.schedule(
            timeout,
            () ->
                fail(
                    id,
                    to + " did not answer " + method.name() + " in " + timeout.toMillis() + " ms"));
    calls.put(id, new Call<>(to, carrier, request, lane, method, reply, timer));
    return id;
  }

  /** Takes a call out, or gives null if it has ended already. */
  @Nullable Call<?> remove(long id) {
    Call<?> call = calls.remove(id);
    if (call != null) {
      call.timeout().cancel();
    }
    return call;
  }

  /** Shows each call that was already waiting at the last sweep. */
  void sweep(BiConsumer<Long, Call<?>> slow) {
    for (Map.Entry<Long, Call<?>> entry : calls.entrySet()) {
      if (entry.getKey() > lastIdAtSweep) {
        break;
      }
      slow.accept(entry.getKey(), entry.getValue());
    }
    lastIdAtSweep = lastId;
  }

  /** Gives a carrier to the peer's calls that may be sent again, and shows each. */
  void reroute(NodeId peer, NodeId carrier, BiConsumer<Long, Call<?>> resend) {
    for (Map.Entry<Long, Call<?>> entry : calls.entrySet()) {
      Call<?> call = entry.getValue();
      if (call.to().equals(peer) && call.method().detour() == Rpc.Detour.OPEN_CALLS) {
        entry.setValue(call.through(carrier));
        resend.accept(entry.getKey(), call);
      }
    }
  }

  /** Takes the peer's calls off their carriers, and shows each that may be sent again. */
  void makeDirect(NodeId peer, BiConsumer<Long, Call<?>> resend) {
    for (Map.Entry<Long, Call<?>> entry : calls.entrySet()) {
      Call<?> call = entry.getValue();
      if (call.to().equals(peer) && call.carrier() != null) {
        entry.setValue(call.through(null));
        if (call.method().detour() == Rpc.Detour.OPEN_CALLS) {
          resend.accept(entry.getKey(), call);
        }
      }
    }
  }

  void fail(long id, String reason) {
    Call<?> call = remove(id);
    if (call != null) {
      call.fail(reason);
    }
  }

  /** Fails the matching calls, but none that their callers make in response. */
  void failAll(Predicate<Call<?>> which, String reason) {
    List<Long> ids =
        calls.entrySet().stream()
            .filter(entry -> which.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    ids.forEach(id -> fail(id, reason));
  }
}
