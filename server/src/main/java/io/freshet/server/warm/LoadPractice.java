package io.freshet.server.warm;

import io.freshet.server.routes.Backend;
import io.freshet.control.Placement;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Searches a node's own shards now and then while a long load fills them. A rehearsal on an empty
 * cluster never meets a large index, so the code for one would else be compiled under real searches.
 */
final class LoadPractice {
  /** In the life of the process. The JVM compiles a method fully after about half as many calls. */
  private static final int SEARCHES = 10_000;

  /** Too few for bulk rows to yield to. */
  private static final Duration BETWEEN_SEARCHES = Duration.ofMillis(60);

  private static final int SEARCHES_A_SAMPLE = 500;
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(15);
  private static final long LEAST_ITEMS_GAINED = 5_000;

  /** A shorter load would notice the compiler's work. */
  private static final int LOOKS_OF_A_LONG_LOAD = 5;

  private final Backend backend;

  LoadPractice(Backend backend) {
    this.backend = backend;
  }

  void run() throws InterruptedException {
    long items = Long.MAX_VALUE;
    int growingLooks = 0;
    for (int searches = 0; searches < SEARCHES; ) {
      Optional<Integer> shard = ownShard();
      long before = items;
      items = shard.flatMap(own -> backend.attempt(backend.staging().status(own)).join()).map(Staging.ShardStatus::items).orElse(before);
      growingLooks = items - before >= LEAST_ITEMS_GAINED ? growingLooks + 1 : 0;
      if (growingLooks < LOOKS_OF_A_LONG_LOAD) {
        Thread.sleep(BETWEEN_LOOKS);
      } else {
        search(Sample.of(backend, shard.orElseThrow()));
        searches += SEARCHES_A_SAMPLE;
      }
    }
  }

  private void search(Sample sample) throws InterruptedException {
    SampleSearches searches = new SampleSearches(sample, new SplittableRandom());
    for (int i = 0; i < SEARCHES_A_SAMPLE; i++) {
      backend.attempt(backend.queries().searchOwnShards(searches.next())).join();
      Thread.sleep(BETWEEN_SEARCHES);
    }
  }

  private Optional<Integer> ownShard() {
    return Stream.ofNullable(backend.view().map())
        .flatMap(map -> map.shards().stream())
        .filter(shard -> shard.search().contains(backend.environment().self()))
        .map(Placement::shard)
        .findFirst();
  }
}
