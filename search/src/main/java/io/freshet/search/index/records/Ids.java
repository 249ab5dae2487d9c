package io.freshet.search.index.records;

import static io.freshet.search.index.records.RecordLogs.ONLY_SLOT;
import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.column.Snapshot;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Each item's id. A search names many more hits than it shows, so this must not read their records.
 * An id lies in columns, eight bytes to each, and one too long for them in a log of nothing else.
 */
final class Ids {
  /** Enough for a UUID with a short prefix. A column that no id reaches costs nothing. */
  private static final int WORDS = 6;

  private static final int LONGEST_IN_COLUMNS = WORDS * Long.BYTES;

  /** In bytes, but at most one more than {@link #LONGEST_IN_COLUMNS}. */
  private final Column lengths;

  /** The first byte is the highest, so that ids with a common prefix make narrow pages. */
  private final Column[] words = new Column[WORDS];

  private final RecordLog longIds;

  Ids(Columns columns, RecordLog longIds) {
    this.longIds = longIds;
    lengths = columns.column("id length");
    Arrays.setAll(words, word -> columns.column("id " + word));
  }

  void put(int ordinal, ItemId id) throws IOException {
    byte[] utf8 = id.utf8();
    lengths.set(ordinal, Math.min(utf8.length, LONGEST_IN_COLUMNS + 1));
    if (utf8.length > LONGEST_IN_COLUMNS) {
      longIds.put(ONLY_SLOT, ordinal, utf8);
      return;
    }
    byte[] padded = Arrays.copyOf(utf8, LONGEST_IN_COLUMNS);
    for (int at = 0; at < utf8.length; at += Long.BYTES) {
      words[at / Long.BYTES].set(ordinal, (long) BitUtil.VH_BE_LONG.get(padded, at));
    }
  }

  void remove(int ordinal) {
    lengths.set(ordinal, 0);
    for (Column word : words) {
      word.set(ordinal, 0);
    }
    longIds.removeAll(ordinal);
  }

  /**
   * Null if no item has the ordinal.
   *
   * @param snapshot any thread may give one, and the writer gives null for the latest id
   */
  @Nullable ItemId get(int ordinal, @Nullable Snapshot snapshot) {
    int length = (int) read(lengths, ordinal, snapshot);
    if (length > LONGEST_IN_COLUMNS) {
      byte[] entry = requireNonNull(longIds.get(ONLY_SLOT, ordinal, snapshot));
      return ItemId.fromUtf8(Arrays.copyOfRange(entry, LogFile.HEADER_BYTES, entry.length));
    }
    byte[] padded = new byte[LONGEST_IN_COLUMNS];
    for (int at = 0; at < length; at += Long.BYTES) {
      BitUtil.VH_BE_LONG.set(padded, at, read(words[at / Long.BYTES], ordinal, snapshot));
    }
    return length == 0 ? null : ItemId.fromUtf8(Arrays.copyOf(padded, length));
  }

  /** As {@link Column#touch}, for the start of an id. */
  long touch(int ordinal) {
    return lengths.touch(ordinal) + words[0].touch(ordinal) + words[1].touch(ordinal);
  }

  private static long read(Column column, int ordinal, @Nullable Snapshot snapshot) {
    return snapshot == null ? column.get(ordinal) : column.at(snapshot).get(ordinal);
  }
}
