package io.freshet.server.warm;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.search.replica.Loading;
import io.freshet.server.routes.Backend;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Searches a node's own shards now and then while a long load fills them, and after any load while
 * the node is idle. A rehearsal on an empty cluster never meets a large index, so the code for one
 * would else be compiled under real searches.
 */
final class LoadPractice {
  /** In the life of the process. The JVM compiles a method fully after about half as many calls. */
  private static final int SEARCHES = 10_000;

  /** Too few for bulk rows to yield to. */
  private static final Duration BETWEEN_SEARCHES = Duration.ofMillis(60);

  /** A search of an index that is being loaded can be dear, and that node sets the load's pace. */
  private static final int REST_PER_SEARCH = 15;

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(15);
  private static final Duration BETWEEN_LOOKS_FOR_A_COPY = Duration.ofSeconds(1);

  private static final double IDLE_CORES = 0.4;

  private final Supplier<Served> largest;
  private Backend backend;
  private Supplier<Loading> loading;

  private final BooleanSupplier isSearched;

  LoadPractice(Supplier<Served> largest, BooleanSupplier isSearched) {
    this.isSearched = isSearched;
    this.largest = largest;
    follow();
  }

  /** A collection may be made, or become the largest, at any time. */
  private void follow() {
    Served now = largest.get();
    backend = now.backend();
    loading = now.loading();
  }

  void run() throws InterruptedException {
    LoadWatch load = new LoadWatch();
    boolean isIdle = false;
    for (int searches = 0; searches < SEARCHES; ) {
      follow();
      Optional<Integer> shard = ownShard();
      placedShards()
          .findFirst()
          .flatMap(own -> backend.attempt(backend.staging().status(own)).join())
          .map(Staging.ShardStatus::items)
          .ifPresentOrElse(load::saw, load::sawNothing);
      long began = System.nanoTime();
      long cpuBefore = Warming.cpuNanos();
      boolean hasJustOpened = false;
      if (shard.isEmpty()) {
        hasJustOpened = awaitOwnShard();
      } else if (mayPractise() && load.callsForPractice(isIdle)) {
        searches += searchUntilNextLook(Sample.of(backend, shard.get()), load.isGrowing());
      } else {
        Thread.sleep(BETWEEN_LOOKS);
      }
      // A copy that came from a peer at the end of a load has never been searched, and soon will
      // be.
      isIdle =
          hasJustOpened
              || Warming.cpuNanos() - cpuBefore < IDLE_CORES * (System.nanoTime() - began);
    }
  }

  /** Waits until the next look at most, and says whether the node can search a shard by now. */
  private boolean awaitOwnShard() throws InterruptedException {
    long end = System.nanoTime() + BETWEEN_LOOKS.toNanos();
    do {
      Thread.sleep(BETWEEN_LOOKS_FOR_A_COPY);
    } while (ownShard().isEmpty() && System.nanoTime() - end < 0);
    return ownShard().isPresent();
  }

  private int searchUntilNextLook(Sample sample, boolean isGrowing) throws InterruptedException {
    SampleSearches searches = new SampleSearches(sample, new SplittableRandom());
    long end = System.nanoTime() + BETWEEN_LOOKS.toNanos();
    int made = 0;
    for (; System.nanoTime() - end < 0 && mayPractise(); made++) {
      long began = System.nanoTime();
      backend
          .attempt(backend.queries().searchOwnShards(searches.nextCheap(), loading.get().behind()))
          .join();
      int rest = isGrowing ? REST_PER_SEARCH : 1;
      Thread.sleep(BETWEEN_SEARCHES.plusNanos(rest * (System.nanoTime() - began)));
    }
    return made;
  }

  private boolean mayPractise() {
    return !isSearched.getAsBoolean() && ownShard().isPresent();
  }

  /** One that it can search. */
  private Optional<Integer> ownShard() {
    return placedShards().filter(shard -> !loading.get().behind().contains(shard)).findFirst();
  }

  private Stream<Integer> placedShards() {
    ClusterMap map = backend.view().map();
    if (map == null) {
      return Stream.empty();
    }
    return map.shards().stream()
        .filter(shard -> shard.search().contains(backend.environment().self()))
        .map(Placement::shard);
  }
}
