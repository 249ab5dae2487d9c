package io.freshet.sources.support;

import java.time.Duration;
import java.time.Instant;

/**
 * Time and threads, for the code that all connectors share. A simulator can pass its own, which
 * lets the world run while a thread sleeps.
 */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long nanoTime() {
          return System.nanoTime();
        }

        @Override
        public Instant now() {
          return Instant.now();
        }

        @Override
        public void sleep(Duration time) throws InterruptedException {
          Thread.sleep(time);
        }

        @Override
        public void sleepAbout(Duration time) throws InterruptedException {
          sleep(Duration.ofNanos(Backoff.jitter(time.toNanos())));
        }

        @Override
        public Running fork(Runnable work) {
          return Thread.startVirtualThread(work)::interrupt;
        }
      };

  /** It never goes back, and agrees with the node's loop. */
  long nanoTime();

  /** The time of day, which may jump either way. */
  Instant now();

  default long wallMillis() {
    return now().toEpochMilli();
  }

  void sleep(Duration time) throws InterruptedException;

  /** For half of the time to all of it, so that those who failed together do not retry so. */
  void sleepAbout(Duration time) throws InterruptedException;

  /** Runs work beside the caller, or before returning. Closing the result interrupts it. */
  Running fork(Runnable work);
}
