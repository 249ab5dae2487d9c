package io.freshet.testbed.faults.clients;

import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Starts the clients' requests, each kind at its own pace and without waiting for earlier answers,
 * so a node that hangs does not silence the traffic to the others. A kind draws its requests on one
 * thread, from a random source of its own.
 */
public final class Pacer implements AutoCloseable {
  private static final int OPEN_REQUESTS = 64;

  private final AtomicInteger openWrites = new AtomicInteger();
  private final Tasks tasks = new Tasks();
  private final Recorder recorder;
  private final Random seeds;
  private int slowness = 1;
  private volatile boolean writing = true;
  private volatile boolean reading = true;

  public Pacer(Recorder recorder, long seed) {
    this.recorder = recorder;
    this.seeds = new Random(seed);
    recorder.setGivenUp(false);
  }

  public void read(Duration pace, Function<Random, Runnable> next) {
    every(pace.multipliedBy(slowness), OPEN_REQUESTS, () -> reading, next);
  }

  /** Skips its turn while the last one is under way. */
  void readSingly(Duration pace, Function<Random, Runnable> next) {
    every(pace, 1, () -> reading, next);
  }

  public void write(Duration pace, Function<Random, Runnable> next) {
    every(pace.multipliedBy(slowness), OPEN_REQUESTS, () -> writing, counted(next));
  }

  /** Skips its turn while the last one is under way. */
  void writeSingly(Duration pace, Function<Random, Runnable> next) {
    every(pace, 1, () -> writing, counted(next));
  }

  /** Slows the kinds that are started from now on, but for those that go singly. */
  public void slowDown(int times) {
    slowness = times;
  }

  public void stopWriting() {
    writing = false;
  }

  public boolean hasOpenWrites() {
    return openWrites.get() > 0;
  }

  boolean isReading() {
    return reading;
  }

  @Override
  public void close() {
    writing = false;
    reading = false;
    recorder.setGivenUp(true);
    tasks.close();
  }

  private Function<Random, Runnable> counted(Function<Random, Runnable> next) {
    return random -> {
      openWrites.incrementAndGet();
      Runnable request = next.apply(random);
      return () -> {
        try {
          request.run();
        } finally {
          openWrites.decrementAndGet();
        }
      };
    };
  }

  private void every(
      Duration pace, int open, BooleanSupplier goesOn, Function<Random, Runnable> next) {
    Random random = new Random(seeds.nextLong());
    Semaphore room = new Semaphore(open);
    tasks.start(() -> {
      try (Tasks requests = new Tasks()) {
        for (long due = System.nanoTime(); goesOn.getAsBoolean(); due += pace.toNanos()) {
          if (room.tryAcquire()) {
            Runnable request = next.apply(random);
            requests.start(() -> {
              request.run();
              room.release();
            });
          }
          Tasks.sleepUntil(due);
        }
      }
    });
  }
}
