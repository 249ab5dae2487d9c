package io.freshet.control.node;

import com.google.protobuf.ByteString;
import io.freshet.control.Placement;
import io.freshet.control.Warmth;
import io.freshet.control.layout.Layout;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.ShardReport;
import io.freshet.control.wire.Usage;
import io.freshet.runtime.NodeId;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** How this node's copies of one collection stand, as its heartbeats tell. */
public final class CopyReports {
  private final Runnable beatSoon;
  private final Map<Integer, GroupMembers> led = new TreeMap<>();
  private final Map<Integer, ShardReport> reports = new TreeMap<>();
  private final Set<Integer> searchReady = new ConcurrentSkipListSet<>();
  private final Set<Integer> stagingReady = new ConcurrentSkipListSet<>();
  private final Map<Integer, Long> items = new TreeMap<>();
  private ByteString configuration = ByteString.EMPTY;
  private volatile @Nullable Usage usage;

  CopyReports(Runnable beatSoon) {
    this.beatSoon = beatSoon;
  }

  public void searchReady(int shard, boolean ready) {
    if (ready ? searchReady.add(shard) : searchReady.remove(shard)) {
      beatSoon.run();
    }
  }

  /**
   * Whether each copy of the shard that this node should hold has caught up. Any thread may call.
   */
  public boolean hasCaughtUp(Placement at, NodeId self) {
    return (!at.staging().contains(self) || stagingReady.contains(at.shard()))
        && (!at.search().contains(self) || searchReady.contains(at.shard()));
  }

  /** It goes with the next regular heartbeat. */
  public void uses(@Nullable Usage measured) {
    usage = measured;
  }

  void reportItems(int shard, long count) {
    items.put(shard, count);
  }

  void stagingReady(int shard, boolean ready) {
    if (ready ? stagingReady.add(shard) : stagingReady.remove(shard)) {
      beatSoon.run();
    }
  }

  /** Notes a shard's members while this node leads it, and null otherwise. */
  void leads(int shard, @Nullable GroupMembers members) {
    if (!Objects.equals(members, members == null ? led.remove(shard) : led.put(shard, members))) {
      beatSoon.run();
    }
  }

  void report(int shard, @Nullable ShardReport report) {
    if (!Objects.equals(
        report, report == null ? reports.remove(shard) : reports.put(shard, report))) {
      beatSoon.run();
    }
  }

  void follow(Layout layout, String self) {
    searchReady.removeIf(shard ->
        shard < layout.shards().size()
            && !Layout.holders(layout.shards().get(shard).getSearch()).contains(self));
    if (!layout.configuration().equals(configuration)) {
      configuration = layout.configuration();
      beatSoon.run(); // Whoever applied it is waiting.
    }
  }

  Heartbeat.Builder toHeartbeat(Warmth warmth) {
    items.keySet().retainAll(led.keySet());
    Heartbeat.Builder beat = Heartbeat.newBuilder().putAllItemsByLedShard(items);
    Optional.ofNullable(usage).ifPresent(beat::setUsage);
    return beat.putAllLed(led)
        .putAllShardReports(reports)
        // No warm copy may go for one that could not bear its searches.
        .addAllSearchReady(warmth == Warmth.READY ? searchReady : Set.of())
        .addAllStagingReady(stagingReady);
  }
}
