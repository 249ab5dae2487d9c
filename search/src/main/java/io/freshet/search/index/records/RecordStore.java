package io.freshet.search.index.records;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A shard's records by ordinal, and its ordinals by id. A deleted item leaves nothing. Methods that
 * take a snapshot are for any thread, and the others for the writer.
 */
public final class RecordStore implements Closeable {
  /** A record without its large values. */
  public record Head(int ordinal, ItemRecord record) {}

  /** What the store holds of an item, for the writer, until the item's head is replaced. */
  public final class Held {
    private final long fingerprint;
    private final int ordinal;
    private final long sequence;
    private final Visibility visibility;
    private @Nullable Row row;

    private Held(long fingerprint, int ordinal) {
      this.fingerprint = fingerprint;
      this.ordinal = ordinal;
      sequence = isNew() ? 0 : notes.sequence(ordinal);
      visibility = isNew() ? Visibility.DELETED : VISIBILITIES.get(notes.visibility(ordinal));
    }

    public boolean isNew() {
      return ordinal < 0;
    }

    public int ordinal() {
      return ordinal;
    }

    public long sequence() {
      return sequence;
    }

    /** A new item counts as deleted. */
    public Visibility visibility() {
      return visibility;
    }

    /** Without its large values. Only this reads the log. */
    public Row row() {
      if (row == null) {
        row = isNew() ? Row.EMPTY : head(ordinal).record().row();
      }
      return row;
    }
  }

  /** The order is part of the disk format. */
  private static final List<Visibility> VISIBILITIES =
      List.of(Visibility.VISIBLE, Visibility.HIDDEN, Visibility.DELETED);

  private static final int HEAD_SLOT = 0;
  private static final byte[] NO_BYTES = {};

  private final Workspace space;
  private final Column hashes;
  private final OrdinalTable ordinals = new OrdinalTable();

  private final Vacancies vacancies;
  private final HeadNotes notes = new HeadNotes();
  private final Prefetcher prefetcher = new Prefetcher();

  // Heads are small and every change rewrites one, so they get more room and less copying.
  private final RecordLog heads;
  private final RecordLog values;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  public RecordStore(Workspace space) {
    this.space = space;
    vacancies = new Vacancies(space.columns());
    hashes = space.columns().column("id hash");
    heads = new RecordLog(space, "heads", new LogCleaner.Shares(0.5, 0.2));
    values = new RecordLog(space, "values", new LogCleaner.Shares(0.8, 0.33));
  }

  /** Opens what {@link #checkpoint} described, or an empty store. */
  public void open(@Nullable ByteReader saved) throws IOException {
    heads.open(saved);
    values.open(saved);
    for (int ordinal = 0; ordinal < space.columns().items(); ordinal++) {
      notes.makeRoomFor(ordinal);
      if (isVacant(ordinal)) {
        vacancies.leave(ordinal);
      } else {
        ordinals.add((int) hashes.get(ordinal), ordinal);
      }
    }
    vacancies.freeBefore(Long.MAX_VALUE, ordinal -> hashes.set(ordinal, 0));
  }

  /** Each item's {@link ItemId#hash}, unsigned. */
  public Column hashes() {
    return hashes;
  }

  /** Gives a new item its ordinal. Its head must be put next. */
  public int add(ItemId id) {
    int ordinal = vacancies.take();
    hashes.set(ordinal, Integer.toUnsignedLong(id.hash()));
    ordinals.add(id.hash(), ordinal);
    notes.makeRoomFor(ordinal);
    return ordinal;
  }

  /** Drops the item's head and its large values. Older snapshots still have them. */
  public void remove(int ordinal) {
    heads.removeAll(ordinal);
    values.removeAll(ordinal);
    notes.erase(ordinal);
    vacancies.leave(ordinal);
  }

  /** Lets new items have the places of those that only snapshots below this number knew. */
  public void freePlacesBefore(long snapshot) {
    vacancies.freeBefore(
        snapshot,
        ordinal -> {
          ordinals.remove((int) hashes.get(ordinal), ordinal);
          hashes.set(ordinal, 0);
        });
  }

  private boolean isVacant(int ordinal) {
    return heads.addressOf(HEAD_SLOT, ordinal) == 0;
  }

  /** The heap that the store takes beside its columns. */
  public long bytes() {
    return notes.bytes() + ordinals.bytes();
  }

  /**
   * Finds what some records will replace. Each step is taken for all of them in one loop, so that
   * their cache misses overlap.
   */
  public Held[] findAll(List<ItemRecord> records) {
    int[] guesses = new int[records.size()];
    for (int i = 0; i < guesses.length; i++) {
      guesses[i] = records.get(i).id().hash();
    }
    long sum = 0;
    for (int hash : guesses) {
      sum += ordinals.touch(hash);
    }
    for (int i = 0; i < guesses.length; i++) {
      guesses[i] = ordinals.guess(guesses[i]);
    }
    for (int ordinal : guesses) {
      if (ordinal >= 0) {
        sum += notes.sequence(ordinal) + heads.addressOf(HEAD_SLOT, ordinal);
        sum += space.columns().touch(ordinal);
      }
    }
    touched = sum;
    Held[] found = new Held[guesses.length];
    for (int i = 0; i < found.length; i++) {
      found[i] = find(records.get(i).id(), guesses[i]);
    }
    return found;
  }

  private Held find(ItemId id, int guess) {
    long fingerprint = HeadNotes.fingerprint(id);
    if (guess < 0 || isOf(guess, fingerprint)) {
      return new Held(fingerprint, guess);
    }
    Integer other = ordinals.find(id.hash(), held -> isOf(held, fingerprint) ? held : null);
    return new Held(fingerprint, other == null ? -1 : other);
  }

