package io.freshet.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One item's cells, or its tombstone. A row stays encoded, and decodes only the cells asked for.
 *
 * <p>The encoding is the same in memory, on disk and on the wire: the sequence of the last change,
 * whether it is a tombstone and if so the delete's version, then each cell as (group, length,
 * cell), in the order of the groups.
 *
 * <p>A tombstone's cells are what binds a new item under its id: floors, and the values of groups
 * that can hide. They are never served.
 */
public final class Row {
  /** The row of an item that was never written. */
  public static final Row EMPTY = new Row(new byte[] {0, 0});

  /** About what a cell takes without its value. */
  private static final int BARE_CELL_BYTES = 24;

  // Beside its cells' own flags, a summary has these.
  private static final int HAS_EARLIER = 1 << 8;
  private static final int HAS_WITHDRAWN = 1 << 9;
  private static final int IS_KNOWN = 1 << 10;

  private final byte[] bytes;

  // The rules ask again and again for a write's cell and the owner's. Threads may race for these.
  private @Nullable Cell lastAsked;
  private @Nullable Cell askedBefore;

  /** What {@link #summary} gives, or 0 until it is asked for. Threads may race for it too. */
  private int summary;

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

  /** The same cells, in a tombstone of this version or, with null, in a living row. */
  public Row withDeletedAt(@Nullable Version version, long sequence) {
    ByteWriter out = new ByteWriter(bytes.length + 16).varint(sequence);
    out.varint(version == null ? 0 : 1);
    if (version != null) {
      version.writeTo(out);
    }
    return new Row(out.raw(bytes, new Cursor().end, bytes.length).toByteArray());
  }

  /** This row without its cells. */
  public Row bare() {
    return new Row(Arrays.copyOf(bytes, new Cursor().end));
  }

  /** The encoding's own array, which the caller must not change. */
  public byte[] bytes() {
    return bytes;
  }

  /** The sequence of the row's last change; 0 if it was never written. */
  public long sequence() {
    return sequenceAt(bytes, 0);
  }

  /** The {@link #sequence} of a row whose encoding starts at an offset. */
  public static long sequenceAt(byte[] bytes, int offset) {
    return ByteReader.varintAt(bytes, offset);
  }

  public boolean isDeleted() {
    return bytes[ByteReader.pastVarint(bytes, 0)] == 1;
  }

  /** The version of the delete, if this is a tombstone. */
  public @Nullable Version deletedAt() {
    return isDeleted()
        ? Version.readFrom(new ByteReader(bytes, ByteReader.pastVarint(bytes, 0) + 1))
        : null;
  }

  /** The group's cell, or {@link Cell#absent}. */
  public Cell cell(int group) {
    Cell known = lastAsked;
    known = known != null && known.group() == group ? known : askedBefore;
    return known != null && known.group() == group ? known : decodeCell(group);
  }

  /** Whether the group has a cell, with or without a value. */
  public boolean has(int group) {
    for (Cursor at = new Cursor(); at.next() && at.group <= group; ) {
      if (at.group == group) {
        return true;
      }
    }
    return false;
  }

