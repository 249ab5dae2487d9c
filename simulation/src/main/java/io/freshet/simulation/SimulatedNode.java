package io.freshet.simulation;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.level.Level;
import io.freshet.runtime.level.Release;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.runtime.rpc.TransportRpc;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One machine: a disk and a clock that last, and a process that comes and goes. */
public final class SimulatedNode {
  private static final Instant START_OF_TIME = Instant.parse("2030-01-01T00:00:00Z");

  private record Run(SimulatedLoop loop, SimulatedWorkers workers, Environment environment) {}

  private final World world;
  private final NodeId id;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private long wallOffsetMillis = START_OF_TIME.toEpochMilli();
  private long heapBytes = 256 << 20;
  private Costs costs = Costs.FREE;
  private double shareTaken;
  private Release release = Release.THIS;
  private int firstLevel = Release.THIS.newestLevel();
  private @Nullable Run latest;

  SimulatedNode(World world, NodeId id, SplittableRandom random) {
    this.world = world;
    this.id = id;
    this.random = random;
    this.disk = new SimulatedDisk(random.split(), this::crash);
  }

  public NodeId id() {
    return id;
  }

  /** What the present process was given, or the last one if the node is down. */
  public Environment environment() {
    return requireNonNull(latest).environment();
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** Whether its process exists, paused or not. */
  public boolean isUp() {
    return latest != null && latest.loop().isAlive();
  }

  public boolean isPaused() {
    return isUp() && loop().isPaused();
  }

  /** Cuts the power: unsynced writes are lost or torn, and peers hear nothing until it is back. */
  public void crash() {
    loop().stop();
    disk.losePower();
    world.network().detach(id);
  }

  /** Kills the process: files keep what was appended, and peers see their connections close. */
  public void kill() {
    if (isUp()) {
      loop().stop();
      disk.loseProcess();
      world.network().refuseConnections(id);
    }
  }

  /** Starts a new process on the same disk. A node that is up crashes first. */
  public Environment restart() {
    if (isUp()) {
      crash();
    }
    SimulatedLoop loop = new SimulatedLoop(world, this, random.split(), costs);
    loop.processor().setShareTaken(shareTaken);
    SimulatedWorkers workers = new SimulatedWorkers(loop, disk, random.split());
    MeterRegistry meters = new SimpleMeterRegistry();
    Environment environment =
        new Environment(
            loop,
            workers,
            TransportRpc.over(world.network().attach(id, loop), loop, meters),
            disk.mount(),
            new MemoryBudget(heapBytes, loop::nanoTime),
            meters,
            world.defences(),
            new Level(release, firstLevel, _ -> {}, loop));
    latest = new Run(loop, workers, environment);
    return environment;
  }

  /** Sets the heap of its later processes. A tiny one makes caches and logs reach their bounds. */
  public void setHeapBytes(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /**
   * Sets the release of its later processes. They learn their level only from the cluster's map.
   * Until this is called, each starts at the newest level.
   */
  public void setRelease(Release release) {
    this.release = release;
    this.firstLevel = release.oldestLevel();
  }

  /** Sets what work costs this process and later ones. */
  public void setCosts(Costs costs) {
    this.costs = costs;
    loop().processor().setCosts(costs);
  }

  /**
   * Lowers the speed that its later processes report, so that the cluster need not watch it for
   * half a minute to mark it as slow. It stalls nothing.
   */
  public void setShareTakenByItsHost(double share) {
    shareTaken = share;
  }

  /** Within two seconds the present process finds its cores nearly all busy. It stalls nothing. */
  public void runShortOfCpu() {
    loop().processor().setShareOfOthers(0.9);
  }

  /** The present process's threads for clients' requests. */
  public Executor requests() {
    return requireNonNull(latest).workers().requests();
  }

  /** Freezes the process. Its clocks go on, and messages for it pile up. */
  public void pause() {
    loop().pause();
  }

  public void resume() {
    loop().resume();
  }

  /** Runs the world while this machine sleeps. Only its wall clock counts that time. */
  public void suspendFor(Duration time) {
    pause();
    world.runFor(time);
    loop().leaveUncounted(time);
    resume();
  }

  /** Moves the time of day, forward or back. */
  public void jumpClock(Duration by) {
    wallOffsetMillis += by.toMillis();
  }

  long wallMillis() {
    return wallOffsetMillis + world.now().toMillis();
  }

  SimulatedLoop loop() {
    return requireNonNull(latest).loop();
  }

  @Override
  public String toString() {
    return id.toString();
  }
}
