package io.freshet.testbed.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Multimap;
import com.google.common.reflect.Reflection;
import io.freshet.assembly.audit.Audits;
import io.freshet.assembly.audit.wire.AuditCursor;
import io.freshet.assembly.audit.wire.AuditPage;
import io.freshet.assembly.audit.wire.Verdict;
import io.freshet.cli.cluster.Ports;
import io.freshet.control.ClusterSettings;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.runtime.system.RuntimeSettings;
import io.freshet.runtime.system.SystemRuntime;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.ShardIndexes;
import io.freshet.server.Node;
import io.freshet.staging.Origin;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes and indexes in this process, whose first indexes are given wrong records. */
@Timeout(300)
class PlantedDamageTest {
  private static final Configuration CONFIGURATION = Configuration.parse(Caller.YAML);
  private static final int CATALOG = 0;
  private static final int MODERATION = 1;

  @TempDir Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Environment> environments = new ArrayList<>();
  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  private final List<Integer> dropped = new CopyOnWriteArrayList<>();

  /** Or the background audit might drop a copy that the test's first audit is comparing. */
  private volatile boolean dropsMayBegin;

  private final Set<NodeId> muted = ConcurrentHashMap.newKeySet();
  private volatile boolean findingsAreLost;
  private volatile long heldBytes;
  private volatile boolean rebuildsMayEnd = true;

