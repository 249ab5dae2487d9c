package io.freshet.staging.shard;

import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A filter of the ids that a store has rows for, which spares a first load a read for each new id.
 * It is not saved, so it is kept only for a store that had no rows when it was opened.
 *
 * <p>The write-back's worker adds an id while its row is still cached. The loop asks only for ids
 * that are not, so it never depends on a bit that is being set.
 */
final class StoredIds {
  private static final int BUDGET_BYTES_PER_WORD = 16 * Long.BYTES;
  private static final int MOST_WORDS = 1 << 21;

  /** With more, it would be wrong for about one new id in five. */
  private static final int MOST_IDS_PER_WORD = 16;

  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  /** An id sets four bits of one word. Null if the store may hold any id. */
  private volatile long @Nullable [] words = {};

  private long added;

  StoredIds(KeyValueStore store) {
    store.scan(
        RowKeys.firstRow(),
        RowKeys.pastLastRow(),
        (_, _) -> {
          words = null;
          return false;
        });
  }

  boolean mayHold(ItemId id) {
    long[] held = words;
    return held == null
        || (held.length > 0 && (bitsOf(id) & ~held[id.hash() & (held.length - 1)]) == 0);
  }

  /**
   * @param budgetBytes the shard's share of the heap for rows
   */
  void addAll(List<ItemId> ids, long budgetBytes) {
    long[] held = words;
    if (held == null || ids.isEmpty()) {
      return;
    }
    if (held.length == 0) {
      held =
          new long
              [Math.clamp(Long.highestOneBit(budgetBytes / BUDGET_BYTES_PER_WORD), 1, MOST_WORDS)];
    }
    long[] bits = ids.stream().mapToLong(StoredIds::bitsOf).toArray();
    for (int i = 0; i < bits.length; i++) {
      int at = ids.get(i).hash() & (held.length - 1);
      added += (bits[i] & ~held[at]) == 0 ? 0 : 1;
      held[at] |= bits[i];
    }
    words = added > (long) MOST_IDS_PER_WORD * held.length ? null : held;
  }

  /** The id's hash is not enough: among 900 million ids, a fifth share theirs. */
  private static long bitsOf(ItemId id) {
    long mixed = (id.hash() * SPREAD + Arrays.hashCode(id.utf8())) * SPREAD;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }
}
