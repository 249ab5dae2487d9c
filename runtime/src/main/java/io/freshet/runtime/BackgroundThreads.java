package io.freshet.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.ThreadFactory;

/**
 * Threads for upkeep that nobody waits for. It comes in bursts that would take a whole core from
 * live changes, so on Linux these threads, and any that they start, get what the others leave.
 * Java's own priorities do nothing there unless the process is root's.
 */
public final class BackgroundThreads {
  /** About a fourteenth of a normal thread's share, so upkeep never stops altogether. */
  private static final int NICENESS = 12;

  private BackgroundThreads() {}

  public static ThreadFactory named(String name) {
    ThreadFactory plain = Thread.ofPlatform().name(name).daemon().factory();
    return task ->
        plain.newThread(() -> {
          if (System.getProperty("os.name").equals("Linux")) {
            lowerThisThread();
          }
          task.run();
        });
  }

  /**
   * On Linux, {@code setpriority(PRIO_PROCESS, 0, n)} is for the calling thread alone. A refusal
   * costs only speed.
   */
  private static void lowerThisThread() {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT))
          .invoke(0, 0, NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setpriority", e);
    }
  }
}
