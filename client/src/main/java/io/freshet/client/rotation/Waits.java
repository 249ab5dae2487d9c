package io.freshet.client.rotation;

import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/**
 * The JDK hands over an HTTP answer on the common pool. A caller may be one of that pool's workers,
 * as in a parallel stream, so the pool must know of each wait for an answer and make up for it.
 */
public final class Waits {
  /** A call that blocks. */
  public interface Wait<T> {
    @Nullable T run() throws InterruptedException;
  }

  private Waits() {}

  public static <T> @Nullable T managed(Wait<T> wait) throws InterruptedException {
    var blocker =
        new ForkJoinPool.ManagedBlocker() {
          @Nullable T result;

          @Override
          public boolean block() throws InterruptedException {
            result = wait.run();
            return true;
          }

          @Override
          public boolean isReleasable() {
            return false;
          }
        };
    ForkJoinPool.managedBlock(blocker);
    return blocker.result;
  }
}
