package io.freshet.staging.shard;

import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * A filter of the ids that a store has rows for, which spares a first load a read for each new id.
 * It is not saved, so it is kept only for a store that had no rows when it was opened.
 *
 * <p>The write-back's worker adds an id while its row is still cached. The loop asks only for ids
 * that are not, so it never depends on a bit that is being set.
 */
final class StoredIds {
  private static final int BUDGET_BYTES_PER_WORD = 32 * Long.BYTES;
  private static final int MOST_WORDS = 1 << 21;

  /** With more, it would be wrong for about one new id in six. */
  private static final int MOST_IDS_PER_WORD = 16;

  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  /** An id sets three bits of one word. Null if the store may hold any id. */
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
        || (held.length > 0 && (bitsOf(id.hash()) & ~held[id.hash() & (held.length - 1)]) == 0);
  }

  /**
   * @param budgetBytes the shard's share of the heap for rows
   */
  void addAll(int[] hashes, long budgetBytes) {
    long[] held = words;
    if (held == null || hashes.length == 0) {
      return;
    }
    if (held.length == 0) {
      held =
          new long
              [Math.clamp(Long.highestOneBit(budgetBytes / BUDGET_BYTES_PER_WORD), 1, MOST_WORDS)];
    }
    for (int hash : hashes) {
      int at = hash & (held.length - 1);
      added += (bitsOf(hash) & ~held[at]) == 0 ? 0 : 1;
      held[at] |= bitsOf(hash);
    }
    words = added > (long) MOST_IDS_PER_WORD * held.length ? null : held;
  }

  private static long bitsOf(int hash) {
    long mixed = hash * SPREAD;
    return 1L << (mixed >>> 58) | 1L << (mixed >>> 52) | 1L << (mixed >>> 46);
  }
}
