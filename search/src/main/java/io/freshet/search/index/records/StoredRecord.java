package io.freshet.search.index.records;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.search.index.column.Snapshot;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One item's record, for one thread, put together from its {@link PackedRecord}, its {@link
 * Amendment} and the large values that changed since. It reads each only when that is needed.
 */
public final class StoredRecord {
  private final RecordLogs logs;
  private final int ordinal;
  private final @Nullable Snapshot snapshot;
  private @Nullable PackedRecord packed;
  private @Nullable Amendment amendment;
  private boolean amendmentIsRead;

  /**
   * @param snapshot null for the writer, who reads the latest
   */
  StoredRecord(RecordLogs logs, int ordinal, @Nullable Snapshot snapshot) {
    this.logs = logs;
    this.ordinal = ordinal;
    this.snapshot = snapshot;
  }

  LastChange lastChange() {
    Amendment changes = amendment();
    return changes == null ? packed().lastChange : changes.lastChange();
  }

  int marks() {
    Amendment changes = amendment();
    return changes == null ? 0 : changes.marks();
  }

  /** The group's cell, which may leave a large value out. */
  public Cell cell(int group) {
    Amendment changes = amendment();
    return (changes != null && changes.covers(group) ? changes.cells() : packed().row())
        .cell(group);
  }

  /** Null if the group has none. */
  public @Nullable Fields value(int group) {
    Fields changed = changedLargeValue(group);
    if (changed != null) {
      return changed;
    }
    Amendment changes = amendment();
    if (changes != null && changes.covers(group) && !changes.cells().cell(group).isLeftOut()) {
      return changes.cells().cell(group).fields();
    }
    return packedValue(group);
  }

  /** The value of a group whose cell leaves it out. */
  public Fields largeValue(int group) {
    Fields changed = changedLargeValue(group);
    return changed != null ? changed : requireNonNull(packedValue(group), "a value is missing");
  }

  /** The record with the large values of these groups, and of no others. */
  public ItemRecord record(ItemId id, IntPredicate groups) {
    Amendment changes = amendment();
    Row row = changes == null ? packed().row() : changes.applyTo(packed().row());
    row = row.withoutLargeValues(groups.negate());
    for (Cell cell : row.cellsLeftOutAfter(-1)) {
      if (groups.test(cell.group())) {
        row = row.with(cell.withFields(largeValue(cell.group())));
      }
    }
    return new ItemRecord(id, lastChange().visibility(), row);
  }

  private @Nullable Fields packedValue(int group) {
    Fields vector = packed().vector(group);
    return vector != null ? vector : packed().row().cell(group).fields();
  }

  private @Nullable Fields changedLargeValue(int group) {
    byte[] entry = logs.values().get(group, ordinal, snapshot);
    return entry == null
        ? null
        : Fields.wrap(Arrays.copyOfRange(entry, LogFile.HEADER_BYTES, entry.length));
  }

  private PackedRecord packed() {
    if (packed == null) {
      byte[] entry = logs.packed().get(RecordLogs.ONLY_SLOT, ordinal, snapshot);
      packed =
          new PackedRecord(requireNonNull(entry, "an item without a record"), logs.compressor());
    }
    return packed;
  }

  private @Nullable Amendment amendment() {
    if (!amendmentIsRead) {
      byte[] entry = logs.amendments().get(RecordLogs.ONLY_SLOT, ordinal, snapshot);
      amendment = entry == null ? null : Amendment.decode(entry);
      amendmentIsRead = true;
    }
    return amendment;
  }
}
