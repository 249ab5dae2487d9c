package io.freshet.server.warm;

import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.replica.Loading;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.NodeCredentials;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Runs made-up traffic until the compiler has little left to do. Changes and searches go to an
 * {@link Understudy}. More searches go to the node's own shards, which also fills their caches.
 * Nothing goes to the rest of the cluster, so it costs the same in a fleet of any size.
 */
final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(50);

  private static final Duration LONGEST_REST = Duration.ofMillis(100);

  /** It ends once the compiler has worked for under a quarter of this long. */
  private static final Duration WINDOW = Duration.ofSeconds(2);

  /** The JVM compiles a method fully once it has run about so often. */
  private static final int LEAST_SEARCHES = 5000;

  /**
   * Searches that come together travel in batches, as under real traffic, and cost less. The JVM
   * keeps {@code http.maxConnections} open for them.
   */
  private static final int WAVE = 28;

  /** These cost far more, and bulk rows yield to a node whose searches wait. */
  private static final int REAL_WAVE = 6;

  /** Each reads the cut, and a whole fleet may start at once. */
  private static final Duration BETWEEN_REAL_WAVES = Duration.ofMillis(15);

  /** The requests that succeeded. */
  record Tally(long writes, long searches, long reads, long realSearches) {}

  private final Sample sample;
  private final Backend real;
  private final Supplier<Loading> loading;
  private final AtomicLong writes = new AtomicLong();
  private final AtomicLong searches = new AtomicLong();
  private final AtomicLong realSearches = new AtomicLong();
  private final AtomicLong reads = new AtomicLong();
  private volatile boolean over;

  Rehearsal(Sample sample, Backend real, Supplier<Loading> loading) {
    this.loading = loading;
    this.sample = sample;
    this.real = real;
  }

  /** Returns when the code is warm, or when told to. */
  Tally run(Path folder, @Nullable NodeCredentials credentials, BooleanSupplier mustEnd)
      throws IOException, InterruptedException {
    try (Understudy understudy =
            Understudy.start(
                folder,
                sample.configuration(),
                credentials,
                Understudy.Shape.like(real.view().map()));
        StageDoor door = new StageDoor(understudy.gateway(), credentials, REQUEST_TIMEOUT);
        ExecutorService actors = newActors()) {
      try {
        startWrites(actors, door, understudy.services());
        repeat(actors, counted(reads, new SampleReads(door, new SplittableRandom())::next));
        startSearches(actors, door);
        startRealSearches(actors);
        awaitQuietCompiler(mustEnd);
      } finally {
        over = true;
      }
    }
    return new Tally(writes.get(), searches.get(), reads.get(), realSearches.get());
  }

  private static ExecutorService newActors() {
    return Executors.newCachedThreadPool(
        Thread.ofPlatform().name("freshet-rehearsal").daemon().factory());
  }

  private void startWrites(ExecutorService actors, StageDoor door, StandIn services) {
    RandomGenerator random = new SplittableRandom();
    SampleChanges changes = new SampleChanges(sample, services.version, random);
    // Most requests are small, since code that runs once a request is the last to become hot.
    repeat(
        actors,
        counted(
            writes,
            () ->
                door.post(
                    random.nextInt(16) == 0 ? "/v1/changes?bulk=rehearsal" : "/v1/changes",
                    changes.next(1 + random.nextInt(random.nextInt(8) == 0 ? 400 : 40)))));
  }

  private void startSearches(ExecutorService actors, StageDoor door) {
    SampleSearches forStage = new SampleSearches(sample, new SplittableRandom());
    Supplier<Callable<Long>> next =
        () -> {
          byte[] search = Json.MAPPER.writeValueAsBytes(forStage.next());
          return counted(searches, () -> door.post("/v1/search", search));
        };
    repeat(actors, () -> sendWave(actors, WAVE, next));
  }

  private void startRealSearches(ExecutorService actors) {
    if (sample.rows().isEmpty()) {
      return;
    }
    SampleSearches forOwn = new SampleSearches(sample, new SplittableRandom());
    Supplier<Callable<Long>> next =
        () -> {
          JsonNode search = forOwn.nextCheap();
          return counted(realSearches, () -> real.queries().searchOwnShards(search).get());
        };
    repeat(
        actors,
        () -> {
          if (!loading.get().behind().isEmpty()) {
            throw new UnavailableException("other nodes would have to answer");
          }
          Thread.sleep(BETWEEN_REAL_WAVES);
          return sendWave(actors, REAL_WAVE, next);
        });
  }

  /** Sends some requests at once, and fails if the first does. */
  private static long sendWave(ExecutorService actors, int usualSize, Supplier<Callable<Long>> next)
      throws ExecutionException, InterruptedException {
    int size = ThreadLocalRandom.current().nextInt(8) == 0 ? 1 : usualSize;
    return actors.invokeAll(Stream.generate(next).limit(size).toList()).getFirst().get();
  }

  private static Callable<Long> counted(AtomicLong successes, Callable<?> request) {
    return () -> {
      request.call();
      return successes.incrementAndGet();
    };
  }

  /**
   * Sends one request after another, and rests as long as each took, which leaves the compiler
   * time. They fail while either cluster is still starting.
   */
  private void repeat(ExecutorService actors, Callable<?> request) {
    var _ =
        actors.submit(() -> {
          while (!over) {
            try {
              long sent = System.nanoTime();
              request.call();
              TimeUnit.NANOSECONDS.sleep(
                  Math.min(System.nanoTime() - sent, LONGEST_REST.toNanos()));
            } catch (Exception e) {
              LOG.debug("A made-up request failed", e);
              Thread.sleep(AFTER_FAILURE);
            }
          }
          return true;
        });
  }

  private void awaitQuietCompiler(BooleanSupplier mustEnd) throws InterruptedException {
    long compiledBefore = compiledMillis();
    for (long looks = 1; !mustEnd.getAsBoolean(); looks++) {
      Thread.sleep(LOOK_PERIOD);
      if (looks % WINDOW.dividedBy(LOOK_PERIOD) == 0) {
        long compiled = compiledMillis();
        if (compiled - compiledBefore < WINDOW.toMillis() / 4 && searches.get() >= LEAST_SEARCHES) {
          return;
        }
        compiledBefore = compiled;
      }
    }
  }

  private static long compiledMillis() {
    var compiler = ManagementFactory.getCompilationMXBean();
    return compiler == null ? 0 : compiler.getTotalCompilationTime();
  }
}
