package io.freshet.simulation;

import static com.google.common.base.Verify.verify;

import io.freshet.runtime.Loop;
import io.freshet.simulation.Scheduler.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** One run of a node's process. Every task of that run, its workers' too, passes through here. */
final class SimulatedLoop implements Loop {
  private final World world;
  private final Scheduler scheduler;
  private final SimulatedNode node;
  private final RandomGenerator random;
  private final Processor processor;
  private long nanoOffset;
  private final List<Event> held = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;

  SimulatedLoop(World world, SimulatedNode node, RandomGenerator random, Costs costs) {
    this.world = world;
    this.processor = new Processor(world.scheduler(), costs);
    this.scheduler = world.scheduler();
    this.node = node;
    this.random = random;
    // Each run has its own origin, so that comparing readings across runs or nodes shows.
    this.nanoOffset = random.nextLong(Duration.ofHours(1).toNanos(), Duration.ofDays(9).toNanos());
  }

  @Override
  public void execute(Runnable task) {
    runAt(now(), this, task);
  }

  @Override
  public boolean isCurrent() {
    Executor running = world.running();
    return running == null || running.equals(this);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Executor running = world.running();
    verify(running == null || running instanceof Loop, "a worker may not set a timer");
    return runAt(now() + Math.max(0, delay.toNanos()), this, task);
  }

  @Override
  public Timer repeat(Duration period, Runnable task) {
    final class Repetition implements Timer, Runnable {
      private Timer next = schedule(period, this);

      @Override
      public void run() {
        next = schedule(period, this);
        task.run();
      }

      @Override
      public void cancel() {
        next.cancel();
      }
    }
    return new Repetition();
  }

  @Override
  public long nanoTime() {
    return nanoOffset + processor.reading();
  }

  @Override
  public long wallMillis() {
    return node.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void fail(Throwable cause) {
    // A task that lost power in the middle runs on, and whatever it throws then means nothing.
    if (alive) {
      node.kill();
      world.failed(node, cause);
    }
  }

  long now() {
    return processor.now();
  }

  Processor processor() {
    return processor;
  }

  /** Runs a task as the given thread of this process, unless the process is gone by then. */
  Timer runAt(long time, Executor thread, Runnable task) {
    return scheduler.at(
        time,
        event -> {
          if (thread instanceof Loop) {
            processor.loop.whenFree(() -> runOrHold(event, thread, task));
          } else if (thread instanceof SimulatedWorkers.Queries) {
            processor.queries.whenFree(() -> runOrHold(event, thread, task));
          } else {
            runOrHold(event, thread, task);
          }
        });
  }

  private void runOrHold(Event event, Executor thread, Runnable task) {
    if (alive && paused) {
      held.add(event);
    } else if (alive && !event.isCancelled()) {
      run(thread, task);
    }
  }

  private void run(Executor thread, Runnable task) {
    world.enter(node, thread);
    if (thread instanceof Loop) {
      processor.beginsALoopTask();
    }
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      fail(failure);
    } finally {
      world.leave();
    }
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  void stop() {
    alive = false;
    held.clear();
  }

  void pause() {
    paused = true;
  }

  void leaveUncounted(Duration time) {
    nanoOffset -= time.toNanos();
  }

  void resume() {
    paused = false;
    held.forEach(scheduler::putBack);
    held.clear();
  }
}
