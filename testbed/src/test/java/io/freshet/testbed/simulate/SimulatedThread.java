package io.freshet.testbed.simulate;

import io.freshet.runtime.Loop;
import io.freshet.sources.support.Clock;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import io.freshet.staging.LetterStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Runs code that blocks as tasks of a simulated node's loop. The world stands still while the
 * thread runs, and the thread while the world runs, so a seed decides everything.
 */
final class SimulatedThread implements Clock, AutoCloseable {
  private static final class Closed extends Error {
    private static final long serialVersionUID = 1;
  }

  private final Loop loop;
  private final Semaphore threadsTurn = new Semaphore(0);
  private final Semaphore worldsTurn = new Semaphore(0);
  private boolean isClosed;
  private boolean hasEnded;

  SimulatedThread(Loop loop) {
    this.loop = loop;
  }

  /** Whatever the work throws ends the run. */
  void start(Task.Work work) {
    Thread.startVirtualThread(() -> {
      threadsTurn.acquireUninterruptibly();
      try {
        requireOpen();
        work.run();
      } catch (Closed _) {
        // It has unwound.
      } catch (Throwable failure) {
        loop.execute(() -> loop.fail(failure));
      } finally {
        hasEnded = true;
        worldsTurn.release();
      }
    });
    loop.execute(this::resume);
  }

  /** The same service, whose futures are complete when this thread gets them. */
  <T> T blocking(Class<T> type, T service) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              requireOpen();
              Object result;
              try {
                result = method.invoke(service, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
              if (result instanceof CompletableFuture<?> future) {
                var _ = future.whenComplete((_, _) -> loop.execute(this::resume));
                suspend();
              }
              return result instanceof LetterStore letters
                  ? blocking(LetterStore.class, letters)
                  : result;
            }));
  }

  private void resume() {
    if (!hasEnded) {
      threadsTurn.release();
      worldsTurn.acquireUninterruptibly();
    }
  }

  private void suspend() {
    worldsTurn.release();
    threadsTurn.acquireUninterruptibly();
    requireOpen();
  }

  private void requireOpen() {
    if (isClosed) {
      throw new Closed();
    }
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public Instant now() {
    return Instant.ofEpochMilli(loop.wallMillis());
  }

  @Override
  public void sleep(Duration time) {
    requireOpen();
    loop.schedule(time, this::resume);
    suspend();
  }

  @Override
  public void sleepAbout(Duration time) {
    sleep(Duration.ofNanos(loop.random().nextLong(time.toNanos() / 2, time.toNanos() + 1)));
  }

  @Override
  public Running fork(Runnable work) {
    work.run();
    return () -> {};
  }

  @Override
  public void close() {
    isClosed = true;
    resume();
  }
}