  private Cell decodeCell(int group) {
    for (Cursor at = new Cursor(); at.next() && at.group <= group; ) {
      if (at.group == group) {
        Cell cell = at.cell();
        if (!cell.carriesLargeValue()) {
          askedBefore = lastAsked;
          lastAsked = cell;
        }
        return cell;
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

  /** The cells that changed after a sequence, and whose values this copy does not carry. */
  public List<Cell> cellsLeftOutAfter(long sequence) {
    List<Cell> cells = new ArrayList<>();
    for (Cursor at = new Cursor(); at.next(); ) {
      if ((at.flags() & (Cell.HAS_VERSION | Cell.HAS_FIELDS)) == Cell.HAS_VERSION
          && at.changedAt() > sequence) {
        cells.add(at.cell());
      }
    }
    return cells;
  }

  /** The cells that carry a large value. */
  public List<Cell> cellsWithLargeValues() {
    return cellsFlagged(Cell.HAS_LARGE_FIELDS);
  }

  public List<Cell> owedCells() {
    return cellsFlagged(Cell.HAS_OWED);
  }

  public List<Cell> markedCells() {
    return cellsFlagged(Cell.HAS_MARKS);
  }

  public List<Cell> withdrawnCells() {
    return cellsFlagged(HAS_WITHDRAWN);
  }

  /** The cells that have {@link Marks#earlier} writes. */
  public List<Cell> cellsWithEarlierWrites() {
    return cellsFlagged(HAS_EARLIER);
  }

  private List<Cell> cellsFlagged(int flag) {
    List<Cell> cells = new ArrayList<>(0);
    if ((summary() & flag) != 0) {
      for (Cursor at = new Cursor(); at.next(); ) {
        if ((at.summary() & flag) != 0) {
          cells.add(at.cell());
        }
      }
    }
    return cells;
  }

  /** The flags of all its cells. Most rows have none of those that are asked for in turn. */
  private int summary() {
    int all = summary;
    if (all == 0) {
      all = IS_KNOWN;
      for (Cursor at = new Cursor(); at.next(); ) {
        all |= at.summary();
      }
      summary = all;
    }
    return all;
  }

  /**
   * Writes this row, at its sequence, with only some groups' cells and without their large values.
   *
   * @return a bit for each group below 64 that has a cell, written or not
   */
  public long writeSome(IntPredicate groups, ByteWriter out) {
    Cursor at = new Cursor();
    long present = 0;
    // Neighbouring cells are copied together.
    int uncopied = 0;
    while (at.next()) {
      present |= at.group < Long.SIZE ? 1L << at.group : 0;
      boolean isWanted = groups.test(at.group);
      if (!isWanted || at.hasLargeValue()) {
        if (uncopied < at.start) {
          out.raw(bytes, uncopied, at.start);
        }
        if (isWanted) {
          at.writeWithoutValue(out);
        }
        uncopied = at.end;
      }
    }
    out.raw(bytes, uncopied, bytes.length);
    return present;
  }

  /** This row, at its sequence, with another's cells of some groups that it lacks. */
  public Row withCellsOf(Row other, IntPredicate groups) {
    Cursor own = new Cursor();
    ByteWriter out = new ByteWriter(bytes.length + other.bytes.length).raw(bytes, 0, own.end);
    boolean hasOwn = own.next();
    for (Cursor at = other.new Cursor(); at.next(); ) {
      for (; hasOwn && own.group < at.group; hasOwn = own.next()) {
        out.raw(bytes, own.start, own.end);
      }
      if (groups.test(at.group)) {
        out.raw(other.bytes, at.start, at.end);
      }
    }
    return new Row(out.raw(bytes, own.start, bytes.length).toByteArray());
  }

  /** This row with the cell in place of its group's. */
  public Row with(Cell cell) {
    Cursor at = new Cursor();
    int pastSequence = ByteReader.pastVarint(bytes, 0);
    int from = bytes.length;
    int to = bytes.length;
    while (at.next()) {
      if (at.group >= cell.group()) {
        from = at.start;
        to = at.group == cell.group() ? at.end : at.start;
        break;
      }
    }
    long sequence = Math.max(sequence(), cell.changedAt());
    int cellBytes = cell.encodedBytes();
    int size =
        ByteWriter.varintBytes(sequence)
            + (from - pastSequence)
            + ByteWriter.varintBytes(cell.group())
            + ByteWriter.varintBytes(cellBytes)
            + cellBytes
            + (bytes.length - to);
    ByteWriter out = new ByteWriter(size).varint(sequence).raw(bytes, pastSequence, from);
    cell.writeTo(out.varint(cell.group()).varint(cellBytes));
    return new Row(out.raw(bytes, to, bytes.length).finish());
  }

  /**
   * As {@link #with} for each, in one pass.
   *
   * @param cells by rising group
   */
  public Row withAll(List<Cell> cells) {
    if (cells.size() < 2) {
      return cells.isEmpty() ? this : with(cells.getFirst());
    }
    long sequence = sequence();
    int size = bytes.length;
    for (Cell cell : cells) {
      sequence = Math.max(sequence, cell.changedAt());
      size += BARE_CELL_BYTES + (cell.fields() == null ? 0 : cell.fields().bytes().length);
    }
    ByteWriter out = new ByteWriter(size).varint(sequence);
    int copied = ByteReader.pastVarint(bytes, 0);
    Cursor at = new Cursor();
    boolean hasMore = at.next();
    for (Cell cell : cells) {
      while (hasMore && at.group < cell.group()) {
        hasMore = at.next();
      }
      out.raw(bytes, copied, at.start).varint(cell.group()).varint(cell.encodedBytes());
      cell.writeTo(out);
      if (hasMore && at.group == cell.group()) {
        hasMore = at.next();
      }
      copied = at.start;
    }
    return new Row(out.raw(bytes, copied, bytes.length).finish());
  }

  /** This row as it is stored: every version, and only the small values. */
  public Row withoutLargeValues() {
    return withoutLargeValues(_ -> true);
  }

  public Row withoutLargeValues(IntPredicate groups) {
    ByteWriter out = null;
    int copied = 0;
    for (Cursor at = new Cursor(); at.next(); ) {
      if (at.hasLargeValue() && groups.test(at.group)) {
        out =
            out != null ? out : new ByteWriter(bytes.length - (at.end - at.body) + BARE_CELL_BYTES);
        at.writeWithoutValue(out.raw(bytes, copied, at.start));
        copied = at.end;
      }
    }
    return out == null ? this : new Row(out.raw(bytes, copied, bytes.length).finish());
  }

  /**
   * This row with every value that changed after {@code sequence}.
   *
   * @param largeValues gives, by group, a value that this copy left out
   */
  public Row withValuesAfter(long sequence, IntFunction<Fields> largeValues) {
    List<Cell> cells = cellsLeftOutAfter(sequence);
    cells.replaceAll(cell -> cell.withFields(largeValues.apply(cell.group())));
    return withAll(cells);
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
    return (isDeleted() ? "deleted at " + deletedAt() + " " : "") + cells();
  }

  /** Steps over the encoded cells without decoding them. */
  private final class Cursor {
    int body;
    int start;
    int end;
    int group;

    Cursor() {
      int tombstone = ByteReader.pastVarint(bytes, 0);
      end = bytes[tombstone] == 1 ? pastVersion(tombstone + 1) : tombstone + 1;
    }

    private int pastVersion(int offset) {
      ByteReader in = new ByteReader(bytes, offset);
      Version.readFrom(in);
      return in.position();
    }

    boolean next() {
      start = end;
      if (start == bytes.length) {
        return false;
      }
      group = bytes[start];
      int length = bytes[start + 1];
      if ((group | length) < 0) {
        return nextWithLongHeader();
      }
      body = start + 2;
      end = body + length;
      return true;
    }

    /** Apart, so that the usual case is small enough to be inlined everywhere. */
    private boolean nextWithLongHeader() {
      ByteReader in = new ByteReader(bytes, start);
      group = in.varint32();
      int length = in.varint32();
      body = in.position();
      end = body + length;
      return true;
    }

    long changedAt() {
      return ByteReader.varintAt(bytes, body);
    }

    /** They follow the sequence, and fit in one byte. */
    int flags() {
      return bytes[ByteReader.pastVarint(bytes, body)];
    }

    int summary() {
      int flags = flags();
      int marks =
          (flags & Cell.HAS_MARKS) == 0 ? 0 : Cell.flagsOfMarks(new ByteReader(bytes, body));
      return flags
          | ((marks & Marks.HAS_EARLIER) != 0 ? HAS_EARLIER : 0)
          | ((marks & Marks.WITHDRAWN) != 0 ? HAS_WITHDRAWN : 0);
    }

    boolean hasLargeValue() {
      return end - body > Cell.MAX_INLINE_BYTES && (flags() & Cell.HAS_LARGE_FIELDS) != 0;
    }

    void writeWithoutValue(ByteWriter out) {
      Cell bare = Cell.readWithoutValue(group, new ByteReader(bytes, body));
      bare.writeTo(out.varint(group).varint(bare.encodedBytes()));
    }

    Cell cell() {
      return Cell.readFrom(group, new ByteReader(bytes, body));
    }
  }
}
