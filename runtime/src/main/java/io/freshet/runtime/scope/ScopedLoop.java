package io.freshet.runtime.scope;

import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The node's loop, with timers that can all be ended. */
final class ScopedLoop implements Loop {
  private final Loop loop;
  private final Set<Loop.Timer> repeating = new LinkedHashSet<>();
  private boolean hasEnded;

  ScopedLoop(Loop loop) {
    this.loop = loop;
  }

  void endAfter(Duration delay) {
    loop.schedule(
        delay,
        () -> {
          hasEnded = true;
          repeating.forEach(Loop.Timer::cancel);
          repeating.clear();
        });
  }

  @Override
  public Loop.Timer schedule(Duration delay, Runnable task) {
    return hasEnded ? () -> {} : loop.schedule(delay, task);
  }

  @Override
  public Loop.Timer repeat(Duration period, Runnable task) {
    if (hasEnded) {
      return () -> {};
    }
    Loop.Timer timer = loop.repeat(period, task);
    repeating.add(timer);
    return () -> {
      repeating.remove(timer);
      timer.cancel();
    };
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public boolean isCurrent() {
    return loop.isCurrent();
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public long wallMillis() {
    return loop.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public void fail(Throwable cause) {
    loop.fail(cause);
  }
}
