package io.freshet.staging.room;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.model.Change;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Claim;
import io.freshet.staging.wire.RoomReport;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Carries each node's report of its room to the leaders of its shards, and holds writes to it. */
public final class Room {
  public static final String MEMORY_FOR_ITEMS = "memory for items, whose limit follows its heap";

  /** A node repeats its report each second, so one that has stopped or died is soon forgotten. */
  private static final Duration MEMORY = Duration.ofSeconds(5);

  private final Environment env;
  private final ClusterView cluster;
  private final Map<NodeId, Grant> grants = new HashMap<>();

  /** By shard, all that it may fill until one of its search nodes can tell its room again. */
  private final Map<Integer, Grant> advances = new HashMap<>();

  private final Set<ItemSizes> inFlight = new HashSet<>();
  private boolean expectsReports;

  /** Growth waits for reports, so they go around a cut link. */
  public Room(Environment env, ClusterView cluster) {
    this.env = env;
    this.cluster = cluster;
    env.rpc().listen(StagingMethods.ROOM, this::hear);
  }

  /** Says that every search node reports, so that silence does not stand for plenty. */
  public void expectReports() {
    expectsReports = true;
  }

  /** Sends this node's report, whose slots are for all its shards. Any thread may call. */
  public void report(RoomReport whole) {
    ClusterMap map = cluster.map();
    if (map == null) {
      return;
    }
    NodeId self = env.self();
    RoomReport each = whole.toBuilder().setSlots(whole.getSlots() / shardsOf(self, map)).build();
    List<NodeId> leaders =
        map.placements().stream()
            .filter(shard -> shard.search().contains(self) || shard.staging().contains(self))
            .flatMap(shard -> shard.staging().stream())
            .distinct()
            .toList();
    env.loop()
        .execute(() -> leaders.forEach(node -> env.rpc().send(node, StagingMethods.ROOM, each)));
  }

  private void hear(NodeId from, RoomReport report) {
    Grant grant = new Grant(from, report, env.loop().nanoTime());
    grants.put(from, grant);
    advances
        .keySet()
        .removeIf(shard -> grant.isMeasured(shard) && placementOf(shard).search().contains(from));
  }

  /** What the shard refuses and why; empty if nothing. */
  public String describe(int shard) {
    Account account = accountOf(shard);
    String noItems = account.whyClosed(Claim.CLAIM_ITEMS);
    return noItems != null
        ? noItems
        : requireNonNullElse(account.whyClosed(Claim.CLAIM_BULK_ROWS), "");
  }

  /** The limit on an item's size in a shard that is known to have room; otherwise 0. */
  public long itemBytesWithRoom(int shard) {
    Account account = accountOf(shard);
    return account.isMeasured() && account.isOpen(Claim.CLAIM_BULK_ROWS) ? account.itemBytes() : 0;
  }

  /**
   * Passes on the part of a write that there is room for, and answers the rest throttled.
   *
   * @param changes those of the request, whose rows have been read ahead
   */
  public CompletableFuture<WriteReply> admit(
      Shard shard,
      WriteRequest request,
      List<Change> changes,
      Function<WriteRequest, CompletableFuture<WriteReply>> leader) {
    int number = request.getShard();
    Account account =
        accountOf(number, () -> advances.computeIfAbsent(number, _ -> advance(number, shard)));
    Batch batch = request.getBatch();
    String noLetters =
        batch.getLetters().getKeepCount() > 0 ? account.whyClosed(Claim.CLAIM_ITEMS) : null;
    if (noLetters != null) {
      return completedFuture(WriteReply.newBuilder().setThrottled(noLetters).build());
    }
    if (batch.getLinks().getSpreadsCount() + batch.getLinks().getInheritancesCount() > 0) {
      return account.isUnlimited()
          ? leader.apply(request)
          : new CopyGate(shard, account, env.loop().wallMillis()).admit(request, leader);
    }
    return changes.isEmpty() || account.isUnlimited()
        ? leader.apply(request)
        : new ChangeGate(shard, account, inFlight, env.loop().wallMillis())
            .admit(request, changes, leader);
  }

  /** One from which nothing is taken. */
  private Account accountOf(int shard) {
    return accountOf(shard, () -> unreported(0));
  }

  private Account accountOf(int shard, Supplier<Grant> advance) {
    Placement placement = placementOf(shard);
    List<Grant> searching = grantsOf(placement.search());
    boolean isMeasured =
        !expectsReports
            || placement.search().isEmpty()
            || searching.stream().anyMatch(grant -> grant.isMeasured(shard));
    return new Account(
        placement, searching, grantsOf(placement.staging()), isMeasured ? null : advance.get());
  }

  private List<Grant> grantsOf(List<NodeId> nodes) {
    List<Grant> recent = new ArrayList<>(nodes.size());
    for (NodeId node : nodes) {
      Grant grant = grants.get(node);
      if (grant != null && env.loop().nanoTime() - grant.atNanos <= MEMORY.toNanos()) {
        recent.add(grant);
      }
    }
    return recent;
  }

  /**
   * What the shard is sure to have room for, or else a small part of the reserve. It goes by this
   * node's own size, since it may never have heard from the others.
   */
  private Grant advance(int number, Shard shard) {
    ClusterMap map = requireNonNull(cluster.map());
    long shards =
        placementOf(number).search().stream().mapToLong(at -> shardsOf(at, map)).max().orElse(1);
    long all = ItemSlots.in(ItemRoom.bytes(env.heapBytes())) / shards;
    long mostFilled = shard.livingRows() * ItemSlots.ofAFullItem(shard.groups());
    return unreported(Math.max(all / 3 - mostFilled, all / 60));
  }

  private Grant unreported(long slots) {
    return new Grant(env.self(), RoomReport.newBuilder().setSlots(slots).build(), 0);
  }

  private static long shardsOf(NodeId node, ClusterMap map) {
    return Math.max(1, map.placements().stream().filter(at -> at.search().contains(node)).count());
  }

  private Placement placementOf(int shard) {
    return requireNonNull(cluster.map()).placement(shard);
  }
}