  @AfterEach
  void stop() throws Exception {
    for (Node node : nodes) {
      node.stop().handle((_, _) -> true).completeOnTimeout(true, 10, TimeUnit.SECONDS).join();
    }
    for (AutoCloseable part : started) {
      part.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void eachKindIsFoundAndRepairedOnEveryCopyWhileQueriesAreAnswered(int damaged)
      throws InterruptedException {
    start(3, damaged);
    List<Verdict> verdicts = audit();
    assertThat(verdicts).hasSize(3);
    List<Verdict> differing = verdicts.stream().filter(v -> v.getDifferencesCount() > 0).toList();
    assertThat(differing).hasSize(damaged);
    for (Verdict verdict : differing) {
      assertThat(verdict.getDifferencesList())
          .extracting(found -> found.getId().toStringUtf8() + " " + found.getKind())
          .containsExactlyInAnyOrder(
              "missing MISSING",
              "stale STALE",
              "wrong WRONG_VALUE",
              "ghost GHOST",
              "banned WRONG_VISIBILITY",
              "allowed WRONG_VISIBILITY");
    }
    assertThat(findings()).isNotEmpty();

    // No wrong copy answers, so if all are wrong the answers begin when the first is rebuilt.
    if (damaged == 3) {
      await(() -> muted.size() == 3);
      CompletableFuture<Boolean> first = serves("missing");
      while (first.handle((_, failure) -> failure != null).join()) {
        assertThat(first.exceptionNow()).isInstanceOf(UnavailableException.class);
        Thread.sleep(50);
        first = serves("missing");
      }
      assertThat(first.join()).as("the first answer").isTrue();
    }
    while (!audits().problems().join().isEmpty()) {
      assertThat(served("sound")).isTrue();
      Thread.sleep(50);
    }
    assertThat(dropped).containsExactlyInAnyOrderElementsOf(List.of(0, 1, 2).subList(0, damaged));
    assertThat(audit())
        .hasSize(3)
        .allMatch(verdict -> verdict.getCompared() == 6 && verdict.getDifferencesCount() == 0);
    assertThat(Stream.of("missing", "allowed", "banned", "ghost").filter(this::served))
        .containsExactly("missing", "allowed");
  }

  /** Nothing is held back here. Only a shard with no sound copy may fail a query. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theBackgroundAuditRebuildsOnlyTheCopiesThatDiffer(int damaged) throws InterruptedException {
    dropsMayBegin = true;
    start(3, damaged);
    Fence written = nodes.getFirst().staging().fence().join();
    await(() -> {
      if (damaged < 3) {
        assertThat(nodes.getFirst().queries().get(ItemId.of("sound"), written).join().record())
            .isNotNull();
      }
      return dropped.size() >= damaged && audits().problems().join().isEmpty();
    });
    assertThat(audit())
        .hasSize(3)
        .allMatch(verdict -> verdict.getCompared() == 6 && verdict.getDifferencesCount() == 0);
    assertThat(dropped).containsExactlyInAnyOrderElementsOf(List.of(0, 1, 2).subList(0, damaged));
  }

  @Test
  void theOnlyCopyIsReportedAndKeptUntilItsReplacementIsWhole() throws Exception {
    rebuildsMayEnd = false;
    start(1, 1);
    assertThat(audit().getFirst().getDifferencesCount()).isEqualTo(6);
    Thread.sleep(3000);
    assertThat(findings()).singleElement().asString().contains("differed from staging");
    assertThatThrownBy(() -> served("banned")).hasCauseInstanceOf(UnavailableException.class);
    assertThat(keptRecord("sound")).isNotNull();

    rebuildsMayEnd = true;
    await(() -> audits().problems().join().isEmpty());
    assertThat(audit())
        .singleElement()
        .matches(verdict -> verdict.getCompared() == 6 && verdict.getDifferencesCount() == 0);
    assertThat(served("banned")).isFalse();
    await(() -> !Files.exists(keptFiles()));
  }

  @Test
  void findingsThatDoNotComeAreAProblem() throws InterruptedException {
    rebuildsMayEnd = false;
    start(1, 1);
    audit();
    findingsAreLost = true;
    assertThat(audits().problems().join()).singleElement().asString().contains("cannot be read");
  }

  @Test
  void noWrongCopyAnswersEvenIfAllAreWrong() throws InterruptedException {
    rebuildsMayEnd = false;
    start(3, 3);
    audit();
    await(() -> !dropped.isEmpty());
    Thread.sleep(1000);
    assertThatThrownBy(() -> served("banned")).hasCauseInstanceOf(UnavailableException.class);
    assertThat(dropped).hasSize(1);
  }

  @Test
  void aCopyThatWaitsForItsTurnAnswersNothingWhileAnotherCan() throws InterruptedException {
    rebuildsMayEnd = false;
    start(3, 2);
    audit();
    await(() -> !dropped.isEmpty());
    Node waiting = nodes.get(1 - dropped.getFirst());
    await(() ->
        IntStream.range(0, 50)
            .allMatch(_ ->
                waiting.queries().get(ItemId.of("banned"), Fence.NONE).join().record() == null));
    assertThat(dropped).hasSize(1);
  }

  @Test
  void aSecondIndexForWhichANodeHasNoHeapIsGivenUp() throws InterruptedException {
    start(1, 0);
    await(() -> served("sound"));
    heldBytes = ItemRoom.bytes(environments.getFirst().heapBytes());
    Node node = nodes.getFirst();
    node.backend()
        .rebuilds()
        .apply(Caller.YAML.replace("[taken_down]", "[taken_down, blocked]"))
        .join();
    await(() -> node.control().admin().configuration().join().transition().second() == null);
    assertThat(node.control().admin().configuration().join().transition().abandoned())
        .contains("too little heap");
    assertThat(served("sound")).isTrue();
  }

  private static List<ItemRecord> damage(ItemRecord record) {
    ItemId id = record.id();
    Row row = record.row();
    Cell catalog = row.cell(CATALOG);
    return switch (id.toString()) {
      case "missing" -> List.of();
      case "stale" ->
          List.of(
              new ItemRecord(
                  id,
                  record.visibility(),
                  Row.EMPTY.with(
                      new Cell(CATALOG, 1, Version.of(0), null, false, 0, Fields.of("old")))));
      case "wrong" ->
          List.of(
              new ItemRecord(
                  id, record.visibility(), row.with(catalog.withFields(Fields.of("other")))));
      case "banned" -> List.of(new ItemRecord(id, ItemRecord.Visibility.VISIBLE, row));
      case "allowed" -> List.of(new ItemRecord(id, ItemRecord.Visibility.HIDDEN, row));
      default -> List.of(record, new ItemRecord(ItemId.of("ghost"), record.visibility(), row));
    };
  }

  private void start(int count, int damaged) throws InterruptedException {
    Ports ports = Ports.free(count);
    List<NodeId> ids = IntStream.range(0, count).mapToObj(i -> new NodeId(ports.peer(i))).toList();
    ClusterSettings cluster =
        ClusterSettings.of(count).withShards(1).withConfiguration(CONFIGURATION);
    for (int i = 0; i < count; i++) {
      SystemRuntime runtime =
          SystemRuntime.start(
              new RuntimeSettings(
                  ids.get(i),
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.peerPort(i)),
                  folder.resolve("node" + i),
                  null),
              new SimpleMeterRegistry(),
              EnumSet.allOf(Defence.class),
              _ -> {});
      started.push(runtime);
      Environment env = withWatchedAudits(runtime.environment());
      ShardIndexes real = new ShardIndexes(env);
      started.push(real);
      ShardIndex.Factory indexes = new Indexes(real, i, i < damaged);
      NodeSettings settings =
          new NodeSettings(EnumSet.allOf(Role.class), "zone" + i, ports.http(i), ids);
      environments.add(env);
      nodes.add(
          Futures.onLoop(
                  env.loop(),
                  () -> completedFuture(new Node(env, settings, cluster, _ -> {}, indexes)))
              .join());
    }
    List<Change> changes = new ArrayList<>();
    for (String id : List.of("sound", "missing", "stale", "wrong", "banned", "allowed")) {
      changes.add(new Change.Put(ItemId.of(id), CATALOG, Version.of(1), Fields.of("title")));
    }
    changes.add(
        new Change.Put(ItemId.of("banned"), MODERATION, Version.of(1), Fields.of("taken_down")));
    await(() ->
        nodes.stream()
            .map(node -> node.control().view().map())
            .allMatch(map ->
                map != null
                    && map.configuration() != null
                    && map.placement(0).search().size() == count));
    await(() ->
        nodes
            .getFirst()
            .staging()
            .write(CONFIGURATION, Origin.live("test"), changes)
            .join()
            .stream()
            .allMatch(result ->
                result.outcome() == Outcome.APPLIED || result.outcome() == Outcome.DUPLICATE));
  }

  /** Drops wait for the test, which also learns of each copy that has been muted. */
  private Environment withWatchedAudits(Environment env) {
    Rpc rpc =
        Reflection.newProxy(
            Rpc.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("call")) {
                return method.invoke(env.rpc(), arguments);
              }
              Rpc.Method<?, ?> called = (Rpc.Method<?, ?>) arguments[1];
              if (called.name().equals("audit.drop") && !dropsMayBegin) {
                return failedFuture(new UnavailableException("not yet"));
              }
              if (called.name().equals("audit.findings") && findingsAreLost) {
                return failedFuture(new UnavailableException("timed out"));
              }
              CompletableFuture<?> reply =
                  (CompletableFuture<?>) method.invoke(env.rpc(), arguments);
              if (called.name().equals("audit.mute")) {
                reply.thenRun(() -> muted.add((NodeId) arguments[0]));
              }
              return reply;
            });
    return new Environment(
        env.loop(),
        env.workers(),
        rpc,
        env.disk(),
        env.memory(),
        env.meters(),
        env.defences(),
        env.level());
  }

