package io.freshet.simulation;

import io.freshet.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The two cores of one process. A task runs in one step, on a clock of its own that its costs move
 * on, and its thread's next task waits for that time. The loop always has a core. The query threads
 * count as one that has both, less what all other threads use.
 */
final class Processor {
  static final int CORES = 2;

  private static final int MESSAGES_FOR_A_PACKET = 5;
  private static final int SENT_BYTES_FOR_A_RECEIVED_ONE = 4;
  private static final int USUAL_SPEED = 2500;
  private static final long SAMPLE_NANOS = 1_000_000_000;

  /** Tasks that run one after another. */
  final class Line {
    private final int cores;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private long freeAt;

    private Line(int cores) {
      this.cores = cores;
    }

    void whenFree(Runnable task) {
      if (waiting.isEmpty() && freeAt <= scheduler.now()) {
        run(task);
        return;
      }
      waiting.add(task);
      if (waiting.size() == 1) {
        scheduler.at(freeAt, _ -> runNext());
      }
    }

    private void runNext() {
      if (freeAt <= scheduler.now()) {
        run(waiting.element());
        waiting.remove();
      }
      if (!waiting.isEmpty()) {
        scheduler.at(Math.max(freeAt, scheduler.now()), _ -> runNext());
      }
    }

    private void run(Runnable task) {
      running = this;
      freeAt = scheduler.now();
      peersOfTheTask.clear();
      task.run();
      running = null;
    }
  }

  final Line loop = new Line(1);
  final Line queries = new Line(CORES);

  private final Scheduler scheduler;
  private final Set<NodeId> peers = new HashSet<>();
  private final Set<NodeId> peersOfTheTask = new HashSet<>();
  private Costs costs;
  private @Nullable Line running;
  private long worked;
  private long workedWhenCold;
  private double shareTaken;
  private long sampledAt;
  private long workedWhenSampled;
  private double shareOfOthers;
  private double busyShare;

  Processor(Scheduler scheduler, Costs costs) {
    this.scheduler = scheduler;
    this.costs = costs;
  }

  void setCosts(Costs costs) {
    this.costs = costs;
    workedWhenCold = worked;
  }

  void setShareTaken(double share) {
    shareTaken = share;
  }

  void setShareOfOthers(double share) {
    shareOfOthers = share;
  }

  /** Machines that are all alike report none. */
  int speed() {
    return costs.slowness() == 1 ? 0 : (int) (USUAL_SPEED * (1 - shareTaken) / costs.slowness());
  }

  /** Between the last two calls that were at least a second apart. */
  double busyShare() {
    long passed = scheduler.now() - sampledAt;
    if (passed >= SAMPLE_NANOS) {
      busyShare =
          Math.min(1, shareOfOthers + (double) (worked - workedWhenSampled) / passed / CORES);
      sampledAt = scheduler.now();
      workedWhenSampled = worked;
    }
    return busyShare;
  }

  /** The time for the running task. */
  long now() {
    return running == null ? scheduler.now() : running.freeAt;
  }

  /** What the clock shows. Only a query thread's moves within a task, since it runs many calls. */
  @SuppressWarnings("ReferenceEquality")
  long reading() {
    return running == queries ? Math.max(queries.freeAt, scheduler.now()) : scheduler.now();
  }

  void beginsALoopTask() {
    spend(costs.task().toNanos());
  }

  void sends(NodeId peer, int bytes) {
    handles(peer, bytes / SENT_BYTES_FOR_A_RECEIVED_ONE);
  }

  void receives(NodeId peer, int bytes) {
    handles(peer, bytes);
  }

  private void handles(NodeId peer, int bytes) {
    long handshake = peers.add(peer) ? costs.handshake().toNanos() : 0;
    long packet = costs.packet().toNanos();
    long content = costs.kilobyte().toNanos() * bytes / 1000;
    spend(
        handshake + content + (peersOfTheTask.add(peer) ? packet : packet / MESSAGES_FOR_A_PACKET));
  }

  /** Gives the time that so much warm work takes now. */
  @SuppressWarnings("ReferenceEquality")
  long spend(long warmNanos) {
    double coldness =
        Math.max(
            0, 1 - (double) (worked - workedWhenCold) / (double) (costs.warming().toNanos() + 1));
    long nanos =
        (long)
            ((double) warmNanos * costs.slowness() * (1 + (costs.coldSlowdown() - 1) * coldness));
    worked += nanos;
    if (running != null) {
      running.freeAt += nanos / running.cores;
    }
    if (running != queries && queries.freeAt > scheduler.now()) {
      queries.freeAt += nanos / CORES;
    }
    return nanos;
  }
}
