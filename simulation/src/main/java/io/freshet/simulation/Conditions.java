package io.freshet.simulation;

import java.time.Duration;

/**
 * How the network treats each message. The chances run from 0 to 1.
 *
 * @param delay the least time that a message takes
 * @param jitter the most that is added to that
 * @param reordering the chance that a message is held for up to ten times as long, while others
 *     pass
 */
public record Conditions(
    Duration delay, Duration jitter, double loss, double duplication, double reordering) {
  /** A round trip of about 1.7 ms; nothing lost, repeated or out of order. */
  public static final Conditions HEALTHY =
      new Conditions(Duration.ofNanos(700_000), Duration.ofNanos(300_000), 0, 0, 0);

  public Conditions withDelay(Duration delay, Duration jitter) {
    return new Conditions(delay, jitter, loss, duplication, reordering);
  }

  public Conditions withLoss(double loss) {
    return new Conditions(delay, jitter, loss, duplication, reordering);
  }

  public Conditions withDuplication(double duplication) {
    return new Conditions(delay, jitter, loss, duplication, reordering);
  }

  public Conditions withReordering(double reordering) {
    return new Conditions(delay, jitter, loss, duplication, reordering);
  }
}
