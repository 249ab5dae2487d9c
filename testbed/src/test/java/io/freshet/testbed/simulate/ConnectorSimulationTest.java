package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterSettings;
import io.freshet.control.Metadata;
import io.freshet.control.NodeSettings;
import io.freshet.control.Role;
import io.freshet.model.Fence;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Setting;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexView;
import io.freshet.server.Node;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Staleness;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.sources.connector.Connector;
import io.freshet.sources.connector.DrivenSource;
import io.freshet.sources.connector.Driver;
import io.freshet.sources.connector.Message;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.WakeUps;
import io.freshet.staging.Staging;
import io.freshet.testbed.sources.LogFile;
import io.freshet.testbed.sources.LogFileConnector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A small connector under the real driver, on real nodes that crash, pause and are cut off, while
 * its files lose changes. One source brings the items, and another their takedowns.
 */
@Timeout(300)
class ConnectorSimulationTest {
  /** A source may be 5 s behind unnamed, and the cut 5 s behind that. */
  private static final Duration UNNAMED_DELAY = Duration.ofSeconds(10);

  private static final int LIVE_ITEMS = 30;
  private static final int ROUNDS = 10;

  /** An item as its sources have it. */
  private record Truth(long version, boolean isDeleted, boolean isTakenDown) {
    boolean isVisible() {
      return !isDeleted && !isTakenDown;
    }
  }

  private record Work(SimulatedThread thread, Activity activity) {}

  private record Member(Node node, Backend backend, Map<String, Work> drivers) {}

  @TempDir private Path folder;
  private final Map<SimulatedNode, Member> members = new HashMap<>();
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final List<NavigableMap<Duration, Truth>> items = new ArrayList<>();
  private final Map<Integer, Long> newestSeen = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private World world;
  private Connector connector;
  private List<SimulatedNode> machines;
  private Configuration configuration;
  private LogFile catalog;
  private LogFile verdicts;
  private long versions;
  private int freshAnswers;
  private int staleAnswers;

