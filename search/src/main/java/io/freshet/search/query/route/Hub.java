package io.freshet.search.query.route;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.control.ClusterMap;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.Spares;
import io.freshet.runtime.Spares.Use;
import io.freshet.search.query.admission.RecentRate;
import io.freshet.search.query.wire.HandedSearch;
import io.freshet.search.query.wire.Page;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's way to its hub: one of the gateways that take turns to run the wide searches of them
 * all. Alone, each would have too few at a time to batch their calls.
 *
 * <p>A hub holds no state. What one fails to answer goes to another, which has its connections and
 * its compiled code. Only then does the gateway run it itself, if its {@link Spares} pay for all
 * the calls. On the loop only.
 */
public final class Hub {
  public static final Rpc.Method<HandedSearch, Page> SEARCH =
      new Rpc.Method<>("query.hub", HandedSearch.parser(), Page.parser());

  private static final int MOST_HUBS_TRIED = 3;

  /** After so many a search waits for its hub's next turn, however far off that is. */
  private static final int MOST_MISSES = 2;

  /** A hedge repeats a whole search. At this price a gateway can afford about one a second. */
  private static final int CALLS_OF_A_HEDGE = 10;

  /** Of the searches. When all hubs hand searches back, that only adds to their work. */
  private static final double MOST_MISSED = 0.3;

  /** A hub that is behind is left out until the others have had so many searches each. */
  private static final double ROUNDS_WITHOUT_A_HUB = 4;

  private static final int HUBS_ASKED_A_SECOND = 3;

  private static final double TIMES_THE_USUAL = 1.6;
  private static final double RECENCY = 0.1;
  private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(70).toNanos();
  private static final long MOST_PATIENCE_NANOS = Duration.ofMillis(250).toNanos();

  /** With so many searches a second, a gateway has enough for batches of its own. */
  private static final double BUSY_RATE = 400;

  private final Environment environment;
  private final Loop loop;
  private final HubOrder order;
  private final Counter misses;
  private final Counter hedges;
  private final UnaryOperator<CompletableFuture<Page>> timed;
  private final RecentRate searches = new RecentRate(Duration.ofSeconds(5));
  private final RecentRate recentMisses = new RecentRate(Duration.ofSeconds(2));
  private final RecentRate losses = new RecentRate(HubLink.MEMORY_OF_LOSSES);
  private final Map<NodeId, HubLink> links = new HashMap<>();
  private final Map<NodeId, String> zones = new HashMap<>();

  /** Until all hubs can, those that have been upgraded would get the searches of the others. */
  private boolean takeTurns;

  /** Of the searches that hubs have answered. */
  private double usualNanos;

  /**
   * @param hubsInUse is told of each change
   * @param timed wraps each call to a hub
   */
  public Hub(
      Environment environment,
      Consumer<Set<NodeId>> hubsInUse,
      UnaryOperator<CompletableFuture<Page>> timed) {
    this.timed = timed;
    this.hedges = environment.meters().counter("freshet.query.hedges");
    this.misses = environment.meters().counter("freshet.query.hub.missed");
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
    askOneHub(offer.choices);
    return offer.page;
  }

  /**
   * Call it about once a second. It connects to the hubs one by one and keeps their times, so that
   * a sudden rush of searches does not also cost every hub a handshake with every gateway.
   */
  public void keepInTouch(ClusterMap map) {
    boolean hasMany = Hubs.areMany(map);
    if (hasMany || timetable().isInDemand()) {
      follow(map);
      keepTime();
    }
    for (int asked = 0; hasMany && asked < HUBS_ASKED_A_SECOND; asked++) {
      askOneHub(order.hubs());
    }
  }

  private void keepTime() {
    NodeId first = order.timekeeper();
    if (first != null
        && takeTurns
        && order.hubs().contains(first)
        && order.isInUse(environment.self())) {
      Departures times = link(first).departures();
      if (times.areProved(loop.nanoTime())) {
        timetable().follow(times.turnsAheadNanos());
      }
      link(first).probe();
    }
  }

