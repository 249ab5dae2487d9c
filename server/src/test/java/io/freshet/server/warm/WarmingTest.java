package io.freshet.server.warm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import io.freshet.control.ClusterMap;
import io.freshet.control.Warmth;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.replica.Loading;
import io.freshet.server.routes.Backend;
import io.freshet.staging.Staging;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An understudy plays the real cluster too. */
@Timeout(300)
class WarmingTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog: {fields: {title: text, kind: keyword, note: {type: text, index: false}}}
            counts: {versions: staging, fields: {views: long, quality: double}}
            moderation:
              fields: {state: keyword}
              hide_when: {state: [down]}
              lookup: {url: 'http://127.0.0.1:1/real.example/{id}'}
            embedding: {fields: {vector: {type: vector, dimensions: 2}}}
          """);

  private static final String ITEM =
      """
      {"id":"i%1$d","group":"catalog","version":1,"fields":{"title":"green \\"tea\\" -cup %1$d","kind":["hot"],"note":"x"}}
      {"id":"i%1$d","group":"counts","patch":{"views":%1$d,"quality":0.5},"writer":"w","seq":%1$d}
      {"id":"i%1$d","group":"moderation","version":1,"fields":{"state":"ok"}}
      {"id":"i%1$d","group":"embedding","version":1,"fields":{"vector":[1,%1$d]}}
      """;

  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Loading CAUGHT_UP = new Loading(true, 0, Set.of());

  @TempDir static Path folder;
  private static Understudy real;
  private static Backend backend;
  private final BlockingQueue<Warmth> published = new LinkedBlockingQueue<>();

  @BeforeAll
  @Timeout(300)
  static void start() throws Exception {
    real = Understudy.start(folder.resolve("real"), CONFIGURATION, null);
    backend = real.gateway();
    awaitServing(backend);
    try (StageDoor door = new StageDoor(backend, null, PATIENCE)) {
      String items =
          IntStream.rangeClosed(1, 90).mapToObj(ITEM::formatted).collect(Collectors.joining());
      assertThat(write(door, items.getBytes(UTF_8)))
          .contains("applied")
          .isSubsetOf("applied", "duplicate");
    }
  }

  @AfterAll
  static void stop() throws IOException {
    real.close();
  }

  @Test
  void madeUpTrafficIsValidAndOfEveryKind() throws Exception {
    Sample sample =
        new Sample(
            backend.configuration(),
            backend.staging().scan(0, 0, null, 100).get().items().stream()
                .map(Staging.Item::row)
                .toList());
    try (Understudy stage =
            Understudy.start(folder.resolve("stage"), CONFIGURATION, null, Understudy.Shape.FLEET);
        StageDoor door = new StageDoor(stage.gateway(), null, PATIENCE)) {
      awaitServing(stage.gateway());
      assertThat(stage.gateway().configuration().yaml()).doesNotContain("real.example");
      byte[] changes =
          new SampleChanges(sample, stage.services().version, new Random(1)).next(3000);
      assertThat(write(door, changes))
          .contains("applied", "superseded", "deleted")
          .doesNotContain("invalid");
      stage.gateway().queries().await(stage.gateway().staging().fence().get(), PATIENCE).get();

      SampleSearches searches = new SampleSearches(sample, new Random(1));
      Set<String> keys = new TreeSet<>();
      int withHits = 0;
      for (int i = 0; i < 100; i++) {
        JsonNode search = searches.next();
        keys.addAll(search.propertyNames());
        JsonNode page =
            Json.readTree(door.post("/v1/search", Json.MAPPER.writeValueAsBytes(search)));
        withHits += page.get("hits").isEmpty() ? 0 : 1;
      }
      assertThat(keys)
          .containsExactly(
              "boost", "count", "facets", "fields", "filter", "limit", "match", "prefix", "q",
              "sort", "typos", "vector");
      assertThat(withHits).isGreaterThan(50);
    }
  }

  @Test
  void emptyClusterRehearsesLinksLookupsDerivationsAndReads() throws Exception {
    Sample sample = Sample.usual();
    try (Understudy stage =
            Understudy.start(folder.resolve("usual"), sample.configuration(), null);
        StageDoor door = new StageDoor(stage.gateway(), null, PATIENCE)) {
      awaitServing(stage.gateway());
      byte[] changes =
          new SampleChanges(sample, stage.services().version, new Random(1)).next(3000);
      assertThat(write(door, changes)).contains("applied").doesNotContain("invalid");
      while (stage.gateway().shardStatuses(stage.gateway().map()).get().stream()
          .anyMatch(shard ->
              shard.isEmpty()
                  || shard.get().released() < shard.get().head()
                  || shard.get().owed().values().stream().anyMatch(owed -> owed > 0))) {
        Thread.sleep(50);
      }
      SampleReads reads = new SampleReads(door, new Random(1));
      for (int i = 0; i < 16; i++) {
        assertThat(reads.next()).isNotEmpty();
      }
    }
  }

  @Test
  void nodeRehearsesBeforeItIsReadyAndLeavesNoTrace() throws Exception {
    Fence before = backend.staging().fence().get();
    Path files = folder.resolve("large");
    try (Warming warming = new Warming(backend, () -> CAUGHT_UP)) {
      assertThatThrownBy(warming::admit).isInstanceOf(UnavailableException.class);
      warming.start(new Warming.Plan(Duration.ofSeconds(3), files, null, false), published::add);

      assertThat(next()).isEqualTo(Warmth.WARMING);
      // The other gateways are ready, so it takes only a few requests.
      assertThatThrownBy(() -> IntStream.range(0, 300).forEach(_ -> warming.admit()))
          .isInstanceOf(UnavailableException.class);
      assertThat(warming.problems()).isNotEmpty();
      assertThat(next()).isEqualTo(Warmth.READY);
      warming.admit();
    }
    awaitRemoval(files);
    assertThat(backend.staging().fence().get()).isEqualTo(before);
  }

  @Test
  void nodeRehearsesWhileItsIndexesOpenAndIsReadyOnceTheyHaveCaughtUp() throws Exception {
    Path files = folder.resolve("restarted");
    AtomicBoolean hasRehearsed = new AtomicBoolean();
    Loading opening = new Loading(true, 1, Set.of(0));
    Loading behind = new Loading(true, 0, Set.of(0));
    Queue<Loading> states =
        new ConcurrentLinkedQueue<>(List.of(opening, behind, behind, behind, CAUGHT_UP));
    Supplier<Loading> copies =
        () -> {
          if (Files.exists(files)) {
            hasRehearsed.set(true);
          }
          boolean decides = Thread.currentThread().getName().equals("freshet-warm-up");
          return decides && hasRehearsed.get() ? states.remove() : opening;
        };
    try (Warming warming = new Warming(backend, copies)) {
      warming.start(new Warming.Plan(Duration.ofSeconds(1), files, null, false), published::add);
      assertThat(next()).isEqualTo(Warmth.WARMING);

      assertThat(next()).isEqualTo(Warmth.READY);
      assertThat(states).isEmpty();
    }
    awaitRemoval(files);
  }

  @Test
  void withTheCacheItOpensItsIndexesFirstAndThenTakesAFewRequests() throws Exception {
    Path files = folder.resolve("cached");
    Semaphore looks = new Semaphore(0);
    AtomicReference<Loading> state = new AtomicReference<>(new Loading(true, 1, Set.of(0)));
    Supplier<Loading> copies =
        () -> {
          looks.release();
          return state.get();
        };
    try (Warming warming = new Warming(backend, copies)) {
      warming.start(new Warming.Plan(Duration.ofSeconds(1), files, null, true), published::add);
      assertThat(next()).isEqualTo(Warmth.WARMING);
      looks.acquire(2);
      assertThat(files).doesNotExist();
      assertThatThrownBy(warming::admit).isInstanceOf(UnavailableException.class);

      state.set(new Loading(true, 0, Set.of(0)));
      while (catchThrowable(warming::admit) != null) {
        Thread.sleep(10);
      }
      assertThat(warming.problems()).isNotEmpty();

      state.set(CAUGHT_UP);
      assertThat(next()).isEqualTo(Warmth.READY);
    }
    awaitRemoval(files);
  }

  @Test
  void nodeIsNotReadyWhileAShardLeansOnItsPeersButTakesEveryRequest() throws Exception {
    Path files = folder.resolve("emptied");
    Semaphore looks = new Semaphore(0);
    AtomicBoolean isWhole = new AtomicBoolean();
    Served served =
        new Served(
            backend,
            () -> CAUGHT_UP,
            at -> {
              looks.release();
              return at.shard() != 1 || isWhole.get();
            });
    try (Warming warming = new Warming(() -> List.of(served))) {
      warming.start(new Warming.Plan(Duration.ofSeconds(1), files, null, true), published::add);
      assertThat(next()).isEqualTo(Warmth.WARMING);
      while (!looks.tryAcquire(10, 50, TimeUnit.MILLISECONDS)) {
        assertThat(published).isEmpty();
      }
      assertThat(warming.problems()).isNotEmpty();
      IntStream.range(0, 300).forEach(_ -> warming.admit());

      isWhole.set(true);
      assertThat(next()).isEqualTo(Warmth.READY);
    }
    awaitRemoval(files);
  }

  @Test
  void withoutRehearsalNodeIsReadyAtOnceAndRemovesWhatACrashLeft() throws Exception {
    Path files = Files.createDirectories(folder.resolve("small/node-0")).getParent();
    try (Warming warming = new Warming(backend, () -> CAUGHT_UP)) {
      warming.start(new Warming.Plan(Duration.ZERO, files, null, false), published::add);
      assertThat(next()).isEqualTo(Warmth.READY);
      assertThat(files).doesNotExist();
    }
  }

  @Test
  void wordsAreCountedBeforeAnybodySearches() throws Exception {
    try (Understudy idle = Understudy.start(folder.resolve("idle"), CONFIGURATION, null);
        StageDoor door = new StageDoor(idle.gateway(), null, PATIENCE);
        ExecutorService keepers = Executors.newCachedThreadPool()) {
      awaitServing(idle.gateway());
      write(door, ITEM.formatted(1).getBytes(UTF_8));
      assertThat(idle.gateway().metadata().count("word-tables/").get()).isZero();
      for (Backend node : idle.backends()) {
        var _ =
            keepers.submit(() -> {
              WordTableKeeper.keepAll(() -> List.of(new Served(node, () -> CAUGHT_UP, _ -> true)));
              return true;
            });
      }
      try {
        while (idle.gateway().metadata().count("word-tables/").get() == 0) {
          Thread.sleep(50);
        }
      } finally {
        keepers.shutdownNow();
      }
    }
  }

  /** A node does not wait for a rehearsal that is slow to end. */
  private static void awaitRemoval(Path files) throws InterruptedException {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("freshet-rehearsal")) {
        thread.join();
      }
    }
    assertThat(files).doesNotExist();
  }

  private Warmth next() throws InterruptedException {
    return published.take();
  }

  private static void awaitServing(Backend node) throws InterruptedException {
    while (!serves(node)) {
      Thread.sleep(50);
    }
  }

  private static boolean serves(Backend node) throws InterruptedException {
    ClusterMap map = node.view().map();
    if (map == null || map.configuration() == null) {
      return false;
    }
    try {
      Connecting.probe(node).get();
      return true;
    } catch (ExecutionException e) {
      return false;
    }
  }

  /** In small requests, each sent until it is taken, as a client of a slow cluster does. */
  private static Set<String> write(StageDoor door, byte[] changes) throws InterruptedException {
    Set<String> all = new TreeSet<>();
    for (List<String> lines : Lists.partition(new String(changes, UTF_8).lines().toList(), 100)) {
      Set<String> some = Set.of("unavailable");
      while (some.contains("unavailable") || some.contains("throttled")) {
        try {
          some = outcomes(door.post("/v1/changes", String.join("\n", lines).getBytes(UTF_8)));
        } catch (IOException e) {
          assertThat(e).hasMessageMatching(".*code: (429|503).*");
          Thread.sleep(50);
        }
      }
      all.addAll(some);
    }
    return all;
  }

  private static Set<String> outcomes(byte[] reply) {
    return new String(reply, UTF_8)
        .lines()
        .map(line -> Json.MAPPER.readTree(line).path("outcome").asString())
        .collect(Collectors.toSet());
  }
}
