package io.freshet.runtime;

import java.util.concurrent.ThreadFactory;

/**
 * Threads for upkeep that nobody waits for. It comes in bursts that would take a whole core from
 * live changes, so on Linux these threads, and any that they start, get what the others leave.
 */
public final class BackgroundThreads {
  private BackgroundThreads() {}

  public static ThreadFactory named(String name) {
    ThreadFactory plain = Thread.ofPlatform().name(name).daemon().factory();
    return task ->
        plain.newThread(() -> {
          var _ = ThreadPriority.UPKEEP.take();
          task.run();
        });
  }
}
