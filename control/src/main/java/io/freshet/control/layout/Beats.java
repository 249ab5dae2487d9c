package io.freshet.control.layout;

import com.google.common.collect.Maps;
import io.freshet.control.CollectionId;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Usage;
import java.util.HashMap;
import java.util.Map;

/** Takes a node's heartbeat apart by collection. */
public final class Beats {
  private Beats() {}

  /** The heartbeats as they would be if this collection were the cluster's only one. */
  public static Map<String, Heartbeat> of(CollectionId id, Map<String, Heartbeat> beats) {
    if (id.isDefault()
        && beats.values().stream().allMatch(beat -> beat.getCollectionsCount() == 0)) {
      return beats;
    }
    return new HashMap<>(Maps.transformValues(beats, beat -> of(id, beat)));
  }

  private static Heartbeat of(CollectionId id, Heartbeat beat) {

    Heartbeat.Builder own =
        id.isDefault()
            ? beat.toBuilder().clearCollections()
            : beat.getCollectionsOrDefault(id.number(), Heartbeat.getDefaultInstance()).toBuilder()
                .setSelf(beat.getSelf())
                .setVersion(beat.getVersion())
                .setIncarnation(beat.getIncarnation());
    return beat.hasUsage()
        ? own.setUsage(
                roomOf(id.isDefault() ? usedByDefault(beat) : own.getUsage(), beat.getUsage()))
            .build()
        : own.clearUsage().build();
  }

  private static Usage usedByDefault(Heartbeat beat) {
    Usage.Builder left = beat.getUsage().toBuilder();
    for (Heartbeat other : beat.getCollectionsMap().values()) {
      Usage used = other.getUsage();
      left.setStagingDisk(Math.max(0, left.getStagingDisk() - used.getStagingDisk()))
          .setSearchDisk(Math.max(0, left.getSearchDisk() - used.getSearchDisk()))
          .setSearchHeap(Math.max(0, left.getSearchHeap() - used.getSearchHeap()));
    }
    return left.build();
  }

  /** What one collection takes, within the limits that the others leave it. */
  private static Usage roomOf(Usage own, Usage all) {
    long disk =
        all.getStagingDisk() + all.getSearchDisk() - own.getStagingDisk() - own.getSearchDisk();
    long heap = all.getSearchHeap() - own.getSearchHeap();
    return own.toBuilder()
        .setDiskLimit(Math.max(1, all.getDiskLimit() - disk))
        .setHeapLimit(Math.max(1, all.getHeapLimit() - heap))
        .build();
  }
}
