package io.freshet.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.ThreadFactory;

/**
 * Who gets a core when several threads want one. It is the niceness of Linux, since Java's own
 * priorities do nothing there unless the process is root's. A thread starts with the priority of
 * the one that made it, and can only lower it.
 */
public enum ThreadPriority {
  /** The steps that every write waits for. The loop and the HTTP threads have it too. */
  PROMPT(0),

  /** Indexing and searching, which another copy can do, and upkeep that frees memory. */
  WORK(4),

  /** Gets about a fourteenth of what {@link #WORK} does, so it may all but stop on a busy node. */
  SPARE(16);

  private final int niceness;

  ThreadPriority(int niceness) {
    this.niceness = niceness;
  }

  public ThreadFactory threads(String name) {
    ThreadFactory plain = Thread.ofPlatform().name(name).daemon().factory();
    return task ->
        plain.newThread(() -> {
          if (niceness > 0 && System.getProperty("os.name").equals("Linux")) {
            lowerThisThread();
          }
          task.run();
        });
  }

  /**
   * On Linux, {@code setpriority(PRIO_PROCESS, 0, n)} is for the calling thread alone. A refusal
   * costs only speed.
   */
  private void lowerThisThread() {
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
          .invoke(0, 0, niceness);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setpriority", e);
    }
  }
}
