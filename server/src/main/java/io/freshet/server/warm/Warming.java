package io.freshet.server.warm;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.OperatingSystemMXBean;
import io.freshet.control.ClusterMap;
import io.freshet.control.CollectionId;
import io.freshet.control.Role;
import io.freshet.control.Warmth;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.replica.Loading;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.WarmUp;
import io.freshet.server.security.NodeCredentials;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how warm a node is. It is cold while it is {@link Connecting}, warming during its {@link
 * Rehearsal} and while its search copies catch up, and then ready for good.
 */
public final class Warming implements WarmUp, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Warming.class);
  private static final String STARTING =
      "this node is still starting; use another gateway, or try again";
  private static final long LEAST_FREE_BYTES = 2L << 30;

  private static final Duration CLEARING_UP = Duration.ofSeconds(5);

  private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

  /** Past this a node waits only for copies that a ready peer has. */
  private static final Duration WAIT_FOR_COPIES = Duration.ofSeconds(30);

  /** Clients that have sent so many requests did not wait, and warm the node by themselves. */
  private static final int REQUESTS_OF_REAL_TRAFFIC = 200;

  /**
   * A small cluster is restarted by people who wait for it, and gains less. Its nodes also stop
   * when they have had {@link #CPU_IN_A_SMALL_CLUSTER}.
   */
  private static final long ITEMS_OF_A_LARGE_CLUSTER = 100_000;

  private static final Duration CPU_IN_A_SMALL_CLUSTER = Duration.ofSeconds(30);

  /** With the cache the compiler knows what is hot, and has done the most urgent part by then. */
  private static final Duration LONGEST_WITH_THE_CACHE = Duration.ofSeconds(9);

  /** Code that is not compiled yet answers so many in time, beside a rehearsal. */
  private static final int REQUESTS_A_SECOND_WHILE_WARMING = 100;

  /**
   * How long a node rehearses, and with what.
   *
   * @param longest counted from the start of the process; zero for no rehearsal
   * @param folder for the files of the rehearsal, which it removes
   * @param hasCache whether the JVM has started from an {@link AheadOfTimeCache}
   */
  public record Plan(
      Duration longest, Path folder, @Nullable NodeCredentials credentials, boolean hasCache) {
    public static final int USUAL_SECONDS = 35;

    /** A node that was slow to start still gets a sixth, to search its own shards. */
    Duration leftAfter(Duration uptime) {
      Duration left = Comparators.max(longest.minus(uptime), longest.dividedBy(6));
      return hasCache ? Comparators.min(left, LONGEST_WITH_THE_CACHE) : left;
    }
  }

  private final Backend backend;
  private final Supplier<List<Served>> collections;
  private final ClusterPractice withTheCluster = new ClusterPractice(this::largest);
  private final AtomicInteger requests = new AtomicInteger();
  private volatile Warmth warmth = Warmth.COLD;
  private final RateLimiter whileWarming = RateLimiter.create(REQUESTS_A_SECOND_WHILE_WARMING);
  private volatile boolean hasOpenedIndexes;
  private volatile boolean isWarm;
  private volatile boolean open;
  private volatile BooleanSupplier isSearched = () -> false;
  private volatile boolean closed;
  private volatile @Nullable Thread thread;
  private volatile @Nullable Thread rehearsal;

  /** For a node with one collection, whose copies are current as soon as they are not behind. */
  public Warming(Backend backend, Supplier<Loading> loading) {
    this(() -> List.of(new Served(backend, loading, _ -> true)));
  }

  /**
   * @param collections gives {@code default} first
   */
  public Warming(Supplier<List<Served>> collections) {
    this.collections = collections;
    backend = collections.get().getFirst().backend();
  }

  private Served largest() {
    return Served.largest(collections.get());
  }

  /**
   * @param publish tells the cluster, on the loop
   */
  public void start(Plan plan, Consumer<Warmth> publish) {
    Consumer<Warmth> enter =
        next -> {
          warmth = next;
          backend.environment().loop().execute(() -> publish.accept(next));
        };
    thread =
        Thread.ofPlatform()
            .name("freshet-warm-up")
            .daemon()
            .start(() -> {
              try {
                run(plan, enter);
              } catch (InterruptedException e) {
                // The node is stopping.
              }
            });
  }

  private boolean isReady() {
    return warmth == Warmth.READY;
  }

  @Override
  public List<String> problems() {
    return isReady() ? List.of() : List.of(STARTING);
  }

  /**
   * Turns away the clients that a node cannot bear before it is warm. If no other gateway is ready
   * either, a warming node lets all in, and then stays open.
   */
  @Override
  public void admit() {
    if (isWarm || isReady()) {
      return;
    }
    if (!open && (warmth == Warmth.COLD || anotherGatewayIsReady())) {
      if (hasOpenedIndexes && whileWarming.tryAcquire()) {
        return;
      }
      throw new UnavailableException(STARTING);
    }
    open = true;
    requests.incrementAndGet();
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    Thread running = thread;
    if (running != null) {
      running.interrupt();
      running.join();
    }
    Thread rehearsing = rehearsal;
    if (rehearsing != null) {
      var _ = rehearsing.join(CLEARING_UP);
    }
  }

  private void run(Plan plan, Consumer<Warmth> enter) throws InterruptedException {
    boolean whole;
    try {
      removeLeftovers(plan);
      whole =
          plan.longest().isPositive()
              ? warmUp(plan, enter)
              : new Connecting(largest().backend()).awaitAll();
    } finally {
      enter.accept(Warmth.READY);
    }
    LOG.info(
        "This node takes requests now, {}",
        whole ? "and the cluster answers" : "although a part of the cluster does not answer");
    if (plan.longest().isPositive()) {
      stayWarm();
    }
  }

  /** Says whether the whole cluster answered. */
  private boolean warmUp(Plan plan, Consumer<Warmth> enter) throws InterruptedException {
    Connecting connecting = new Connecting(largest().backend());
    connecting.awaitStaging();
    AtomicBoolean timeIsUp = new AtomicBoolean();
    Supplier<Thread> once =
        Suppliers.memoize(() -> startRehearsal(() -> rehearseAtTheStart(plan, timeIsUp::get)));
    try {
      if (!plan.hasCache()) {
        // It needs half a minute, so it cannot wait for the indexes, though it delays them.
        var _ = once.get();
      }
      boolean whole = connecting.awaitAll();
      enter.accept(Warmth.WARMING);
      awaitCopies(copies -> copies.opening() == 0);
      hasOpenedIndexes = true;
      if (!plan.hasCache() || !hasRealTraffic()) {
        Thread rehearsing = once.get();
        Duration uptime = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
        var _ = rehearsing.join(plan.leftAfter(uptime));
        timeIsUp.set(true);
        // On a busy machine a rehearsal may be slow to end, and the node does not wait for that.
        var _ = rehearsing.join(CLEARING_UP);
      }
      isWarm = true;
      // A ready node gets its leaderships back, and a rolling restart goes on to the next.
      awaitCopies(copies -> copies.behind().isEmpty());
      for (Served each : collections.get()) {
        awaitReliefOfPeers(each);
      }
      return whole;
    } finally {
      timeIsUp.set(true);
    }
  }

  private boolean hasRealTraffic() {
    return requests.get() > REQUESTS_OF_REAL_TRAFFIC;
  }

  /** Shards that are placed here meanwhile do not count, so it ends while the planner is busy. */
  private void awaitReliefOfPeers(Served collection) throws InterruptedException {
    Set<Integer> shards = new HashSet<>(collection.shardsThatLeanOnPeers());
    if (!shards.isEmpty()) {
      LOG.info("This node is ready once its copies of shards {} have caught up", shards);
    }
    while (!shards.isEmpty()
        && collections.get().stream()
            .anyMatch(each -> each.backend().equals(collection.backend()))) {
      Thread.sleep(LOOK_PERIOD);
      shards.retainAll(collection.shardsThatLeanOnPeers());
    }
  }

  private void awaitCopies(Predicate<Loading> done) throws InterruptedException {
    long deadline = System.nanoTime() + WAIT_FOR_COPIES.toNanos();
    while (!collections.get().stream().allMatch(each -> done.test(each.loading().get()))
        && System.nanoTime() - deadline < 0) {
      Thread.sleep(LOOK_PERIOD);
    }
  }

  /** Call it before the start. Real searches warm a node better, and need its cores. */
  public void practiseUnless(BooleanSupplier hasRealSearches) {
    isSearched = hasRealSearches;
  }

  /** Whether a closed load may open, as far as this node is concerned. Any thread may call. */
  public boolean mayOpen(CollectionId collection) {
    return !withTheCluster.holdsOpening(collection);
  }

  private void stayWarm() throws InterruptedException {
    ExecutorService beside =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("freshet-practice").daemon().factory());
    try {
      var _ =
          beside.submit(() -> {
            new LoadPractice(this::largest, isSearched).run();
            return true;
          });
      var _ =
          beside.submit(() -> {
            withTheCluster.run();
            return true;
          });
      WordTableKeeper.keepAll(collections);
    } finally {
      beside.shutdownNow();
    }
  }

  private static void removeLeftovers(Plan plan) {
    try {
      Understudy.remove(plan.folder());
    } catch (IOException e) {
      LOG.warn("The files of an earlier rehearsal were not removed: {}", e.toString());
    }
  }

  private void rehearseAtTheStart(Plan plan, BooleanSupplier timeIsUp) {
    long mostCpuNanos = isLarge() ? Long.MAX_VALUE : cpuNanos() + CPU_IN_A_SMALL_CLUSTER.toNanos();
    tryToRehearse(
        plan, () -> timeIsUp.getAsBoolean() || cpuNanos() > mostCpuNanos || hasRealTraffic());
  }

  private Thread startRehearsal(Runnable work) {
    Thread started = Thread.ofPlatform().name("freshet-rehearsal").daemon().start(work);
    rehearsal = started;
    return started;
  }

  /** A rehearsal that fails costs only speed. */
  private void tryToRehearse(Plan plan, BooleanSupplier mustEnd) {
    LOG.info("This node begins to rehearse");
    long started = System.nanoTime();
    try {
      if (backend.environment().disk().freeBytes() < LEAST_FREE_BYTES) {
        throw new IOException("the disk has too little room");
      }
      Served largest = largest();
      Rehearsal.Tally tally =
          new Rehearsal(sample(), largest.backend(), largest.loading())
              .run(plan.folder(), plan.credentials(), () -> closed || mustEnd.getAsBoolean());

      LOG.info(
          "This node has rehearsed for {} s: {} writes, {} searches, {} other requests, and {} searches of its own shards",
          Duration.ofNanos(System.nanoTime() - started).toSeconds(),
          tally.writes(),
          tally.searches(),
          tally.reads(),
          tally.realSearches());
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn("This node could not rehearse, so it will be slow at first: {}", e.toString());
    }
  }

  /** A cluster that cannot say is taken to be large. */
  private boolean isLarge() {
    return items().orElse(Long.MAX_VALUE) >= ITEMS_OF_A_LARGE_CLUSTER;
  }

  /** About how many the cluster holds, going by one shard. */
  private Optional<Long> items() {
    Backend backend = largest().backend();
    ClusterMap map = backend.view().map();
    return map == null || map.shards().isEmpty()
        ? Optional.empty()
        : backend
            .attempt(backend.staging().status(anyShard(map)))
            .join()
            .map(shard -> shard.items() * map.shards().size());
  }

  static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  /** A node rehearses even if its cluster cannot give it rows or a configuration. */
  private Sample sample() {
    Backend backend = largest().backend();
    ClusterMap map = backend.view().map();
    if (map == null || map.configuration() == null || map.shards().isEmpty()) {
      return Sample.usual();
    }
    return Sample.of(backend, anyShard(map));
  }

  /** Nodes that start together ask different ones. */
  private int anyShard(ClusterMap map) {
    return Math.floorMod(backend.environment().self().address().hashCode(), map.shards().size());
  }

  private boolean anotherGatewayIsReady() {
    return backend.map().nodes().values().stream()
        .anyMatch(node ->
            node.isReady()
                && node.roles().contains(Role.GATEWAY)
                && !node.id().equals(backend.environment().self()));
  }
}
