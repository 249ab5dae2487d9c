package io.freshet.testbed.faults.strike;

import io.freshet.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/** Disks that are emptied, rolled back, damaged or filled. */
final class DiskFaults {
  /** A smaller shard's search replica is filled from staging. */
  static final long CHANGES_FOR_A_COPY_OF_FILES = 105_000;

  private static final String COPIED_FILES = " MiB of files of ";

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
    blows.makeServe(victim, victims);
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
    startOnOldDisk(restored, behind, current, copy);
  }

  /**
   * The copy is made while its node is in touch with no peer. Later only the frozen one sees what
   * the node writes, and it is away when the copy is put back.
   */
  void restoreUnseen(boolean rebooted) throws IOException {
    int restored = victims.shardLeader();
    int behind = victims.stagingOtherThan(restored);
    int current = victims.stagingOtherThan(restored, behind);
    Path data = nodes.data(restored);
    Path copy = data.resolveSibling("copy");
    blows.pause(current);
    blows.rest();
    blows.kill(behind);
    blows.rest();
    blows.pause(restored);
    Disks.copy(data, copy);
    blows.wake(restored);
    blows.wake(current);
    blows.hold();
    if (rebooted) {
      blows.powerOff(restored, current);
    } else {
      blows.kill(restored, current);
    }
    Disks.rollBack(copy, data);
    startOnOldDisk(restored, behind, current, copy);
  }

  private void startOnOldDisk(int restored, int behind, int current, Path copy) throws IOException {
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
    blows.makeServe(victim, victims);
  }

  /** A search node starts from a peer's files twice. The first time it is killed just after. */
  void loseIndex() throws IOException {
    int victim = victims.withRole("search");
    startWithoutIndex(victim);
    blows.kill(victim);
    blows.start(victim);
    blows.awaitHealth();
    blows.rest();
    startWithoutIndex(victim);
    blows.makeServe(victim, victims);
  }

  private void startWithoutIndex(int victim) throws IOException {
    blows.kill(victim);
    Disks.wipe(nodes.data(victim).resolve("search"));
    LogWatch log = new LogWatch(nodes, List.of(victim));
    blows.start(victim);
    blows.note(log.await(COPIED_FILES).text());
  }

  /** Kills the receiver of a store's copy, and in the next attempt its sender. */
  void crashInTransfer() throws IOException {
    blows.hold();
    int receiver = victims.withRole("staging");
    LogWatch log = new LogWatch(nodes, List.of(receiver));
    startEmpty(receiver);
    log.await(LogWatch.TRANSFER);
    blows.kill(receiver);
    log = new LogWatch(nodes, List.of(receiver));
    blows.start(receiver);
    blows.crash(nodes.named(log.await(LogWatch.TRANSFER).lastWord()).orElseThrow());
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
    blows.makeServe(victim, victims);
  }

  private void startEmpty(int victim) throws IOException {
    blows.kill(victim);
    Disks.wipe(nodes.data(victim));
    blows.note("wipe", victim);
    blows.start(victim);
  }

  /** Every write of a shard's leader ends in an error: those of its log, stores and indexes. */
  void failWrites() throws IOException {
    int victim = victims.shardLeader();
    blows.note("fail every write to the disk of", victim);
    Disks.allowWrites(nodes.pid(victim), false);
    blows.hold();
    nodes.requireRunning();
    blows.note("mend the disk of", victim);
    Disks.allowWrites(nodes.pid(victim), true);
    blows.makeServe(victim, victims);
  }
}
