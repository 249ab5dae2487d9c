package io.freshet.staging;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.RowKeys;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that changed after a sequence, copied at one moment for a worker to store. They become
 * writes only as the store takes them, so that no large graph of objects outlives a collection.
 *
 * @param pages each holds sized ids and rows, in the order of their hashes
 * @param changes has their new large values
 */
record OutgoingRows(List<ByteString> pages, ChangeLog.Range changes, long after, long through) {
  /** Each row, then each new large value. */
  Iterable<KeyValueStore.Write> writes() {
    return Iterables.concat(
        Iterables.concat(Iterables.transform(pages, OutgoingRows::rows)),
        Iterables.concat(Iterables.transform(pages, this::largeValues)));
  }

  private static List<KeyValueStore.Write> rows(ByteString page) {
    List<KeyValueStore.Write> writes = new ArrayList<>();
    for (ByteReader in = new ByteReader(page); in.hasMore(); ) {
      writes.add(new KeyValueStore.Write(RowKeys.row(ItemId.fromUtf8(in.sized())), in.sized()));
    }
    return writes;
  }

  private List<KeyValueStore.Write> largeValues(ByteString page) {
    List<KeyValueStore.Write> writes = new ArrayList<>();
    for (ByteReader in = new ByteReader(page); in.hasMore(); ) {
      byte[] id = in.sized();
      for (Cell cell : Row.wrap(in.sized()).cellsLeftOutAfter(after)) {
        writes.add(
            new KeyValueStore.Write(
                RowKeys.largeValue(ItemId.fromUtf8(id), cell.group()),
                changes.entry(cell.changedAt()).largeValue(cell.group()).bytes()));
      }
    }
    return writes;
  }
}
