package io.freshet.consensus;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Loop;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftStateSummaryPublishTask;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The library's executor and clock for one replica.
 *
 * <p>A task runs at once, or right after the one that is running, so a message costs no turn of the
 * loop. The clock counts ticks, each as one of the library's seconds. It therefore stands still
 * while this node is paused or starved, and the node does not blame its peers for that.
 */
final class RaftScheduler implements RaftNodeExecutor {
  static final long TICK_MILLIS = 1000;
  static final int TIMEOUT_TICKS = 5;

  private static final int MAX_ELECTION_DOUBLINGS = 4;

  private final Loop loop;
  private final Runnable afterTasks;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean running;
  private boolean stopped;
  private long millis = TIMEOUT_TICKS * TICK_MILLIS;
  private @Nullable Runnable heartbeat;
  private Loop.@Nullable Timer election;
  private int failedElections;

  RaftScheduler(Loop loop, Runnable afterTasks) {
    this.loop = loop;
    this.afterTasks = afterTasks;
  }

  @Override
  public void execute(Runnable task) {
    if (stopped) {
      return;
    }
    tasks.add(task);
    if (running) {
      return;
    }
    running = true;
    try {
      for (Runnable next = tasks.poll(); next != null && !stopped; next = tasks.poll()) {
        next.run();
      }
      if (!stopped) {
        afterTasks.run();
      }
    } catch (RuntimeException | Error e) {
      // The library would swallow it.
      loop.fail(e);
    } finally {
      running = false;
    }
  }

  @Override
  public void submit(Runnable task) {
    // That task takes the log to be durable once it has run. RaftStorage says when it really is.
    if (!(task instanceof FlushTask)) {
      execute(task);
    }
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    switch (task) {
      case HeartbeatTask _ -> heartbeat = task;
      // Nobody reads the reports, and pings tell better than a timer when to send again.
      case RaftStateSummaryPublishTask _, LeaderBackoffResetTask _ -> {}
      case PreVoteTimeoutTask _ -> scheduleElection(task, 75);
      // It grows, so that an election ends even where an fsync takes a second.
      case LeaderElectionTimeoutTask _ ->
          scheduleElection(task, 150L << Math.min(failedElections++, MAX_ELECTION_DOUBLINGS));
      default ->
          loop.schedule(
              Limits.TICK.multipliedBy(unit.toMillis(delay)).dividedBy(TICK_MILLIS),
              () -> execute(task));
    }
  }

  private void scheduleElection(Runnable task, long leastMillis) {
    if (election != null) {
      election.cancel();
    }
    Duration delay = Duration.ofMillis(loop.random().nextLong(leastMillis, 2 * leastMillis));
    election = loop.schedule(delay, () -> execute(task));
  }

  void leaderFound() {
    failedElections = 0;
  }

  void advance(int ticks) {
    millis += ticks * TICK_MILLIS;
  }

  /** Has a leader send heartbeats, and a follower act on a silent leader. */
  void heartbeat() {
    execute(requireNonNull(heartbeat));
  }

  long millis() {
    return millis;
  }

  Clock clock() {
    InstantSource source = () -> Instant.ofEpochMilli(millis);
    return source.withZone(ZoneOffset.UTC);
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }
}
