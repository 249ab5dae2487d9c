package io.freshet.search.query.route;

import com.google.common.collect.Lists;
import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Spares;
import io.freshet.runtime.Spares.Use;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Decides which node answers for which shard, and when a call is worth hedging. */
public final class ReplicaChooser {
  /**
   * A local call costs no encoding and no network, so it is kept until it is this much slower. That
   * does not hold for a wide search, whose coordinator is busier than the other nodes.
   */
  private static final double LOCAL_ADVANTAGE = 3;

  /**
   * Puts a node that is warming up behind those that are ready. It keeps its own searches, though:
   * they are its rehearsal, or else no gateway is ready.
   */
  private static final double NOT_READY = 1e3;

  /** Puts a node that is reached through another behind those that are reached directly. */
  private static final double DETOUR = 1e2;

  /** Puts a node that has not answered an overdue call behind most others. */
  private static final double LATE = 10;

  /** Of a range of shards, so many relays take turns. */
  private static final int RELAYS_IN_USE = 4;

  /** Puts a node behind all that are not known to be in trouble. */
  private static final double LAST_RESORT = 1e6;

  private static final Duration REVIVAL_PERIOD = Duration.ofMillis(100);

  private static final int LEAST_WIDE_CALLS = 4;

  /** Up to here, making every call costs a hub less time than two more hops take. */
  private static final int MOST_DIRECT_CALLS = 40;

  /** Each may take a handshake, so a node that has just started should not make many at once. */
  private static final int MOST_GREETINGS_AT_ONCE = 16;

  /**
   * Whatever delays a hub delays every step of its searches, so it ranks only if others are slow.
   */
  private static final double HUB_BURDEN = 4;

  /** A longer queue on the others would delay the searches of all hubs. */
  private static final double MOST_HUB_BURDEN_NANOS = 15e6;

  private static final Duration RELAYS_STAY_LATE = Duration.ofSeconds(2);

  private static final int KEPT_PLANS = 16;

  private static final Comparator<Offer> CHEAPEST_FIRST = Comparator.comparingDouble(Offer::price);

  private final Environment environment;
  private final Deque<Plan> plans = new ArrayDeque<>();
  private final Counter hedges;

  private final Map<NodeId, SearchNode> nodes = new HashMap<>();
  private final Map<NodeId, BitSet> placed = new HashMap<>();

  /** By the first shard of their range. */
  private final Map<Integer, List<NodeId>> relays = new HashMap<>();

  private Set<NodeId> hubs = Set.of();
  private List<NodeId> starting = List.of();
  private List<Integer> lagging = List.of();
  private double largestShare = 1;
  private int width = 1;
  private long relaysAreLateUntilNanos;
  private long mapVersion = Long.MIN_VALUE;

  public ReplicaChooser(Environment environment) {
    this.environment = environment;
    this.relaysAreLateUntilNanos = environment.loop().nanoTime();
    this.hedges = environment.meters().counter("freshet.query.hedges");
  }

  /** The shards that take no writes or have no assembler, as far as the control group knows. */
  public List<Integer> laggingShards(ClusterMap map) {
    follow(map);
    return lagging;
  }

  /** The most that one node holds of all items, from 0 to 1, going by its number of shards. */
  public double largestShare(ClusterMap map) {
    follow(map);
    return largestShare;
  }

  /**
   * About how many nodes a search of every shard asks. It goes by the median node, so that one
   * which stands in for another does not change how all searches travel.
   */
  public int width(ClusterMap map) {
    follow(map);
    return width;
  }

  /** Names the hubs that are in use, which are spared the ranking. */
  public void spare(Set<NodeId> hubsInUse) {
    hubs = hubsInUse;
  }

  /** A number that differs from gateway to gateway, and never changes. */
  public int seat() {
    return environment.self().address().hashCode();
  }

  public Loop loop() {
    return environment.loop();
  }

  /** Whether a search of every shard takes so many calls that they are worth batching. */
  public boolean isWide(ClusterMap map) {
    return width(map) >= LEAST_WIDE_CALLS;
  }

  /**
   * Which node to ask for which shards. The wide searches of one read of the cut all ask the same
   * nodes, for their hits too, so that their calls share packets.
   *
   * @param lot of a ranking, which is drawn by {@link ReplicaShares}; otherwise the quickest is
   *     asked
   */
  Map<SearchNode, BitSet> choose(
      Attempt attempt, BitSet shards, List<NodeId> tried, OptionalInt lot) {
    Plan plan = tried.isEmpty() ? planOf(attempt) : null;
    if (plan != null) {
      Map<SearchNode, BitSet> chosen = plan.within(shards, loop().nanoTime());
      BitSet left = (BitSet) shards.clone();
      chosen.values().forEach(left::andNot);
      cover(attempt, left, tried, lot)
          .forEach((node, some) -> chosen.computeIfAbsent(node, _ -> new BitSet()).or(some));
      return chosen;
    }
    Map<SearchNode, BitSet> chosen = cover(attempt, shards, tried, lot);
    if (tried.isEmpty()
        && shards.cardinality() == attempt.map().shards().size()
        && isWide(attempt.map())) {
      plans.addFirst(new Plan(attempt.cut(), chosen));
      if (plans.size() > KEPT_PLANS) {
        plans.removeLast();
      }
    }
    return chosen;
  }

