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
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
   * @param asServed the places of those that the old configuration makes in the same way
   */
  List<ItemRecord> revise(List<ItemRecord> batch, BitSet asServed) throws IOException {
    Held[] found = records.findAll(batch);
    // Records lie in no order of the scan, so on a full machine each read would wait for the disk.
    BitSet unread = new BitSet();
    for (int i = 0; i < found.length; i++) {
      if (isInherited(found[i]) && asServed.get(i) && isAsNew(found[i], batch.get(i))) {
        unread.set(i);
      } else if (isInherited(found[i])) {
        records.willRead(found[i].ordinal());
      }
    }
    records.prefetch();
    Iterator<@Nullable Fields[]> texts = codedTexts(batch, found, unread).iterator();
    List<ItemRecord> others = new ArrayList<>();
    for (int i = 0; i < found.length; i++) {
      Held held = found[i];
      ItemRecord record = batch.get(i);
      @Nullable Fields[] text = unread.get(i) ? texts.next() : null;
      boolean isInherited = isInherited(held);
      if (isInherited) {
        marks.set(held.ordinal(), 0);
      }
      if (!isInherited || record.visibility() == Visibility.DELETED) {
        others.add(record);
      } else if (text != null) {
        finish(
            held.ordinal(),
            record,
            record.row(),
            !fields.hasDocument(held.ordinal()),
            group -> text[group]);
      } else {
        revise(held, record);
      }
    }
    return others;
  }

  private static boolean isAsNew(Held held, ItemRecord record) {
    return held.sequence() == record.row().sequence() && held.visibility() == record.visibility();
  }

  /** For each of some records, by group, the coded text that its item needs. */
  private List<@Nullable Fields[]> codedTexts(List<ItemRecord> batch, Held[] found, BitSet some) {
    int[] groups = fields.textGroups();
    int slots = IntStream.of(groups).max().orElse(-1) + 1;
    List<@Nullable Fields[]> texts = new ArrayList<>();
    List<Fields> plain = new ArrayList<>();
    for (int i = some.nextSetBit(0); i >= 0; i = some.nextSetBit(i + 1)) {
      @Nullable Fields[] text = new Fields[slots];
      for (int group : fields.hasDocument(found[i].ordinal()) ? new int[0] : groups) {
        Cell cell = batch.get(i).row().cell(group);
        verify(!cell.isLeftOut(), "a build's record leaves out a value of group %s", group);
        text[group] = cell.fields();
        if (cell.fields() != null) {
          plain.add(cell.fields());
        }
      }
      texts.add(text);
    }
    Iterator<Fields> coded = List.of(records.words().code(plain, /* areNew= */ false)).iterator();
    for (@Nullable Fields[] text : texts) {
      for (int group : groups) {
        text[group] = text[group] == null ? null : coded.next();
      }
    }
    return texts;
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
    finish(ordinal, record, was, needsText, group -> records.latest(ordinal).codedValue(group));
  }

  /** Fills what the new configuration indexes differently, unless it has changed since. */
  private void finish(
      int ordinal,
      ItemRecord record,
      Row was,
      boolean needsText,
      IntFunction<@Nullable Fields> codedText)
      throws IOException {
    Row row = record.row();
    for (FieldRef field : emptyFields) {
      Fields value = row.cell(field.group()).fields();
      if (Objects.equals(value, was.cell(field.group()).fields())) {
        fields.set(ordinal, field, value);
      }
    }
    if (needsText) {
      fields.indexText(ordinal, FieldIndexes.TextChange.ALL, codedText);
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
