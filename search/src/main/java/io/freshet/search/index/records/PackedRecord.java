package io.freshet.search.index.records;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A whole record in one entry of a log, for one thread. The entry holds the {@link LastChange}, the
 * values that are a vector alone, and then the rest of the row, compressed. Each part is decoded
 * only if it is asked for.
 */
final class PackedRecord {
  final LastChange lastChange;
  private final byte[] entry;
  private final int vectorsAt;
  private final Compressor compressor;
  private @Nullable Row row;

  PackedRecord(byte[] entry, Compressor compressor) {
    this.entry = entry;
    this.compressor = compressor;
    ByteReader in = LogFile.payloadOf(entry);
    lastChange = LastChange.readFrom(in);
    vectorsAt = in.position();
  }

  /**
   * @param record with every value
   */
  static ByteWriter pack(ItemRecord record, Compressor compressor) {
    Row rest = record.row();
    ByteWriter out = new ByteWriter(rest.bytes().length + 32);
    LastChange.of(record).writeTo(out);
    List<Cell> vectors = new ArrayList<>();
    for (Cell cell : rest.cellsWithLargeValues()) {
      if (cell.valueOrEmpty(_ -> Fields.EMPTY).startOfOnlyVector() > 0) {
        vectors.add(cell);
      }
    }
    out.varint(vectors.size());
    for (Cell cell : vectors) {
      Fields value = cell.valueOrEmpty(_ -> Fields.EMPTY);
      int start = value.startOfOnlyVector();
      ByteWriter packed = new ByteWriter(value.bytes().length + 16);
      packed.varint(value.bytes().length).varint(start).raw(value.bytes(), 0, start);
      VectorPacking.write(value.bytes(), start, packed);
      out.varint(cell.group()).sized(packed.toByteArray());
      rest = rest.with(cell.withFields(null));
    }
    compressor.compress(rest.bytes(), out);
    return out;
  }

  /** The row, which leaves out what {@link #vector} gives. */
  Row row() {
    if (row == null) {
      ByteReader in = vectors();
      for (int left = in.varint32(); left > 0; left--) {
        in.varint();
        in.skip(in.varint32());
      }
      row = Row.wrap(compressor.expand(entry, in.position()));
    }
    return row;
  }

  /** The group's value if it is a vector alone. */
  @Nullable Fields vector(int group) {
    ByteReader in = vectors();
    for (int left = in.varint32(); left > 0; left--) {
      boolean wanted = in.varint32() == group;
      int length = in.varint32();
      if (wanted) {
        byte[] value = new byte[in.varint32()];
        int start = in.varint32();
        System.arraycopy(entry, in.position(), value, 0, start);
        VectorPacking.read(entry, in.position() + start, value, start);
        return Fields.wrap(value);
      }
      in.skip(length);
    }
    return null;
  }

  private ByteReader vectors() {
    ByteReader in = new ByteReader(entry);
    in.skip(vectorsAt);
    return in;
  }
}
