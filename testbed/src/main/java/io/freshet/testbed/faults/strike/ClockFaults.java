package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Programme;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Sets the wall clocks of the nodes that keep the cluster's time. */
record ClockFaults(Nodes nodes, Operator operator, Blows blows, Victims victims) {
  private static final Duration FAR = Duration.ofMinutes(30);

  /** The leader's clock jumps each way. Then all run ahead, and return as the leader dies. */
  void jump() throws IOException {
    List<Integer> leader = List.of(victims.controlLeader());
    set("put far ahead the clock of", leader, FAR);
    blows.hold();
    set("put far back the clock of", leader, FAR.negated());
    blows.hold();
    List<Integer> all = nodes.withRole("control");
    set(Event.Act.MOST_CLOCKS_AHEAD, all, Programme.LEAD_OF_MOST_CLOCKS);
    blows.hold();
    set("put right the clocks of", all, Duration.ZERO);
    blows.crash(victims.controlLeader());
  }

  /** The two nodes that are left cannot tell which of their clocks is right. */
  void lagBesideACrash() throws IOException {
    int leader = victims.controlLeader();
    List<Integer> slow = List.of(victims.withRoleOtherThan("control", leader));
    set("put far back the clock of", slow, FAR.negated());
    blows.crash(leader);
    set("put right the clock of", slow, Duration.ZERO);
  }

  private void set(String what, List<Integer> struck, Duration ahead) throws IOException {
    blows.note(what, struck.toArray(Integer[]::new));
    for (int node : struck) {
      nodes.clocks().set(node, ahead);
    }
    struck.forEach(node -> operator.awaitClock(node, ahead));
  }
}
