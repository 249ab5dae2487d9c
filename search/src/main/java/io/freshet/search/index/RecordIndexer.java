package io.freshet.search.index;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Comparators;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.search.index.FieldIndexes.TextChange;
import io.freshet.search.index.records.RecordStore;
import io.freshet.search.index.records.RecordStore.Held;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a record changes, and writes only that.
 *
 * <p>Most of the cost is waiting for memory. So records come in small batches, and what a batch
 * will need is read first, in loops whose cache misses overlap. Each step is taken for a whole
 * batch, so that its tables stay in the cache meanwhile.
 */
final class RecordIndexer {
  static final int BATCH = 256;

  /** What so many records will write must stay in the nearest caches until they do. */
  private static final int PREFETCHED = 32;

  /** A record that is newer than the one held, and the cells in which they differ. */
  private static final class Replacement {
    final ItemRecord record;
    final Held held;
    final List<Cell> changed;

    /** By group, those of its values whose words have been coded. */
    private @Nullable Fields[] coded = NONE_CODED;

    Replacement(ItemRecord record, Held held, List<Cell> changed) {
      this.record = record;
      this.held = held;
      this.changed = changed;
    }

    @Nullable Fields coded(int group) {
      return group < coded.length ? coded[group] : null;
    }

    void noteCoded(int group, Fields value) {
      if (group >= coded.length) {
        coded = Arrays.copyOf(coded, 2 * group + 1);
      }
      coded[group] = value;
    }
  }

  /** Values that wait to be coded together. */
  private final class Uncoded {
    private final List<Fields> values = new ArrayList<>();
    private final List<Replacement> owners = new ArrayList<>();
    private final IntsRefBuilder groups = new IntsRefBuilder();

    void add(Replacement owner, int group, Fields value) {
      values.add(value);
      owners.add(owner);
      groups.append(group);
    }

    void code(boolean areNew) {
      Fields[] coded = records.words().code(values, areNew);
      for (int i = 0; i < coded.length; i++) {
        owners.get(i).noteCoded(groups.intAt(i), coded[i]);
      }
      values.clear();
      owners.clear();
      groups.clear();
    }
  }

  private static final @Nullable Fields[] NONE_CODED = {};

  /** Stands for a coded value that only the store has. */
  private static final Fields LEFT_OUT = Fields.wrap(new byte[0]);

  private final RecordStore records;
  private final FieldIndexes fields;

  /** Pairs of an ordinal and a group that changes in it. */
  private final IntsRefBuilder changes = new IntsRefBuilder();

  /**
   * Open addressing, for the hashes of a batch's ids. Each has its lowest bit set, so none is 0.
   */
  private final int[] hashes = new int[4 * BATCH];

  private final Uncoded uncoded = new Uncoded();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  RecordIndexer(RecordStore records, FieldIndexes fields) {
    this.records = records;
    this.fields = fields;
  }

  /** Takes at most {@link #BATCH} records, and returns the bytes of those that were written. */
  int write(List<ItemRecord> batch) throws IOException {
    int bytes = 0;
    for (int from = 0, to; from < batch.size(); from = to) {
      to = endOfDistinctItems(batch, from);
      bytes += writeDistinct(batch.subList(from, to));
    }
    return bytes;
  }

  private int writeDistinct(List<ItemRecord> batch) throws IOException {
    Held[] held = records.findAll(batch);
    List<Replacement> replacements = new ArrayList<>(batch.size());
    for (int i = 0; i < held.length; i++) {
      compare(batch.get(i), held[i], replacements);
    }
    code(replacements);
    int bytes = 0;
    List<Replacement> added = new ArrayList<>();
    for (int i = 0; i < replacements.size(); i++) {
      if (i % PREFETCHED == 0) {
        prefetch(replacements.subList(i, Math.min(replacements.size(), i + PREFETCHED)));
      }
      Replacement next = replacements.get(i);
      if (next.held.isNew()) {
        added.add(next);
      } else {
        replace(next);
      }
      bytes += next.record.row().bytes().length;
    }
    add(added);
    return bytes;
  }

