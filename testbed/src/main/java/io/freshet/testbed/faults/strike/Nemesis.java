package io.freshet.testbed.faults.strike;

import io.freshet.testbed.faults.clients.Crowd;
import io.freshet.testbed.faults.clients.LateSender;
import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.faults.clients.Traffic;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.outside.Outside;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** Strikes the nodes of a trial. Each fault ends with all of them back, and the cluster healthy. */
public final class Nemesis {
  private static final int SURGE = 5;
  private static final int RANDOM_ACTS = 12;
  private static final int SHARDS_FOR_A_HUB = 4;

  private final Nodes nodes;
  private final Operator operator;
  private final Random random;
  private final Duration hold;
  private final Blows blows;
  private final Victims victims;
  private final DiskFaults disks;
  private final RebootFaults reboots;
  private final StoreFaults stores;
  private final EventFaults events;
  private final SplitFaults splits;
  private final SourceFaults sources;
  private final ClockFaults clocks;

  /**
   * @param hold how long a fault lasts
   */
  public Nemesis(
      Nodes nodes,
      Outside outside,
      Operator operator,
      BiConsumer<String, List<Integer>> notes,
      long seed,
      Duration hold) {
    this.nodes = nodes;
    this.operator = operator;
    this.hold = hold;
    // Neighbouring seeds would give Random the same first draw.
    random = new Random(new SplittableRandom(seed).nextLong());
    blows = new Blows(nodes, operator, notes, hold);
    victims = new Victims(nodes, operator, random);
    disks = new DiskFaults(nodes, blows, victims);
    reboots = new RebootFaults(nodes, operator, blows, victims);
    stores = new StoreFaults(nodes, operator, blows, victims);
    events = new EventFaults(nodes, operator, blows, victims);
    splits = new SplitFaults(operator, blows, victims);
    clocks = new ClockFaults(nodes, operator, blows, victims);
    sources = new SourceFaults(outside, operator, blows, victims);
  }

  public void awaitHealth() {
    blows.awaitHealth();
  }

  /**
   * Beside a first load, kills one of the nodes that index it.
   *
   * @param awaitProgress returns once the load has stored more rows, and fails the run otherwise
   */
  public void killBuilder(Runnable awaitProgress) {
    blows.hold();
    int victim = victims.searchCopy();
    awaitProgress.run();
    blows.crash(victim);
    awaitProgress.run();
    blows.hold();
  }

