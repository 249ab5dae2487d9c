package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.model.Change;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.rules.Overtaking;
import io.freshet.staging.shard.LargeCopies;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.wire.Allowance;
import io.freshet.staging.wire.Batch;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves a search replica's memory before a change is acknowledged. Measuring it afterwards is
 * too late, since one request can fill it, and what was acknowledged must be indexed. So each
 * search node says every second how much its shards may grow, and their leaders spend that. On the
 * loop only.
 */
final class Allowances {
  /** A takedown adds no more than this. A larger write to a group that can hide has to fit. */
  static final long TAKEDOWN_BYTES = Growth.ITEM_BYTES + 8 * Growth.VALUE_BYTES;

  /**
   * One node's allowance, and what each shard has spent of it.
   *
   * @param node null for an advance
   */
  private record Grant(
      @Nullable NodeId node, Allowance given, long atNanos, Map<Integer, Long> spent) {
    long left(int shard) {
      return given.getGrowthBytes() - spent.getOrDefault(shard, 0L);
    }

    boolean isAdvance() {
      return node == null;
    }

    boolean isMeasured(int shard) {
      return !given.getIsOpening() && !given.getShardsBehindList().contains(shard);
    }
  }

  private final Environment env;
  private final ClusterView cluster;
  private final Map<NodeId, Grant> grants = new TreeMap<>();
  private final Set<ItemSizes> inFlight = new HashSet<>();

  /** By shard, all that it may add until one of its search nodes can tell its room again. */
  private final Map<Integer, Grant> advances = new HashMap<>();

  Allowances(Environment env, ClusterView cluster) {
    this.env = env;
    this.cluster = cluster;
    env.rpc().listen(StagingMethods.ALLOWANCE, this::hear);
  }

  private void hear(NodeId from, Allowance given) {
    Grant grant = new Grant(from, given, env.loop().nanoTime(), new HashMap<>());
    grants.put(from, grant);
    advances.keySet().removeIf(shard -> grant.isMeasured(shard) && searchOf(shard).contains(from));
  }

  /** Divides an allowance for the whole node among its shards. Any thread may call. */
  void grant(Allowance whole) {
    ClusterMap map = cluster.map();
    List<Placement> held = map == null ? List.of() : searchedOn(env.self(), map);
    int shards = Math.max(1, held.size());
    Allowance each =
        whole.toBuilder()
            .setGrowthBytes(whole.getGrowthBytes() / shards)
            .setCopyBytes(whole.getCopyBytes() / shards)
            .build();
    env.loop()
        .execute(() ->
            stagingNodesOf(held)
                .forEach(node -> env.rpc().send(node, StagingMethods.ALLOWANCE, each)));
  }

  static List<Placement> searchedOn(NodeId node, ClusterMap map) {
    return map.placements().stream().filter(at -> at.search().contains(node)).toList();
  }

  static Stream<NodeId> stagingNodesOf(List<Placement> shards) {
    return shards.stream().flatMap(shard -> shard.staging().stream()).distinct();
  }

  /** Null if none of the shard's search nodes has said how much it may grow. */
  @Nullable Spending spendingOf(int shard) {
    List<Grant> payers = grantsFor(shard);
    return payers.isEmpty() ? null : new Spending(shard, payers, inFlight);
  }

  private List<Grant> grantsFor(int shard) {
    if (grants.isEmpty()) {
      return List.of();
    }
    grants.values().removeIf(g -> env.loop().nanoTime() - g.atNanos() > Room.MEMORY.toNanos());
    return searchOf(shard).stream().filter(grants::containsKey).map(grants::get).toList();
  }

  private List<NodeId> searchOf(int shard) {
    return requireNonNull(cluster.map()).placement(shard).search();
  }

  /** The same for a shard whose room {@link #isUnknown}, which also spends its advance. */
  Spending spendingInAdvance(int shard, long rows, Configuration configuration) {
    Grant advance =
        advances.computeIfAbsent(
            shard, _ -> advance(shard, Growth.ofFullItems(rows, configuration)));
    return new Spending(
        shard, Stream.concat(grantsFor(shard).stream(), Stream.of(advance)).toList(), inFlight);
  }

  /**
   * The room that a search node with this node's heap is sure to have, or else a part of its
   * reserve.
   */
  private Grant advance(int shard, long mostHeldBytes) {
    ClusterMap map = requireNonNull(cluster.map());
    int shards =
        searchOf(shard).stream().mapToInt(node -> searchedOn(node, map).size()).max().orElse(1);
    long room = ItemRoom.bytes(env.heapBytes()) / shards;
    long bytes = Math.max(room / 3 - mostHeldBytes, room / 60);
    Allowance given =
        Allowance.newBuilder().setGrowthBytes(bytes).setItemBytes(Long.MAX_VALUE).build();
    return new Grant(null, given, env.loop().nanoTime(), new HashMap<>());
  }