  @AfterEach
  void endThreads() {
    threads.forEach(SimulatedThread::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsThePromises(long seed) {
    run(seed, new LogFileConnector());
    assertThat(violations).isEmpty();
    assertThat(freshAnswers).isGreaterThan(500);
    assertThat(staleAnswers).isPositive();
  }

  @Test
  void aConnectorThatHidesItsLossesIsCaught() {
    run(1, new HidesLosses());
    assertThat(violations).anyMatch(found -> found.startsWith("silently stale"));
  }

  private void run(long seed, Connector given) {
    world = new World(seed);
    connector = given;
    catalog = new LogFile(folder.resolve("catalog"));
    verdicts = new LogFile(folder.resolve("verdicts"));
    configuration =
        Configuration.parse(
            """
            owner: catalog
            groups:
              catalog: {fields: {title: keyword}}
              moderation: {fields: {state: keyword}, hide_when: {state: down}}
            sources:
              catalog: %s
              verdicts: %s
            """
                .formatted(catalog.sourceOf("catalog"), verdicts.sourceOf("moderation")));
    IntStream.range(0, 250).forEach(_ -> create());
    IntStream.range(0, 50).forEach(_ -> change());
    machines = IntStream.range(0, 3).mapToObj(n -> world.node("n" + n)).toList();
    machines.forEach(this::start);
    for (int round = 0; round < ROUNDS; round++) {
      work(Duration.ofSeconds(12));
      strike(machines.get(world.random().nextInt(machines.size())));
    }
    for (int tenth = 0; tenth < 300; tenth++) {
      world.runFor(Duration.ofMillis(100));
      view(anyRecentItem(), anyMember());
    }
    int before = freshAnswers;
    for (int item = 0; item < items.size(); item++) {
      view(item, anyMember());
      world.runFor(Duration.ofMillis(10));
    }
    world.runFor(Duration.ofSeconds(5));
    assertThat(freshAnswers - before)
        .as("the last answers name no source")
        .isGreaterThanOrEqualTo(items.size());
  }

  private void strike(SimulatedNode victim) {
    switch (world.random().nextInt(4)) {
      case 0 -> victim.crash();
      case 1 -> victim.pause();
      case 2 -> world.network().isolate(victim.id());
      default -> machines.forEach(SimulatedNode::crash);
    }
    if (world.random().nextBoolean()) {
      loseChanges();
    }
    work(Duration.ofSeconds(world.random().nextInt(1, 15)));
    world.network().heal();
    if (victim.isPaused()) {
      victim.resume();
    }
    machines.stream().filter(machine -> !machine.isUp()).forEach(this::start);
  }

  private void loseChanges() {
    IntStream.range(0, 20).forEach(_ -> change());
    catalog.compact();
    verdicts.compact();
  }

  private void work(Duration time) {
    for (long tenth = 0; tenth < time.toMillis() / 100; tenth++) {
      change();
      world.runFor(Duration.ofMillis(100));
      for (int n = 0; n < 3; n++) {
        view(
            world.random().nextBoolean() ? anyRecentItem() : world.random().nextInt(items.size()),
            anyMember());
      }
    }
  }

  private void create() {
    items.add(new TreeMap<>());
    catalog.put("i" + (items.size() - 1), ++versions, "{'title':'v" + versions + "'}");
    items.getLast().put(world.now(), new Truth(versions, false, false));
  }

  private int anyRecentItem() {
    return items.size() - 1 - world.random().nextInt(LIVE_ITEMS);
  }

  private void change() {
    int item = anyRecentItem();
    String id = "i" + item;
    Truth was = items.get(item).lastEntry().getValue();
    int draw = world.random().nextInt(10);
    long version = ++versions;
    if (was.isDeleted()) {
      create();
    } else if (draw == 0) {
      catalog.remove(id, version);
      items.get(item).put(world.now(), new Truth(version, true, was.isTakenDown()));
    } else if (draw < 3) {
      verdicts.put(id, version, was.isTakenDown() ? "{'state':'ok'}" : "{'state':'down'}");
      items.get(item).put(world.now(), new Truth(was.version(), false, !was.isTakenDown()));
    } else {
      catalog.put(id, version, "{'title':'v" + version + "'}");
      items.get(item).put(world.now(), new Truth(version, false, was.isTakenDown()));
    }
  }

  private @Nullable Member anyMember() {
    SimulatedNode machine = machines.get(world.random().nextInt(machines.size()));
    return machine.isUp() && !machine.isPaused() ? members.get(machine) : null;
  }

  /** Gets an item as a gateway does, and judges the answer. */
  private void view(int item, @Nullable Member member) {
    if (member == null || !isOpen(member.backend())) {
      return;
    }
    Backend backend = member.backend();
    Duration began = world.now();
    long floor = newestSeen.getOrDefault(item, 0L);
    Staleness before = backend.staleness();
    var _ =
        backend
            .queries()
            .get(ItemId.of("i" + item), Fence.NONE)
            .thenAccept(found -> {
              if (isOpen(backend)) {
                boolean isNamed =
                    !before.until(backend.map()).sources().isEmpty() || !before.shards().isEmpty();
                judge(item, found.record(), began, floor, isNamed);
              }
            });
  }

  private static boolean isOpen(Backend backend) {
    return backend.isConfigured() && backend.map().closingGap() == null;
  }

  private void judge(
      int item, @Nullable ItemRecord record, Duration began, long floor, boolean isNamed) {
    boolean isVisible = record != null && record.visibility() == ItemRecord.Visibility.VISIBLE;
    long version =
        isVisible ? requireNonNull(record.row().cell(configuration.owner()).version()).part(0) : 0;
    if (isVisible) {
      newestSeen.merge(item, version, Math::max);
      if (version < floor) {
        violations.add("backwards: item %d went from %d to %d".formatted(item, floor, version));
      }
    }
    if (isNamed) {
      staleAnswers++;
      return;
    }
    freshAnswers++;
    NavigableMap<Duration, Truth> past = items.get(item);
    Duration due = past.floorKey(began.minus(UNNAMED_DELAY));
    // The two sources have no order between them, so each may be at any allowed state.
    var allowed = (due == null ? past : past.tailMap(due, true)).values();
    boolean isRight =
        isVisible
            ? allowed.stream().anyMatch(truth -> truth.version() == version && !truth.isDeleted())
                && (due == null || allowed.stream().anyMatch(truth -> !truth.isTakenDown()))
            : due == null || allowed.stream().anyMatch(truth -> !truth.isVisible());
    if (!isRight) {
      violations.add(
          "silently stale: at %s item %d was %s, and its sources had %s"
              .formatted(began, item, isVisible ? "at version " + version : "absent", past));
    }
  }

  private void start(SimulatedNode machine) {
    members.remove(machine);
    Environment env = machine.restart();
    env.loop()
        .execute(() -> {
          Node node =
              new Node(
                  env,
                  new NodeSettings(
                      EnumSet.allOf(Role.class),
                      machine.toString(),
                      "http://" + machine,
                      machines.stream().map(SimulatedNode::id).toList()),
                  ClusterSettings.of(machines.size()).withConfiguration(configuration),
                  _ -> {},
                  StoreIndex.factory(env.disk(), new Unwatched()),
                  new HotItemRanker(() -> {}));
          Member member = new Member(node, node.backend(), new TreeMap<>());
          members.put(machine, member);
          node.control().watermarks().proveSourcesBy(() -> proofsOf(member));
          env.loop().repeat(Duration.ofMillis(100), () -> deploy(member));
        });
  }

  private static Map<String, Long> proofsOf(Member member) {
    Map<String, Long> proofs = new TreeMap<>();
    member
        .drivers()
        .forEach(
            (name, work) -> work.activity().wholeAsOfNanos().ifPresent(at -> proofs.put(name, at)));
    return proofs;
  }

  /** Runs what the node's own map gives it, so a node that is cut off runs a second driver. */
  private void deploy(Member member) {
    ClusterMap map = member.backend().view().map();
    if (map == null || map.configuration() == null) {
      return;
    }
    for (String name : configuration.sources().keySet()) {
      if (member.backend().environment().self().equals(map.connectors().get(name))) {
        member.drivers().computeIfAbsent(name, _ -> startDriver(name, member.backend(), map));
      } else if (member.drivers().containsKey(name)) {
        member.drivers().remove(name).thread().close();
      }
    }
  }

  private Work startDriver(String name, Backend backend, ClusterMap map) {
    Environment env = backend.environment();
    SimulatedThread thread = new SimulatedThread(env.loop());
    threads.add(thread);
    Staging staging = thread.blocking(Staging.class, backend.staging());
    Context context =
        new Context(
            backend.configuration(),
            map.clusterId(),
            () -> backend.map().shards().size(),
            staging,
            thread.blocking(Metadata.class, backend.metadata()),
            staging::write,
            new WakeUps(),
            () -> folder,
            env.level()::current,
            thread);
    Activity activity = new Activity(name, connector.type(), env.meters(), thread);
    Setting settings = Setting.root(configuration.yaml()).get("sources").get(name);
    Driver driver =
        new DrivenSource(connector, name, settings, context.configuration())
            .driver(context, activity);
    thread.start(() -> {
      while (true) {
        try {
          if (FirstReadGaps.areOfFounding(backend.map().gaps())) {
            context.gaps().beginWith(backend.map().gaps());
          }
          driver.run();
        } catch (UnavailableException e) {
          activity.problem(e);
          thread.sleep(Duration.ofMillis(200));
        }
      }
    });
    return new Work(thread, activity);
  }

  private final class Unwatched implements StoreIndex.Observer {
    @Override
    public void applied(int records) {}

    @Override
    public void opened(int shard, Configuration index, IndexView view, IntToLongFunction digests) {}

    @Override
    public void broke(String contract) {
      violations.add(contract);
    }
  }

  /** After a compaction it reads the new file, and says nothing. */
  private static final class HidesLosses implements Connector {
    private final Connector honest = new LogFileConnector();

    @Override
    public String type() {
      return honest.type();
    }

    @Override
    public List<String> keys() {
      return honest.keys();
    }

    @Override
    public void check(Setting settings) {}

    @Override
    public Reader open(Start start) throws Exception {
      Reader[] present = {honest.open(start)};
      return () -> {
        List<Message> messages = present[0].poll();
        if (messages.stream().noneMatch(Message.Loss.class::isInstance)) {
          return messages;
        }
        present[0] = honest.open(new Start(start.settings(), null, start.secrets(), start.clock()));
        return List.of();
      };
    }
  }
}
