package io.freshet.search.index.records;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Row;
import io.freshet.packing.ValuePacking;
import io.freshet.packing.ValuePacking.Packed;
import org.jspecify.annotations.Nullable;

/**
 * A whole record in one entry of a log, for one thread. The entry says whether the item is hidden,
 * and has its row without the large values. Each of those follows with its group, as {@link
 * ValuePacking} left it.
 */
final class PackedRecord {
  private static final int ROW_AT = LogFile.HEADER_BYTES + 1;

  private final byte[] entry;
  private @Nullable Row row;

  PackedRecord(byte[] entry) {
    this.entry = entry;
  }

  /** Each value that the row leaves out must follow. */
  static void writeRow(Row bare, boolean hidden, ByteWriter out) {
    out.varint(hidden ? 1 : 0).sized(bare.bytes());
  }

  static void writeValue(int group, Packed value, ByteWriter out) {
    out.varint(group).varint(value.to() - value.from());
    out.raw(value.bytes(), value.from(), value.to());
  }

  static void writeValue(int group, ByteWriter value, ByteWriter out) {
    out.varint(group).varint(value.size()).raw(value);
  }

  LastChange lastChange() {
    return new LastChange(row().sequence(), entry[LogFile.HEADER_BYTES] != 0);
  }

  /** It leaves out the large values. */
  Row row() {
    if (row == null) {
      row = Row.wrap(new ByteReader(entry, ROW_AT).sized());
    }
    return row;
  }

  /** Null if the group has no large value. */
  @Nullable Packed value(int group) {
    ByteReader in = new ByteReader(entry, ROW_AT);
    in.skip(in.varint32());
    while (in.hasMore()) {
      boolean wanted = in.varint32() == group;
      int length = in.varint32();
      in.skip(length);
      if (wanted) {
        return new Packed(entry, in.position() - length, in.position());
      }
    }
    return null;
  }
}
