package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterSettings;
import io.freshet.control.CollectionId;
import io.freshet.control.Control;
import io.freshet.control.NodeSettings;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.rpc.TransportRpc;
import io.freshet.search.IndexView;
import io.freshet.search.ShardIndex;
import io.freshet.server.CollectionServices;
import io.freshet.server.Node;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real nodes on a world's machines, as one collection sees them. */
final class Cluster {
  static final int ZONES = 3;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(8);

  /** Is shown each view as a replica opens it. */
  interface ViewWatcher {
    void opened(int shard, long index, IndexView view);
  }

  private final World world;
  private final Referee referee;
  private final Checker checker;
  private final Shape shape;
  private final List<SimulatedNode> machines;
  private final String collection;

  /**
   * By name, the views of the collections that are checked. All share the machines and their nodes.
   */
  private final Map<String, Cluster> views;

  private final Map<SimulatedNode, Node> nodes;
  private final Map<SimulatedNode, Duration> generationCosts;
  private final Set<SimulatedNode> destroyed;
  private final List<BiConsumer<NodeId, ClusterMap>> mapWatchers = new ArrayList<>();
  private final List<ViewWatcher> viewWatchers = new ArrayList<>();
  private int founders;
  private BiFunction<ShardIndex.Factory, Environment, ShardIndex.Factory> indexKind =
      (plain, _) -> plain;

  /** The newest map that any node ever held. After a power cut, they may all hold older ones. */
  private @Nullable ClusterMap latestSeen;

  private Duration indexCost = Duration.ZERO;
  private Duration rankingCost = Duration.ZERO;
  private Predicate<SimulatedNode> avoided = _ -> false;

  Cluster(World world, Referee referee, Checker checker, Shape shape) {
    this.world = world;
    this.referee = referee;
    this.checker = checker;
    this.shape = shape;
    this.founders = shape.nodes();
    collection = CollectionId.DEFAULT.name();
    views = new HashMap<>(Map.of(collection, this));
    nodes = new HashMap<>();
    generationCosts = new HashMap<>();
    destroyed = new HashSet<>();
    String name = "n%0" + String.valueOf(shape.nodes() - 1).length() + "d";
    machines =
        IntStream.range(0, shape.nodes()).mapToObj(i -> world.node(name.formatted(i))).toList();
    for (SimulatedNode machine : machines) {
      machine.setHeapBytes(shape.heapBytes());
      machine.kill();
    }
  }

  /** A view of another collection, which need not exist yet. */
  Cluster(Cluster first, String collection, Checker checker) {
    this.collection = collection;
    this.checker = checker;
    world = first.world;
    referee = first.referee;
    shape = first.shape;
    machines = first.machines;
    views = first.views;
    nodes = first.nodes;
    generationCosts = first.generationCosts;
    destroyed = first.destroyed;
    views.put(collection, this);
  }

  private Cluster first() {
    return requireNonNull(views.get(CollectionId.DEFAULT.name()));
  }

  Shape shape() {
    return shape;
  }

  /** How many shards serve by now. */
  int shards() {
    ClusterMap map = map();
    return map == null ? Math.max(1, shape.shards()) : map.shards().size();
  }

  /** Leaves some machines out, of the founding too, until it is called again without them. */
  void holdBack(List<SimulatedNode> absent) {
    destroyed.clear();
    destroyed.addAll(absent);
    founders = Math.min(founders, machines().size());
  }

  /** All but the destroyed ones. */
  List<SimulatedNode> machines() {
    return destroyed.isEmpty()
        ? machines
        : machines.stream().filter(machine -> !destroyed.contains(machine)).toList();
  }

  List<SimulatedNode> zone(int number) {
    return machines().stream().filter(at -> machines.indexOf(at) % ZONES == number).toList();
  }

  boolean isDestroyed(NodeId id) {
    return destroyed.contains(world.node(id));
  }

  /** Any but those that are avoided. */
  SimulatedNode anyMachine() {
    List<SimulatedNode> all = machines();
    SimulatedNode drawn = all.get(world.random().nextInt(all.size()));
    return first().avoided.test(drawn) ? anyMachine() : drawn;
  }

  /** Keeps clients away from one machine, as a load balancer would. */
  void avoid(@Nullable SimulatedNode machine) {
    first().avoided = drawn -> drawn.equals(machine);
  }

  void avoidAll(Set<SimulatedNode> away) {
    first().avoided = away::contains;
  }

