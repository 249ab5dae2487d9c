package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Operator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Stores of rows that go bad. Each must heal with no help, and then serve in a majority. */
final class StoreFaults {
  private static final String STORES = "raft/stores";

  private final Nodes nodes;
  private final Operator operator;
  private final Blows blows;
  private final Victims victims;

  StoreFaults(Nodes nodes, Operator operator, Blows blows, Victims victims) {
    this.nodes = nodes;
    this.operator = operator;
    this.blows = blows;
    this.victims = victims;
  }

  /** Flips a bit in each table of a leader's stores. */
  void damage() throws IOException {
    int victim = victims.shardLeader();
    blows.hold();
    blows.stop(victim);
    List<Path> tables = Disks.tables(nodes.data(victim).resolve(STORES));
    if (tables.isEmpty()) {
      blows.start(victim);
      operator.await("a store to write a table", () -> !tables(victim).isEmpty());
      blows.kill(victim);
      tables = tables(victim);
    }
    for (Path table : tables) {
      Disks.flipBit(table);
    }
    blows.note("damage " + tables.size() + " tables of", victim);
    LogWatch log = new LogWatch(nodes, List.of(victim));
    blows.start(victim);
    log.await(LogWatch.TRANSFER);
    blows.hold();
    blows.makeServe(victim, victims);
  }

  /** Lets a leader's stores create no file, until the status has named one of them for a while. */
  void fail() throws IOException {
    int victim = victims.shardLeader();
    Path stores = nodes.data(victim).resolve(STORES);
    blows.note("forbid new files in the stores of", victim);
    try {
      Disks.allowNewFiles(stores, false);
      operator.await(
          "the status to name a store of node " + victim,
          () ->
              operator
                  .status()
                  .path("problems")
                  .valueStream()
                  .map(problem -> problem.asString())
                  .anyMatch(it -> it.contains("store of") && it.contains(nodes.address(victim))));
      blows.note("the status names a store");
      blows.hold();
    } finally {
      Disks.allowNewFiles(stores, true);
    }
    blows.note("allow new files in the stores of", victim);
    blows.makeServe(victim, victims);
  }

  private List<Path> tables(int node) {
    try {
      return Disks.tables(nodes.data(node).resolve(STORES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
