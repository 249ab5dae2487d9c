package io.freshet.staging.links;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.SecondHops;
import io.freshet.staging.shard.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The work on linked groups that falls to a shard's leader. It does nothing unless there are some.
 */
public final class LinkWork {
  /** A batch of work takes no further parent's row once it holds so many bytes of them. */
  static final int BATCH_BYTES = 1 << 20;

  private final LinkedShard here;
  private final Shard shard;
  private final LongSupplier itemBytes;
  private final ParentSpreader spreader;
  private final UnservedCopies unserved;
  private final Map<Integer, LinkResolver> resolvers = new HashMap<>();
  private final Map<Integer, LeftOutCopies> leftOut = new HashMap<>();
  private boolean stopped;
  private boolean idle;

  /** The answers to the backfills for the index of this number all lie before this sequence. */
  private long builtIndex;

  private long builtAt;

  /** The same, but that these answers may have set the links of second hops. */
  private long firstHopsAt;

  /** The second hops set up to the first of these were answered by the second. */
  private long hopsResolved;

  private long hopsAnsweredAt;
  private long hopsServed;

  /**
   * @param itemBytes the limit on an item's size while the shard has room, and otherwise 0
   */
  public LinkWork(
      Loop loop,
      Shard shard,
      int number,
      Supplier<ClusterMap> map,
      StagingClient staging,
      LongSupplier itemBytes) {
    this.here = new LinkedShard(loop, shard, number, staging, new ParentReads(staging, map));
    this.shard = shard;
    this.itemBytes = itemBytes;
    this.unserved = new UnservedCopies(loop, staging, () -> !secondHops().isEmpty());
    this.spreader =
        new ParentSpreader(
            loop, shard, number, () -> map.get().shards().size(), staging, unserved, this::step);
    if (shard.sequence() > 0 && !shard.linkedGroups().isEmpty()) {
      unserved.inherit(shard.linkedGroups().iterator().next().id(), map.get().shards().size());
    }
  }

  public void step() {
    unserved.step();
    Configuration configuration = shard.configuration();
    resolvers.keySet().removeIf(id -> shard.linkedGroup(id) == null);
    leftOut.keySet().retainAll(resolvers.keySet());
    if (stopped
        || shard.isClosed()
        || configuration == null
        || shard.awaitsUpgrade()
        || (idle && shard.linkedGroups().isEmpty())
        || shard.splits().isFilling()) {
      return;
    }

    // A removed group's changes are finished too, or a split would wait for them for ever. If the
    // group comes back, its backfill finds the items that they did not reach.
    spreader.step();
    idle = shard.linkedGroups().isEmpty() && spreader.isIdle();
    for (GroupSpec group : shard.linkedGroups()) {
      resolvers
          .computeIfAbsent(group.id(), _ -> new LinkResolver(here, group, this::step))
          .step(configuration);
      leftOut.computeIfAbsent(group.id(), _ -> new LeftOutCopies(here, group, itemBytes)).step();
    }
  }

  /**
   * A sequence that covers the answers to the links set up to this one, in the groups that are
   * served; 0 if none does yet.
   *
   * @param everyLink whether the links that await a backfill count too
   */
  public long linkedThrough(long sequence, boolean everyLink) {
    return sequence > shard.sequence() ? 0 : answeredThrough(this::isServed, sequence, everyLink);
  }

  /**
   * Of the parents' changes that have spread, those up to this sequence are in every cut. So are
   * the answers to the second hops that this shard's changes up to it have set.
   */
  public long copiesServedThrough(long cut) {
    return Math.min(unserved.servedThrough(), secondHopsServedThrough(cut));
  }

  private long secondHopsServedThrough(long cut) {
    List<GroupSpec> groups = secondHops();
    if (groups.isEmpty()) {
      return Long.MAX_VALUE;
    }
    // While answers keep coming the cut never has the last, so one state is awaited at a time.
    if (cut >= hopsAnsweredAt) {
      hopsServed = hopsResolved;
      hopsResolved = shard.sequence();
      for (GroupSpec group : groups) {
        LinkResolver resolver = resolvers.get(group.id());
        hopsResolved = Math.min(hopsResolved, resolver == null ? 0 : resolver.resolvedThrough());
        hopsAnsweredAt = Math.max(hopsAnsweredAt, resolver == null ? 0 : resolver.lastAnswer());
      }
    }
    return cut >= hopsAnsweredAt ? hopsResolved : hopsServed;
  }

  private List<GroupSpec> secondHops() {
    Configuration configuration = shard.configuration();
    return configuration == null || shard.isClosed()
        ? List.of()
        : SecondHops.in(configuration).stream().filter(this::isServed).toList();
  }

  /** Whether every item has its cells, in the cut, of the linked groups that a new index adds. */
  public boolean isBuilt(long index, long cut) {
    if (shard.configurationVersion() < index) {
      return false;
    }
    if (builtIndex != index) {
      builtIndex = index;
      firstHopsAt = 0;
      builtAt = 0;
    }
    if (firstHopsAt == 0) {
      firstHopsAt = answeredThrough(this::isNeededByBuild, 1, true);
    }
    if (builtAt == 0 && firstHopsAt > 0) {
      boolean hasSecondHops = !SecondHops.in(requireNonNull(shard.configuration())).isEmpty();
      builtAt =
          hasSecondHops ? answeredThrough(this::isNeededByBuild, firstHopsAt, true) : firstHopsAt;
    }
    return builtAt > 0 && cut >= builtAt;
  }

  /** How long a group's backfill has been under way here; 0 if it has none. */
  public long backfillNanos(int group) {
    LinkResolver resolver = resolvers.get(group);
    return resolver == null ? 0 : resolver.backfillNanos();
  }

  /** A first hop that is served already may still await its backfill. */
  private boolean isNeededByBuild(GroupSpec group) {
    return !isServed(group)
        || shard.linkedGroups().stream()
            .anyMatch(other -> other.dependsOn(group.id()) && !isServed(other));
  }

  private boolean isServed(GroupSpec group) {
    return requireNonNull(shard.configuration()).group(group.id()) != null;
  }

  private long answeredThrough(Predicate<GroupSpec> counts, long sequence, boolean everyLink) {
    if (shard.awaitsUpgrade()) {
      return 0;
    }
    long through = sequence;
    for (GroupSpec group : shard.linkedGroups().stream().filter(counts).toList()) {
      LinkResolver resolver = resolvers.get(group.id());
      if (resolver == null
          || resolver.resolvedThrough() < sequence
          || (everyLink && !resolver.isBackfilled())) {
        return 0;
      }
      through = Math.max(through, resolver.lastAnswer());
    }
    return through;
  }

  /** Whether so much work is waiting that bulk rows must not add to it. */
  public boolean isFull() {
    return spreader.isFull() || resolvers.values().stream().anyMatch(LinkResolver::isBehind);
  }

  public void stop() {
    stopped = true;
  }
}