  private void askOneHub(List<NodeId> hubs) {
    for (NodeId hub : hubs) {
      if (link(hub).askForDepartures()) {
        return;
      }
    }
  }

  /** This node's own, as a hub. */
  public Timetable timetable() {
    return order.timetable();
  }

  /** One search, on its way from hub to hub. */
  private final class Offer {
    final CompletableFuture<Optional<Page>> page = new CompletableFuture<>();
    private final HandedSearch search;
    private final int shards;
    private final List<NodeId> choices;
    private final long beganNanos = loop.nanoTime();
    private final List<NodeId> tried = new ArrayList<>(1);
    private final List<NodeId> missed = new ArrayList<>(0);
    private int open;
    private boolean metAStuckHub;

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
        hub = requireNonNullElse(next(), choices.get(tried.size() % choices.size()));
      }
      if (hub == null || millisLeft() <= 0) {
        page.complete(Optional.empty());
      } else {
        sendTo(hub);
      }
    }

    /** Asks a further hub, if those that it has asked are silent. */
    private void hedge() {
      boolean isWaiting =
          tried.stream().allMatch(hub -> !link(hub).isUp() || link(hub).isAvoided());
      NodeId other =
          isWaiting && tried.size() < MOST_HUBS_TRIED && !page.isDone() && millisLeft() > 0
              ? next()
              : null;
      if (other != null && !link(other).isAvoided() && spares().pay(Use.HEDGE, CALLS_OF_A_HEDGE)) {
        hedges.increment();
        sendTo(other);
      }
    }

    private long millisLeft() {
      return search.getTimeoutMillis()
          - TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - beganNanos);
    }

    private void sendTo(NodeId hub) {
      Departures departures = link(hub).departures();
      long now = loop.nanoTime();
      HandedSearch handed =
          search.toBuilder()
              .setTimeoutMillis((int) millisLeft())
              // If a second hub is stuck too, the fault is the cluster's, and moving on would not
              // help.
              .setPersist(metAStuckHub || tried.size() > 1)
              .setMayMiss(
                  takeTurns
                      && open == 0
                      && missed.size() < MOST_MISSES
                      && recentMisses.perSecond(now) < MOST_MISSED * searches.perSecond(now) + 1
                      && departures.areKnown(now)
                      && departures.waitNanos(now) < Timetable.LONGEST_WAIT.toNanos())
              .build();
      tried.add(hub);
      open++;
      CompletableFuture<Page> call = timed.apply(link(hub).call(handed, this::hedge));
      page.whenComplete((_, _) -> call.cancel(false));
      call.whenComplete((answer, _) -> {
        if (answer != null && answer.getDeclined() == Page.Declined.NO) {
          usualNanos +=
              RECENCY * (Math.min(loop.nanoTime() - now, MOST_PATIENCE_NANOS) - usualNanos);
        }
        take(hub, answer);
      });
    }

    private void take(NodeId hub, @Nullable Page answer) {
      metAStuckHub |= answer != null && answer.getDeclined() == Page.Declined.STUCK;
      // While a rival call is open, only a whole page ends the wait for it.
      if ((--open > 0 && (answer == null || answer.getDeclined() != Page.Declined.NO))
          || page.isDone()) {
        return;
      }
      switch (answer == null ? Page.Declined.STUCK : answer.getDeclined()) {
        case NO -> page.complete(Optional.ofNullable(answer));
        case BUSY -> {
          // One hub may be slow or cold. If all are busy, the budget soon ends these tries.
          NodeId other = tried.size() < MOST_HUBS_TRIED && millisLeft() > 0 ? next() : null;
          if (other != null && !link(other).isAvoided() && spares().pay(Use.RETRY, 1)) {
            sendTo(other);
          } else {
            page.complete(Optional.ofNullable(answer));
          }
        }
        case MISSED -> {
          misses.increment();
          recentMisses.add(1, loop.nanoTime());
          missed.add(hub);
          tried.remove(hub);
          tryNext();
        }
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
      // Where one hub is down, its whole zone may be lost, until the others have been heard again.
      Map<String, Long> lostZones = new HashMap<>();
      List<NodeId> up = new ArrayList<>(choices.size());
      for (NodeId hub : choices) {
        if (!link(hub).isUp()) {
          lostZones.merge(zones.get(hub), link(hub).lostNanos(), Math::max);
        } else if (!tried.contains(hub)) {
          up.add(hub);
        }
      }
      Predicate<NodeId> isInDoubt =
          hub -> {
            Long lostNanos = lostZones.get(zones.get(hub));
            return lostNanos != null && !(link(hub).isUp() && link(hub).isKnownSince(lostNanos));
          };
      // One probe for each search, or hubs that are all slow would get more probes than searches.
      for (NodeId hub : choices) {
        if (isInDoubt.test(hub) && link(hub).lookFor()) {
          break;
        }
      }
      List<NodeId> fit = new ArrayList<>(up);
      fit.removeIf(isInDoubt.or(missed::contains).or(hub -> link(hub).isAvoided()));
      // So may the zone of a hub that has failed this search, or is keeping it waiting.
      List<String> triedZones = tried.stream().map(hub -> zones.getOrDefault(hub, "")).toList();
      if (!tried.isEmpty() && fit.stream().anyMatch(hub -> !triedZones.contains(zones.get(hub)))) {
        fit.removeIf(hub -> triedZones.contains(zones.get(hub)));
      }
      return fit.isEmpty()
          ? Iterables.getFirst(up, null)
          : takeTurns ? soonest(fit) : fit.getFirst();
    }
  }

  /** The hub that would answer first, going by its next turn and by how far it is behind most. */
  private NodeId soonest(List<NodeId> hubs) {
    long now = loop.nanoTime();
    List<NodeId> known = new ArrayList<>(hubs);
    known.removeIf(hub -> !link(hub).departures().areKnown(now) || !order.isInUse(hub));
    if (known.isEmpty()) {
      return hubs.getFirst();
    }
    // A gateway with few searches asks each hub seldom, and would else find out anew each time.
    long heeded =
        (long)
            (1e9 * Math.clamp(ROUNDS_WITHOUT_A_HUB * hubs.size() / searches.perSecond(now), 1, 10));
    Predicate<NodeId> isBehind = hub -> link(hub).departures().isBehind(heeded, now);
    if (2 * known.stream().filter(isBehind).count() <= known.size()) {
      known.removeIf(isBehind);
    }
    Handicaps handicaps = new Handicaps(Lists.transform(known, hub -> link(hub).departures()));
    return Collections.min(
        known,
        Comparator.comparingLong(hub -> {
          Departures departures = link(hub).departures();
          return departures.waitNanos(now) + handicaps.nanosOf(departures);
        }));
  }

  /** How long a hub may be quiet before it is probed. Probes of slow hubs would slow them more. */
  private Duration patience() {
    return Duration.ofNanos(
        Math.clamp(
            (long) (TIMES_THE_USUAL * usualNanos), LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS));
  }

  private Spares spares() {
    return environment.rpc().spares();
  }

  private HubLink link(NodeId hub) {
    return links.computeIfAbsent(hub, _ -> new HubLink(hub, environment, losses, this::patience));
  }

  public void follow(ClusterMap map) {
    if (order.follow(map)) {
      takeTurns = map.isSince07();
      List<HubLink> dead =
          links.keySet().stream()
              .filter(hub -> !map.isAlive(hub))
              .sorted()
              .map(links::get)
              .toList();
      links.keySet().retainAll(order.hubs());
      zones.clear();
      order.hubs().forEach(hub -> zones.put(hub, requireNonNull(map.nodes().get(hub)).zone()));
      dead.forEach(link -> loop.execute(link::giveUpIfSilent));
    }
  }
}
