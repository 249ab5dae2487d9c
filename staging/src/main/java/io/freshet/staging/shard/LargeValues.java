package io.freshet.staging.shard;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The large values that were lately read ahead. Each is kept under the sequence of its cell's last
 * change, so none can be stale: a cell that has changed again asks under another.
 */
final class LargeValues {
  private static final int OVERHEAD_BYTES = 120;

  private record Key(long changedAt, int group) {
    Key(Cell cell) {
      this(cell.changedAt(), cell.group());
    }
  }

  private final LinkedHashMap<Key, Fields> values = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  @Nullable Fields get(Cell cell) {
    return values.get(new Key(cell));
  }

  void put(Cell cell, Fields value) {
    if (values.putIfAbsent(new Key(cell), value) == null) {
      bytes += OVERHEAD_BYTES + value.bytes().length;
    }
  }

  void shrinkTo(long budgetBytes) {
    while (bytes > budgetBytes) {
      bytes -= OVERHEAD_BYTES + values.pollFirstEntry().getValue().bytes().length;
    }
  }
}
