package io.freshet.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Cuts;
import io.freshet.control.FoundCut;
import io.freshet.control.NodeInfo;
import io.freshet.control.Placement;
import io.freshet.control.Role;
import io.freshet.control.Warmth;
import io.freshet.control.wire.Split;
import io.freshet.model.Cell;
import io.freshet.model.Cut;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.Workers;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.Views;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.ShardIndexes;
import io.freshet.search.query.execute.segments.RefusedException;
import io.freshet.search.query.wire.QueryReply.Refusal;
import io.freshet.search.query.wire.QueryRequest;
import io.freshet.search.query.wire.WordCounts;
import io.freshet.simulation.Network;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Real indexes, servers and coordinators in a simulated world. The test plays the assembler and
 * keeps the cut.
 */
final class TestCluster implements AutoCloseable, ClusterView {
  static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog:
              fields:
                title: {type: text, weight: 3}
                body: {type: text, phrases: false}
                category: keyword
                at: timestamp
                note: {type: keyword, index: false}
            counts:
              fields: {views: long, quality: double, live: boolean, rank: long, place: geo_point}
            tags:
              fields: {tags: keyword, caption: text}
            embedding:
              fields: {vector: vector}
            story:
              fields:
                english: {type: text, analyzer: english, weight: 2}
                french: {type: text, analyzer: french}
          synonyms: [[tv, television], [nyc, new york, big apple], [wi-fi, wlan], [c++, cpp], [ab, cc], [ba, ab cc, bcb],
            [toy, plaything], ["1000", thousand], [スマホ, スマートフォン, smartphone], [电脑, 计算机], [维修, 修理], [犬, 狗]]
          """);

  /**
   * So little that even small shards move their text from the heap to segments. Nodes get unequal
   * multiples, so that replicas differ in their segments.
   */
  private static final long INDEX_HEAP_BYTES = 1 << 20;

  final World world;
  final List<Node> nodes = new ArrayList<>();
  final NavigableMap<ItemId, ItemRecord> records = new TreeMap<>();
  final SharedTables tables = new SharedTables();
  boolean cutUnreadable;
  int shardsCounted;
  long cutMillis;

  /** What the replicas go by. */
  Configuration indexed = CONFIGURATION;

  private final SortedMap<Integer, Long> cut = new TreeMap<>();
  private final long indexHeapBytes;
  private ClusterMap map;
  private long sequence;

  /** A node with its own indexes. It holds every view that it opened until the test drops it. */
  final class Node implements Views, Cuts, Workers {
    final SimulatedNode process;
    final QueryCoordinator queries;
    final QueryServer server;
    final Map<Integer, NavigableMap<Long, IndexView>> views = new TreeMap<>();
    Duration queryTime = Duration.ZERO;
    int rankingsToFail;
    int rankingsWithoutRoom;
    boolean knowsALaterIndex;
    CompletableFuture<Void> confirmation = CompletableFuture.allOf();
    boolean cutUnreadable;
    private final ShardIndexes factory;
    private final Map<Integer, ShardIndex> indexes = new TreeMap<>();

    Node(String name, Path folder) {
      process = world.node(name);
      factory = new ShardIndexes(folder.resolve(name), indexHeapBytes * (1 + nodes.size() % 3));
      queries =
          new QueryCoordinator(
              process.environment(),
              TestCluster.this,
              this,
              tables.seenFrom(process.environment().loop()),
              (token, _) -> CompletableFuture.completedFuture(token));
      Environment real = process.environment();
      real.rpc()
          .useCarriers(peer ->
              map().isAlive(peer)
                  ? map().nodes().keySet().stream().filter(map()::isAlive).toList()
                  : List.of());
      Ranker ranker = new IndexRanker(real.memory());
      server =
          new QueryServer(
              new Environment(
                  real.loop(),
                  this,
                  real.rpc(),
                  real.disk(),
                  real.memory(),
                  real.meters(),
                  real.defences(),
                  real.level()),
              this,
              (search, asked, held, deadline, reply) -> {
                if (rankingsWithoutRoom > 0) {
                  rankingsWithoutRoom--;
                  throw new RefusedException(Refusal.BUSY);
                }
                if (rankingsToFail > 0) {
                  rankingsToFail--;
                  throw new IllegalStateException("a planted failure");
                }
                shardsCounted += search.getCountWords() ? held.size() : 0;
                ranker.rank(search, asked, held, deadline, reply);
              });
    }

    @Override
    public Executor serial(String name) {
      return process.environment().workers().serial(name);
    }

    @Override
    public int cores() {
      return process.environment().workers().cores();
    }

    @Override
    public Executor queries() {
      Environment real = process.environment();
      return queryTime.isZero()
          ? real.workers().queries()
          : task -> real.loop().schedule(queryTime, task);
    }

    @Override
    public @Nullable IndexView acquire(int shard, long index, long at) {
      IndexView view = views.getOrDefault(shard, new TreeMap<>()).get(at);
      return view != null && view.tryRetain() ? view : null;
    }

    @Override
    public boolean isReplaced(long index, long configuration) {
      return knowsALaterIndex;
    }

    @Override
    public CompletableFuture<Cut> read() {
      return findAtOnce().thenCompose(found -> found.confirmed().thenApply(_ -> found.cut()));
    }

    private CompletableFuture<Cut> find() {
      CompletableFuture<Cut> read = new CompletableFuture<>();
      Cut now = Cut.of(cut.values());
      process
          .environment()
          .loop()
          .schedule(
              Duration.ofMillis(1),
              () -> {
                if (cutUnreadable || TestCluster.this.cutUnreadable) {
                  read.completeExceptionally(new UnavailableException("no quorum"));
                } else {
                  read.complete(now);
                }
              });
      return read;
    }

    @Override
    public CompletableFuture<FoundCut> findAtOnce() {
      CompletableFuture<Void> confirmed = confirmation;
      return find().thenApply(cut -> new FoundCut(cut, confirmed));
    }

    @Override
    public long presentMillis() {
      return process.environment().loop().wallMillis();
    }

    @Override
    public long millis() {
      return cutMillis;
    }

    @Override
    public CompletableFuture<Long> release(int shard, long at) {
      throw new AssertionError("a query released a cut");
    }

    void dropViews(int shard, Predicate<Long> which) {
      views
          .get(shard)
          .entrySet()
          .removeIf(view -> {
            boolean dropped = which.test(view.getKey());
            if (dropped) {
              view.getValue().release();
            }
            return dropped;
          });
    }

    /** Closes its indexes, and opens them from their files. */
    void reopenIndexes() {
      for (int shard : List.copyOf(indexes.keySet())) {
        dropViews(shard, _ -> true);
        indexes.get(shard).close();
        indexes.put(shard, factory.open(shard, indexed));
        views.get(shard).put(cut.get(shard), indexes.get(shard).openView());
      }
    }

    private void apply(int shard, List<ItemRecord> changed) {
      ShardIndex index = indexes.computeIfAbsent(shard, _ -> factory.open(shard, indexed));
      index.apply(indexed, changed, new Progress(sequence, sequence));
      views.computeIfAbsent(shard, _ -> new TreeMap<>()).put(sequence, index.openView());
    }
  }

  /** Shard s lives on the nodes s, s + 1 and so on. One more node is a gateway without replicas. */
  TestCluster(long seed, Path folder, int searchNodes, int shards, int copies) {
    this(seed, folder, searchNodes, shards, copies, INDEX_HEAP_BYTES);
  }

  TestCluster(
      long seed, Path folder, int searchNodes, int shards, int copies, long indexHeapBytes) {
    this.indexHeapBytes = indexHeapBytes;
    world = new World(seed);
    SortedMap<NodeId, NodeInfo> members = new TreeMap<>();
    for (int i = 0; i <= searchNodes; i++) {
      nodes.add(new Node("n" + i, folder));
      NodeId id = nodes.getLast().process.id();
      members.put(id, new NodeInfo(id, Set.of(Role.GATEWAY), "", "", true, false));
    }
    List<Placement> placements = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      List<NodeId> holders =
          IntStream.range(shard, shard + copies)
              .mapToObj(i -> nodes.get(i % searchNodes).process.id())
              .toList();
      placements.add(
          new Placement(shard, (int) ((1L << 32) / shards * shard), holders, holders, holders));
    }
    map = new ClusterMap(1, "test", members, placements, CONFIGURATION, new TreeMap<>());
    commit(List.of());
  }

  /** Whether it only asks a node how it is. */
  static boolean isProbe(Network.Message message) {
    return message.body() instanceof QueryRequest request && request.getShardsCount() == 0;
  }

  /** Gives each shard so many nodes of its own, from the first on. Call it before any record. */
  void placeEachShardOn(int copies) {
    List<Placement> placements = new ArrayList<>();
    for (Placement at : map.shards()) {
      List<NodeId> holders =
          nodes.subList(copies * at.shard(), copies * (at.shard() + 1)).stream()
              .map(node -> node.process.id())
              .toList();
      int firstHash = (int) ((1L << 32) / map.shards().size() * at.shard());
      placements.add(new Placement(at.shard(), firstHash, holders, holders, holders));
    }
    map =
        new ClusterMap(
            map.version() + 1, "test", map.nodes(), placements, CONFIGURATION, new TreeMap<>());
  }

  /** Takes the gateway's role from the search nodes, so that {@link #gateway} is its own hub. */
  void keepOneGateway() {
    SortedMap<NodeId, NodeInfo> members = new TreeMap<>(map.nodes());
    members.replaceAll((id, node) ->
        id.equals(gateway().process.id())
            ? node
            : new NodeInfo(id, Set.of(Role.SEARCH), "", "", true, false));
    map =
        new ClusterMap(
            map.version() + 1, "test", members, map.shards(), CONFIGURATION, new TreeMap<>());
  }

  /** Whether some replica's newest view has both a segment on disk and docs that are not in one. */
  boolean hasSegmentsAndFreshText() {
    return nodes.stream()
        .flatMap(node -> node.views.values().stream())
        .map(views -> ((SearchView) views.lastEntry().getValue()).segments())
        .anyMatch(leaves ->
            leaves.stream().map(leaf -> leaf.dictionary().identity() == null).distinct().count()
                == 2);
  }

  /** The statistics that hold at the cut of a reply. */
  WordCounts tableOf(JsonNode reply) {
    return tables.at(
        Fence.parse(reply.get("cut").asString()).sequences().values().stream()
            .mapToLong(at -> at)
            .sum());
  }

  Node gateway() {
    return nodes.getLast();
  }

  /** A visible record. Each entry is a {@code group.field} and its value. */
  ItemRecord record(String id, Map<String, ?> values) {
    Row row = Row.EMPTY;
    sequence++;
    for (GroupSpec group : CONFIGURATION.groups()) {
      Object[] fields =
          group.fields().stream()
              .map(field -> values.get(group.name() + "." + field.name()))
              .toArray();
      row =
          row.with(
              new Cell(
                  group.id(), sequence, Version.of(sequence), null, false, 0, Fields.of(fields)));
    }
    return new ItemRecord(ItemId.of(id), ItemRecord.Visibility.VISIBLE, row);
  }

  ItemRecord titled(String id, String title) {
    return record(id, Map.of("catalog.title", title));
  }

  ItemRecord tombstone(String id) {
    sequence++;
    return new ItemRecord(
        ItemId.of(id),
        ItemRecord.Visibility.DELETED,
        Row.tombstone(sequence, Version.of(sequence)));
  }

  static ItemRecord hidden(ItemRecord record) {
    return new ItemRecord(record.id(), ItemRecord.Visibility.HIDDEN, record.row());
  }

  /** Gives every replica a view with these records, and returns the fence that would show them. */
  Fence publish(Collection<ItemRecord> changed) {
    sequence++;
    changed.forEach(record -> records.put(record.id(), record));
    SortedMap<Integer, Long> fence = new TreeMap<>();
    for (Placement placement : map.shards()) {
      List<ItemRecord> own =
          changed.stream()
              .map(ItemRecord::id)
              .distinct()
              .filter(id -> map.shardOf(id) == placement.shard())
              .map(records::get)
              .toList();
      nodes.stream()
          .filter(node -> placement.search().contains(node.process.id()))
          .forEach(node -> node.apply(placement.shard(), own));
      fence.put(placement.shard(), sequence);
    }
    return new Fence(fence);
  }

  void release(Fence fence) {
    cut.putAll(fence.sequences());
  }

  Fence commit(Collection<ItemRecord> changed) {
    Fence fence = publish(changed);
    release(fence);
    return fence;
  }

  /**
   * Gives a shard's upper half to a new one on the same nodes. The parent's replicas drop nothing.
   */
  void split(int parent) {
    Placement from = map.placement(parent);
    int child = map.shards().size();
    int firstHash = from.firstHash() + ((map.lastHash(parent) - from.firstHash()) >>> 1) + 1;
    Split split = Split.newBuilder().setParent(parent).setStage(Split.Stage.STAGE_SERVING).build();
    List<Placement> placements = new ArrayList<>(map.shards());
    placements.add(
        new Placement(child, firstHash, from.staging(), from.search(), from.assemblers(), split));
    map =
        new ClusterMap(
            map.version() + 1, "test", map.nodes(), placements, CONFIGURATION, new TreeMap<>());
    commit(records.values().stream().filter(record -> map.shardOf(record.id()) == child).toList());
  }

  /** As during an upgrade. Call it after every other change of the map. */
  void stayAtLevel(int level) {
    map =
        new ClusterMap(
            map.version() + 1,
            "test",
            map.nodes(),
            map.sharding(),
            CONFIGURATION,
            new TreeMap<>(),
            List.of(),
            level);
  }

  void configure(Configuration next) {
    map =
        new ClusterMap(map.version() + 1, "test", map.nodes(), map.shards(), next, new TreeMap<>());
  }

  /**
   * Lets every index do its upkeep now, such as making bit sets of the filters in use. Gives the
   * number that had any.
   */
  long tidy() {
    return nodes.stream()
        .flatMap(node -> node.indexes.values().stream())
        .filter(ShardIndex::tidy)
        .count();
  }

  void declareDead(Node node) {
    declare(new NodeInfo(node.process.id(), Set.of(Role.GATEWAY), "", "", false, false));
  }

  void declareWarming(NodeId id) {
    declare(
        new NodeInfo(
            id, Set.of(Role.GATEWAY), "", "", true, false, 0, false, Warmth.WARMING, false));
  }

  void declareReady(NodeId id) {
    declare(new NodeInfo(id, Set.of(Role.GATEWAY), "", "", true, false));
  }

  private void declare(NodeInfo node) {
    TreeMap<NodeId, NodeInfo> members = new TreeMap<>(map.nodes());
    members.put(node.id(), node);
    map =
        new ClusterMap(
            map.version() + 1, "test", members, map.shards(), CONFIGURATION, new TreeMap<>());
  }

  /** Reads JSON in which ' stands for ", and ` for a quote inside a string. */
  static JsonNode json(String text) {
    return Json.readTree(text.replace("'", "\"").replace("`", "\\\"").getBytes(UTF_8));
  }

  /** The reply as a client gets it. */
  JsonNode search(Node through, JsonNode request) {
    return render(world.await(through.queries.search(request)));
  }

  static JsonNode render(SearchResult result) {
    return Json.readTree(
        Json.render(out -> {
          out.writeStartObject().writeArrayPropertyStart("hits");
          result.hits().forEach(hit -> result.writeHit(out, hit));
          result.summarized().writeRest(out.writeEndArray());
          out.writeEndObject();
        }));
  }

  JsonNode search(String request) {
    return search(gateway(), json(request));
  }

  static List<String> ids(JsonNode reply) {
    return reply.get("hits").valueStream().map(hit -> hit.get("id").asString()).toList();
  }

  @Override
  public ClusterMap map() {
    return map;
  }

  @Override
  public void watch(Consumer<ClusterMap> listener) {
    // Only admission listens, and these tests do not load it.
  }

  @Override
  public void close() {
    for (Node node : nodes) {
      node.views.keySet().forEach(shard -> node.dropViews(shard, _ -> true));
      node.indexes.values().forEach(ShardIndex::close);
      node.factory.close();
    }
  }
}
