package io.freshet.server.warm;

import io.freshet.model.Fence;
import io.freshet.server.routes.Backend;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the table of word statistics current while nobody searches, so that the first searches
 * after a load do not wait for a count. Only the control leader's keeper acts.
 */
final class WordTableKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(WordTableKeeper.class);
  private static final Duration PERIOD = Duration.ofMillis(250);

  /**
   * A cut that grows by more than this part of itself in a period would outrun the table at once.
   */
  private static final int AGE_PER_GROWTH = 64;

  /** A count takes seconds from this age on, and a load would outrun one after another. */
  private static final long AGE_OF_DEAR_COUNTS = 2_000_000;

  private static final int AGE_PER_GROWTH_OF_A_LOAD = 4096;
  private static final int CALM_PERIODS_AFTER_A_LOAD = 8;

  private final Backend backend;
  private int calmPeriods;
  private long lastAge;

  WordTableKeeper(Backend backend) {
    this.backend = backend;
  }

  /** Runs until it is interrupted. */
  void run() throws InterruptedException {
    while (true) {
      try {
        look();
      } catch (ExecutionException e) {
        LOG.debug("The table of words was not renewed", e);
      }
      Thread.sleep(PERIOD);
    }
  }

  private void look() throws ExecutionException, InterruptedException {
    if (!backend.environment().self().equals(backend.admin().status().leader())) {
      return;
    }
    Fence cut = backend.queries().await(Fence.NONE, Duration.ofSeconds(1)).get();
    long age = cut.sequences().values().stream().mapToLong(Long::longValue).sum();
    boolean wouldLast = (age - lastAge) * AGE_PER_GROWTH < age;
    calmPeriods =
        (age - lastAge) * AGE_PER_GROWTH_OF_A_LOAD < age
            ? Math.min(calmPeriods + 1, CALM_PERIODS_AFTER_A_LOAD)
            : 0;
    lastAge = age;
    if (wouldLast && (age < AGE_OF_DEAR_COUNTS || calmPeriods == CALM_PERIODS_AFTER_A_LOAD)) {
      backend.queries().prepareWordTable().get();
    }
  }
}
