package io.freshet.search.index.records;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.packing.ValuePacking.Packed;
import io.freshet.search.index.column.Snapshot;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One item's record, for one thread, put together from its {@link PackedRecord}, its {@link
 * Amendment} and the large values that changed since. It reads each only when that is needed.
 */
public final class StoredRecord {
  static final int UNKNOWN_MARKS = -1;

  private final RecordLogs logs;
  private final int ordinal;
  private final @Nullable Snapshot snapshot;
  private int marks;
  private @Nullable PackedRecord packed;
  private @Nullable Amendment amendment;

  /**
   * @param snapshot null for the writer, who reads the latest
   * @param marks those of the amendment, or {@link #UNKNOWN_MARKS}
   */
  StoredRecord(RecordLogs logs, int ordinal, @Nullable Snapshot snapshot, int marks) {
    this.logs = logs;
    this.ordinal = ordinal;
    this.snapshot = snapshot;
    this.marks = marks;
  }

  LastChange lastChange() {
    Amendment changes = amendment();
    return changes == null ? packed().lastChange() : changes.lastChange();
  }

  int marks() {
    if (marks == UNKNOWN_MARKS) {
      Amendment changes = amendment();
      marks = changes == null ? 0 : changes.marks();
    }
    return marks;
  }

  private boolean isMarked(int group) {
    return (marks() & Amendment.markOf(group)) != 0;
  }

  /** The group's cell, which leaves a large value out. */
  public Cell cell(int group) {
    return (isMarked(group) ? requireNonNull(amendment()).cells() : packed().row()).cell(group);
  }

  /** Null if the group has none. */
  public @Nullable Fields value(int group) {
    Packed large = large(group);
    return large != null ? logs.packing().unpack(large) : cell(group).fields();
  }

  /** The same if it is known to be large. */
  Fields largeValue(int group) {
    return logs.packing().unpack(leftOut(group));
  }

  /** A value with its words coded, for the writer. */
  public @Nullable Fields codedValue(int group) {
    Packed large = large(group);
    if (large != null) {
      return logs.packing().unpackCoded(large);
    }
    Fields small = cell(group).fields();
    return small == null ? null : logs.packing().words().code(small, /* isNew= */ false);
  }

  /** Null if the group's value is small, or it has none. */
  private @Nullable Packed large(int group) {
    Packed changed = changedLarge(group);
    return changed != null || (isMarked(group) && !cell(group).isLeftOut())
        ? changed
        : packed().value(group);
  }

  private @Nullable Packed changedLarge(int group) {
    byte[] entry = isMarked(group) ? logs.values().get(group, ordinal, snapshot) : null;
    return entry == null ? null : new Packed(entry, LogFile.HEADER_BYTES, entry.length);
  }

  /** The value of a group whose cell leaves it out. */
  private Packed leftOut(int group) {
    Packed changed = changedLarge(group);
    return changed != null ? changed : requireNonNull(packed().value(group), "a value is missing");
  }

  /** The record with the large values of these groups, and of no others. */
  public ItemRecord record(ItemId id, IntPredicate groups) {
    Row row = bareRow();
    for (Cell cell : row.cellsLeftOutAfter(-1)) {
      if (groups.test(cell.group())) {
        Packed value = leftOut(cell.group());
        LargeReads.willTake(value.plainBytes());
        row = row.with(cell.withFields(logs.packing().unpack(value)));
      }
    }
    return new ItemRecord(id, lastChange().visibility(), row);
  }

  /** Writes the record as one {@link PackedRecord}. Its values are only copied. */
  void repack(ByteWriter out) {
    Row row = bareRow();
    PackedRecord.writeRow(row, lastChange().hidden(), out);
    for (Cell cell : row.cellsLeftOutAfter(-1)) {
      PackedRecord.writeValue(cell.group(), leftOut(cell.group()), out);
    }
  }

  private Row bareRow() {
    Amendment changes = amendment();
    return changes == null ? packed().row() : changes.applyTo(packed().row());
  }

  private PackedRecord packed() {
    if (packed == null) {
      byte[] entry = logs.packed().get(RecordLogs.ONLY_SLOT, ordinal, snapshot);
      packed = new PackedRecord(requireNonNull(entry, "an item without a record"));
    }
    return packed;
  }

  private @Nullable Amendment amendment() {
    if (amendment == null) {
      byte[] entry = logs.amendments().get(RecordLogs.ONLY_SLOT, ordinal, snapshot);
      amendment = entry == null ? null : Amendment.decode(entry);
    }
    return amendment;
  }
}
