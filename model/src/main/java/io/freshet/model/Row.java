package io.freshet.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One item's cells, or its tombstone. A row stays encoded, and decodes only the cells asked for.
 *
 * <p>The encoding is the same in memory, on disk and on the wire: the sequence of the last change,
 * whether it is a tombstone, then the delete's version or each cell as (group, length, cell), in
 * the order of the groups.
 */
public final class Row {
  /** The row of an item that was never written. */
  public static final Row EMPTY = new Row(new byte[] {0, 0});

  private final byte[] bytes;

  private Row(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes over bytes that {@link #bytes} gave earlier. */
  public static Row wrap(byte[] bytes) {
    return new Row(bytes);
  }

  public static Row tombstone(long sequence, Version version) {
    ByteWriter out = new ByteWriter(32).varint(sequence).varint(1);
    version.writeTo(out);
    return new Row(out.toByteArray());
  }

  /** The encoding's own array, which the caller must not change. */
  public byte[] bytes() {
    return bytes;
  }

  /** The sequence of the row's last change; 0 if it was never written. */
  public long sequence() {
    return new ByteReader(bytes).varint();
  }

  public boolean isDeleted() {
    return deletedAt() != null;
  }

  /** The version of the delete, if this is a tombstone. */
  public @Nullable Version deletedAt() {
    ByteReader in = new ByteReader(bytes);
    in.varint();
    return in.varint() == 1 ? Version.readFrom(in) : null;
  }

  /** The group's cell, or {@link Cell#absent}. */
  public Cell cell(int group) {
    for (Cursor at = new Cursor(); at.next() && at.group <= group; ) {
      if (at.group == group) {
        return at.cell();
      }
    }
    return Cell.absent(group);
  }

  public List<Cell> cells() {
    return cellsChangedAfter(-1);
  }

  public List<Cell> cellsChangedAfter(long sequence) {
    List<Cell> cells = new ArrayList<>(4);
    for (Cursor at = new Cursor(); at.next(); ) {
      if (at.changedAt() > sequence) {
        cells.add(at.cell());
      }
    }
    return cells;
  }

  public List<Cell> owedCells() {
    List<Cell> cells = new ArrayList<>();
    for (Cursor at = new Cursor(); at.next(); ) {
      if ((at.flags() & Cell.HAS_OWED) != 0) {
        cells.add(at.cell());
      }
    }
    return cells;
  }

  /** This row with the cell in place of its group's. */
  public Row with(Cell cell) {
    Cursor at = new Cursor();
    int firstCell = at.end;
    int from = bytes.length;
    int to = bytes.length;
    while (at.next()) {
      if (at.group >= cell.group()) {
        from = at.start;
        to = at.group == cell.group() ? at.end : at.start;
        break;
      }
    }
    ByteWriter body = new ByteWriter(64);
    cell.writeTo(body);
    return new Row(
        new ByteWriter(bytes.length + body.size() + 32)
            .varint(Math.max(sequence(), cell.changedAt()))
            .varint(0)
            .raw(bytes, firstCell, from)
            .varint(cell.group())
            .sized(body.toByteArray())
            .raw(bytes, to, bytes.length)
            .toByteArray());
  }

  /** This row as it is stored: every version, and only the small values. */
  public Row withoutLargeValues() {
    Row row = this;
    for (Cursor at = new Cursor(); at.next(); ) {
      if ((at.flags() & Cell.HAS_LARGE_FIELDS) != 0) {
        row = row.with(at.cell().withFields(null));
      }
    }
    return row;
  }

  /**
   * This row with every value that changed after {@code sequence}.
   *
   * @param largeValues gives, by group, a value that this copy left out
   */
  public Row withValuesAfter(long sequence, IntFunction<Fields> largeValues) {
    Row row = this;
    for (Cursor at = new Cursor(); at.next(); ) {
      if ((at.flags() & (Cell.HAS_VERSION | Cell.HAS_FIELDS)) == Cell.HAS_VERSION
          && at.changedAt() > sequence) {
        row = row.with(at.cell().withFields(largeValues.apply(at.group)));
      }
    }
    return row;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row && Arrays.equals(bytes, row.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return isDeleted() ? "deleted at " + deletedAt() : cells().toString();
  }

  /** Steps over the encoded cells without decoding them. */
  private final class Cursor {
    private final ByteReader in = new ByteReader(bytes);
    private int body;
    int start;
    int end;
    int group;

    Cursor() {
      in.varint();
      end = in.varint() == 1 ? bytes.length : in.position();
    }

    boolean next() {
      if (end == bytes.length) {
        return false;
      }
      in.seek(end);
      start = end;
      group = in.varint32();
      int length = in.varint32();
      body = in.position();
      end = body + length;
      return true;
    }

    long changedAt() {
      in.seek(body);
      return in.varint();
    }

    /** They follow the sequence, and fit in one byte. */
    int flags() {
      int at = body;
      while (bytes[at] < 0) {
        at++;
      }
      return bytes[at + 1];
    }

    Cell cell() {
      in.seek(body);
      return Cell.readFrom(group, in);
    }
  }
}
