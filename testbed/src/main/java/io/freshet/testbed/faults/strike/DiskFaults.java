package io.freshet.testbed.faults.strike;

import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Disks that are emptied, rolled back, damaged or filled. */
final class DiskFaults {
  private final Nodes nodes;
  private final Blows blows;
  private final Victims victims;

  DiskFaults(Nodes nodes, Blows blows, Victims victims) {
    this.nodes = nodes;
    this.blows = blows;
    this.victims = victims;
  }

  void wipe() throws IOException {
    int victim = victims.shardLeader();
    startEmpty(victim);
    blows.hold();
    makeServe(victim);
  }

  /** The restored node can reach only a replica that went down at the instant of the copy. */
  void restoreOld(boolean asSnapshot) throws IOException {
    int restored = victims.shardLeader();
    int behind = victims.stagingOtherThan(restored);
    int current = victims.stagingOtherThan(restored, behind);
    Path data = nodes.data(restored);
    Path copy = data.resolveSibling("copy");
    blows.pause(restored);
    blows.kill(behind);
    Disks.copy(data, copy);
    blows.wake(restored);
    blows.hold();
    blows.kill(restored, current);
    if (asSnapshot) {
      Disks.rollBack(copy, data);
    } else {
      Disks.wipe(data);
      Disks.copy(copy, data);
    }
    Disks.wipe(copy);
    blows.note("restore the old disk of", restored);
    blows.start(restored, behind);
    blows.hold();
    blows.hold();
    blows.start(current);
  }

  /** Damages files in one part of a stopped node's folder. */
  void damage(int victim, String part, Random random) throws IOException {
    blows.hold();
    blows.kill(victim);
    int files = Disks.damage(nodes.data(victim).resolve(part), random);
    if (files == 0) {
      throw new CommandException(
          "no file in " + part + " was damaged, so the fault did not happen");
    }
    blows.note("damage " + files + " files in " + part + " of", victim);
    blows.start(victim);
    blows.hold();
    makeServe(victim);
  }

  /** Kills the receiver of a store's copy, and in the next attempt its sender. */
  void crashInTransfer() throws IOException {
    blows.hold();
    int receiver = victims.withRole("staging");
    int seen = transfers(receiver).size();
    startEmpty(receiver);
    awaitTransfer(receiver, seen);
    blows.kill(receiver);
    seen = transfers(receiver).size();
    blows.start(receiver);
    blows.crash(awaitTransfer(receiver, seen));
  }

  void fill() throws IOException {
    int victim = nodes.withRole("staging").getFirst();
    Path ballast = nodes.data(victim).resolveSibling("ballast");
    blows.note("fill the disk of", victim);
    Disks.fill(ballast);
    blows.hold();
    blows.note("free the disk of", victim);
    Files.delete(ballast);
    blows.rest();
    makeServe(victim);
  }

  /** Once the victim is well again another node goes, so that the victim's copies must serve. */
  private void makeServe(int victim) {
    blows.awaitHealth();
    blows.crash(victims.stagingOtherThan(victim));
  }

  private void startEmpty(int victim) throws IOException {
    blows.kill(victim);
    Disks.wipe(nodes.data(victim));
    blows.note("wipe", victim);
    blows.start(victim);
  }

  private List<Integer> transfers(int receiver) throws IOException {
    return Files.readAllLines(nodes.log(receiver)).stream()
        .filter(line -> line.contains("Copying shard"))
        .flatMap(line -> nodes.named(line.substring(line.lastIndexOf(' ') + 1)).stream())
        .toList();
  }

  private int awaitTransfer(int receiver, int seen) throws IOException {
    for (long end = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        System.nanoTime() - end < 0; ) {
      List<Integer> senders = transfers(receiver);
      if (senders.size() > seen) {
        return senders.getLast();
      }
      Tasks.sleep(Duration.ofMillis(2));
    }
    throw new CommandException(
        "node " + receiver + " copied no store, so the fault did not happen");
  }
}
