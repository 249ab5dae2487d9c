package io.freshet.search.index.records;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;

/**
 * What has changed in a record since it was packed. Each replaces the one before, and is made from
 * the new record alone, since that carries every version and every small value.
 *
 * @param marks which groups have changed, as {@link #markOf} gives them
 * @param groups those that the record has, as {@link Row#groupBits} gives them
 * @param cells of the marked groups, without their large values
 */
record Amendment(LastChange lastChange, int marks, long groups, Row cells) {
  /** Groups whose ids differ by this share a mark, which only makes an amendment longer. */
  static final int MARK_BITS = 12;

  static int markOf(int group) {
    return 1 << (group % MARK_BITS);
  }

  static ByteWriter encode(ItemRecord record, int marks) {
    byte[] cells =
        record.row().only(group -> (markOf(group) & marks) != 0).withoutLargeValues().bytes();
    ByteWriter out = new ByteWriter(cells.length + 16);
    out.varint(LastChange.of(record).hidden() ? 1 : 0)
        .varint(marks)
        .varint(record.row().groupBits());
    return out.sized(cells);
  }

  static Amendment decode(byte[] entry) {
    ByteReader in = LogFile.payloadOf(entry);
    boolean hidden = in.varint() == 1;
    int marks = in.varint32();
    long groups = in.varint();
    Row cells = Row.wrap(in.sized());
    return new Amendment(new LastChange(cells.sequence(), hidden), marks, groups, cells);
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
