package io.freshet.control.layout;

import io.freshet.control.wire.Copies;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Shard;
import io.freshet.control.wire.Split;
import io.freshet.control.wire.Usage;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * How full each node is, or would be with one more copy. At 1 it is short of disk or of heap.
 *
 * <p>Hashing spreads items evenly, so a copy's size follows from its shard's width, and from what
 * the nodes measure for the widths that they hold. A node is judged by the copies that it is given,
 * since its own measurement lags while a copy arrives. What it measures beyond those counts only
 * against its taking another.
 */
final class Capacity {
  enum Kind {
    STAGING,
    SEARCH,
    /** A search copy that gives way to the other two, and so takes no room from them. */
    FURTHER
  }

  /** One shard's copy of one kind, as the nodes would hold it. */
  final class Fit {
    private final Kind kind;
    private final double width;

    /** The nodes that are giving this copy up, and so need no room to keep it. */
    private final List<String> leavers;

    private Fit(Kind kind, double width, List<String> leavers) {
      this.leavers = leavers;
      this.kind = kind;
      this.width = width;
    }

    /** How full a node gets if it takes the copy, before any that are leaving have gone. */
    double taking(String node) {
      return fullness(node, leavers.contains(node) ? 0 : width, true);
    }

    /** How full a node that has the copy will be. */
    double holding(String node) {
      return fullness(node, 0, false);
    }

    void add(String node) {
      wanted.add(kind, node, width);
    }

    void remove(String node) {
      wanted.add(kind, node, -width);
      leaving.add(kind, node, width);
    }

    private double fullness(String node, double added, boolean withLeaving) {
      Usage usage = usages.get(node);
      if (usage == null) {
        return 0;
      }
      double staging = held(Kind.STAGING, node, withLeaving) + (kind == Kind.STAGING ? added : 0);
      double search =
          held(Kind.SEARCH, node, withLeaving)
              + (kind == Kind.FURTHER ? held(Kind.FURTHER, node, withLeaving) : 0)
              + (kind == Kind.STAGING ? 0 : added);
      double besides = withLeaving ? unexplainedDisk(node, usage) : 0;
      double disk = (staging * stagingDisk + search * searchDisk + besides) / usage.getDiskLimit();
      return kind == Kind.STAGING
          ? disk
          : Math.max(disk, search * searchHeap / usage.getHeapLimit());
    }
  }

  /** The part of all items that each node has, by kind of copy. */
  private static final class Shares {
    private final Map<Kind, Map<String, Double>> byKind = new EnumMap<>(Kind.class);

    void add(Kind kind, String node, double width) {
      byKind.computeIfAbsent(kind, _ -> new HashMap<>()).merge(node, width, Double::sum);
    }

    double of(Kind kind, String node) {
      return byKind.getOrDefault(kind, Map.of()).getOrDefault(node, 0.0);
    }
  }

  private final Map<String, Usage> usages = new HashMap<>();
  private final Shares wanted = new Shares();
  private final Shares leaving = new Shares();
  private final Shares placed = new Shares();
  private final Shares filled = new Shares();
  private final long[] widths;

  // What one copy of all items takes, in bytes.
  private final double stagingDisk;
  private final double searchDisk;
  private final double searchHeap;

  Capacity(List<Shard> shards, Map<String, Heartbeat> heartbeats) {
    heartbeats.forEach((node, beat) -> {
      if (beat.hasUsage()) {
        usages.put(node, beat.getUsage());
      }
    });
    widths = Widths.of(shards);
    // Until a child serves, its parent still holds its items too.
    shards.stream()
        .filter(
            shard -> shard.hasSplit() && shard.getSplit().getStage() != Split.Stage.STAGE_SERVING)
        .forEach(child -> widths[child.getSplit().getParent()] += widths[child.getNumber()]);
    for (Shard shard : shards) {
      count(shard, Kind.STAGING, shard.getStaging());
      count(shard, Kind.SEARCH, shard.getSearch());
    }
    stagingDisk = measure(Kind.STAGING, Usage::getStagingDisk);
    searchDisk = measure(Kind.SEARCH, Usage::getSearchDisk);
    searchHeap = measure(Kind.SEARCH, Usage::getSearchHeap);
  }

  /** For what holds no items. */
  static Fit anywhere() {
    return new Capacity(List.of(), Map.of()).new Fit(Kind.STAGING, 0, List.of());
  }

  Fit fit(Kind kind, Shard shard) {
    Copies copies = kind == Kind.STAGING ? shard.getStaging() : shard.getSearch();
    return new Fit(kind, width(shard), copies.getLeavingList());
  }

  private double width(Shard shard) {
    return shard.getNumber() < widths.length
        ? (double) widths[shard.getNumber()] / Widths.HASHES
        : 0;
  }

  private void count(Shard shard, Kind kind, Copies copies) {
    double width = width(shard);
    for (String node : Layout.holders(copies)) {
      boolean further = kind == Kind.SEARCH && shard.getFurtherList().contains(node);
      (copies.getWantedList().contains(node) ? wanted : leaving)
          .add(further ? Kind.FURTHER : kind, node, width);
      placed.add(kind, node, width);
      if (!copies.getJoiningList().contains(node)) {
        filled.add(kind, node, width);
      }
    }
  }

  private double held(Kind kind, String node, boolean withLeaving) {
    return wanted.of(kind, node) + (withLeaving ? leaving.of(kind, node) : 0);
  }

  private double unexplainedDisk(String node, Usage usage) {
    double explained =
        placed.of(Kind.STAGING, node) * stagingDisk + placed.of(Kind.SEARCH, node) * searchDisk;
    return Math.max(0, usage.getStagingDisk() + usage.getSearchDisk() - explained);
  }

  /** The median over the nodes, since a few are always in the middle of a move or a merge. */
  private double measure(Kind kind, ToLongFunction<Usage> bytes) {
    double[] readings =
        usages.entrySet().stream()
            .filter(usage -> filled.of(kind, usage.getKey()) > 0)
            .mapToDouble(
                usage -> bytes.applyAsLong(usage.getValue()) / filled.of(kind, usage.getKey()))
            .sorted()
            .toArray();
    return readings.length == 0 ? 0 : readings[readings.length / 2];
  }
}
