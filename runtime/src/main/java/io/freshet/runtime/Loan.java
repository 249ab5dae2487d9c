package io.freshet.runtime;

import static com.google.common.base.Verify.verify;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Lends some of the loop's state to a worker, for one piece of work at a time. One thread has the
 * state at any moment: the state's own tasks wait for its return, and whoever else needs it on the
 * loop calls {@link #recall} first. Use it on the loop, unless a method says otherwise.
 */
public final class Loan {
  private record Out(Fork work, Consumer<RuntimeException> failed, Runnable returned) {}

  private final Loop loop;
  private final Executor worker;
  private final Queue<Runnable> putOff = new ArrayDeque<>();
  private volatile @Nullable Out out;
  private volatile @Nullable Thread borrower;

  public Loan(Loop loop, Executor worker) {
    this.loop = loop;
    this.worker = worker;
  }

  /** The loop for the state's own tasks and timers. They run in order, and never while it is out. */
  public Loop ownLoop() {
    return new OwnLoop();
  }

  /**
   * @param failed hears on the loop that the work threw, before anything else can see the state
   * @param returned runs otherwise, on the loop. If it lends again, the own tasks wait on
   */
  public void lend(Runnable work, Consumer<RuntimeException> failed, Runnable returned) {
    verify(out == null, "the state is lent already");
    Out lent = new Out(new Fork(() -> borrow(work)), failed, returned);
    out = lent;
    worker.execute(() -> {
      lent.work().run();
      loop.execute(() -> {
        if (lent.equals(out)) {
          end();
        }
      });
    });
  }

  /** Whether the caller is inside the lent work. Any thread may ask. */
  public boolean isBorrower() {
    return Thread.currentThread().equals(borrower);
  }

  /**
   * Lets the loop use the state for the rest of its task, by waiting for the work. Any thread may
   * call, and it does nothing for the others.
   *
   * @throws RuntimeException what the work threw, since the state is then unfit for use
   */
  public void recall() {
    Out lent = out;
    if (lent != null && !isBorrower() && loop.isCurrent()) {
      RuntimeException failure = lent.work().join();
      if (failure != null) {
        end();
        throw failure;
      }
    }
  }

  /** Waits for the work, if there is any, and tells its lender now. */
  public void end() {
    Out lent = out;
    if (lent == null) {
      return;
    }
    RuntimeException failure = lent.work().join();
    out = null;
    if (failure == null) {
      lent.returned().run();
    } else {
      lent.failed().accept(failure);
    }
    runPutOff();
  }

  private void borrow(Runnable work) {
    borrower = Thread.currentThread();
    try {
      work.run();
    } finally {
      borrower = null;
    }
  }

  private void whenBack(Runnable task) {
    putOff.add(task);
    runPutOff();
  }

  private void runPutOff() {
    while (out == null && !putOff.isEmpty()) {
      putOff.remove().run();
    }
  }

  private final class OwnLoop implements Loop {
    @Override
    public void execute(Runnable task) {
      loop.execute(() -> whenBack(task));
    }

    @Override
    public boolean isCurrent() {
      return loop.isCurrent() && out == null;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      OwnTimer timer = new OwnTimer(task);
      return timer.cancelledWith(loop.schedule(delay, () -> whenBack(timer)));
    }

    @Override
    public Timer repeat(Duration period, Runnable task) {
      OwnTimer timer = new OwnTimer(task);
      return timer.cancelledWith(loop.repeat(period, () -> whenBack(timer)));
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
      verify(!isBorrower(), "lent work must leave the loop's random numbers alone");
      return loop.random();
    }

    @Override
    public void fail(Throwable cause) {
      loop.fail(cause);
    }
  }

  /** It can still be cancelled while it is put off. */
  private final class OwnTimer implements Runnable {
    private final Runnable task;
    private boolean cancelled;

    OwnTimer(Runnable task) {
      verify(!isBorrower(), "lent work must set no timer");
      this.task = task;
    }

    Loop.Timer cancelledWith(Loop.Timer due) {
      return () -> {
        cancelled = true;
        due.cancel();
      };
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }
  }
}
