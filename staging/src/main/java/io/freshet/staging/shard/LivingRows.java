package io.freshet.staging.shard;

import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import io.freshet.staging.rules.Parents;
import java.util.function.Predicate;

/**
 * Counts the rows that take room in an index: items, and those that wait for their owner's value.
 * No rule reads the count, so replicas need not agree on it.
 */
final class LivingRows {
  private static final int SAMPLE = 1024;

  private long seen;
  private long living;
  private long owned;

  private LivingRows() {}

  /** What one change adds to the count. */
  static int added(ItemId id, Row before, Row after) {
    return lives(before) == lives(after) || Parents.isParent(id) ? 0 : lives(after) ? 1 : -1;
  }

  private static boolean lives(Row row) {
    return row.sequence() > 0 && !row.isDeleted();
  }

  /**
   * For a store that kept no count. Rows sort by hash, so the first ones are a fair sample.
   *
   * @param changes how many the shard has had, which no count of its rows exceeds
   */
  static long estimate(KeyValueStore store, Predicate<Row> isItem, long items, long changes) {
    LivingRows sample = new LivingRows();
    store.scan(
        RowKeys.firstRow(),
        RowKeys.pastLastRow(),
        (key, value) -> {
          Row row = Row.wrap(value);
          if (added(RowKeys.idOfRow(key), Row.EMPTY, row) > 0) {
            sample.living++;
            sample.owned += isItem.test(row) ? 1 : 0;
          }
          return ++sample.seen < SAMPLE;
        });
    if (sample.owned > 0) {
      return Math.min(changes, items * sample.living / sample.owned);
    }
    return sample.seen == SAMPLE && sample.living > 0 ? changes : items + sample.living;
  }
}
