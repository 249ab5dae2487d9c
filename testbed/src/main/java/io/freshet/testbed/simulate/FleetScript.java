package io.freshet.testbed.simulate;

import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.List;

/** A mass start and the loss of a whole zone, with what each phase costs in messages. */
final class FleetScript {
  private static final Duration MEASURED = Duration.ofSeconds(3);

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Referee referee;
  private final TrafficMeter meter;

  FleetScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.referee = simulation.referee;
    this.meter = new TrafficMeter(world);
  }

  void play() {
    simulation.boot();
    simulation.traffic.stop();
    simulation.viewers.stop();
    report("the mass start");
    world.runFor(MEASURED);
    meter.reset();
    world.runFor(MEASURED);
    report("idle");
    simulation.traffic.start();
    simulation.viewers.searchAt(Simulation.USUAL_SEARCHES);
    simulation.checkFreshness(MEASURED);
    report("light load");
    simulation.traffic.stop();
    simulation.awaitClients();
    simulation.traffic.start();
    loseAZone();
  }

  /** With only three nodes there is nowhere to make the copies anew, so the zone comes back. */
  private void loseAZone() {
    List<SimulatedNode> all = cluster.machines();
    List<SimulatedNode> zone = cluster.zone(0);
    referee.tell(zone.size() + " nodes, a whole zone, are lost");
    meter.reset();
    zone.forEach(all.size() - zone.size() >= 3 ? cluster::destroy : SimulatedNode::crash);
    simulation.heal();
    report("the repair");
  }

  private void report(String phase) {
    referee.tell("messages during " + phase + ":\n" + meter.table());
    meter.reset();
  }
}