  @SuppressWarnings("ReferenceEquality") // Equal cuts of different reads get plans of their own.
  private @Nullable Plan planOf(Attempt attempt) {
    for (Plan plan : plans) {
      if (plan.cut() == attempt.cut()) {
        return plan;
      }
    }
    return null;
  }

  /**
   * Covers the shards greedily, the local ones first, each time with the node whose expected time
   * is lowest for each shard that it covers. A shard whose replicas were all tried is left out.
   */
  private Map<SearchNode, BitSet> cover(
      Attempt attempt, BitSet shards, List<NodeId> tried, OptionalInt lot) {
    ClusterMap map = attempt.map();
    follow(map);
    Map<SearchNode, BitSet> chosen = new LinkedHashMap<>();
    BitSet left = (BitSet) shards.clone();
    BitSet local = placedOn(environment.self(), shards);
    while (!left.isEmpty()) {
      local.and(left);
      int shard = (local.isEmpty() ? left : local).nextSetBit(0);
      List<Offer> offers = new ArrayList<>();
      for (NodeId id : map.placement(shard).search()) {
        if (!tried.contains(id)) {
          offers.add(offer(attempt, id, shard, left, tried.isEmpty()));
        }
      }
      offers.sort(CHEAPEST_FIRST);
      left.clear(shard);
      if (!offers.isEmpty()) {
        Offer best =
            lot.isPresent() && tried.isEmpty() && isWide(map)
                ? draw(offers, lot.getAsInt())
                : offers.getFirst();
        left.andNot(best.shards());
        chosen.computeIfAbsent(best.node(), _ -> new BitSet()).or(best.shards());
      }
    }
    return chosen;
  }

  private static Offer draw(List<Offer> cheapestFirst, int lot) {
    List<Offer> sound = cheapestFirst.stream().filter(Offer::isSound).toList();
    if (sound.size() < 2 || !cheapestFirst.getFirst().isSound()) {
      return cheapestFirst.getFirst();
    }
    double[] shares = ReplicaShares.of(Lists.transform(sound, offer -> offer.node().load()));
    return sound.get(ReplicaShares.draw(shares, lot));
  }

  /**
   * The relay for a range of shards. All hubs have the same few, and would bury the quickest if all
   * chose it, so the lot chooses among those that are nearly as quick.
   */
  Optional<SearchNode> relayFor(ClusterMap map, Relays.Range range, List<NodeId> tried, int lot) {
    long now = loop().nanoTime();
    List<SearchNode> fit = new ArrayList<>();
    for (NodeId id : relaysOf(map, range)) {
      SearchNode node = node(id);
      if (!map.isReady(id) || tried.contains(id)) {
        continue;
      }
      node.survey(now);
      if (node.isDown() || node.isLate()) {
        node.probeIfQuietFor(REVIVAL_PERIOD);
      } else if (!node.isDetoured()) {
        fit.add(node);
      }
    }
    ToDoubleFunction<SearchNode> price =
        node ->
            node.expectedRelayNanos(now)
                + (node.isOverfull() || node.coldNanos(now) > 0 || hubs.contains(node.id())
                    ? MOST_HUB_BURDEN_NANOS
                    : 0);
    fit.sort(Comparator.comparingDouble(price));
    int choices = Math.min(fit.size(), RELAYS_IN_USE);
    while (choices > 1
        && price.applyAsDouble(fit.get(choices - 1))
            > price.applyAsDouble(fit.getFirst()) + MOST_HUB_BURDEN_NANOS) {
      choices--;
    }
    return fit.isEmpty()
        ? Optional.empty()
        : Optional.of(fit.get(Integer.remainderUnsigned(lot, choices)));
  }

  private List<NodeId> relaysOf(ClusterMap map, Relays.Range range) {
    follow(map);
    return relays.computeIfAbsent(range.first(), _ -> Relays.of(map, range));
  }

  /** Whether a search of every shard takes so many calls that relays should make them. */
  public boolean needsRelays(ClusterMap map) {
    return width(map) > MOST_DIRECT_CALLS;
  }

  /**
   * Call it about once a second. It probes a few of the nodes that this one would ask as a hub or a
   * relay, if it has not heard from them for long. A first packet may take seconds, and a handshake
   * takes a cold node long, so no search should meet either, even after the loss of a zone.
   */
  public void keepInTouch(ClusterMap map) {
    boolean isHub = hubs.contains(environment.self());
    List<NodeId> peers = new ArrayList<>();
    for (Relays.Range range : Relays.ranges(map)) {
      List<NodeId> ofRange = needsRelays(map) ? relaysOf(map, range) : List.of();
      if (isHub) {
        peers.addAll(ofRange);
      }
      if (needsRelays(map) ? ofRange.contains(environment.self()) : isHub) {
        range.of(map).forEach(at -> peers.addAll(at.search()));
      }
    }
    // Each begins at a place of its own, so that no node is asked by all at once.
    Collections.rotate(peers, seat());
    int asked = 0;
    for (NodeId id : peers) {
      if (asked < MOST_GREETINGS_AT_ONCE
          && map.isReady(id)
          && node(id).greetIfDue(loop().nanoTime())) {
        asked++;
      }
    }
  }