  private Audits audits() {
    return new Audits(
        environments.getFirst().rpc(), requireNonNull(nodes.getFirst().control().view().map()));
  }

  /** Asks until the auditor answers in time. */
  private List<String> findings() throws InterruptedException {
    List<String> problems = audits().problems().join();
    while (problems.stream().anyMatch(problem -> problem.contains("cannot be read"))) {
      Thread.sleep(50);
      problems = audits().problems().join();
    }
    return problems;
  }

  private List<Verdict> audit() {
    AuditPage page = audits().page(AuditCursor.getDefaultInstance()).join();
    assertThat(page.hasNext()).isFalse();
    dropsMayBegin = true;
    return page.getVerdictsList();
  }

  private Path keptFiles() {
    return environments
        .getFirst()
        .disk()
        .folder(ShardIndexes.FOLDER)
        .resolve(indexName() + ".differs");
  }

  private String indexName() {
    return "shard-0-index-" + nodes.getFirst().control().admin().configuration().join().index();
  }

  /** Opens a copy of the files that were set aside, as the index that they were. */
  private @Nullable ItemRecord keptRecord(String id) throws IOException {
    Path root = Files.createDirectory(folder.resolve("kept"));
    try (Stream<Path> files = Files.walk(keptFiles())) {
      for (Path file : files.toList()) {
        Files.copy(file, root.resolve(indexName()).resolve(keptFiles().relativize(file)));
      }
    }
    try (ShardIndexes indexes = new ShardIndexes(root, 64 << 20);
        ShardIndex index =
            indexes.open(0, nodes.getFirst().control().admin().configuration().join())) {
      IndexView view = index.openView();
      ItemRecord record = view.get(ItemId.of(id));
      view.release();
      return record;
    }
  }

  private boolean served(String id) {
    return serves(id).join();
  }

  private CompletableFuture<Boolean> serves(String id) {
    return nodes
        .getFirst()
        .queries()
        .get(ItemId.of(id), Fence.NONE)
        .thenApply(got -> got.record() != null);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(50);
    }
  }

  private final class Indexes implements ShardIndex.Factory {
    private final ShardIndexes real;
    private final int node;
    private final boolean damaging;

    Indexes(ShardIndexes real, int node, boolean damaging) {
      this.real = real;
      this.node = node;
      this.damaging = damaging;
    }

    @Override
    public ShardIndex open(int shard, Configuration configuration) {
      if (!rebuildsMayEnd && dropped.contains(node)) {
        throw new UncheckedIOException(new IOException("Too many open files"));
      }
      ShardIndex index = real.open(shard, configuration);
      return damaging && !dropped.contains(node) ? new Damaging(index) : index;
    }

    @Override
    public void delete(int shard, long index) {
      dropped.add(node);
      real.delete(shard, index);
    }

    @Override
    public void setAside(int shard, long index) {
      dropped.add(node);
      real.setAside(shard, index);
    }

    @Override
    public boolean hasSetAside(int shard, long index) {
      return real.hasSetAside(shard, index);
    }

    @Override
    public void deleteSetAside(int shard, long index) {
      real.deleteSetAside(shard, index);
    }

    @Override
    public long heldBytes() {
      return heldBytes;
    }

    @Override
    public Multimap<Integer, Long> stored() {
      return real.stored();
    }
  }

  private record Damaging(ShardIndex real) implements ShardIndex {
    @Override
    public void apply(Configuration configuration, List<ItemRecord> records, Progress progress) {
      real.apply(
          configuration,
          records.stream().flatMap(record -> damage(record).stream()).toList(),
          progress);
    }

    @Override
    public Progress progress() {
      return real.progress();
    }

    @Override
    public IndexView openView() {
      return real.openView();
    }

    @Override
    public void close() {
      real.close();
    }
  }
}