  private boolean isOf(int ordinal, long fingerprint) {
    if (notes.isBlank(ordinal)) {
      if (isVacant(ordinal)) {
        return false;
      }
      byte[] entry = heads.get(HEAD_SLOT, ordinal);
      ItemRecord record = decode(ordinal, entry).record();
      note(ordinal, HeadNotes.fingerprint(record.id()), record, entry.length);
    }
    return notes.isOf(ordinal, fingerprint);
  }

  private void note(int ordinal, long fingerprint, ItemRecord record, int length) {
    int visibility = VISIBILITIES.indexOf(record.visibility());
    notes.put(ordinal, fingerprint, record.row().sequence(), visibility, length);
  }

  /** Reads the address of a group's large value, and returns a number that means nothing. */
  public long touch(int ordinal, int group) {
    return values.addressOf(group, ordinal);
  }

  /**
   * Has the next {@link #prefetch} bring a group's value into the cache if it is large.
   *
   * @param orHead whether to bring the head otherwise
   */
  public void willRead(int ordinal, int group, boolean orHead) {
    if (!values.willRead(group, ordinal, prefetcher) && orHead) {
      heads.willRead(HEAD_SLOT, ordinal, prefetcher);
    }
  }

  public void prefetch() {
    prefetcher.run();
  }

  public @Nullable Head find(ItemId id, Snapshot snapshot) {
    return ordinals.find(
        id.hash(), ordinal -> ordinal < snapshot.items() ? ifOf(id, ordinal, snapshot) : null);
  }

  private @Nullable Head ifOf(ItemId id, int ordinal, Snapshot snapshot) {
    byte[] entry = heads.get(HEAD_SLOT, ordinal, snapshot);
    Head head = entry == null ? null : decode(ordinal, entry);
    return head != null && head.record().id().equals(id) ? head : null;
  }

  public Head head(int ordinal) {
    return decode(ordinal, heads.get(HEAD_SLOT, ordinal));
  }

  public Head head(int ordinal, Snapshot snapshot) {
    return decode(ordinal, heads.get(HEAD_SLOT, ordinal, snapshot));
  }

  /** The value of one of the item's cells, also if the cell leaves it out. */
  public @Nullable Fields value(int ordinal, Cell cell) {
    return cell.isLeftOut() ? decodeValue(values.get(cell.group(), ordinal)) : cell.fields();
  }

  /** The group's value if it is large, and otherwise null. */
  public @Nullable Fields largeValue(int ordinal, int group) {
    return values.addressOf(group, ordinal) == 0 ? null : decodeValue(values.get(group, ordinal));
  }

  public @Nullable Fields value(int ordinal, int group) {
    Fields large = largeValue(ordinal, group);
    return large != null ? large : head(ordinal).record().row().cell(group).fields();
  }

  public @Nullable Fields value(int ordinal, int group, Snapshot snapshot) {
    byte[] large = values.get(group, ordinal, snapshot);
    return large != null
        ? decodeValue(large)
        : head(ordinal, snapshot).record().row().cell(group).fields();
  }

  /** The head's record with the large values of some groups. */
  public ItemRecord complete(Head head, IntPredicate groups, Snapshot snapshot) {
    ItemRecord record = head.record();
    Row row = record.row();
    for (Cell cell : row.cells()) {
      if (cell.isLeftOut() && groups.test(cell.group())) {
        row =
            row.with(
                cell.withFields(requireNonNull(value(head.ordinal(), cell.group(), snapshot))));
      }
    }
    return new ItemRecord(record.id(), record.visibility(), row);
  }

  /** Stores a cell's value if it is large, and otherwise drops any large one that the group had. */
  public void putValue(int ordinal, Cell cell) throws IOException {
    if (cell.carriesLargeValue()) {
      values.put(cell.group(), ordinal, 0, NO_BYTES, requireNonNull(cell.fields()).bytes());
    } else {
      values.remove(cell.group(), ordinal);
    }
  }

  public void putHead(int ordinal, Held held, ItemRecord record) throws IOException {
    byte[] id = record.id().utf8();
    byte[] row = record.row().withoutLargeValues().bytes();
    ByteWriter start = new ByteWriter(id.length + 24);
    start.varint(VISIBILITIES.indexOf(record.visibility())).sized(id).varint(row.length);
    int length = heads.put(HEAD_SLOT, ordinal, notes.length(ordinal), start.toByteArray(), row);
    note(ordinal, held.fingerprint, record, length);
  }

  private static Fields decodeValue(byte[] entry) {
    return Fields.wrap(Arrays.copyOfRange(entry, LogFile.HEADER_BYTES, entry.length));
  }

  private static Head decode(int ordinal, byte @Nullable [] encoded) {
    ByteReader in = new ByteReader(requireNonNull(encoded, "an item without a head"));
    in.skip(LogFile.HEADER_BYTES);
    Visibility visibility = VISIBILITIES.get(in.varint32());
    return new Head(
        ordinal, new ItemRecord(ItemId.fromUtf8(in.sized()), visibility, Row.wrap(in.sized())));
  }

  public void upkeep(long nowNanos) throws IOException {
    heads.upkeep(nowNanos);
    values.upkeep(nowNanos);
  }

  /** Describes the store as it is, and gives a task for any thread that makes it durable. */
  public IORunnable checkpoint(ByteWriter out) {
    IORunnable saveHeads = heads.checkpoint(out);
    IORunnable saveValues = values.checkpoint(out);
    return () -> {
      saveHeads.run();
      saveValues.run();
    };
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(heads, values);
  }
}