  /** Keeps up what is known of the replicas of shards that this node asks for whole searches. */
  public void survey(ClusterMap map, BitSet shards) {
    long now = loop().nanoTime();
    if (isWide(map)) {
      shards.stream()
          .forEach(shard -> map.placement(shard).search().forEach(id -> node(id).survey(now)));
    }
  }

  /** A relay is late. Says whether it is the first for a while, which a full shard's never is. */
  boolean noteLateRelay() {
    long now = loop().nanoTime();
    boolean isFirst = now - relaysAreLateUntilNanos >= 0;
    relaysAreLateUntilNanos = now + RELAYS_STAY_LATE.toNanos();
    return isFirst;
  }

  /** A relay has answered for so many further nodes, whom a hedge for it would have to ask. */
  void earnFor(int calls) {
    for (int call = 0; call < calls; call++) {
      environment.rpc().spares().earn();
    }
  }

  /** Whether a slow call may be hedged by so many others. */
  boolean shouldHedge(boolean isLost, int calls, Duration waited) {
    Spares spares = environment.rpc().spares();
    boolean should =
        isLost
            ? spares.pay(Use.FAILOVER, calls) || waited.compareTo(Spares.UNPAID_WAIT) >= 0
            : spares.pay(Use.HEDGE, calls);
    hedges.increment(should ? 1 : 0);
    return should;
  }

  /**
   * @param isSound whether nothing is known against the node but its times
   */
  private record Offer(SearchNode node, BitSet shards, double price, boolean isSound) {}

  private Offer offer(Attempt attempt, NodeId id, int shard, BitSet left, boolean isFirstTry) {
    long now = loop().nanoTime();
    ClusterMap map = attempt.map();
    SearchNode node = node(id);
    if (node.isDown() || node.isLate()) {
      node.probeIfQuietFor(REVIVAL_PERIOD);
    }
    BitSet shards = placedOn(id, left);
    node.removeLacking(shards, now);
    // In a small cluster a node's own clients warm it.
    double price =
        node.expectedNanos(now, isFirstTry && isWide(map))
            / (node.isLocal() && !isWide(map) ? LOCAL_ADVANTAGE : 1);
    if (isWide(map)) {
      price += node.stallNanos(now);
    }
    if (hubs.contains(id) && isWide(map)) {
      price = Math.min(price * HUB_BURDEN, price + MOST_HUB_BURDEN_NANOS);
    }
    double soundPrice = price;
    if (!map.isReady(id)) {
      price *= node.isLocal() ? 1 / NOT_READY : NOT_READY;
    }
    if (node.isLate()) {
      price *= LATE;
    }
    if (node.isDetoured()) {
      price *= DETOUR;
    }
    boolean gone = node.isDownFor(attempt) || !(node.isLocal() || map.isAlive(id));
    if (gone || !shards.get(shard)) {
      price *= gone ? LAST_RESORT * LAST_RESORT : LAST_RESORT;
      shards.clear();
      shards.set(shard);
    }
    return new Offer(node, shards, price / shards.cardinality(), price == soundPrice);
  }

  private SearchNode node(NodeId id) {
    return nodes.computeIfAbsent(
        id, _ -> new SearchNode(id, environment, () -> width >= LEAST_WIDE_CALLS));
  }

  private BitSet placedOn(NodeId node, BitSet among) {
    BitSet shards = (BitSet) among.clone();
    shards.and(placed.getOrDefault(node, new BitSet(0)));
    return shards;
  }

  /** Call it with every map, so that it knows which nodes have just started. */
  public void follow(ClusterMap map) {
    if (map.version() <= mapVersion) {
      return;
    }
    mapVersion = map.version();
    placed.clear();
    plans.clear();
    relays.clear();
    for (Placement placement : map.shards()) {
      for (NodeId node : placement.search()) {
        placed.computeIfAbsent(node, _ -> new BitSet()).set(placement.shard());
      }
    }
    starting.forEach(id -> node(id).noteStarting(loop().nanoTime()));
    starting = map.nodes().keySet().stream().filter(id -> !map.isReady(id)).toList();
    nodes.keySet().retainAll(placed.keySet());

    int[] held = placed.values().stream().mapToInt(BitSet::cardinality).sorted().toArray();
    if (held.length > 0) {
      largestShare = held[held.length - 1] / (double) map.shards().size();
      width = map.shards().size() / held[held.length / 2];
    }
    lagging = map.shards().stream().filter(at -> lags(map, at)).map(Placement::shard).toList();
  }

  private static boolean lags(ClusterMap map, Placement placement) {
    long alive = placement.staging().stream().filter(map::isAlive).count();
    return 2 * alive <= placement.staging().size()
        || placement.assemblers().stream().noneMatch(map::isAlive);
  }
}
