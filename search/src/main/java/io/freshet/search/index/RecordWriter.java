package io.freshet.search.index;

import static com.google.common.base.Verify.verify;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.records.RecordStore.Head;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a record changes, and writes only that.
 *
 * <p>Most of the cost is waiting for memory. So records come in small batches, and what a batch
 * will need is read first, in loops whose cache misses overlap.
 */
final class RecordWriter {
  static final int BATCH = 32;

  /** A record that is newer than the one held, if any, and the cells in which they differ. */
  private record Replacement(ItemRecord record, @Nullable Head held, List<Cell> changed) {}

  private final RecordStore records;
  private final FieldIndexes fields;
  private final IntsRefBuilder wantedValues = new IntsRefBuilder();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  RecordWriter(RecordStore records, FieldIndexes fields) {
    this.records = records;
    this.fields = fields;
  }

  /** Returns the bytes of the records that were written. */
  int write(List<ItemRecord> batch) throws IOException {
    if (batch.size() > 1 && mayRepeatAnItem(batch)) {
      return write(batch.subList(0, 1)) + write(batch.subList(1, batch.size()));
    }
    @Nullable Head[] held = records.findAll(batch);
    List<Replacement> replacements = new ArrayList<>(batch.size());
    for (int i = 0; i < held.length; i++) {
      compare(batch.get(i), held[i], replacements);
    }
    prefetch(replacements);
    int bytes = 0;
    for (Replacement replacement : replacements) {
      replace(replacement);
      bytes += replacement.record().row().bytes().length;
    }
    return bytes;
  }

  private static boolean mayRepeatAnItem(List<ItemRecord> batch) {
    int[] hashes = new int[batch.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = batch.get(i).id().hash();
      for (int earlier = 0; earlier < i; earlier++) {
        if (hashes[earlier] == hashes[i]) {
          return true;
        }
      }
    }
    return false;
  }

  private static void compare(ItemRecord record, @Nullable Head held, List<Replacement> into) {
    Row before = rowOf(held);
    long heldSequence = before.sequence();
    if (held == null || record.row().sequence() > heldSequence) {
      List<Cell> changed =
          record.visibility() == Visibility.DELETED
              ? before.cells().stream().map(cell -> Cell.absent(cell.group())).toList()
              : record.row().cellsChangedAfter(heldSequence);
      into.add(new Replacement(record, held, changed));
    }
  }

  private static Row rowOf(@Nullable Head held) {
    return held == null ? Row.EMPTY : held.record().row();
  }

  private void prefetch(List<Replacement> replacements) {
    long sum = 0;
    wantedValues.clear();
    for (Replacement replacement : replacements) {
      Head held = replacement.held();
      for (int i = 0; held != null && i < replacement.changed().size(); i++) {
        int group = replacement.changed().get(i).group();
        sum += fields.touch(held.ordinal(), group);
        for (int read : fields.groupsReadBy(group)) {
          wantedValues.append(held.ordinal());
          wantedValues.append(read);
        }
      }
    }
    records.prefetchValues(wantedValues.ints(), wantedValues.length());
    touched = sum;
  }

  private void replace(Replacement replacement) throws IOException {
    ItemRecord record = replacement.record();
    Head held = replacement.held();
    int ordinal = held == null ? records.add(record.id()) : held.ordinal();
    // Without a document an item is as good as deleted, and a new document starts out visible.
    Visibility was = held == null ? Visibility.DELETED : held.record().visibility();
    boolean needsText = was == Visibility.DELETED;
    for (Cell cell : replacement.changed()) {
      needsText |= change(ordinal, rowOf(held).cell(cell.group()), cell);
    }
    records.putHead(ordinal, record);
    if (needsText && record.visibility() != Visibility.DELETED) {
      fields.indexText(ordinal, (item, group) -> records.value(item, record.row().cell(group)));
    }
    if (record.visibility() != was) {
      fields.setVisibility(ordinal, record.visibility());
    }
  }

  /** Returns whether the item's text changed. */
  private boolean change(int ordinal, Cell before, Cell after) throws IOException {
    if (after.isLeftOut()) {
      verify(
          Objects.equals(before.version(), after.version()),
          "a record leaves out a value of group %s that the index does not hold",
          after.group());
      return false;
    }
    Fields old = records.value(ordinal, before);
    if (Objects.equals(old, after.fields())) {
      return false;
    }
    records.putValue(ordinal, after);
    return fields.change(ordinal, after.group(), old, after.fields());
  }
}