  /** Writes new items to one structure after another, each of which then stays in the cache. */
  private void add(List<Replacement> items) throws IOException {
    int[] ordinals = new int[items.size()];
    int mostCells = 0;
    for (int i = 0; i < ordinals.length; i++) {
      Replacement item = items.get(i);
      ordinals[i] = records.add(item.held, item.record, item.changed, item::coded);
      mostCells = Math.max(mostCells, item.changed.size());
    }
    for (int place = 0; place < mostCells; place++) {
      for (int i = 0; i < ordinals.length; i++) {
        Replacement item = items.get(i);
        if (place < item.changed.size()) {
          fields.pending.note(ordinals[i], item.changed.get(place));
          var _ = change(ordinals[i], item.held, item.changed.get(place), null);
        }
      }
    }
    for (int i = 0; i < ordinals.length; i++) {
      Replacement item = items.get(i);
      fields.indexText(ordinals[i], TextChange.ALL, group -> codedValue(item, group));
      noteInputs(ordinals[i], item);
      if (item.record.visibility() == Visibility.HIDDEN) {
        fields.setAudienceOf(ordinals[i], item.record);
      }
    }
  }

  /** Items whose hashes are alike count as one. */
  private int endOfDistinctItems(List<ItemRecord> batch, int from) {
    Arrays.fill(hashes, 0);
    for (int at = from; at < batch.size(); at++) {
      int hash = batch.get(at).id().hash() | 1;
      int slot = (hash >>> 1) & (hashes.length - 1);
      for (; hashes[slot] != 0; slot = (slot + 1) & (hashes.length - 1)) {
        if (hashes[slot] == hash) {
          return at;
        }
      }
      hashes[slot] = hash;
    }
    return batch.size();
  }

  private void compare(ItemRecord record, Held held, List<Replacement> into) {
    boolean deleted = record.visibility() == Visibility.DELETED;
    if (held.isNew() ? !deleted : record.row().sequence() > held.sequence()) {
      List<Cell> changed = deleted ? List.of() : record.row().cellsChangedAfter(held.sequence());
      if (!deleted && !held.isNew()) {
        addEndedWaits(record, held, changed);
      }
      into.add(
          new Replacement(
              deleted || held.isNew() ? record : stillPending(record, held), held, changed));
    }
  }

  /** A group that no longer waits for its input has changed, though staging's cell has not. */
  private void addEndedWaits(ItemRecord record, Held held, List<Cell> changed) {
    for (int group = 0; group < fields.pending.limit(); group++) {
      Cell cell = fields.pending.has(held.ordinal(), group) ? record.row().cell(group) : null;
      if (cell != null
          && !PendingGroups.isPending(cell)
          && !cell.isLeftOut()
          && cell.changedAt() <= held.sequence()) {
        changed.add(cell);
      }
    }
  }

  /** A value that is pending for its size looks like any other in a record that leaves it out. */
  private ItemRecord stillPending(ItemRecord record, Held held) {
    ItemRecord kept = record;
    for (int group = 0; group < fields.pending.limit(); group++) {
      Cell cell = fields.pending.has(held.ordinal(), group) ? record.row().cell(group) : null;
      if (cell != null && cell.isLeftOut() && cell.changedAt() <= held.sequence()) {
        kept =
            new ItemRecord(
                record.id(), record.visibility(), kept.row().with(held.stored().cell(group)));
      }
    }
    return kept;
  }

