package io.freshet.testbed.faults.strike;

import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** A drain must outlast the restarts of its node, and those of all the others. */
final class DrainFaults {
  /** Twice what a new node waits before it gets its share. */
  private static final Duration WATCH = Duration.ofSeconds(10);

  private final Nodes nodes;
  private final Operator operator;
  private final Blows blows;

  DrainFaults(Nodes nodes, Operator operator, Blows blows) {
    this.nodes = nodes;
    this.operator = operator;
    this.blows = blows;
  }

  /** Drains the spare node, which is no seed. */
  void restartDrained() throws IOException {
    int drained = nodes.all().getLast();
    String address = nodes.address(drained);
    operator.await("node " + drained + " to hold a replica", () -> holdsReplica(address));
    LogWatch logs = new LogWatch(nodes, nodes.all());
    operator.drain(address, true);
    blows.note("drain", drained);
    logs.await(": ADD_LEARNER ");
    blows.kill(drained);
    blows.start(drained);
    operator.await("the drain to end", () -> !holdsReplica(address));
    blows.awaitHealth();

    stopUntilGone(drained);
    blows.start(drained);
    requireEmpty(drained, "with its folder");

    stopUntilGone(drained);
    Disks.wipe(nodes.data(drained));
    Integer[] others = nodes.all().stream().filter(node -> node != drained).toArray(Integer[]::new);
    blows.kill(others);
    blows.start(nodes.all().toArray(Integer[]::new));
    requireEmpty(drained, "with an empty folder, after a restart of all");

    operator.drain(address, false);
    blows.note("undo the drain", drained);
    operator.await("node " + drained + " to get a replica again", () -> holdsReplica(address));
  }

  private void stopUntilGone(int node) {
    blows.stop(node);
    operator.await(
        "node " + node + " to leave the status", () -> !isNamed("nodes", nodes.address(node)));
  }

  private void requireEmpty(int node, String how) {
    operator.await("node " + node + " to join", () -> isNamed("nodes", nodes.address(node)));
    blows.awaitHealth();
    for (Instant end = Instant.now().plus(WATCH); Instant.now().isBefore(end); ) {
      if (holdsReplica(nodes.address(node))) {
        throw new CommandException(
            "drained node " + node + " got a replica when it came back " + how);
      }
      Tasks.sleep(Duration.ofMillis(200));
    }
  }

  private boolean holdsReplica(String address) {
    return isNamed("shards", address);
  }

  private boolean isNamed(String partOfStatus, String address) {
    return operator.awaitAnswer("/v1/status").path(partOfStatus).toString().contains(address);
  }
}
