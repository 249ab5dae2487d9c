package io.freshet.testbed.faults.strike;

import com.google.common.io.MoreFiles;
import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.clients.Operator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Upgrades one node after another, with a kill and a rollback midway, and finishes the upgrade. */
final class RollingUpgrade {
  private final Nodes nodes;
  private final Operator operator;
  private final Blows blows;

  RollingUpgrade(Nodes nodes, Operator operator, Blows blows) {
    this.nodes = nodes;
    this.operator = operator;
    this.blows = blows;
  }

  void run() throws IOException {
    int before = upgradeStatus("level");
    upgrade(0);
    upgrade(1);
    boolean raisesLevel = upgradeStatus("target_level") > before;
    // The earlier release must follow a later leader, and then replay what that one has logged.
    operator.await("an upgraded node to lead a shard", () -> leads(0));
    blows.hold();
    blows.kill(0);
    rollBack(0);
    awaitReturn();
    require(!raisesLevel || !operator.finishUpgrade().isOk(), "the upgrade was finished too early");

    nodes.all().stream().filter(node -> node != 1).forEach(this::upgrade);
    require(upgradeStatus("level") == before, "the level rose before the upgrade was finished");
    blows.note("finish the upgrade");
    operator.await("the upgrade to be finished", () -> operator.finishUpgrade().isOk());
    blows.hold();
    if (raisesLevel) {
      requireNoWayBack(0);
    }
  }

  private void upgrade(int node) {
    blows.stop(node);
    blows.note("install the later release on", node);
    nodes.upgrade(node);
    blows.start(node);
    awaitReturn();
  }

  private void rollBack(int node) {
    blows.note("install the earlier release on", node);
    nodes.rollBack(node);
    blows.start(node);
  }

  private void awaitReturn() {
    blows.rest();
    blows.awaitHealth();
  }

  private void requireNoWayBack(int node) throws IOException {
    blows.kill(node);
    Map<Path, FileTime> before = filesOf(node);
    LogWatch log = new LogWatch(nodes, List.of(node));
    rollBack(node);
    log.await("is too old");
    operator.await("the refused node to end", () -> !nodes.isRunning(node));
    require(filesOf(node).equals(before), "the refused node has changed its folder");
    nodes.upgrade(node);
    blows.start(node);
    awaitReturn();
  }

  private Map<Path, FileTime> filesOf(int node) throws IOException {
    Map<Path, FileTime> times = new HashMap<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(nodes.data(node))) {
      times.put(file, Files.getLastModifiedTime(file));
    }
    return times;
  }

  private boolean leads(int node) {
    return operator
        .status()
        .path("shards")
        .valueStream()
        .anyMatch(shard -> shard.path("leader").asString("").equals(nodes.address(node)));
  }

  private int upgradeStatus(String property) {
    return operator.awaitAnswer("/v1/upgrade").path(property).asInt();
  }

  private static void require(boolean held, String otherwise) {
    if (!held) {
      throw new CommandException(otherwise);
    }
  }
}