  /** The node that runs on a machine, paused or not. */
  @Nullable Node nodeOn(SimulatedNode machine) {
    return machine.isUp() ? nodes.get(machine) : null;
  }

  /** Null also if that node has not heard of the collection. */
  @Nullable CollectionServices servicesOn(SimulatedNode machine) {
    return servicesOn(machine, collection);
  }

  @Nullable CollectionServices servicesOn(SimulatedNode machine, String name) {
    Node node = nodeOn(machine);
    return node == null
        ? null
        : node.collections().stream()
            .filter(each -> each.id().name().equals(name))
            .findAny()
            .orElse(null);
  }

  @Nullable ClusterMap mapOn(SimulatedNode machine) {
    CollectionServices node = servicesOn(machine);
    return node == null ? null : node.control().view().map();
  }

  /** The maps of all collections that a machine's node knows. */
  List<ClusterMap> allMapsOn(SimulatedNode machine) {
    Node node = nodeOn(machine);
    return node == null
        ? List.of()
        : node.collections().stream()
            .flatMap(each -> Stream.ofNullable(each.control().view().map()))
            .toList();
  }

  /** The newest map that any node holds of each collection. */
  Collection<ClusterMap> allMaps() {
    return machines.stream()
        .flatMap(machine -> allMapsOn(machine).stream())
        .collect(
            Collectors.toMap(
                ClusterMap::clusterId,
                map -> map,
                BinaryOperator.maxBy(Comparator.comparingLong(ClusterMap::version)),
                TreeMap::new))
        .values();
  }

  /** The newest map that any node holds. */
  @Nullable ClusterMap map() {
    ClusterMap newest = null;
    for (SimulatedNode machine : machines) {
      ClusterMap map = mapOn(machine);
      if (map != null && (newest == null || map.version() > newest.version())) {
        newest = map;
      }
    }
    return newest;
  }

  /** Nodes that start from now on get indexes that are made from the plain ones. */
  void wrapIndexes(BiFunction<ShardIndex.Factory, Environment, ShardIndex.Factory> wrap) {
    indexKind = wrap;
  }

  /** Makes each record take this long to index. */
  void setIndexCost(Duration cost) {
    indexCost = cost;
  }

  /** Makes each search take this long in each shard. */
  void setRankingCost(Duration cost) {
    rankingCost = cost;
  }

  /** Makes each generation take this much longer on one machine. */
  void slowIndexDown(SimulatedNode machine, Duration cost) {
    generationCosts.put(machine, cost);
  }

  /** Starts the machine's node, unless it runs already or the machine is gone. */
  void start(SimulatedNode machine) {
    first().launch(machine);
  }

  private void launch(SimulatedNode machine) {
    if (machine.isUp() || destroyed.contains(machine)) {
      return;
    }
    checkHandlers(machine);
    nodes.remove(machine);
    Environment env = machine.restart();
    int index = machines.indexOf(machine);
    List<NodeId> seeds = machines.stream().limit(3).map(SimulatedNode::id).toList();
    NodeSettings settings =
        new NodeSettings(shape.rolesOf(index), "zone" + index % ZONES, "http://" + machine, seeds);
    ClusterSettings cluster =
        ClusterSettings.of(founders)
            .withShards(shape.shards())
            .withCopies(shape.stagingCopies(), shape.searchCopies())
            .withReplaceAfter(shape.replaceAfter())
            .withConfiguration(Schema.CONFIGURATION);
    ShardIndex.Factory indexes =
        indexKind.apply(
            StoreIndex.factory(env.disk(), new IndexWatch(machine, /* isChecked= */ true)), env);
    env.loop()
        .execute(() -> {
          Node node =
              new Node(
                  env,
                  settings,
                  cluster,
                  _ -> {},
                  indexes,
                  new HotItemRanker(() -> world.spend(rankingCost)));
          nodes.put(machine, node);
          node.control().view().watch(map -> saw(machine.id(), map));
          node.serveCollections(own -> indexesOf(own, machine), _ -> {});
        });
  }

  private ShardIndex.Factory indexesOf(Control own, SimulatedNode machine) {
    Cluster view = views.get(own.collection().name());
    if (view == null) {
      return StoreIndex.factory(
          own.environment().disk(), new IndexWatch(machine, /* isChecked= */ false));
    }
    own.view().watch(map -> view.saw(machine.id(), map));
    return indexKind.apply(
        StoreIndex.factory(
            own.environment().disk(), view.new IndexWatch(machine, /* isChecked= */ true)),
        own.environment());
  }

