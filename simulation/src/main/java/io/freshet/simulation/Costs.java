package io.freshet.simulation;

import java.time.Duration;

/**
 * What work costs a process of two cores, beside what its tasks {@link World#spend spend}.
 *
 * @param task for each task of the loop
 * @param packet at each end of a message. Further ones to that peer in the same task cost a fifth
 * @param kilobyte for decoding and using so much of a message. Sending it costs a quarter
 * @param handshake at each end of a process's first message to or from a peer
 * @param coldSlowdown how many times as long all work takes in a new process
 * @param warming the work after which it has its full speed. It gains that evenly
 * @param slowness how many times as long all work takes on this machine
 */
public record Costs(
    Duration task,
    Duration packet,
    Duration kilobyte,
    Duration handshake,
    double coldSlowdown,
    Duration warming,
    double slowness) {
  /** Work takes no time. */
  public static final Costs FREE =
      new Costs(Duration.ZERO, Duration.ZERO, Duration.ZERO, Duration.ZERO, 1, Duration.ZERO, 1);

  /** A small cloud machine with TLS, whose code is compiled. */
  public static final Costs WARM =
      new Costs(
          Duration.ofNanos(5_000),
          Duration.ofNanos(60_000),
          Duration.ZERO,
          Duration.ofMillis(2),
          1,
          Duration.ZERO,
          1);

  /** The same without a rehearsal. */
  public static final Costs COLD =
      new Costs(
          WARM.task, WARM.packet, WARM.kilobyte, WARM.handshake, 10, Duration.ofSeconds(30), 1);

  /**
   * As the profiles of a busy fleet's hubs show, with the kernel's tunnels and the merging. The
   * fleet has run for a while, so its connections are made.
   */
  public static final Costs FLEET =
      new Costs(
          WARM.task,
          Duration.ofNanos(80_000),
          Duration.ofNanos(40_000),
          Duration.ZERO,
          1,
          Duration.ZERO,
          1);

  /** The same, but so many times as slow at first, until it has done so much work. */
  public Costs cooled(double times, Duration work) {
    return new Costs(task, packet, kilobyte, handshake, times, work, slowness);
  }

  public Costs slowedBy(double factor) {
    return new Costs(task, packet, kilobyte, handshake, coldSlowdown, warming, slowness * factor);
  }
}
