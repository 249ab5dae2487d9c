package io.freshet.runtime;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.stream.Stream;

/**
 * A thread's share of busy cores, on Linux. Java's own priorities do nothing there unless the
 * process is root's.
 */
public enum ThreadPriority {
  /**
   * About nine times a usual thread's share, for the loop and for a connector that starts. Every
   * step of every change passes the loop, so with a usual share among a dozen busy threads it makes
   * commits take seconds (journal/cold-start.md).
   */
  URGENT(-10),

  /**
   * About six times a usual thread's share, for HTTP. Only a request that has been read can be
   * refused, so a starved reader lets a queue grow in the sockets, where gets wait behind a flood.
   */
  EAGER(-8),

  /** About three times a usual thread's share, for searches. */
  BRISK(-5),

  /**
   * About twice a usual thread's share, for the optimising compiler of a cold, full node. With
   * less, the threads above keep it from the very code that they fill the cores with.
   */
  STEADY(-3),

  USUAL(0),

  /** About a sixth of a usual thread's share. */
  MODEST(8),

  /** About a fourteenth of a usual thread's share, so upkeep never stops altogether. */
  UPKEEP(12),

  /**
   * Only the time that no other thread wants. Linux also takes a core that runs such a thread for
   * an idle one. It is not for Java's threads, which every pause of the collector waits for.
   */
  IDLE(0);

  private static final int SCHED_IDLE = 5;
  private static final int SCHED_RESET_ON_FORK = 0x40000000;

  private final int niceness;

  ThreadPriority(int niceness) {
    this.niceness = niceness;
  }

  /**
   * Gives it to the calling thread. Threads that this one starts inherit a low priority, but not a
   * high one.
   *
   * @return false if the system refuses, which costs only speed
   */
  public boolean take() {
    return giveTo(0);
  }

  /**
   * The same for any thread of this process.
   *
   * @param thread Linux's id of it, or 0 for the calling one
   */
  public boolean giveTo(int thread) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment noRealTime = arena.allocate(ValueLayout.JAVA_INT);
      int policy = (this == IDLE ? SCHED_IDLE : 0) | SCHED_RESET_ON_FORK;
      return call("sched_setscheduler", thread, policy, noRealTime)
          && call("setpriority", 0, thread, niceness);
    }
  }

  private static boolean call(String function, Object... arguments) {
    MemoryLayout[] layouts =
        Stream.of(arguments)
            .map(each -> each instanceof MemorySegment ? ValueLayout.ADDRESS : ValueLayout.JAVA_INT)
            .toArray(MemoryLayout[]::new);
    Linker linker = Linker.nativeLinker();
    try {
      return linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow(function),
              FunctionDescriptor.of(ValueLayout.JAVA_INT, layouts))
          .invokeWithArguments(arguments)
          .equals(0);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }
}