  /** Shows the watcher each map as a node learns it. */
  void watchMaps(BiConsumer<NodeId, ClusterMap> watcher) {
    mapWatchers.add(watcher);
  }

  void watchViews(ViewWatcher watcher) {
    viewWatchers.add(watcher);
  }

  private void saw(NodeId node, ClusterMap map) {
    mapWatchers.forEach(watcher -> watcher.accept(node, map));
    latestSeen = latestSeen == null || map.version() > latestSeen.version() ? map : latestSeen;
  }

  /** Stops a node as an operator would, and ends its process once it has closed. */
  void stop(SimulatedNode machine) {
    Node node = nodeOn(machine);
    if (node != null) {
      nodes.remove(machine);
      Loop loop = machine.environment().loop();
      loop.execute(() -> node.stop().whenComplete((_, _) -> loop.execute(machine::kill)));
    }
  }

  /** Puts an empty machine at the address of each destroyed one. */
  void replaceDestroyed() {
    destroyed.clear();
  }

  void destroy(SimulatedNode machine) {
    machine.disk().wipe();
    destroyed.add(machine);
  }

  /** Fails the run if one of the node's handlers has failed with anything but a refusal. */
  void checkHandlers(SimulatedNode machine) {
    referee.require(
        machine.environment().meters().counter(TransportRpc.HANDLER_FAILURES).count() == 0,
        Check.NODES_KEEP_RUNNING,
        "a handler on %s failed unexpectedly; --verbose shows how",
        machine);
  }

  /**
   * Asks a node something from one of its request threads. Exactly one of the callbacks runs, later
   * and outside any node.
   */
  <T extends @Nullable Object> void ask(
      SimulatedNode machine,
      Function<CollectionServices, CompletableFuture<T>> request,
      Consumer<T> answered,
      Runnable failed) {
    ask(machine, collection, request, answered, failed);
  }

  /** The same, of any collection. */
  <T extends @Nullable Object> void ask(
      SimulatedNode machine,
      String name,
      Function<CollectionServices, CompletableFuture<T>> request,
      Consumer<T> answered,
      Runnable failed) {
    CollectionServices node = servicesOn(machine, name);
    if (node == null) {
      world.schedule(Duration.ofMillis(1), failed);
      return;
    }
    CompletableFuture<Runnable> ending = new CompletableFuture<>();
    Loop.Timer timeout = world.schedule(CLIENT_TIMEOUT, () -> ending.complete(failed));
    ending.thenAccept(callback -> {
      timeout.cancel();
      world.schedule(Duration.ZERO, callback);
    });
    Environment env = machine.environment();
    BiConsumer<T, @Nullable Throwable> reply =
        (result, failure) -> {
          if (failure != null && !(Futures.cause(failure) instanceof UnavailableException)) {
            referee.fail(
                Check.NODES_KEEP_RUNNING,
                "a request to " + machine + " failed: " + failure,
                failure);
          }
          ending.complete(failure == null ? () -> answered.accept(result) : failed);
        };
    // Through the loop, so that a process that dies before it has replied says nothing.
    machine
        .requests()
        .execute(() ->
            request
                .apply(node)
                .whenComplete(
                    (result, failure) -> env.loop().execute(() -> reply.accept(result, failure))));
  }

  private final class IndexWatch implements StoreIndex.Observer {
    private final SimulatedNode machine;

    private final boolean isChecked;

    IndexWatch(SimulatedNode machine, boolean isChecked) {
      this.isChecked = isChecked;
      this.machine = machine;
    }

    @Override
    public void applied(int records) {
      world.spend(
          indexCost
              .multipliedBy(records)
              .plus(generationCosts.getOrDefault(machine, Duration.ZERO)));
    }

    @Override
    public void opened(int shard, Configuration index, IndexView view, IntToLongFunction digests) {
      if (!isChecked) {
        return;
      }
      viewWatchers.forEach(watcher -> watcher.opened(shard, index.index(), view));
      if (latestSeen == null) {
        return;
      }
      Duty duty = Duty.of(latestSeen, shard, view.sequence());
      checker.viewOpened(
          machine.id(), shard, index, view, duty, digests.applyAsLong(duty.lastHash()));
    }

    @Override
    public void broke(String contract) {
      referee.fail(Check.SERVED_EXACTLY_AT_THE_CUT, "on " + machine + ", " + contract, null);
    }
  }
}
