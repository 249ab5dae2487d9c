package io.freshet.testbed.simulate;

import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.simulation.Network;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.testbed.simulate.Events.Event;
import io.freshet.testbed.simulate.Events.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Strikes on {@link Events}. A blow makes its group react, as by an election, and the next blow may
 * fall on that reaction in place of the first. Such a chain stays with one group until it heals.
 */
final class Ambush {
  private static final int MAX_BLOWS_IN_A_CHAIN = 3;

  /** What befalls the node at the centre of an event. */
  private enum Blow {
    NOT_HEARD,
    DEAF,
    ISOLATION,
    PARTITION,
    ONE_WAY_PARTITION,
    PROCESS_FAULT
  }

  private static final List<Blow> FIRST_BLOWS = List.of(Blow.values());

  /** Two leaders need two sides. */
  private static final List<Blow> LATER_BLOWS =
      List.of(
          Blow.PARTITION,
          Blow.PARTITION,
          Blow.PARTITION,
          Blow.ONE_WAY_PARTITION,
          Blow.PROCESS_FAULT);

  private final World world;
  private final Network network;
  private final Referee referee;
  private final Cluster cluster;
  private final Health health;
  private final Consumer<SimulatedNode> processFault;
  private final RandomGenerator random;
  private final List<Event> chain = new ArrayList<>();
  private List<Kind> awaited = List.of();
  private Loop.@Nullable Timer ending;

  Ambush(
      World world,
      Referee referee,
      Cluster cluster,
      Health health,
      Consumer<SimulatedNode> processFault) {
    this.world = world;
    this.network = world.network();
    this.referee = referee;
    this.cluster = cluster;
    this.health = health;
    this.processFault = processFault;
    this.random = world.random();
    Events events = new Events(this::heard);
    network.observe(events::sent);
    cluster.watchMaps(events::learned);
  }

  /** Lies in wait until {@link #disarm}. Elections would crowd out the rest, so most are let by. */
  void arm() {
    awaited = new ArrayList<>(List.of(Kind.values()));
    if (random.nextInt(4) > 0) {
      awaited.removeAll(List.of(Kind.CANDIDACY, Kind.ELECTION, Kind.HANDOVER));
    }
  }

  /** The caller heals the network. */
  void disarm() {
    awaited = List.of();
    chain.clear();
    cancelEnding();
  }

  private void heard(Event event) {
    boolean strikes =
        chain.isEmpty()
            ? awaited.contains(event.kind()) && random.nextInt(3) == 0
            : chain.size() < MAX_BLOWS_IN_A_CHAIN
                && event.group().equals(chain.getFirst().group())
                && random.nextInt(event.kind() == Kind.ELECTION && chain.size() == 1 ? 1 : 8) == 0;
    if (!strikes) {
      return;
    }
    List<Blow> blows = chain.isEmpty() ? FIRST_BLOWS : LATER_BLOWS;
    Blow blow = blows.get(random.nextInt(blows.size()));
    if (!chain.isEmpty()) {
      network.heal();
    }
    int millis = random.nextInt(500, 5000);
    referee.tell(
        "on %s: %s %s for %d ms".formatted(event, Trial.label(blow), strike(blow, event), millis));
    chain.add(event);
    cancelEnding();
    ending = world.schedule(Duration.ofMillis(millis), this::endChain);
  }

  /** Gives the nodes that were struck. */
  private List<NodeId> strike(Blow blow, Event event) {
    NodeId actor = event.actor();
    boolean takesSide = blow == Blow.PARTITION || blow == Blow.ONE_WAY_PARTITION;
    List<NodeId> side = takesSide ? sideOf(event) : List.of(actor);
    List<NodeId> rest = others(side);
    switch (blow) {
      case ISOLATION, PARTITION -> network.partition(side, rest);
      case NOT_HEARD -> network.block(side, rest);
      case DEAF -> network.block(rest, side);
      case ONE_WAY_PARTITION -> {
        boolean outwards = random.nextBoolean();
        network.block(outwards ? side : rest, outwards ? rest : side);
      }
      case PROCESS_FAULT ->
          world.schedule(Duration.ZERO, () -> processFault.accept(world.node(actor)));
    }
    return side;
  }

  /**
   * The actor, with others that make up about half of the group's voters, and any of the nodes
   * outside it. The chain's first actor is on the other side.
   */
  private List<NodeId> sideOf(Event event) {
    NodeId rival = chain.isEmpty() ? event.actor() : chain.getFirst().actor();
    List<NodeId> voters = health.votersKnownTo(event.actor(), event.group());
    int allies = (voters.size() + random.nextInt(2)) / 2 - 1;
    List<NodeId> side = new ArrayList<>(List.of(event.actor()));
    List<NodeId> free = new ArrayList<>(others(List.of(event.actor(), rival)));
    Collections.shuffle(free, random);
    for (NodeId node : free) {
      if (voters.contains(node) ? allies-- > 0 : random.nextBoolean()) {
        side.add(node);
      }
    }
    return side;
  }

  private List<NodeId> others(List<NodeId> nodes) {
    return cluster.machines().stream()
        .map(SimulatedNode::id)
        .filter(id -> !nodes.contains(id))
        .toList();
  }

  private void endChain() {
    chain.clear();
    network.heal();
    referee.tell("every link is back");
  }

  private void cancelEnding() {
    if (ending != null) {
      ending.cancel();
    }
  }
}
