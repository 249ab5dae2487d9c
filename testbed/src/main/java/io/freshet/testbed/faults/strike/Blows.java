package io.freshet.testbed.faults.strike;

import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;

/** The single steps that faults are made of. Each is noted in the history. */
final class Blows {
  private static final Duration CALM = Duration.ofSeconds(3);

  private final Nodes nodes;
  private final Operator operator;
  private final BiConsumer<String, List<Integer>> notes;
  private final Duration hold;

  /**
   * @param hold how long a fault lasts
   */
  Blows(Nodes nodes, Operator operator, BiConsumer<String, List<Integer>> notes, Duration hold) {
    this.nodes = nodes;
    this.operator = operator;
    this.notes = notes;
    this.hold = hold;
  }

  void note(String what, Integer... struck) {
    notes.accept(what, List.of(struck));
  }

  void hold() {
    Tasks.sleep(hold);
  }

  void rest() {
    Tasks.sleep(CALM);
  }

  void awaitHealth() {
    operator.await(
        "the cluster to be healthy",
        () -> {
          nodes.requireRunning();
          return operator.isHealthy();
        });
  }

  void crash(Integer... victims) {
    kill(victims);
    hold();
    start(victims);
  }

  void kill(Integer... victims) {
    nodes.requireRunning();
    note("kill", victims);
    nodes.kill(List.of(victims));
  }

  void start(Integer... victims) {
    note("start", victims);
    List.of(victims).forEach(nodes::start);
  }

  void freeze(int victim) {
    pause(victim);
    hold();
    wake(victim);
  }

  void pause(int victim) {
    note("freeze", victim);
    nodes.signal(victim, "STOP");
  }

  void wake(int victim) {
    note("wake", victim);
    nodes.signal(victim, "CONT");
  }

  void powerOff(Integer... victims) throws IOException {
    nodes.requireRunning();
    note("kill, and clear the memory of", victims);
    nodes.powerOff(List.of(victims));
  }

  /** Once the victim is well again another node goes, so that the victim's copies must serve. */
  void makeServe(int victim, Victims victims) {
    awaitHealth();
    crash(victims.stagingOtherThan(victim));
  }

  void stop(int node) {
    note("stop", node);
    if (!nodes.stop(node)) {
      throw new CommandException("node " + node + " did not stop when it was asked to");
    }
  }

  void restartGently(int node) {
    stop(node);
    start(node);
    rest();
    awaitHealth();
  }

  /** Clients still reach the victim. */
  void partition(int victim, boolean outgoing, boolean incoming) {
    partition(List.of(victim), outgoing, incoming);
  }

  /** The nodes of the side still reach each other. */
  void partition(List<Integer> side, boolean outgoing, boolean incoming) {
    cutOff(side, outgoing, incoming);
    hold();
    heal();
  }

  void cutOff(int victim, boolean outgoing, boolean incoming) {
    cutOff(List.of(victim), outgoing, incoming);
  }

  private void cutOff(List<Integer> side, boolean outgoing, boolean incoming) {
    for (int peer : nodes.all()) {
      for (int victim : side.contains(peer) ? List.<Integer>of() : side) {
        if (outgoing) {
          nodes.relay().cut(victim, peer);
        }
        if (incoming) {
          nodes.relay().cut(peer, victim);
        }
      }
    }
    notes.accept(outgoing && incoming ? "isolate" : outgoing ? "mute" : "deafen", side);
  }

  void heal() {
    note("heal the network");
    nodes.relay().heal();
  }
}
