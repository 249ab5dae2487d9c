package io.freshet.server.warm;

import com.google.common.collect.Lists;
import io.freshet.control.CollectionId;
import io.freshet.model.Fence;
import io.freshet.server.routes.Backend;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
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

  /** A smaller collection is counted in a moment, and there may be dozens of them. */
  private static final long AGE_OF_FREQUENT_LOOKS = 100_000;

  private static final int PERIODS_BETWEEN_RARE_LOOKS = 40;

  private final Backend backend;
  private int calmPeriods;
  private long lastAge;

  WordTableKeeper(Backend backend) {
    this.backend = backend;
  }

  /** Keeps the table of each collection, until it is interrupted. */
  static void keepAll(Supplier<List<Served>> collections) throws InterruptedException {
    Map<CollectionId, WordTableKeeper> keepers = new HashMap<>();
    for (long period = 0; ; period++) {
      List<Backend> all = Lists.transform(collections.get(), Served::backend);
      keepers.keySet().retainAll(Lists.transform(all, Backend::collection));
      for (Backend each : all) {
        keepers
            .computeIfAbsent(each.collection(), _ -> new WordTableKeeper(each))
            .lookIfDue(period);
      }
      Thread.sleep(PERIOD);
    }
  }

  private void lookIfDue(long period) throws InterruptedException {
    try {
      if (backend.collection().isDefault()
          || lastAge >= AGE_OF_FREQUENT_LOOKS
          || period % PERIODS_BETWEEN_RARE_LOOKS == 0) {
        look();
      }
    } catch (ExecutionException e) {
      LOG.debug("The table of words was not renewed", e);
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
