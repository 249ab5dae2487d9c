package io.freshet.control.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.control.Role;
import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.control.wire.Policy;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Usage;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A fleet that the planner drives, with a model of its replicas and of the room that they take. */
abstract class ModelFleet {
  private static final int MAX_STEPS = 3000;

  // As measured on machines of 8 GiB, in bytes.
  private static final long STAGING_DISK_AN_ITEM = 1500;
  private static final long SEARCH_DISK_AN_ITEM = 2000;
  private static final long HEAP_AN_ITEM = 450;
  private static final long DISK_LIMIT = 6_250_000_000L;
  private static final long HEAP_LIMIT = 2_700_000 * HEAP_AN_ITEM;

  Random random = new Random(1);
  Layout layout;
  int zones = 3;
  int nodesAMachine = 1;
  long items;
  boolean calm;
  final Set<String> lost = new HashSet<>();

  /** Bytes on some nodes' disks that belong to no copy. */
  final Map<String, Long> leftovers = new HashMap<>();

  private final Map<Integer, Set<String>> voters = new HashMap<>();
  private final Map<Integer, Set<String>> ready = new HashMap<>();

  void start(int nodes, int shards) {
    Policy.Builder policy =
        Policy.newBuilder()
            .setNodes(nodes)
            .setShards(shards)
            .setStagingCopies(3)
            .setSearchCopies(3);
    layout = Layout.NONE.with(Layout.NONE.change().setPolicy(policy).build());
    IntStream.range(0, nodes).forEach(_ -> join());
  }

  void join() {
    join("zone" + layout.members().size() / nodesAMachine % zones);
  }

  void join(String zone) {
    int number = layout.members().size();
    int machine = number / nodesAMachine;
    Member.Builder member =
        Member.newBuilder()
            .setAddress(nodesAMachine == 1 ? "n" + number : "m" + machine + ":" + number)
            .setZone(zone)
            .addAllRoles(Stream.of(Role.values()).map(Role::name).toList())
            .setAlive(true);
    layout = layout.with(layout.change().addMembers(member).build());
  }

  void happen() {
    String node = "n" + random.nextInt(layout.members().size());
    Policy.Builder policy = layout.policy().toBuilder();
    switch (random.nextInt(8)) {
      case 0, 1 -> join();
      case 2 -> set(node, false, false);
      case 3 -> {
        set(node, false, false);
        lost.add(node);
      }
      case 4 -> set(node, true, false);
      case 5 -> set(node, true, true);
      case 6 -> policy.setSearchCopies(1 + random.nextInt(5));
      default -> policy.setStagingCopies(random.nextBoolean() ? 3 : 5);
    }
    layout = layout.with(layout.change().setPolicy(policy).build());
  }

  void set(String node, boolean alive, boolean draining) {
    lost.remove(node);
    Member.Builder member =
        layout.members().get(node).toBuilder().setAlive(alive).setDraining(draining);
    layout = layout.with(layout.change().addMembers(member).build());
  }

  void converge() {
    for (int steps = 0; step(1); steps++) {
      assertThat(steps).as("steps").isLessThan(MAX_STEPS);
    }
    assertThat(layout.allCopies()).allMatch(Layout::isSettled);
  }

  /** Lets replicas catch up by chance, then plans once, and says whether the layout changed. */
  boolean step(double progress) {
    Delta delta = Planner.plan(layout, layout.change().build(), observe(progress));
    boolean changed = layout.isChangedBy(delta);
    Layout before = layout;
    layout = layout.with(delta);
    before.shards().forEach(shard -> assertSafe(shard, layout.shards().get(shard.getNumber())));
    return changed;
  }

  Observations seen() {
    return observe(1);
  }

  private Observations observe(double progress) {
    Map<String, Heartbeat.Builder> beats = new TreeMap<>();
    layout.members().keySet().stream()
        .filter(layout::isAlive)
        .forEach(node ->
            beats.put(
                node, Heartbeat.newBuilder().setVersion(layout.version()).setUsage(usage(node))));
    layout.shards().forEach(shard -> catchUp(shard, progress, beats));
    return new Observations(
        com.google.common.collect.Maps.transformValues(beats, Heartbeat.Builder::build),
        GroupMembers.newBuilder().addAllVoters(layout.controllers().getWantedList()).build(),
        beats.keySet(),
        lost,
        List.of(),
        Map.of(),
        calm);
  }

