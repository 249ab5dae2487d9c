package io.freshet.search.index.records;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import java.util.Arrays;

/**
 * What has changed in a record since it was packed. Each replaces the one before, and is made from
 * the new record alone, since that carries every version and every small value.
 *
 * @param marks which groups have changed, as {@link #markOf} gives them
 * @param groups those that the record has, as {@link Row#writeSome} gives them
 * @param cells of the marked groups, without their large values
 */
record Amendment(LastChange lastChange, int marks, long groups, Row cells) {
  /** Groups whose ids differ by this share a mark, which only makes an amendment longer. */
  static final int MARK_BITS = 12;

  static int markOf(int group) {
    return 1 << (group % MARK_BITS);
  }

  static void write(ItemRecord record, int marks, ByteWriter out) {
    out.varint(((long) marks << 1) | (record.visibility() == ItemRecord.Visibility.HIDDEN ? 1 : 0));
    long groups = record.row().writeSome(group -> (markOf(group) & marks) != 0, out);
    // What follows the row is found from the end: its last byte is its length.
    int trailer = ByteWriter.varintBytes(groups);
    out.varint(groups).varint(trailer);
  }

  static Amendment decode(byte[] entry) {
    ByteReader in = LogFile.payloadOf(entry);
    int marksAndHidden = in.varint32();
    int rowEnd = entry.length - 1 - entry[entry.length - 1];
    Row cells = Row.wrap(Arrays.copyOfRange(entry, in.position(), rowEnd));
    in.skip(rowEnd - in.position());
    LastChange last = new LastChange(cells.sequence(), (marksAndHidden & 1) != 0);
    return new Amendment(last, marksAndHidden >>> 1, in.varint(), cells);
  }

  boolean covers(int group) {
    return (markOf(group) & marks) != 0;
  }

  /** The row as it is now. A large value of a marked group is left out. */
  Row applyTo(Row packed) {
    return cells.withCellsOf(
        packed, group -> !covers(group) && (group >= Long.SIZE || (groups >>> group & 1) != 0));
  }
}