  /** Codes the values that will be stored apart, and all that a record carries of changed text. */
  private void code(List<Replacement> replacements) {
    List<Replacement> withText = new ArrayList<>();
    for (Replacement replacement : replacements) {
      boolean hasText = false;
      for (Cell cell : replacement.changed) {
        Fields value = cell.fields();
        hasText |= fields.hasText(cell.group());
        if (value != null
            && (fields.hasText(cell.group())
                || (cell.carriesLargeValue() && value.startOfOnlyVector() < 0))) {
          uncoded.add(replacement, cell.group(), value);
        }
      }
      if (hasText) {
        withText.add(replacement);
      }
    }
    uncoded.code(/* areNew= */ true);
    for (Replacement replacement : withText) {
      for (int group : fields.textGroups()) {
        Cell cell = replacement.coded(group) == null ? replacement.record.row().cell(group) : null;
        if (cell != null && cell.fields() != null) {
          uncoded.add(replacement, group, cell.fields());
        } else if (cell != null && cell.isLeftOut()) {
          replacement.noteCoded(group, LEFT_OUT);
        }
      }
    }
    uncoded.code(/* areNew= */ false);
  }

  private void prefetch(List<Replacement> coming) {
    changes.clear();
    for (Replacement next : coming) {
      for (int i = 0; !next.held.isNew() && i < next.changed.size(); i++) {
        changes.append(next.held.ordinal());
        changes.append(next.changed.get(i).group());
      }
    }
    int[] pairs = changes.ints();
    int length = changes.length();
    long sum = 0;
    for (int at = 0; at < length; at += 2) {
      sum += fields.touch(pairs[at], pairs[at + 1]) + records.touch(pairs[at], pairs[at + 1]);
    }
    for (int at = 0; at < length; at += 2) {
      if (fields.hasText(pairs[at + 1])) {
        for (int group : fields.textGroups()) {
          sum += records.touch(pairs[at], group);
        }
      }
    }
    touched = sum;
    for (int at = 0; at < length; at += 2) {
      if (fields.hasText(pairs[at + 1])) {
        records.willRead(pairs[at], fields.shortTextGroups(pairs[at]));
      }
    }
    records.prefetch();
  }

  private void replace(Replacement replacement) throws IOException {
    ItemRecord record = replacement.record;
    Held held = replacement.held;
    if (record.visibility() == Visibility.DELETED) {
      records.remove(held.ordinal());
      fields.remove(held.ordinal());
      return;
    }
    int ordinal = held.ordinal();
    TextChange text = TextChange.NONE;
    for (Cell cell : replacement.changed) {
      fields.pending.note(ordinal, cell);
      text = Comparators.max(text, change(ordinal, held, cell, replacement.coded(cell.group())));
    }
    if (text != TextChange.NONE) {
      // A new document starts out visible.
      fields.indexText(ordinal, text, group -> codedValue(replacement, group));
    }
    records.amend(held, record, replacement.changed, replacement::coded);
    noteInputs(ordinal, replacement);
    if (record.visibility() == Visibility.HIDDEN || held.visibility() == Visibility.HIDDEN) {
      fields.setAudienceOf(ordinal, record);
    }
  }

  private void noteInputs(int ordinal, Replacement stored) {
    if (fields.pending.involves(stored.changed)) {
      fields.pending.noteInputs(ordinal, stored.record.row(), records);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Fields codedValue(Replacement replacement, int group) {
    Fields coded = replacement.coded(group);
    return coded == LEFT_OUT ? replacement.held.stored().codedValue(group) : coded;
  }

  /** Returns how the item's text changed. */
  private TextChange change(int ordinal, Held held, Cell after, @Nullable Fields coded)
      throws IOException {
    int group = after.group();
    if (after.isLeftOut()) {
      verify(
          !held.isNew() && Objects.equals(held.stored().cell(group).version(), after.version()),
          "a record leaves out a value of group %s that the index does not hold",
          group);
      return TextChange.NONE;
    }
    if (held.isNew() || !fields.hasText(group)) {
      // Indexing such a value costs less than reading the record to see whether it differs.
      fields.set(ordinal, group, after.fields());
      return TextChange.NONE;
    }
    return fields.change(ordinal, group, held.stored().codedValue(group), after.fields(), coded);
  }
}
