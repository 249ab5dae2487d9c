package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Operator;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Blows that land within milliseconds of a change of members or of leader. */
final class EventFaults {
  /** As a leader logs them, in the order of a move. */
  private static final List<String> STEPS_OF_A_MOVE = List.of("ADD_LEARNER", "PROMOTE", "REMOVE");

  private static final String ELECTED = " now leads ";

  private final Nodes nodes;
  private final Operator operator;
  private final Blows blows;
  private final Victims victims;

  EventFaults(Nodes nodes, Operator operator, Blows blows, Victims victims) {
    this.nodes = nodes;
    this.operator = operator;
    this.blows = blows;
    this.victims = victims;
  }

  /**
   * Drains one node after another, and strikes each time in another step of a move.
   *
   * @param strike gets the group's leader and the drained node, which are half of its four members
   *     unless they are the same node
   */
  void strikeInMoves(Consumer<List<Integer>> strike) throws IOException {
    int previous = -1;
    for (String step : STEPS_OF_A_MOVE) {
      // The node of the last round may hold only a copy that is still on its way, and move nothing.
      int drained = victims.stagingOtherThan(previous);
      previous = drained;
      LogWatch logs = new LogWatch(nodes, nodes.all());
      operator.drain(nodes.address(drained), true);
      blows.note("drain", drained);
      LogWatch.Line event = logs.await(": " + step + " ");
      int leader = event.node();
      strike.accept(
          List.of(leader, leader == drained ? victims.stagingOtherThan(leader) : drained));
      blows.note("that was at: " + event.text());
      operator.await("the drain to end", () -> !victims.holdsStagingReplica(drained));
      blows.awaitHealth();
      operator.drain(nodes.address(drained), false);
    }
  }

  /** Cuts a leader off, and then its successor as soon as it has won: both ways, and each one. */
  void partitionInElections() throws IOException {
    for (int round = 0; round < 3; round++) {
      int leader = victims.shardLeader();
      LogWatch logs = new LogWatch(nodes, nodes.all());
      blows.cutOff(leader, true, true);
      int successor = logs.await(ELECTED).node();
      blows.heal();
      blows.partition(successor, round != 1, round != 2);
      blows.awaitHealth();
    }
  }
}
