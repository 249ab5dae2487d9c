package io.freshet.search.query.execute.segments;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.query.wire.QueryReply.Refusal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Bounds the heap that a node's running searches hold. Any thread may call. */
public final class SearchMemory {
  /** So little is not counted, since only as many searches run as there are threads. */
  private static final long FREE_BYTES = 64 << 10;

  private static final long LEAST_RANKING_LIMIT = 4 << 20;

  /** Sort keys and facets together must fit in one message between nodes. */
  private static final long MOST_RANKING_LIMIT = 24 << 20;

  /** How many searches can each list as many completions as they may. */
  private static final int LISTS_AT_ONCE = 3;

  /** How many searches can each have as large a tree as they may. */
  private static final int TREES_AT_ONCE = 2;

  private static final long BYTES_OF_TREES_AT_ONCE = 1 << 20;

  private static final class Shared {
    long bytes;
    int users;
  }

  private final MemoryBudget budget;
  private final long tableLimit;
  private final long treeLimit;
  private final long rankingLimit;
  private final long limitOfAllRankings;
  private final Map<Object, Shared> shared = new HashMap<>();
  private long tableBytes;
  private long rankingBytes;
  private long treeBytes;

  public SearchMemory(MemoryBudget budget) {
    this.budget = budget;
    long heapBytes = budget.heapBytes();
    tableLimit = HeapShare.SEARCH_TABLES.of(heapBytes);
    // Most of what a tree holds is in the cache too, and so takes no further heap.
    treeLimit = Math.max(LEAST_RANKING_LIMIT, HeapShare.SEARCH_CACHE.of(heapBytes));
    rankingLimit =
        Math.clamp(HeapShare.RANKINGS.of(heapBytes) / 2, LEAST_RANKING_LIMIT, MOST_RANKING_LIMIT);
    limitOfAllRankings = Math.max(2 * rankingLimit, HeapShare.RANKINGS.of(heapBytes));
  }

  public Claim open() {
    return new Claim();
  }

  /** What one search holds. For one thread. */
  public final class Claim implements AutoCloseable {
    private final Map<Object, Boolean> tables = new HashMap<>();
    private long listed;
    private long ranked;
    private long ofTrees;
    private long uncountedOfTrees;
    private @Nullable Set<Object> keptByTrees;

    private Claim() {}

    /** Whether there is room for so many more bytes of a list, without which it is only slower. */
    public boolean tryList(long bytes) {
      synchronized (SearchMemory.this) {
        boolean fits =
            tableBytes + bytes <= tableLimit
                && listed + bytes <= tableLimit / LISTS_AT_ONCE
                && budget.tryBorrow(HeapShare.SEARCH_TABLES, bytes);
        if (fits) {
          tableBytes += bytes;
          listed += bytes;
        }
        return fits;
      }
    }

    /** As {@link #takeForTree}, for a list that several leaves may share. */
    public void keepForTree(Object list, long bytes) {
      keptByTrees = keptByTrees == null ? Sets.newIdentityHashSet() : keptByTrees;
      takeForTree(keptByTrees.add(list) ? bytes : 0);
    }

    /**
     * Counts more of what its trees hold. Whether a tree is too large depends on no other search.
     *
     * @throws RefusedException if they may not hold that, or not now
     */
    public void takeForTree(long bytes) {
      uncountedOfTrees += bytes;
      if (uncountedOfTrees < BYTES_OF_TREES_AT_ONCE) {
        return;
      }
      if (ofTrees + uncountedOfTrees > treeLimit) {
        throw new RefusedException(Refusal.TOO_LARGE);
      }
      synchronized (SearchMemory.this) {
        if (treeBytes + uncountedOfTrees > TREES_AT_ONCE * treeLimit) {
          throw new RefusedException(Refusal.BUSY);
        }
        treeBytes += uncountedOfTrees;
      }
      ofTrees += uncountedOfTrees;
      uncountedOfTrees = 0;
    }

    /** Whether there is room for the field's table. Searches that use one table count it once. */
    boolean mayUseTable(StoredKeywords field, Deadline deadline) {
      return tables.computeIfAbsent(
          field.tableKey(), key -> share(key, field.tableBytes(deadline::check)));
    }

    private boolean share(Object key, long bytes) {
      synchronized (SearchMemory.this) {
        Shared table = shared.getOrDefault(key, new Shared());
        long more = bytes <= FREE_BYTES ? 0 : Math.max(0, bytes - table.bytes);
        if (tableBytes + more > tableLimit || !budget.tryBorrow(HeapShare.SEARCH_TABLES, more)) {
          return false;
        }
        tableBytes += more;
        table.bytes += more;
        table.users++;
        shared.put(key, table);
        return true;
      }
    }

    /**
     * Notes that its sort keys, or the values of its facets, now come to so many bytes.
     *
     * @throws RefusedException if they may not
     */
    public void rankingHolds(long bytes) {
      if (bytes <= ranked + FREE_BYTES) {
        return;
      }
      if (bytes > rankingLimit) {
        throw new RefusedException(Refusal.TOO_LARGE);
      }
      synchronized (SearchMemory.this) {
        if (rankingBytes == ranked) {
          budget.borrow(HeapShare.RANKINGS, bytes - ranked);
        } else if (rankingBytes + bytes - ranked > limitOfAllRankings
            || !budget.tryBorrow(HeapShare.RANKINGS, bytes - ranked)) {
          throw new RefusedException(Refusal.BUSY);
        }
        rankingBytes += bytes - ranked;
        ranked = bytes;
      }
    }

    @Override
    public void close() {
      if (listed + ranked + ofTrees == 0 && tables.isEmpty()) {
        return;
      }
      synchronized (SearchMemory.this) {
        treeBytes -= ofTrees;
        tableBytes -= listed;
        budget.repay(HeapShare.SEARCH_TABLES, listed);
        rankingBytes -= ranked;
        budget.repay(HeapShare.RANKINGS, ranked);
        for (Object key : Maps.filterValues(tables, used -> used).keySet()) {
          Shared table = requireNonNull(shared.get(key));
          if (--table.users == 0) {
            tableBytes -= table.bytes;
            budget.repay(HeapShare.SEARCH_TABLES, table.bytes);
            shared.remove(key);
          }
        }
      }
    }
  }
}
