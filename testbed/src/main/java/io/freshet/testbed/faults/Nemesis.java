package io.freshet.testbed.faults;

import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Strikes the nodes of a operator. Each fault ends with all of them back, and the cluster healthy.
 */
final class Nemesis {
  private static final int SURGE = 5;
  private static final int RANDOM_ACTS = 12;
  private static final Duration CALM = Duration.ofSeconds(3);

  private final Nodes nodes;
  private final Outside outside;
  private final Operator operator;
  private final BiConsumer<String, List<Integer>> note;
  private final Random random;
  private final Duration hold;

  /**
   * @param hold how long a fault lasts
   */
  Nemesis(
      Nodes nodes,
      Outside outside,
      Operator operator,
      BiConsumer<String, List<Integer>> note,
      long seed,
      Duration hold) {
    this.nodes = nodes;
    this.outside = outside;
    this.operator = operator;
    this.note = note;
    // Neighbouring seeds would give Random the same first draw.
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.hold = hold;
  }

  void awaitHealth() {
    operator.await(
        "the cluster to be healthy",
        () -> {
          nodes.requireRunning();
          JsonNode status = operator.status();
          return status.path("healthy").asBoolean(false)
              && status.path("control").path("moving").asInt(0) == 0;
        });
  }

  void strike(Fault fault, Traffic traffic) {
    Tasks.sleep(CALM);
    try {
      cause(fault, traffic);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    awaitHealth();
    note.accept("healthy", List.of());
    Tasks.sleep(CALM);
    nodes.requireRunning();
  }

  private void cause(Fault fault, Traffic traffic) throws IOException {
    switch (fault) {
      case NONE -> Tasks.sleep(hold);
      case KILL_SHARD_LEADER -> crash(List.of(shardLeader()));
      case FREEZE_SHARD_LEADER -> freeze(shardLeader());
      case KILL_CONTROL_LEADER -> crash(List.of(controlLeader()));
      case FREEZE_CONTROL_LEADER -> freeze(controlLeader());
      case KILL_ASSEMBLER -> crash(List.of(any(nodes.withRole("assembler"))));
      case FREEZE_ASSEMBLER -> freeze(any(nodes.withRole("assembler")));
      case KILL_CONNECTOR -> strikeConnectors(node -> crash(List.of(node)));
      case FREEZE_CONNECTOR -> strikeConnectors(this::freeze);
      case KILL_SEARCH -> crash(List.of(any(nodes.withRole("search"))));
      case FREEZE_SEARCH -> freeze(any(nodes.withRole("search")));
      case KILL_MAJORITY -> crash(majority());
      case KILL_ALL -> crash(nodes.all());
      case ROLLING_RESTART -> nodes.all().forEach(this::restartGently);
      case UPGRADE -> nodes.all().forEach(this::upgrade);
      case KILL_POSTGRES -> {
        interrupt("PostgreSQL", outside.servers().postgres::kill);
        outside.servers().postgres.restart();
      }
      case KILL_KAFKA -> {
        interrupt("Kafka", outside.servers().kafka::kill);
        outside.servers().kafka.restart();
      }
      case LOSE_SLOT -> loseSlot();
      case OVERLOAD -> overload(traffic);
      case CRASH_IN_REBUILD -> crashInRebuild();
      case WIPED_DISK -> wipe(shardLeader());
      case OLD_FILES, OLD_SNAPSHOT -> restoreOldDisk(fault == Fault.OLD_SNAPSHOT);
      case CRASH_IN_TRANSFER -> crashInTransfer();
      case FULL_DISK -> fillDisk();
      case ISOLATE_SHARD_LEADER -> partition(shardLeader(), true, true);
      case ISOLATE_CONTROL_LEADER -> partition(controlLeader(), true, true);
      case MUTE_LEADER -> partition(shardLeader(), true, false);
      case DEAFEN_LEADER -> partition(shardLeader(), false, true);
      case CUT_ONE_LINK -> cutOneLink();
      case CUT_ALL_LINKS -> {
        nodes.all().forEach(node -> cutOff(node, true, true));
        holdAndHeal();
      }
      case RANDOM -> strikeAtRandom();
    }
  }

  private void crash(List<Integer> victims) {
    kill(victims);
    Tasks.sleep(hold);
    start(victims);
  }

  private void freeze(int victim) {
    signal(victim, "STOP");
    Tasks.sleep(hold);
    signal(victim, "CONT");
  }

  private void restartGently(int node) {
    note.accept("stop", List.of(node));
    if (!nodes.stop(node)) {
      throw new CommandException("node " + node + " did not stop when it was asked to");
    }
    start(List.of(node));
    Tasks.sleep(CALM);
    awaitHealth();
  }

  private void upgrade(int node) {
    nodes.upgrade(node);
    restartGently(node);
    Tasks.sleep(hold.dividedBy(2));
  }

  private void strikeConnectors(IntConsumer strike) {
    strike.accept(connector(SourceServers.DATABASE_SOURCE));
    awaitHealth();
    Tasks.sleep(CALM);
    strike.accept(connector(SourceServers.BROKER_SOURCE));
  }

  private void interrupt(String server, Runnable kill) {
    note.accept("kill " + server, List.of());
    kill.run();
    Tasks.sleep(hold);
    note.accept("start " + server, List.of());
  }

  /** The changes made until the connector has moved are in no log that it can read. */
  private void loseSlot() {
    List<Integer> victim = List.of(connector(SourceServers.DATABASE_SOURCE));
    kill(victim);
    operator.await("the slot to fall idle", outside.servers()::dropIdleSlots);
    note.accept("drop the slot", List.of());
    Tasks.sleep(hold);
    start(victim);
  }

  private void overload(Traffic traffic) {
    note.accept("raise the load " + SURGE + " times", List.of());
    traffic.surge(SURGE);
    Tasks.sleep(hold);
    note.accept("lower the load", List.of());
    traffic.surge(1);
  }

  /** Builds a second index while a search node dies, and a third while the control leader does. */
  private void crashInRebuild() throws IOException {
    String first = nodes.configuration();
    String second = first.replace("title: text", "title: {type: text, phrases: false}");
    rebuild(second, any(nodes.withRole("search")));
    awaitHealth();
    rebuild(first, controlLeader());
  }

  private void rebuild(String configuration, int victim) {
    long index = operator.configure(configuration);
    note.accept("build index " + index, List.of());
    crash(List.of(victim));
    operator.awaitIndex(index);
  }

  /** Once the wiped node is back, another one goes, so that its new copies must serve. */
  private void wipe(int victim) throws IOException {
    startEmpty(victim);
    Tasks.sleep(hold);
    awaitHealth();
    crash(List.of(any(stagingWithout(victim))));
  }

  private void startEmpty(int victim) throws IOException {
    kill(List.of(victim));
    Disks.wipe(nodes.data(victim));
    note.accept("wipe", List.of(victim));
    start(List.of(victim));
  }

  /** The restored node can reach only a replica that went down at the instant of the copy. */
  private void restoreOldDisk(boolean asSnapshot) throws IOException {
    int restored = shardLeader();
    int behind = any(stagingWithout(restored));
    int current =
        stagingWithout(restored).stream().filter(it -> it != behind).findAny().orElseThrow();
    Path data = nodes.data(restored);
    Path copy = data.resolveSibling("copy");
    signal(restored, "STOP");
    kill(List.of(behind));
    Disks.copy(data, copy);
    signal(restored, "CONT");
    Tasks.sleep(hold);
    kill(List.of(restored, current));
    if (asSnapshot) {
      Disks.rollBack(copy, data);
    } else {
      Disks.wipe(data);
      Disks.copy(copy, data);
    }
    Disks.wipe(copy);
    note.accept("restore the old disk of", List.of(restored));
    start(List.of(restored, behind));
    Tasks.sleep(hold.multipliedBy(2));
    start(List.of(current));
  }

  /** Kills the receiver of a store's copy, and in the next attempt its sender. */
  private void crashInTransfer() throws IOException {
    Tasks.sleep(hold);
    int receiver = any(nodes.withRole("staging"));
    int seen = transfers(receiver).size();
    startEmpty(receiver);
    awaitTransfer(receiver, seen);
    kill(List.of(receiver));
    seen = transfers(receiver).size();
    start(List.of(receiver));
    crash(List.of(awaitTransfer(receiver, seen)));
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

  /** After the disk has room again, another node goes, so that this one must serve. */
  private void fillDisk() throws IOException {
    int victim = nodes.withRole("staging").getFirst();
    Path ballast = nodes.data(victim).resolveSibling("ballast");
    note.accept("fill the disk of", List.of(victim));
    Disks.fill(ballast);
    Tasks.sleep(hold);
    note.accept("free the disk of", List.of(victim));
    Files.delete(ballast);
    Tasks.sleep(CALM);
    awaitHealth();
    crash(List.of(any(stagingWithout(victim))));
  }

  /** Clients still reach the victim. */
  private void partition(int victim, boolean outgoing, boolean incoming) {
    cutOff(victim, outgoing, incoming);
    holdAndHeal();
  }

  private void cutOff(int victim, boolean outgoing, boolean incoming) {
    note.accept(outgoing && incoming ? "isolate" : outgoing ? "mute" : "deafen", List.of(victim));
    for (int peer : nodes.all()) {
      if (outgoing) {
        nodes.relay().cut(victim, peer);
      }
      if (incoming) {
        nodes.relay().cut(peer, victim);
      }
    }
  }

  private void cutOneLink() {
    int leader = shardLeader();
    int follower = any(stagingWithout(leader));
    note.accept("cut the link between", List.of(leader, follower));
    nodes.relay().cut(leader, follower);
    nodes.relay().cut(follower, leader);
    holdAndHeal();
  }

  private void holdAndHeal() {
    Tasks.sleep(hold);
    note.accept("heal the network", List.of());
    nodes.relay().heal();
  }

  /** Short faults that overlap, with no wait for recovery between them. */
  private void strikeAtRandom() {
    for (int i = 0; i < RANDOM_ACTS; i++) {
      int victim = any(nodes.all());
      Duration time = Duration.ofMillis(random.nextLong(100, hold.toMillis() / 2));
      switch (random.nextInt(5)) {
        case 0 -> {
          kill(List.of(victim));
          start(List.of(victim));
        }
        case 1 -> {
          signal(victim, "STOP");
          Tasks.sleep(time);
          signal(victim, "CONT");
        }
        case 2 -> cutOff(victim, random.nextBoolean(), true);
        case 3 -> cutOff(victim, true, false);
        default -> note.accept("rest", List.of());
      }
      Tasks.sleep(time);
      nodes.requireRunning();
      if (random.nextBoolean()) {
        note.accept("heal the network", List.of());
        nodes.relay().heal();
      }
    }
    holdAndHeal();
  }

  private void kill(List<Integer> victims) {
    nodes.requireRunning();
    note.accept("kill", victims);
    nodes.kill(victims);
  }

  private void start(List<Integer> victims) {
    note.accept("start", victims);
    victims.forEach(nodes::start);
  }

  private void signal(int victim, String name) {
    note.accept(name.equals("STOP") ? "freeze" : "wake", List.of(victim));
    nodes.signal(victim, name);
  }

  /** Two of the three staging nodes, and two of the three control nodes. */
  private List<Integer> majority() {
    int spared = random.nextInt(3);
    List<Integer> staging = nodes.withRole("staging");
    List<Integer> control = nodes.withRole("control");
    return Stream.concat(staging.stream(), control.stream())
        .filter(node -> !node.equals(staging.get(spared)) && !node.equals(control.get(spared)))
        .distinct()
        .toList();
  }

  private int shardLeader() {
    int shard = random.nextInt(nodes.withRole("staging").size());
    return leader("/shards/" + shard + "/leader");
  }

  private int controlLeader() {
    return leader("/control/leader");
  }

  private int leader(String pointer) {
    return find("a leader", () -> operator.status().at(pointer));
  }

  private int connector(String source) {
    return find(
        "a node to run " + source,
        () ->
            operator
                .get("/v1/sources")
                .path("sources")
                .valueStream()
                .filter(entry -> entry.path("name").asString().equals(source))
                .findFirst()
                .orElse(MissingNode.getInstance())
                .path("node"));
  }

  private int find(String what, Supplier<JsonNode> address) {
    List<Integer> found = new ArrayList<>();
    operator.await(
        what,
        () -> {
          nodes.named(address.get().asString("")).ifPresent(found::add);
          return !found.isEmpty();
        });
    return found.getFirst();
  }

  private List<Integer> stagingWithout(int node) {
    return nodes.withRole("staging").stream().filter(other -> other != node).toList();
  }

  private int any(List<Integer> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
