package io.freshet.server.warm;

import io.freshet.model.config.Restoring;
import java.time.Duration;

/**
 * Tells from regular looks at the cut when {@link ClusterPractice} is due. Every gateway sees the
 * same cut, so all begin within a look of each other without a message.
 */
final class PracticeTimes {
  /** A cluster with fewer changes in all has few items, and its searches are cheap even cold. */
  private static final long LEAST_CHANGES = 1_000_000;

  /** A cut that grows by more than this part of itself in a second is that of a load. */
  private static final int CHANGES_PER_GROWTH_OF_A_LOAD = 5000;

  /** It practises again once the cut has grown by this part. */
  private static final int CHANGES_PER_GROWTH_FOR_MORE = 8;

  private long lastChanges = -1;
  private long practisedAtChanges;

  /**
   * @param changes the sum of the cut's sequences
   * @param sinceLastLook the time in which it has grown
   */
  boolean isDue(long changes, Duration sinceLastLook, Restoring step) {
    boolean isCalm =
        lastChanges >= 0
            && (changes - lastChanges) * CHANGES_PER_GROWTH_OF_A_LOAD * 1000.0
                <= (double) changes * sinceLastLook.toMillis();
    lastChanges = changes;
    boolean due =
        (step == Restoring.SHIPPING || (step == Restoring.NO && isCalm))
            && isLarge()
            && changes - practisedAtChanges > practisedAtChanges / CHANGES_PER_GROWTH_FOR_MORE;
    practisedAtChanges = due ? changes : practisedAtChanges;
    return due;
  }

  boolean isLarge() {
    return lastChanges >= LEAST_CHANGES;
  }
}
