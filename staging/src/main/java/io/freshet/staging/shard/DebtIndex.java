package io.freshet.staging.shard;

import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which items owe which group. It changes in the same step as the row, so no debt is ever lost.
 * Each group has a live and a bulk list, so that live debts never wait behind bulk ones.
 */
public final class DebtIndex {
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;
  private static final int MAX_TIMED = 20_000;

  /**
   * When a group's live debts arose. Those past the limit, or from before a restart, share one
   * time.
   */
  private static final class Ages {
    final LinkedHashMap<ItemId, Long> since = new LinkedHashMap<>();
    long untimedSince;

    Ages(long untimedSince) {
      this.untimedSince = untimedSince;
    }
  }

  private final SideKeys keys;
  private final SortedMap<Integer, Long> counts;
  private final Map<Integer, Ages> ages = new HashMap<>();
  private final long openedAt;

  DebtIndex(SideKeys keys, Map<Integer, Long> counts, long nowNanos) {
    this.keys = keys;
    this.counts = new TreeMap<>(counts);
    this.openedAt = nowNanos;
  }

  /**
   * Follows one cell's change. Debts of {@code derived} or linked groups may be bulk; announced
   * ones are always live.
   */
  void update(ItemId id, Cell before, Cell after, boolean derived, long nowNanos) {
    int from = before.owed() == null ? -1 : list(before.group(), derived && before.bulk());
    int to = after.owed() == null ? -1 : list(after.group(), derived && after.bulk());
    if (from == to) {
      return;
    }
    if (from >= 0) {
      keys.remove(RowKeys.withId(prefix(from), id, 0));
      counts.merge(from, -1L, Long::sum);
      agesOf(from).since.remove(id);
    }
    if (to >= 0) {
      Ages timed = agesOf(to);
      if (timed.since.size() == count(to)) {
        timed.untimedSince = nowNanos;
      }
      if (timed.since.size() < MAX_TIMED) {
        timed.since.put(id, nowNanos);
      }
      keys.insert(RowKeys.withId(prefix(to), id, 0));
      counts.merge(to, 1L, Long::sum);
    }
  }

  public List<ItemId> owing(int group, boolean bulk, @Nullable ItemId after, int limit) {
    int list = list(group, bulk);
    LinkedHashMap<ItemId, Long> known = agesOf(list).since;
    if (known.size() == count(list) && known.size() <= limit) {
      return known.keySet().stream()
          .filter(id -> after == null || id.compareTo(after) > 0)
          .sorted()
          .toList();
    }
    // A spare zero byte makes the lowest key above the id's own.
    byte[] from = after == null ? prefix(list) : RowKeys.withId(prefix(list), after, 1);
    return keys.keys(from, prefix(list + 1), limit).stream()
        .map(key -> RowKeys.idAfter(PREFIX_BYTES, key))
        .toList();
  }

  /** Some of the items with this hash or a higher one that owe anything. */
  public List<ItemId> owingFrom(int hash, int limit) {
    return counts.keySet().stream()
        .flatMap(list ->
            keys.keys(RowKeys.firstWithHash(prefix(list), hash), prefix(list + 1), limit).stream())
        .map(key -> RowKeys.idAfter(PREFIX_BYTES, key))
        .limit(limit)
        .toList();
  }

  public long owed(int group) {
    return count(list(group, false)) + count(list(group, true));
  }

  /** How long the group's oldest live debt has stood; 0 if it has none. */
  public long oldestNanos(int group, long nowNanos) {
    int list = list(group, false);
    Ages timed = agesOf(list);
    long oldest = timed.since.isEmpty() ? 0 : nowNanos - timed.since.firstEntry().getValue();
    return timed.since.size() < count(list)
        ? Math.max(oldest, nowNanos - timed.untimedSince)
        : oldest;
  }

  /** The size of each list, to be stored with the shard. */
  Map<Integer, Long> counts() {
    return counts;
  }

  private long count(int list) {
    return counts.getOrDefault(list, 0L);
  }

  private Ages agesOf(int list) {
    return ages.computeIfAbsent(list, _ -> new Ages(openedAt));
  }

  private static int list(int group, boolean bulk) {
    return 2 * group + (bulk ? 1 : 0);
  }

  private static byte[] prefix(int list) {
    return ByteBuffer.allocate(PREFIX_BYTES).put((byte) 'o').putInt(list).array();
  }
}