  /**
   * Pays for a batch that fits whatever it holds, and then returns null. Otherwise each of its
   * changes must be asked for.
   */
  static @Nullable Spending payFor(
      @Nullable Spending spending, Batch batch, List<Change> changes, Configuration configuration) {
    // An advance is never renewed, so it pays only for what is added.
    if (spending == null || spending.payers.stream().anyMatch(Grant::isAdvance)) {
      return spending;
    }
    long most = Growth.atMost(batch, configuration);
    // The rough bound may take only half, so that it never causes a refusal.
    if (spending.payers.stream()
        .anyMatch(g -> g.left(spending.shard) - most < g.given().getGrowthBytes() / 2)) {
      return spending;
    }
    spending.pay(most);
    spending.isPaid = true;
    return batch.getChanges().size() > spending.ordinaryBytes()
            || changes.stream().anyMatch(Growth::merges)
        ? spending
        : null;
  }

  /** Whether none of the shard's search nodes can tell its room: each is away, or loading. */
  boolean isUnknown(int shard) {
    return !searchOf(shard).isEmpty()
        && grantsFor(shard).stream().noneMatch(grant -> grant.isMeasured(shard));
  }

  /** Decides on one batch's changes, in their order. */
  static final class Spending {
    private final int shard;
    private final List<Grant> payers;
    private final Grant smallest;
    private final Grant poorest;

    private final Set<ItemSizes> inFlight;
    private final ItemSizes sizes;

    private boolean isPaid;

    private Spending(int shard, List<Grant> payers, Set<ItemSizes> inFlight) {
      this.inFlight = inFlight;
      this.shard = shard;
      this.payers = payers;
      smallest = Collections.min(payers, Comparator.comparingLong(g -> g.given().getItemBytes()));
      poorest = Collections.min(payers, Comparator.comparingLong(g -> g.left(shard)));
      sizes = new ItemSizes(inFlight, smallest.given().getItemBytes());
    }

    /** What it has allowed counts against other batches until it is answered. */
    void holdUntil(CompletableFuture<?> answer) {
      if (!sizes.isEmpty()) {
        inFlight.add(sizes);
        answer.whenComplete((_, _) -> inFlight.remove(sizes));
      }
    }

    /** Why the change does not fit; null if it does, and then it is paid for. */
    @Nullable String refusal(
        Configuration configuration, Change change, Rows rows, boolean mayHide) {
      ItemSizes.Fit fit =
          isLarge(change, rows) ? sizes.admit(change, rows.get(change.id())) : ItemSizes.Fit.FITS;
      if (fit == ItemSizes.Fit.CROWDED) {
        return "other large writes to the item are on their way";
      }
      if (fit == ItemSizes.Fit.TOO_LARGE) {
        return "%s the %d KiB that node %s can index with its heap"
            .formatted(
                WriteResult.ITEM_TOO_LARGE, smallest.given().getItemBytes() >> 10, smallest.node());
      }
      long growth = isPaid || change.deletes() ? 0 : Growth.of(change, rows.get(change.id()));
      boolean fromReserve =
          growth <= TAKEDOWN_BYTES
              && ((mayHide && hasReserve()) || Overtaking.isUrgent(configuration, change));
      if (growth > 0 && growth > poorest.left(shard) && !fromReserve) {
        return poorest.isAdvance()
            ? "there is no room for new values until one of the shard's search replicas is back"
            : "there is no room for new values, because node %s is short of memory"
                .formatted(poorest.node());
      }
      pay(growth);
      return null;
    }

    /** Why values that exist may not change either; null if they may. */
    @Nullable String noEdits() {
      return payers.stream()
          .filter(grant -> grant.given().getStopsEdits())
          .findFirst()
          .map(g ->
              "there is no room for edits, because node %s is short of memory".formatted(g.node()))
          .orElse(null);
    }

    /** Pays for a copy of a parent, if it fits. An urgent one draws on a part of the reserve. */
    boolean paysForCopy(long growth, boolean isUrgent) {
      boolean fits =
          growth == 0
              || payers.stream()
                  .allMatch(
                      g -> growth <= g.left(shard) + (isUrgent ? g.given().getCopyBytes() : 0));
      pay(fits ? growth : 0);
      return fits;
    }

    /** The same for an item whose link was set. That took a write, as a takedown does. */
    boolean paysForAnswer(long growth) {
      if (growth > TAKEDOWN_BYTES || !hasReserve()) {
        return paysForCopy(growth, true);
      }
      pay(growth);
      return true;
    }

    private boolean hasReserve() {
      return payers.stream().noneMatch(grant -> grant.given().getReserveIsSpent());
    }

    private long ordinaryBytes() {
      return LargeCopies.ordinaryBytes(itemBytes());
    }

    long itemBytes() {
      return smallest.given().getItemBytes();
    }

    /** A merge that adds as little as a takedown does is never held to the item's limit. */
    private boolean isLarge(Change change, Rows rows) {
      int sent = Growth.valuesOf(change).bytes().length;
      return sent > ordinaryBytes()
          || (Growth.merges(change)
              && sent > TAKEDOWN_BYTES
              && Growth.bytesAfter(change, rows.get(change.id())) > ordinaryBytes());
    }

    private void pay(long bytes) {
      if (bytes > 0) {
        payers.forEach(grant -> grant.spent().merge(shard, bytes, Long::sum));
      }
    }
  }
}
