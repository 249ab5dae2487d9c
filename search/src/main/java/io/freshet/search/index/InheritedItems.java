package io.freshet.search.index;

import static com.google.common.base.Verify.verify;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.records.RecordStore.Held;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The items that a second index took over with the first one's files, and that staging's scan has
 * not reached yet. Their records were made under the old configuration, and the fields that the new
 * one indexes differently are empty. Each is revised when its new record comes, so the two indexes
 * go on sharing all that is the same. Only the writer calls it.
 */
final class InheritedItems {
  private final Columns columns;
  private final RecordStore records;
  private final FieldIndexes fields;
  private final List<FieldRef> emptyFields;

  /** 1 for an item that is still to be revised. */
  private final Column marks;

  private InheritedItems(
      Columns columns, RecordStore records, FieldIndexes fields, List<FieldRef> emptyFields) {
    this.columns = columns;
    this.records = records;
    this.fields = fields;
    this.emptyFields = emptyFields;
    this.marks = columns.column("inherited");
  }

  /** Marks every item, and empties the fields that the next configuration indexes differently. */
  static InheritedItems markAll(
      Columns columns, RecordStore records, FieldIndexes fields, Configuration next)
      throws IOException {
    InheritedItems items = new InheritedItems(columns, records, fields, fields.keepOnly(next));
    for (int ordinal = 0; ordinal < columns.items(); ordinal++) {
      items.marks.set(ordinal, records.isVacant(ordinal) ? 0 : 1);
    }
    return items;
  }

  static InheritedItems open(
      Columns columns, RecordStore records, FieldIndexes fields, ByteReader saved) {
    List<FieldRef> empty = new ArrayList<>();
    for (int left = saved.varint32(); left > 0; left--) {
      empty.add(new FieldRef(saved.varint32(), saved.varint32()));
    }
    return new InheritedItems(columns, records, fields, empty);
  }

  void checkpoint(ByteWriter out) {
    out.varint(emptyFields.size());
    emptyFields.forEach(field -> out.varint(field.group()).varint(field.field()));
  }

  /**
   * Revises the inherited items among these records, and returns the other records.
   *
   * @param batch each with all its values, as the records of a build are
   */
  List<ItemRecord> revise(List<ItemRecord> batch) throws IOException {
    List<ItemRecord> others = new ArrayList<>();
    Held[] found = records.findAll(batch);
    Stream.of(found).filter(this::isInherited).forEach(held -> records.willRead(held.ordinal()));
    records.prefetch();
    for (int i = 0; i < found.length; i++) {
      Held held = found[i];
      boolean isInherited = isInherited(held);
      if (isInherited) {
        marks.set(held.ordinal(), 0);
      }
      if (isInherited && batch.get(i).visibility() != Visibility.DELETED) {
        revise(held, batch.get(i));
      } else {
        others.add(batch.get(i));
      }
    }
    return others;
  }

  private boolean isInherited(Held held) {
    return !held.isNew() && marks.get(held.ordinal()) != 0;
  }

  private void revise(Held held, ItemRecord record) throws IOException {
    int ordinal = held.ordinal();
    Row was = held.stored().record(record.id(), _ -> true).row();
    Row row = record.row();
    List<Cell> changed = cellsThatDiffer(row, was);
    if (!row.equals(was) || record.visibility() != held.visibility()) {
      records.amend(held, record, changed, _ -> null);
    }
    boolean needsText = !fields.hasDocument(ordinal);
    for (Cell cell : changed) {
      verify(!cell.isLeftOut(), "a build's record leaves out a value of group %s", cell.group());
      fields.pending.note(ordinal, cell);
      if (!Objects.equals(cell.fields(), was.cell(cell.group()).fields())) {
        fields.set(ordinal, cell.group(), cell.fields());
        needsText |= fields.hasText(cell.group());
      }
    }
    for (FieldRef field : emptyFields) {
      Fields value = row.cell(field.group()).fields();
      if (Objects.equals(value, was.cell(field.group()).fields())) {
        fields.set(ordinal, field, value);
      }
    }
    if (needsText) {
      fields.indexText(ordinal, FieldIndexes.TextChange.ALL, records.latest(ordinal)::codedValue);
    }
    fields.pending.noteInputs(ordinal, row, records);
    fields.setAudienceOf(ordinal, record);
  }

  /** The row's own cells, and an absent one for each group that only the other has. */
  private static List<Cell> cellsThatDiffer(Row row, Row other) {
    return row.equals(other)
        ? List.of()
        : Stream.concat(row.cells().stream(), other.cells().stream())
            .map(Cell::group)
            .distinct()
            .filter(group -> !row.cell(group).equals(other.cell(group)))
            .map(row::cell)
            .toList();
  }

  /** The scan has ended, so staging no longer holds the items that it did not reach. */
  void removeTheRest() throws IOException {
    for (int ordinal = 0; ordinal < columns.items() && !marks.isEmpty(); ordinal++) {
      if (marks.get(ordinal) != 0) {
        marks.set(ordinal, 0);
        records.remove(ordinal);
        fields.remove(ordinal);
      }
    }
    fields.pending.endSweep();
  }
}