  public void strike(Fault fault, Traffic traffic, Crowd crowd, LateSender late) {
    blows.rest();
    try {
      cause(fault, traffic, crowd, late);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    blows.awaitHealth();
    blows.note("healthy");
    blows.rest();
    nodes.requireRunning();
  }

  private void cause(Fault fault, Traffic traffic, Crowd crowd, LateSender late)
      throws IOException {
    switch (fault) {
      case NONE, KILL_BUILDER -> blows.hold();
      case KILL_SHARD_LEADER -> blows.crash(victims.shardLeader());
      case FREEZE_SHARD_LEADER -> blows.freeze(victims.shardLeader());
      case FREEZE_EACH_STAGING -> nodes.withRole("staging").forEach(this::freezeAndRecover);
      case KILL_CONTROL_LEADER -> blows.crash(victims.controlLeader());
      case FREEZE_CONTROL_LEADER -> blows.freeze(victims.controlLeader());
      case KILL_ASSEMBLER -> blows.crash(victims.withRole("assembler"));
      case FREEZE_ASSEMBLER -> blows.freeze(victims.withRole("assembler"));
      case KILL_CONNECTOR -> sources.strikeConnectors(blows::crash);
      case FREEZE_CONNECTOR -> sources.strikeConnectors(blows::freeze);
      case KILL_SEARCH -> blows.crash(victims.withRole("search"));
      case FREEZE_SEARCH -> blows.freeze(victims.withRole("search"));
      case FREEZE_WITH_REQUESTS -> freezeWithRequests(late);
      case KILL_MAJORITY -> blows.crash(victims.majority().toArray(Integer[]::new));
      case KILL_ALL -> crashAll();
      case ROLLING_RESTART -> nodes.all().forEach(blows::restartGently);
      case UPGRADE -> upgrade();
      case ROLLING_UPGRADE -> new RollingUpgrade(nodes, operator, blows).run();
      case KILL_POSTGRES -> sources.crashPostgres();
      case KILL_KAFKA -> sources.crashKafka();
      case LOSE_SLOT -> sources.loseSlot();
      case OVERLOAD -> overload(traffic);
      case CLOCK_JUMPS -> clocks.jump();
      case SLOW_CLOCK_AND_KILL -> clocks.lagBesideACrash();
      case CRASH_IN_REBUILD -> crashInRebuild();
      case SPLIT -> splits.split(3, blows::hold);
      case CRASH_IN_SPLIT -> splits.strikeInEachStage(blows::crash);
      case FREEZE_IN_SPLIT -> splits.strikeInEachStage(blows::freeze);
      case KILL_ALL_IN_SPLIT -> splits.strikeInEachStage(_ -> crashAll());
      case ISOLATE_IN_SPLIT ->
          splits.strikeInEachStage(victim -> blows.partition(victim, true, true));
      case RANDOM_IN_SPLITS -> splits.split(9, this::strikeAtRandom);
      case SEARCH_FLOOD -> blows.note("the flood got " + crowd.flood(hold));
      case KEY_FLOOD -> blows.note(crowd.floodWithAKeyOfItsOwn(hold));
      case CONNECTION_FLOOD -> blows.note(crowd.floodOverNewConnections(hold));
      case STARVED_NODE -> new GreyFaults(nodes, operator, blows, victims).starve();
      case SLOW_DISK -> new GreyFaults(nodes, operator, blows, victims).slowDiskDown();
      case RENAME_COLUMN -> sources.renameColumn();
      case CONTROL_MAJORITY_AWAY ->
          new ControlFaults(nodes, operator, blows, victims).takeMajorityAway();
      case LARGE_REPLIES -> blows.note("the large pages got " + crowd.askForLargePages(hold));
      case REBOOT_ALL -> rebootAll();
      case LOST_CONTROL_MAJORITY ->
          new ControlFaults(nodes, operator, blows, victims).loseMajority();
      case CRASH_IN_MOVE -> events.strikeInMoves(half -> blows.crash(half.getFirst()));
      case RESTART_DRAINED -> new DrainFaults(nodes, operator, blows).restartDrained();
      case PARTITION_IN_MOVE -> events.strikeInMoves(half -> blows.partition(half, true, true));
      case MUTE_IN_MOVE -> events.strikeInMoves(half -> blows.partition(half, true, false));
      case DEAFEN_IN_MOVE -> events.strikeInMoves(half -> blows.partition(half, false, true));
      case PARTITION_IN_ELECTION -> events.partitionInElections();
      case OLD_UNSEEN, OLD_UNSEEN_REBOOTED ->
          disks.restoreUnseen(fault == Fault.OLD_UNSEEN_REBOOTED);
      case DAMAGED_STORE -> stores.damage();
      case FAILING_STORE -> stores.fail();
      case WIPED_DISK -> disks.wipe();
      case OLD_FILES, OLD_SNAPSHOT -> disks.restoreOld(fault == Fault.OLD_SNAPSHOT);
      case DAMAGED_LOG -> disks.damage(victims.shardLeader(), "raft/log", random);
      case DAMAGED_INDEX -> disks.damage(victims.withRole("search"), "search", random);
      case LOST_INDEX -> {
        operator.awaitChangesOfAShard(DiskFaults.CHANGES_FOR_A_COPY_OF_FILES);
        disks.loseIndex();
      }
      case CRASH_IN_TRANSFER -> disks.crashInTransfer();
      case FULL_DISK -> disks.fill();
      case REBOOT_BESIDE_FULL_DISK -> reboots.besideFullDisk();
      case REBOOT_BESIDE_HUNG_DISK -> reboots.besideHungDisk();
      case REBOOT_BESIDE_LOST_NODE -> reboots.besideLostNode();
      case FAILING_DISK -> disks.failWrites();
      case ISOLATE_SHARD_LEADER -> blows.partition(victims.shardLeader(), true, true);
      case ISOLATE_CONTROL_LEADER -> blows.partition(victims.controlLeader(), true, true);
      case MUTE_LEADER -> blows.partition(victims.shardLeader(), true, false);
      case DEAFEN_LEADER -> blows.partition(victims.shardLeader(), false, true);
      case CUT_ONE_LINK -> cutOneLink();
      case CUT_LINKS_IN_TURN -> cutLinksInTurn();
      case CUT_ALL_LINKS -> {
        nodes.all().forEach(node -> blows.cutOff(node, true, true));
        holdAndHeal();
      }
      case RANDOM -> strikeAtRandom();
    }
  }

  private void freezeAndRecover(int victim) {
    blows.freeze(victim);
    blows.awaitHealth();
    blows.rest();
  }

  /** With four shards, one of the staging nodes is the hub of the others' writes. */
  private void freezeWithRequests(LateSender late) throws IOException {
    operator.askForShards(SHARDS_FOR_A_HUB);
    operator.await("the split", () -> operator.status().path("shards").size() >= SHARDS_FOR_A_HUB);
    for (int victim : nodes.withRole("gateway")) {
      blows.awaitHealth();
      blows.rest();
      late.holdIn(
          victim,
          nodes.configuration(),
          () -> blows.pause(victim),
          () -> {
            blows.wake(victim);
            blows.awaitHealth();
            blows.rest();
          });
    }
  }

  private void crashAll() {
    blows.crash(nodes.all().toArray(Integer[]::new));
  }

  private void rebootAll() throws IOException {
    Integer[] all = nodes.all().toArray(Integer[]::new);
    blows.powerOff(all);
    blows.hold();
    blows.start(all);
  }

  /** Releases before 0.5.0 do not run together with any other. */
  private void upgrade() {
    blows.hold();
    nodes.all().forEach(blows::stop);
    blows.note(Event.Act.UPGRADE);
    nodes.all().forEach(nodes::upgrade);
    blows.start(nodes.all().toArray(Integer[]::new));
    blows.hold();
  }

  private void overload(Traffic traffic) {
    blows.note("raise the load " + SURGE + " times");
    traffic.surge(SURGE);
    blows.hold();
    blows.note("lower the load");
    traffic.surge(1);
  }

  /** Builds a second index while a search node dies, and a third while the control leader does. */
  private void crashInRebuild() throws IOException {
    String first = nodes.configuration();
    String second = first.replace("title: text", "title: {type: text, phrases: false}");
    rebuild(second, victims.withRole("search"));
    blows.awaitHealth();
    rebuild(first, victims.controlLeader());
  }

  private void rebuild(String configuration, int victim) {
    long index = operator.configure(configuration);
    blows.note("build index " + index);
    blows.crash(victim);
    operator.awaitIndex(index);
  }

  private void cutOneLink() {
    int leader = victims.shardLeader();
    cutLink(leader, victims.stagingOtherThan(leader));
  }

  /** A link of each kind that a change crosses on its way from staging to a query. */
  private void cutLinksInTurn() {
    cutLinkAndRecover(victims.controlLeader(), "staging");
    cutLinkAndRecover(victims.shardLeader(), "assembler");
    cutLinkAndRecover(victims.withRole("assembler"), "search");
    cutLinkAndRecover(victims.withRole("gateway"), "search");
  }

  private void cutLinkAndRecover(int node, String roleOfPeer) {
    cutLink(node, victims.withRoleOtherThan(roleOfPeer, node));
    blows.awaitHealth();
    blows.rest();
  }

  private void cutLink(int one, int other) {
    blows.note("cut the link between", one, other);
    nodes.relay().cut(one, other);
    nodes.relay().cut(other, one);
    holdAndHeal();
  }

  private void holdAndHeal() {
    blows.hold();
    blows.heal();
  }

  /** Short faults that overlap, with no wait for recovery between them. */
  private void strikeAtRandom() {
    for (int i = 0; i < RANDOM_ACTS; i++) {
      int victim = victims.any();
      Duration time = Duration.ofMillis(random.nextLong(100, hold.toMillis() / 2));
      switch (random.nextInt(5)) {
        case 0 -> {
          blows.kill(victim);
          blows.start(victim);
        }
        case 1 -> {
          blows.pause(victim);
          Tasks.sleep(time);
          blows.wake(victim);
        }
        case 2 -> blows.cutOff(victim, random.nextBoolean(), true);
        case 3 -> blows.cutOff(victim, true, false);
        default -> blows.note("rest");
      }
      Tasks.sleep(time);
      nodes.requireRunning();
      if (random.nextBoolean()) {
        blows.heal();
      }
    }
    holdAndHeal();
  }
}
