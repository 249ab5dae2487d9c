package io.freshet.server.warm;

import io.freshet.control.ClusterMap;
import io.freshet.control.CollectionId;
import io.freshet.model.Fence;
import io.freshet.model.config.Restoring;
import io.freshet.search.query.route.Hubs;
import io.freshet.server.routes.Backend;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends made-up searches through a whole fleet that has had no real ones, after a start and at the
 * end of a load. Only these connect the nodes that a search passes, and run the code of hubs and
 * relays as real searches will. A {@link Rehearsal} can do neither.
 *
 * <p>Each gateway has one search open at a time, so it never overloads a cold fleet. It ends for
 * good once the gateway has had real searches.
 */
final class ClusterPractice {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterPractice.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
  private static final Duration LENGTH = Duration.ofSeconds(20);

  /** A closed load opens no sooner than this after the practice has begun. */
  private static final Duration BEFORE_OPENING = Duration.ofSeconds(15);

  /** For the copies that a closed load has filled last. */
  private static final Duration AFTER_OPENING = Duration.ofSeconds(10);

  private static final Duration LONGEST = Duration.ofMinutes(3);

  /** For all gateways together. It takes a copy of a full shard about a tenth of a core. */
  private static final int SEARCHES_A_SECOND = 1500;

  private static final Duration LEAST_BETWEEN_SEARCHES = Duration.ofMillis(20);

  /** Fewer are somebody's checks of the load. */
  private static final int REAL_SEARCHES_THAT_END_IT = 50;

  private final Supplier<Served> largest;
  private volatile @Nullable CollectionId held;

  ClusterPractice(Supplier<Served> largest) {
    this.largest = largest;
  }

  /** Whether a closed load should stay closed for it. That ends within {@link #BEFORE_OPENING}. */
  boolean holdsOpening(CollectionId collection) {
    return collection.equals(held);
  }

  void run() throws InterruptedException {
    try {
      PracticeTimes times = new PracticeTimes();
      for (Backend backend = largest.get().backend(); !hasRealSearches(backend); ) {
        look(backend, times);
        Thread.sleep(BETWEEN_LOOKS);
        Backend next = largest.get().backend();
        times = next.collection().equals(backend.collection()) ? times : new PracticeTimes();
        backend = next;
      }
    } finally {
      held = null;
    }
  }

  private void look(Backend backend, PracticeTimes times) throws InterruptedException {
    ClusterMap map = backend.view().map();
    Fence cut =
        map != null
                && map.configuration() != null
                && Understudy.Shape.like(map) == Understudy.Shape.FLEET
                && Hubs.isGateway(map, backend.environment().self())
            ? backend
                .attempt(backend.queries().await(Fence.NONE, BETWEEN_LOOKS))
                .join()
                .orElse(null)
            : null;
    Restoring step = cut == null ? Restoring.NO : backend.configuration().restoring();
    if (cut != null
        && times.isDue(
            cut.sequences().values().stream().mapToLong(Long::longValue).sum(),
            BETWEEN_LOOKS,
            step)) {
      practise(backend);
    }
    held = step == Restoring.BUILDING_ONCE && times.isLarge() ? backend.collection() : null;
  }

  private void practise(Backend backend) throws InterruptedException {
    ClusterMap map = backend.map();
    SplittableRandom random = new SplittableRandom();
    SampleSearches searches =
        new SampleSearches(Sample.of(backend, random.nextInt(map.shards().size())), random);
    long period =
        Math.max(
            LEAST_BETWEEN_SEARCHES.toNanos(),
            TimeUnit.SECONDS.toNanos(Hubs.gateways(map).size()) / SEARCHES_A_SECOND);
    long began = System.nanoTime();
    long length = LENGTH.toNanos();
    int sent = 0;
    int answered = 0;
    for (long at = 0;
        at < Math.min(length, LONGEST.toNanos()) && !hasRealSearches(backend);
        at = System.nanoTime() - began) {
      held = at < BEFORE_OPENING.toNanos() ? backend.collection() : null;
      if (backend.isInAClosedLoad()) {
        length = Math.max(length, at + AFTER_OPENING.toNanos());
      }
      sent++;
      if (backend
          .attempt(backend.queries().search(searches.nextCheapOrSorted()))
          .join()
          .isPresent()) {
        answered++;
      }
      TimeUnit.NANOSECONDS.sleep(began + at + random.nextLong(2 * period) - System.nanoTime());
    }
    LOG.info(
        "This node has practised with the whole cluster for {} s: {} of {} searches were answered",
        Duration.ofNanos(System.nanoTime() - began).toSeconds(),
        answered,
        sent);
  }

  private static boolean hasRealSearches(Backend backend) {
    return backend.queries().searchesOfClients() >= REAL_SEARCHES_THAT_END_IT;
  }
}
