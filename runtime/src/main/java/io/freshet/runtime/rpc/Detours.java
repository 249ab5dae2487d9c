package io.freshet.runtime.rpc;

import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Spares;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ways round cut links. A peer in doubt is pinged directly, and a little later through a
 * third node. If that second ping is answered first, the third node becomes the peer's carrier,
 * until any direct answer comes. So a peer that is slow or frozen gets no carrier. On the loop
 * only.
 */
final class Detours {
  /** Short enough that the control leader has a heartbeat before it takes a node for dead. */
  private static final Duration PATIENCE = Duration.ofMillis(300);

  private static final Duration HEAD_START = Duration.ofMillis(80);
  private static final Duration ROUND = Duration.ofMillis(600);
  private static final long CARRIER_KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  /** What the search for a way needs done. */
  interface Pings {
    CompletableFuture<?> ping(NodeId peer, @Nullable NodeId carrier, Duration timeout);

    void carrierFound(NodeId peer, NodeId carrier);

    /** Nobody watches the peer's carrier any more, so no call may still depend on it. */
    void linkHealed(NodeId peer);
  }

  private final Loop loop;
  private final NodeId self;
  private final Spares spares;
  private final Pings pings;
  private final Map<NodeId, Way> ways = new HashMap<>();
  private Function<NodeId, List<NodeId>> carriers = _ -> List.of();
  private int turn;

  Detours(Loop loop, NodeId self, Spares spares, Pings pings) {
    this.loop = loop;
    this.self = self;
    this.spares = spares;
    this.pings = pings;
    this.turn = self.address().hashCode();
  }

  void useCarriers(Function<NodeId, List<NodeId>> candidates) {
    carriers = candidates;
  }

  /** Notes that something goes to the peer, and gives its carrier, if it has one. */
  @Nullable NodeId sendingTo(NodeId peer) {
    return peer.equals(self) ? null : ways.computeIfAbsent(peer, Way::new).use();
  }

  void suspect(NodeId peer) {
    var _ = sendingTo(peer);
    Way way = ways.get(peer);
    if (way != null && !way.doubted) {
      way.doubt();
    }
  }

  void answeredDirectly(NodeId peer) {
    Way way = ways.get(peer);
    if (way != null) {
      way.owes = false;
      if (way.doubted) {
        way.forget();
        pings.linkHealed(peer);
      }
    }
  }

  boolean hasCarrier(NodeId peer) {
    Way way = ways.get(peer);
    return way != null && way.carrier != null;
  }

  Duration silence(NodeId peer) {
    Way way = ways.get(peer);
    return way == null || !way.doubted || way.carrier != null
        ? Duration.ZERO
        : Duration.ofNanos(loop.nanoTime() - way.silentSinceNanos);
  }

  /** The way to one peer, for as long as it is in use. */
  private final class Way {
    private final NodeId peer;
    private Loop.Timer timer = loop.schedule(PATIENCE, this::check);
    private @Nullable NodeId carrier;
    private boolean owes;
    private boolean doubted;
    private int tries = turn++;
    private long owesSinceNanos;
    private long usedNanos;
    private long silentSinceNanos;

    Way(NodeId peer) {
      this.peer = peer;
    }

    @Nullable NodeId use() {
      usedNanos = loop.nanoTime();
      if (!owes) {
        owes = true;
        owesSinceNanos = usedNanos;
      }
      return carrier;
    }

    private void check() {
      Duration left = PATIENCE.minusNanos(loop.nanoTime() - owesSinceNanos);
      if (!owes) {
        forget();
      } else if (left.isPositive()) {
        timer = loop.schedule(left, this::check);
      } else {
        doubt();
      }
    }

    void doubt() {
      var _ = pings.ping(peer, null, ROUND);
      doubted = true;
      silentSinceNanos = loop.nanoTime();
      timer.cancel();
      timer = loop.schedule(HEAD_START, this::payForCarrier);
    }

    private void payForCarrier() {
      List<NodeId> others =
          carrier != null
              ? List.of(carrier)
              : carriers.apply(peer).stream()
                  .filter(node -> !node.equals(peer) && !node.equals(self))
                  .toList();
      if (others.isEmpty()) {
        timer = loop.schedule(ROUND, this::nextRound);
        return;
      }
      NodeId candidate = others.get(Math.floorMod(tries++, others.size()));
      Duration pause = spares.pause(Spares.Use.FAILOVER, carrier == null ? 1 : 0, Duration.ZERO);
      timer = loop.schedule(pause, () -> tryCarrier(candidate));
    }

    private void tryCarrier(NodeId candidate) {
      Futures.guard(
          loop,
          pings
              .ping(peer, candidate, ROUND)
              .whenComplete((_, failure) -> {
                if (failure != null && candidate.equals(carrier)) {
                  carrier = null;
                  silentSinceNanos = loop.nanoTime() - ROUND.toNanos();
                } else if (failure == null && carrier == null && equals(ways.get(peer))) {
                  carrier = candidate;
                  pings.carrierFound(peer, candidate);
                }
              }));
      timer = loop.schedule(ROUND, this::nextRound);
    }

    private void nextRound() {
      long kept = carrier == null ? 2 * ROUND.toNanos() : CARRIER_KEPT_NANOS;
      if (loop.nanoTime() - usedNanos > kept) {
        forget();
      } else {
        var _ = pings.ping(peer, null, ROUND);
        timer = loop.schedule(HEAD_START, this::payForCarrier);
      }
    }

    void forget() {
      timer.cancel();
      ways.remove(peer);
    }
  }
}
