package io.freshet.runtime.system;

import io.freshet.runtime.Loop;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loop on a Netty thread. Once it is closed or has failed, it drops every task. */
final class NettyLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);

  /** How long queued tasks may run before sockets and timers get a turn. Netty's own is 1 s. */
  private static final long TASK_QUANTUM_MILLIS = 2;

  private static final long CLOSE_SECONDS = 10;

  private final EventLoop eventLoop =
      new SingleThreadIoEventLoop(
          null,
          new DefaultThreadFactory("freshet-loop"),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MILLIS);
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final long beganAtNanos = System.nanoTime();
  private final Consumer<Throwable> onFailure;

  NettyLoop(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  EventLoop eventLoop() {
    return eventLoop;
  }

  /** Runs something on the loop, and waits for it. */
  <T> T compute(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, eventLoop).join();
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> run(task));
    } catch (RejectedExecutionException closed) {
      LOG.trace("dropped a task, because the loop is closed");
    }
  }

  @Override
  public boolean isCurrent() {
    return eventLoop.inEventLoop();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return timer(eventLoop.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  @Override
  public Timer repeat(Duration period, Runnable task) {
    return new Repetition(period.toNanos(), task).scheduleNext();
  }

  /**
   * Runs at multiples of its period since the loop began, so that timers share their wake-ups,
   * which are most of what an idle node costs. After a stall it does not catch up.
   */
  private final class Repetition implements Timer {
    private final long periodNanos;
    private final Runnable task;
    private @Nullable Timer next;

    Repetition(long periodNanos, Runnable task) {
      this.periodNanos = periodNanos;
      this.task = task;
    }

    Repetition scheduleNext() {
      long delay = periodNanos - (nanoTime() - beganAtNanos) % periodNanos;
      next =
          schedule(
              Duration.ofNanos(delay < periodNanos / 2 ? delay + periodNanos : delay), this::fire);
      return this;
    }

    private void fire() {
      task.run();
      if (next != null) {
        scheduleNext();
      }
    }

    @Override
    public void cancel() {
      if (next != null) {
        next.cancel();
        next = null;
      }
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void fail(Throwable cause) {
    if (stopped.compareAndSet(false, true)) {
      LOG.error("this node stops, because it can no longer trust its own state", cause);
      shutDown()
          .addListener(_ ->
              Thread.ofPlatform()
                  .name("freshet-failure")
                  .daemon(false)
                  .start(() -> onFailure.accept(cause)));
    }
  }

  @Override
  public void close() {
    stopped.set(true);
    if (!shutDown().awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS)) {
      LOG.warn("the loop did not stop within {} s", CLOSE_SECONDS);
    }
  }

  private Future<?> shutDown() {
    return eventLoop.shutdownGracefully(0, CLOSE_SECONDS, TimeUnit.SECONDS);
  }

  private void run(Runnable task) {
    if (!stopped.get()) {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        fail(failure);
      }
    }
  }

  private static Timer timer(Future<?> scheduled) {
    return () -> scheduled.cancel(false);
  }
}
