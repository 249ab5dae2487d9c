package io.freshet.testbed.simulate;

import io.freshet.runtime.NodeId;
import io.freshet.runtime.rpc.Header;
import io.freshet.search.query.route.Hub;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Many searches through hubs, while a hub, a keeper and any other machine fail in turn. */
final class SearchScript {
  static final Duration LONGEST_STALL = Duration.ofSeconds(1);

  private static final double SEARCHES_A_NODE = 20;
  private static final String KEEPER_CALL = "cut.keeper";

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Referee referee;
  private final Viewers viewers;

  SearchScript(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.cluster = simulation.cluster;
    this.referee = simulation.referee;
    this.viewers = simulation.viewers;
  }

  void play() {
    simulation.boot();
    viewers.searchAt(SEARCHES_A_NODE * cluster.machines().size());
    world.runFor(Duration.ofSeconds(2));
    measure();
    strike("a hub", calledWith(Hub.SEARCH.name()));
    strike("a keeper", calledWith(KEEPER_CALL));
    strike("a node", simulation.nemesis.victim());
    simulation.nemesis.start();
    world.runFor(Duration.ofSeconds(5));
    viewers.searchAt(Simulation.USUAL_SEARCHES);
    simulation.heal();
  }

  private void measure() {
    TrafficMeter meter = new TrafficMeter(world);
    meter.reset();
    long before = viewers.answered();
    world.runFor(Duration.ofSeconds(1));
    referee.tell("messages for " + (viewers.answered() - before) + " searches:\n" + meter.table());
  }

  /** Any of the nodes that serve a method just now. */
  private SimulatedNode calledWith(String method) {
    Set<NodeId> called = new LinkedHashSet<>();
    world
        .network()
        .observe(message -> {
          if (message.header().kind() == Header.Kind.REQUEST
              && message.header().name().equals(method)) {
            called.add(message.to());
          }
        });
    world.runFor(Duration.ofMillis(500));
    referee.require(!called.isEmpty(), Check.SEARCHES_GO_ON, "no node serves %s", method);
    referee.throwIfViolated();
    List<NodeId> all = new ArrayList<>(called);
    return world.node(all.get(world.random().nextInt(all.size())));
  }

  private void strike(String what, SimulatedNode victim) {
    cluster.avoid(victim);
    viewers.expectAnswersWithin(LONGEST_STALL);
    world.runFor(Duration.ofMillis(200 + world.random().nextInt(300)));
    referee.tell(what + ", " + victim + ", " + new Scripts(simulation).bringDown(victim));
    world.runFor(Duration.ofMillis(1000 + world.random().nextInt(4000)));
    simulation.heal();
    viewers.expectAnswersWithin(null);
    cluster.avoid(null);
    world.runFor(LONGEST_STALL);
    referee.tell("the slowest search so far took " + viewers.slowest().toMillis() + " ms");
  }
}
