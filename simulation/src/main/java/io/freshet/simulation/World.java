package io.freshet.simulation;

import io.freshet.runtime.Defence;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Nodes, the network between them, and time.
 *
 * {@snippet :
 * World world = new World(seed);
 * Service service = new Service(world.node("a").environment());
 * world.await(service.write("x"));
 * world.node("a").crash();
 * service = new Service(world.node("a").restart());
 * }
 *
 * <p>Between runs, a test counts as being on every node's loop. A task that throws, or a call of
 * {@link Loop#fail}, ends the run with an {@link AssertionError}.
 */
public final class World {
  private static final Duration DEFAULT_WAIT = Duration.ofMinutes(2);

  private final long seed;
  private final Set<Defence> defences;
  private final SplittableRandom random;
  private final Scheduler scheduler = new Scheduler();
  private final Network network;
  private final Map<NodeId, SimulatedNode> nodes = new LinkedHashMap<>();
  private final List<Runnable> checks = new ArrayList<>();
  private BiConsumer<SimulatedNode, Throwable> onFailure = this::abort;
  private @Nullable AssertionError aborted;
  private @Nullable Executor running;
  private @Nullable SimulatedNode runningNode;
  private boolean labelsLogs;

  public World(long seed) {
    this(seed, EnumSet.allOf(Defence.class));
  }

  /** A world whose nodes have only these defences. */
  public World(long seed, Set<Defence> defences) {
    this.seed = seed;
    this.defences = defences;
    this.random = new SplittableRandom(seed);
    this.network = new Network(scheduler, random.split());
  }

  /** The node whose address is this name. The first call makes and starts it. */
  public SimulatedNode node(String name) {
    return node(new NodeId(name));
  }

  public SimulatedNode node(NodeId id) {
    SimulatedNode node = nodes.get(id);
    if (node == null) {
      node = new SimulatedNode(this, id, random.split());
      nodes.put(id, node);
      node.restart();
    }
    return node;
  }

  public Network network() {
    return network;
  }

  /** For the test's own choices. */
  public RandomGenerator random() {
    return random;
  }

  /** The time since the world began. */
  public Duration now() {
    return Duration.ofNanos(scheduler.now());
  }

  /** How many events have run. */
  public long steps() {
    return scheduler.steps();
  }

  /** Runs a task later, outside any node, so that no fault touches it. */
  public Loop.Timer schedule(Duration delay, Runnable task) {
    return scheduler.at(
        scheduler.now() + delay.toNanos(),
        _ -> {
          label("world");
          task.run();
        });
  }

  /** Runs a check after every event from now on. */
  public void afterEachStep(Runnable check) {
    checks.add(check);
  }

  /** Hears of each node that stops itself, in place of ending the run. The node is down by then. */
  public void onNodeFailure(BiConsumer<SimulatedNode, Throwable> handler) {
    onFailure = handler;
  }

  /**
   * Makes the running thread busy for a while, so that its next task starts that much later. A cold
   * process takes longer.
   */
  public void spend(Duration work) {
    if (runningNode != null) {
      long nanos = runningNode.loop().processor().spend(work.toNanos());
      if (running instanceof SimulatedWorkers.Serial worker) {
        worker.spend(nanos);
      }
    }
  }

  /** Names the calling thread after the time and the running node, so that logs show both. */
  public void labelLogs() {
    labelsLogs = true;
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until the condition holds, which it must within two simulated minutes. */
  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_WAIT);
  }

  public void runUntil(BooleanSupplier condition, Duration limit) {
    if (!tryRunUntil(condition, limit)) {
      throw new AssertionError("still waiting after " + limit + ", with seed " + seed);
    }
  }

  /** Runs until the condition holds or the limit has passed, and says whether it holds. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration limit) {
    long deadline = scheduler.now() + limit.toNanos();
    throwIfAborted();
    while (!condition.getAsBoolean()) {
      if (!scheduler.step(deadline)) {
        return condition.getAsBoolean();
      }
      throwIfAborted();
      checks.forEach(Runnable::run);
    }
    return true;
  }

  /** Runs until the future is done, and gives its result or throws its failure, unwrapped. */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    try {
      return future.join();
    } catch (CompletionException wrapped) {
      throw Futures.cause(wrapped) instanceof RuntimeException cause ? cause : wrapped;
    }
  }

  Scheduler scheduler() {
    return scheduler;
  }

  Set<Defence> defences() {
    return defences;
  }

  /** The loop or worker whose task is running, or null if it is the test's own code. */
  @Nullable Executor running() {
    return running;
  }

  void enter(SimulatedNode node, Executor thread) {
    running = thread;
    runningNode = node;
    label(node);
  }

  private void label(Object actor) {
    if (labelsLogs) {
      Thread.currentThread().setName("%.4f %s".formatted(scheduler.now() / 1e9, actor));
    }
  }

  void leave() {
    running = null;
    runningNode = null;
  }

  void failed(SimulatedNode node, Throwable cause) {
    onFailure.accept(node, cause);
  }

  // Remembered, not thrown, because a future around the caller would swallow it.
  private void abort(SimulatedNode node, Throwable cause) {
    if (aborted == null) {
      aborted =
          new AssertionError(node + " failed at " + now() + ", seed " + seed + ": " + cause, cause);
    }
  }

  private void throwIfAborted() {
    if (aborted != null) {
      throw aborted;
    }
  }
}
