package io.freshet.testbed.simulate;

import static java.util.Objects.requireNonNull;

import io.freshet.simulation.Conditions;
import io.freshet.simulation.Costs;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The hosts of a real fleet, as journal/where-the-time-goes.md measured them. Each stalls its
 * machine as a whole, again and again. Of 384 machines the median one lost 7% of its time, and a
 * sixth lost between a quarter and a half. A fleet of 75 had calmer hosts.
 */
final class Hosts {
  private static final double MEDIAN_SHARE_TAKEN = 0.07;
  private static final double MEDIAN_SHARE_IN_A_SMALL_FLEET = 0.03;
  private static final int SMALL_FLEET = 100;
  private static final double SPREAD_OF_SHARES = 1.3;
  private static final double MOST_TAKEN = 0.5;

  /** A stall lasts about this long, and longer by {@link #STALL_PER_SHARE} times the share. */
  private static final Duration SHORTEST_MEAN_STALL = Duration.ofMillis(3);

  private static final Duration STALL_PER_SHARE = Duration.ofMillis(35);

  /** The fastest machine works so many times as fast as the slowest, while both run. */
  private static final double SPREAD_OF_SPEEDS = 1.6;

  /** The work that warms a machine: about 20 s of a fleet's traffic. */
  private static final Duration WARMING = Duration.ofSeconds(20);

  private static final int CLOCKS_APART_MILLIS = 100;

  private static final Conditions LINKS =
      Conditions.HEALTHY.withDelay(Duration.ofNanos(900_000), Duration.ofNanos(600_000));

  private final World world;
  private final Map<SimulatedNode, Double> shares = new LinkedHashMap<>();
  private final Map<SimulatedNode, Costs> costs = new LinkedHashMap<>();
  private boolean stalling = true;

  Hosts(World world, List<SimulatedNode> machines) {
    this.world = world;
    world.network().setConditions(LINKS);
    double median =
        machines.size() <= SMALL_FLEET ? MEDIAN_SHARE_IN_A_SMALL_FLEET : MEDIAN_SHARE_TAKEN;
    for (SimulatedNode machine : machines) {
      double luck = StrictMath.exp(SPREAD_OF_SHARES * world.random().nextGaussian());
      double slowness = StrictMath.pow(SPREAD_OF_SPEEDS, world.random().nextDouble() - 0.5);
      double share = Math.min(MOST_TAKEN, median * luck);
      costs.put(machine, Costs.FLEET.slowedBy(slowness));
      machine.setCosts(Costs.FLEET.slowedBy(slowness));
      machine.jumpClock(Duration.ofMillis(world.random().nextInt(CLOCKS_APART_MILLIS)));
      machine.setShareTakenByItsHost(share);
      shares.put(machine, share);
    }
  }

  /** Makes a machine so many times as slow, as one whose code is not yet compiled. */
  void cool(SimulatedNode machine, double times) {
    machine.setCosts(requireNonNull(costs.get(machine)).cooled(times, WARMING));
  }

  void beginStalls() {
    shares.forEach(this::stallNowAndThen);
  }

  void endStalls() {
    stalling = false;
  }

  private void stallNowAndThen(SimulatedNode machine, double share) {
    double meanStall = SHORTEST_MEAN_STALL.toNanos() + STALL_PER_SHARE.toNanos() * share;
    world.schedule(
        around(meanStall * (1 - share) / share),
        () -> {
          if (stalling) {
            machine.pause();
            world.schedule(around(meanStall), () -> endStall(machine, share));
          }
        });
  }

  private void endStall(SimulatedNode machine, double share) {
    machine.resume();
    stallNowAndThen(machine, share);
  }

  private Duration around(double meanNanos) {
    return Duration.ofNanos((long) (world.random().nextExponential() * meanNanos));
  }
}