  /** How full the fullest live disk is. At 1 it stops bulk rows. */
  double fullest() {
    return layout.members().keySet().stream()
        .filter(layout::isAlive)
        .map(this::usage)
        .mapToDouble(
            usage -> (double) (usage.getStagingDisk() + usage.getSearchDisk()) / DISK_LIMIT)
        .max()
        .orElseThrow();
  }

  private Usage usage(String node) {
    long searched = itemsOn(node, Shard::getSearch);
    return Usage.newBuilder()
        .setStagingDisk(
            itemsOn(node, Shard::getStaging) * STAGING_DISK_AN_ITEM
                + leftovers.getOrDefault(node, 0L))
        .setSearchDisk(searched * SEARCH_DISK_AN_ITEM)
        .setDiskLimit(DISK_LIMIT)
        .setSearchHeap(searched * HEAP_AN_ITEM)
        .setHeapLimit(HEAP_LIMIT)
        .build();
  }

  private long itemsOn(String node, Function<Shard, Copies> kind) {
    return items == 0 || layout.shards().isEmpty()
        ? 0
        : layout.shards().stream()
                .map(kind)
                .filter(copies -> Layout.holders(copies).contains(node))
                .count()
            * items
            / layout.shards().size();
  }

  private void catchUp(Shard shard, double progress, Map<String, Heartbeat.Builder> beats) {
    List<String> wanted = shard.getStaging().getWantedList();
    Set<String> voting = voters.computeIfAbsent(shard.getNumber(), _ -> new TreeSet<>(wanted));
    Predicate<String> catchesUp = node -> layout.isAlive(node) && random.nextDouble() < progress;
    if (2 * voting.stream().filter(layout::isAlive).count() > voting.size()) {
      wanted.stream().filter(catchesUp).forEach(voting::add);
      if (voting.containsAll(wanted)) {
        voting.retainAll(wanted);
      }
      GroupMembers members = GroupMembers.newBuilder().addAllVoters(voting).build();
      voting.stream()
          .filter(layout::isAlive)
          .limit(1)
          .forEach(leader -> beats.get(leader).putLed(shard.getNumber(), members));
    }
    Set<String> caughtUp = ready.computeIfAbsent(shard.getNumber(), _ -> new TreeSet<>());
    caughtUp.retainAll(Layout.holders(shard.getSearch()));
    shard.getSearch().getWantedList().stream().filter(catchesUp).forEach(caughtUp::add);
    caughtUp.stream()
        .filter(layout::isAlive)
        .forEach(node -> beats.get(node).addSearchReady(shard.getNumber()));
  }

  private void assertSafe(Shard before, Shard after) {
    assertThat(Layout.holders(after.getStaging()))
        .doesNotHaveDuplicates()
        .containsAll(voters.get(after.getNumber()));
    if (!Layout.holders(after.getSearch()).containsAll(Layout.holders(before.getSearch()))) {
      assertThat(ready.get(after.getNumber())).containsAll(before.getSearch().getWantedList());
      assertThat(before.getSearch().getWantedList()).isNotEmpty().allMatch(layout::isAlive);
    }
  }

  /** No copy shares a zone while a zone with a free node has two copies fewer. */
  void assertSpread(Copies copies, int size) {
    List<String> wanted = copies.getWantedList();
    assertThat(wanted).hasSize(size);
    Map<String, Long> byZone =
        wanted.stream().collect(Collectors.groupingBy(this::zone, Collectors.counting()));
    long most = Collections.max(byZone.values());
    assertThat(layout.members().keySet())
        .allMatch(node -> wanted.contains(node) || byZone.getOrDefault(zone(node), 0L) + 1 >= most);
  }

  Map<String, Long> stagingLoads() {
    return layout.shards().stream()
        .flatMap(shard -> shard.getStaging().getWantedList().stream())
        .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
  }

  String zone(String node) {
    return layout.members().get(node).getZone();
  }
}
