package io.freshet.search.index;

import static com.google.common.base.Verify.verify;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.records.RecordStore.Held;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a record changes, and writes only that.
 *
 * <p>Most of the cost is waiting for memory. So records come in small batches, and what a batch
 * will need is read first, in loops whose cache misses overlap.
 */
final class RecordIndexer {
  static final int BATCH = 32;

  /** A record that is newer than the one held, and the cells in which they differ. */
  private record Replacement(ItemRecord record, Held held, List<Cell> changed) {}

  private final RecordStore records;
  private final FieldIndexes fields;

  /** Pairs of an ordinal and a group that changes in it. */
  private final IntsRefBuilder changes = new IntsRefBuilder();

  /** By group, the values with text that change in the record that is being written. */
  private @Nullable Fields[] coded = {};

  private final IntFunction<@Nullable Fields> codedValues = this::changedText;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  RecordIndexer(RecordStore records, FieldIndexes fields) {
    this.records = records;
    this.fields = fields;
  }

  /** Returns the bytes of the records that were written. */
  int write(List<ItemRecord> batch) throws IOException {
    if (batch.size() > 1 && mayRepeatAnItem(batch)) {
      return write(batch.subList(0, 1)) + write(batch.subList(1, batch.size()));
    }
    Held[] held = records.findAll(batch);
    List<Replacement> replacements = new ArrayList<>(batch.size());
    changes.clear();
    for (int i = 0; i < held.length; i++) {
      compare(batch.get(i), held[i], replacements);
    }
    prefetch(changes.ints(), changes.length());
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

  private void compare(ItemRecord record, Held held, List<Replacement> into) {
    boolean deleted = record.visibility() == Visibility.DELETED;
    if (held.isNew() ? !deleted : record.row().sequence() > held.sequence()) {
      List<Cell> changed = deleted ? List.of() : record.row().cellsChangedAfter(held.sequence());
      into.add(new Replacement(record, held, changed));
      for (int i = 0; !held.isNew() && i < changed.size(); i++) {
        changes.append(held.ordinal());
        changes.append(changed.get(i).group());
      }
    }
  }

  private void prefetch(int[] pairs, int length) {
    long sum = 0;
    for (int at = 0; at < length; at += 2) {
      sum += fields.touch(pairs[at], pairs[at + 1]) + records.touch(pairs[at]);
    }
    touched = sum;
    for (int at = 0; at < length; at += 2) {
      if (fields.hasText(pairs[at + 1])) {
        records.willRead(pairs[at], fields.textGroups());
      }
    }
    records.prefetch();
  }

  private void replace(Replacement replacement) throws IOException {
    ItemRecord record = replacement.record();
    Held held = replacement.held();
    if (record.visibility() == Visibility.DELETED) {
      records.remove(held.ordinal());
      fields.remove(held.ordinal());
      return;
    }
    codeText(replacement.changed());
    int ordinal = held.isNew() ? records.add(held, record, codedValues) : held.ordinal();
    boolean needsText = held.isNew();
    for (Cell cell : replacement.changed()) {
      fields.pending.note(ordinal, cell);
      needsText |= change(ordinal, held, cell);
    }
    if (needsText) {
      // A new document starts out visible.
      fields.indexText(ordinal, group -> codedValue(record, held, group));
    }
    if (!held.isNew()) {
      records.amend(held, record, replacement.changed(), codedValues);
    }
    if (record.visibility() != held.visibility()) {
      fields.setHidden(ordinal, record.visibility() == Visibility.HIDDEN);
    }
  }

  private void codeText(List<Cell> changed) {
    Arrays.fill(coded, null);
    for (Cell cell : changed) {
      if (cell.fields() != null && fields.hasText(cell.group())) {
        if (cell.group() >= coded.length) {
          coded = Arrays.copyOf(coded, cell.group() + 1);
        }
        coded[cell.group()] = records.words().code(cell.fields(), /* isNew= */ true);
      }
    }
  }

  private @Nullable Fields changedText(int group) {
    return group < coded.length ? coded[group] : null;
  }

  private @Nullable Fields codedValue(ItemRecord record, Held held, int group) {
    Fields changed = changedText(group);
    if (changed != null) {
      return changed;
    }
    Cell cell = record.row().cell(group);
    if (cell.isLeftOut()) {
      return held.stored().codedValue(group);
    }
    return cell.fields() == null ? null : records.words().code(cell.fields(), /* isNew= */ false);
  }

  /** Returns whether the item's text changed. */
  private boolean change(int ordinal, Held held, Cell after) throws IOException {
    int group = after.group();
    if (after.isLeftOut()) {
      verify(
          !held.isNew() && Objects.equals(held.stored().cell(group).version(), after.version()),
          "a record leaves out a value of group %s that the index does not hold",
          group);
      return false;
    }
    if (held.isNew() || !fields.hasText(group)) {
      // Indexing such a value costs less than reading the record to see whether it differs.
      fields.set(ordinal, group, after.fields());
      return false;
    }
    return fields.change(
        ordinal, group, held.stored().codedValue(group), after.fields(), changedText(group));
  }
}
