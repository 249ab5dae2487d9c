package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Operator;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Reboots beside a node that is not well. The sound nodes must serve again while it stays so, and
 * with no operator.
 */
final class RebootFaults {
  private final Nodes nodes;
  private final Operator operator;
  private final Blows blows;
  private final Victims victims;

  /** The node that has the small disk. */
  private final int sick;

  RebootFaults(Nodes nodes, Operator operator, Blows blows, Victims victims) {
    this.nodes = nodes;
    this.operator = operator;
    this.blows = blows;
    this.victims = victims;
    sick = nodes.withRole("staging").getFirst();
  }

  /** All machines reboot while one disk has no free byte. */
  void besideFullDisk() throws IOException {
    Path ballast = nodes.data(sick).resolveSibling("ballast");
    Integer[] all = nodes.all().toArray(Integer[]::new);
    blows.note("fill the disk of", sick);
    try (var _ = new Ballast(ballast)) {
      awaitNewsOfTheDisk();
      blows.hold();
      blows.powerOff(all);
      blows.start(all);
      awaitService();
      awaitNewsOfTheDisk();
      blows.hold();
      blows.note("free the disk of", sick);
    }
    blows.makeServe(sick, victims);
  }

  /** One machine reboots while no write to another's disk ends. */
  void besideHungDisk() throws IOException {
    Path disk = nodes.data(sick).resolve("..").toRealPath();
    int rebooted = victims.stagingOtherThan(sick);
    blows.note("hang the disk of", sick);
    LoopDisk.freeze(disk, true);
    try {
      awaitNewsOfTheDisk();
      blows.powerOff(rebooted);
      blows.start(rebooted);
      awaitService();
      awaitNewsOfTheDisk();
      blows.hold();
      blows.note("mend the disk of", sick);
    } finally {
      LoopDisk.freeze(disk, false);
    }
    blows.makeServe(sick, victims);
  }

  private void awaitService() {
    operator.awaitNewWritesServed();
    blows.note("new writes are served");
  }

  private void awaitNewsOfTheDisk() {
    String problem = "the disk of " + nodes.address(sick) + " fails";
    operator.await(
        "status to say that " + problem,
        () -> operator.status().path("problems").toString().contains(problem));
  }
}
