package io.freshet.search.query.route;

import java.util.stream.Stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.control.ClusterMap;
import io.freshet.control.NodeInfo;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares;
import io.freshet.runtime.Spares.Use;
import io.freshet.search.query.admission.RecentRate;
import io.freshet.search.query.wire.HandedSearch;
import io.freshet.search.query.wire.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's way to its hub: one of the few gateways that run the wide searches of them all.
 * Alone, each would have too few at a time to batch their calls.
 *
 * <p>A hub holds no state. What one fails to answer goes to another, which has its connections and
 * its compiled code. Only then does the gateway run it itself, if its {@link Spares} pay for all
 * the calls. On the loop only.
 */
public final class Hub {
  public static final Rpc.Method<HandedSearch, Page> SEARCH =
      new Rpc.Method<>("query.hub", HandedSearch.parser(), Page.parser());

  private static final int MOST_HUBS_TRIED = 3;

  /** With so many searches a second, a gateway has enough for batches of its own. */
  private static final double BUSY_RATE = 400;

  private final Environment environment;
  private final Loop loop;
  private final HubOrder order;
  private final UnaryOperator<CompletableFuture<Page>> timed;
  private final RecentRate searches = new RecentRate(Duration.ofSeconds(5));
  private final RecentRate losses = new RecentRate(HubLink.MEMORY_OF_LOSSES);
  private final Map<NodeId, HubLink> links = new HashMap<>();
  private final Map<NodeId, String> zones = new HashMap<>();

  /**
   * @param hubsInUse is told of each change
   * @param timed wraps each call to a hub
   */
  public Hub(
      Environment environment,
      Consumer<Set<NodeId>> hubsInUse,
      UnaryOperator<CompletableFuture<Page>> timed) {
    this.timed = timed;
    this.environment = environment;
    this.loop = environment.loop();
    this.order = new HubOrder(loop, environment.self(), hubsInUse);
  }

  /**
   * A hub's page, which may say that it is busy; empty if this gateway must run the search.
   * Cancelling it stops the hub.
   */
  public CompletableFuture<Optional<Page>> offer(ClusterMap map, HandedSearch search) {
    follow(map);
    searches.add(1, loop.nanoTime());
    Offer offer =
        new Offer(
            search,
            map.shards().size(),
            searches.perSecond(loop.nanoTime()) > BUSY_RATE ? List.of() : order.hubs());
    offer.tryNext();
    return offer.page;
  }

  /** One search, on its way from hub to hub. */
  private final class Offer {
    final CompletableFuture<Optional<Page>> page = new CompletableFuture<>();
    private final HandedSearch search;
    private final int shards;
    private final List<NodeId> choices;
    private final long beganNanos = loop.nanoTime();
    private final List<NodeId> tried = new ArrayList<>(1);

    Offer(HandedSearch search, int shards, List<NodeId> choices) {
      this.shards = shards;
      this.search = search;
      this.choices = choices;
    }

    void tryNext() {
      if (page.isDone()) {
        return;
      }
      NodeId hub = tried.size() < MOST_HUBS_TRIED ? next() : null;
      if (hub == null && !choices.isEmpty() && !spares().pay(Use.RETRY, shards)) {
        hub = choices.get(tried.size() % choices.size());
      }
      long left =
          search.getTimeoutMillis() - TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - beganNanos);
      if (hub == null || hub.equals(environment.self()) || left <= 0) {
        page.complete(Optional.empty());
        return;
      }
      // If a second hub is stuck too, the fault is the cluster's, and moving on would not help.
      HandedSearch handed =
          tried.isEmpty()
              ? search
              : search.toBuilder().setTimeoutMillis((int) left).setPersist(true).build();
      tried.add(hub);
      CompletableFuture<Page> call = timed.apply(link(hub).call(handed));
      Futures.cancelling(call, page);
      call.whenComplete((answer, _) -> take(answer));
    }

    private void take(@Nullable Page answer) {
      if (page.isDone()) {
        return;
      }
      switch (answer == null ? Page.Declined.STUCK : answer.getDeclined()) {
        case NO, BUSY -> page.complete(Optional.ofNullable(answer));
        case STUCK ->
            loop.schedule(
                tried.size() < MOST_HUBS_TRIED
                    ? spares().pause(Use.FAILOVER, 1, Duration.ZERO)
                    : Spares.UNPAID_WAIT,
                this::tryNext);
        case UNSUITED, UNRECOGNIZED -> page.complete(Optional.empty());
      }
    }

    private @Nullable NodeId next() {
      NodeId lastResort = null;
      for (NodeId hub : choices) {
        if (!tried.contains(hub) && link(hub).isUp()) {
          if (!link(hub).isAvoided() && !isBesideALostOne(hub)) {
            return hub;
          }
          lastResort = lastResort == null ? hub : lastResort;
        }
      }
      return lastResort;
    }
  }

  /** Its whole zone may be lost. */
  private boolean isBesideALostOne(NodeId hub) {
    return links.entrySet().stream()
        .anyMatch(other ->
            other.getValue().isDown() && Objects.equals(zones.get(other.getKey()), zones.get(hub)));
  }

  private Spares spares() {
    return environment.rpc().spares();
  }

  private HubLink link(NodeId hub) {
    return links.computeIfAbsent(hub, _ -> new HubLink(hub, environment, losses));
  }

  public void follow(ClusterMap map) {
    if (order.follow(map)) {
      links.keySet().retainAll(order.hubs());
      zones.clear();
      order.hubs().forEach(hub -> zones.put(hub, requireNonNull(map.nodes().get(hub)).zone()));
    }
  }
}
