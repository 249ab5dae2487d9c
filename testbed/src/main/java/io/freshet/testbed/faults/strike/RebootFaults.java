package io.freshet.testbed.faults.strike;

import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Reboots beside a node that is not well. The sound nodes must serve again while it stays so, and
 * with no operator.
 */
final class RebootFaults {
  /** The manual promises to do without a witness that has been away for a minute. */
  private static final Duration LONG_ABSENCE = Duration.ofSeconds(65);

  /** From the start of the rebooted nodes. */
  private static final Duration TIME_TO_SERVE = Duration.ofSeconds(60);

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
    } catch (CommandException failure) {
      blows.note("failed: " + failure.getMessage());
      // The checks that follow would each wait for a cluster that cannot return.
      if (!nodes.isRunning(sick)) {
        blows.start(sick);
      }
      throw failure;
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

  /** One machine has been gone for over a minute when another reboots, and then both others. */
  void besideLostNode() throws IOException {
    int lost = victims.shardLeader();
    Integer[] rest = nodes.all().stream().filter(node -> node != lost).toArray(Integer[]::new);
    blows.powerOff(lost);
    Tasks.sleep(LONG_ABSENCE);
    for (Integer[] rebooted : List.of(new Integer[] {victims.stagingOtherThan(lost)}, rest)) {
      blows.powerOff(rebooted);
      blows.start(rebooted);
      awaitService();
      blows.hold();
    }
    blows.start(lost);
    blows.makeServe(lost, victims);
  }

  private void awaitService() {
    operator.awaitNewWritesServed(TIME_TO_SERVE, nodes::requireRunning);
    blows.note("new writes are served");
  }

  private void awaitNewsOfTheDisk() {
    String problem = "the disk of " + nodes.address(sick) + " fails";
    operator.await(
        "status to say that " + problem,
        () -> operator.status().path("problems").toString().contains(problem));
  }
}
