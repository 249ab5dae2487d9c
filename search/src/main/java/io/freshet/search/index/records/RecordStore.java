package io.freshet.search.index.records;

import static io.freshet.search.index.records.RecordLogs.ONLY_SLOT;
import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.packing.Compressor;
import io.freshet.packing.ValuePacking;
import io.freshet.packing.Vocabulary;
import io.freshet.packing.WordCoder;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.records.LogCleaner.Policy;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A shard's records by ordinal, and its ordinals by id. A deleted item leaves nothing. Methods that
 * take a snapshot are for any thread, and the others for the writer.
 */
public final class RecordStore implements Closeable {
  /** What the store holds of an item, for the writer, until the item's record is replaced. */
  public final class Held {
    private final long fingerprint;
    private final int ordinal;
    private final long sequence;
    private final Visibility visibility;
    private @Nullable StoredRecord stored;

    private Held(long fingerprint, int ordinal) {
      this.fingerprint = fingerprint;
      this.ordinal = ordinal;
      sequence = isNew() ? 0 : notes.sequence(ordinal);
      visibility =
          isNew()
              ? Visibility.DELETED
              : notes.isHidden(ordinal) ? Visibility.HIDDEN : Visibility.VISIBLE;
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

    /** Only this reads the logs. The item must not be new. */
    public StoredRecord stored() {
      if (stored == null) {
        stored = latest(ordinal);
      }
      return stored;
    }
  }

  /** Takes one item's record after another. */
  public interface Reader {
    void read(int ordinal, StoredRecord record) throws IOException;
  }

  // About what an amendment takes without its cells, and what each adds.
  private static final int AMENDMENT_BYTES = LogFile.HEADER_BYTES + 8;
  private static final int CELL_BYTES = 16;

  /** The steady pace of cleaning packs about a tenth as many records anew. */
  private static final int AMENDED_A_SECOND_IN_A_FLOOD = 6000;

  private static final int LISTED_AT_ONCE = 128;

  /** Room for a longer entry is not kept. */
  private static final int MOST_BYTES_KEPT = 16 << 10;

  private final Workspace space;
  private final Column hashes;
  private final OrdinalTable ordinals;

  private final Vacancies vacancies;
  private final RecordNotes notes;
  private final ColdReads coldReads;
  private final Prefetcher prefetcher;
  private final RecordLog packed;
  private final RecordLog amendments;
  private final RecordLog values;
  private final RecordLogs logs;
  private final Ids ids;
  private final WordCoder words;
  private final Compressor compressor;
  private ByteWriter entry = new ByteWriter(0);
  private ByteWriter part = new ByteWriter(0);
  private long amended;
  private long countedSinceNanos;
  private boolean isFlooded;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /**
   * @param isCacheFull whether ranking's files leave hardly any of the page cache
   */
  public RecordStore(Workspace space, BooleanSupplier isCacheFull) {
    coldReads = new ColdReads(isCacheFull);
    prefetcher = new Prefetcher(coldReads);
    this.space = space;
    ordinals = new OrdinalTable(space.columns().memory());
    notes = new RecordNotes(space.columns());
    vacancies = new Vacancies(space.columns());
    hashes = space.columns().column("id hash");
    packed = log("records", new Policy(0.85, 0.4, 1 << 20, this::repack));
    // Amendments are small and every change writes one, so they get more room and less copying.
    amendments = log("amendments", new Policy(0.5, 0.2, 256 << 10, LogCleaner.AS_THEY_ARE));
    values = log("values", new Policy(0.7, 0.33, 1 << 20, LogCleaner.AS_THEY_ARE));
    words = new WordCoder(new Vocabulary(space.logBuffers().bytes()));
    compressor = new Compressor(space.lanes().urgent(), space.logBuffers().bytes());
    RecordLog longIds = log("ids", new Policy(0.5, 0.2, 256 << 10, LogCleaner.AS_THEY_ARE));
    ids = new Ids(space.columns(), longIds);
    logs = new RecordLogs(packed, amendments, values, longIds, new ValuePacking(words, compressor));
  }

  private RecordLog log(String name, Policy policy) {
    return new RecordLog(space, name, policy, coldReads);
  }

  /** Opens what {@link #checkpoint} described, or an empty store. */
  public void open(@Nullable ByteReader saved) throws IOException {
    for (RecordLog log : logs.all()) {
      log.open(saved);
    }
    if (saved != null) {
      compressor.open(saved);
      words.vocabulary().open(saved);
    }
    int items = space.columns().items();
    if (items > 0) {
      notes.makeRoomFor(items - 1);
    }
    BitSet vacant = packed.lacking(ONLY_SLOT);
    vacant.stream().forEach(vacancies::leave);
    ordinals.fill(hashes, vacant);
    vacancies.freeBefore(Long.MAX_VALUE, ordinal -> hashes.set(ordinal, 0));
  }

  /** Each item's {@link ItemId#hash}, unsigned. */
  public Column hashes() {
    return hashes;
  }

  public WordCoder words() {
    return words;
  }

  /**
   * Stores a new item's record, which has every value, and returns its ordinal.
   *
   * @param cells at least those of its cells that have values
   * @param coded by group, those of its values that have been coded already
   */
  public int add(
      Held none, ItemRecord record, List<Cell> cells, IntFunction<@Nullable Fields> coded)
      throws IOException {
    int ordinal = vacancies.take();
    hashes.set(ordinal, Integer.toUnsignedLong(record.id().hash()));
    ordinals.add(record.id().hash(), ordinal);
    notes.makeRoomFor(ordinal);
    notes.putFingerprint(ordinal, none.fingerprint);
    notes.put(ordinal, LastChange.of(record), 0);
    ids.put(ordinal, record.id());
    ByteWriter out = emptyEntry();
    boolean hidden = record.visibility() == Visibility.HIDDEN;
    var _ = record.row().writeSome(_ -> true, part.clear());
    PackedRecord.writeRow(Row.wrap(part.toByteArray()), hidden, out);
    for (Cell cell : cells) {
      if (cell.carriesLargeValue()) {
        logs.packing().pack(requireNonNull(cell.fields()), coded.apply(cell.group()), part.clear());
        PackedRecord.writeValue(cell.group(), part, out);
      }
    }
    packed.put(ONLY_SLOT, ordinal, out);
    return ordinal;
  }

  private ByteWriter emptyEntry() {
    if (entry.size() > MOST_BYTES_KEPT) {
      entry = new ByteWriter(0);
      part = new ByteWriter(0);
    }
    return entry.clear();
  }

  /** Replaces an item's record by one that differs in these cells. It reads no file. */
  public void amend(
      Held held, ItemRecord record, List<Cell> changed, IntFunction<@Nullable Fields> coded)
      throws IOException {
    int ordinal = held.ordinal;
    amended++;
    int marks = notes.marks(ordinal);
    int addedBytes = marks == 0 ? AMENDMENT_BYTES : 0;
    for (Cell cell : changed) {
      // Only a marked group can have a large value apart.
      boolean wasMarked = (marks & Amendment.markOf(cell.group())) != 0;
      addedBytes += wasMarked ? 0 : CELL_BYTES;
      marks |= Amendment.markOf(cell.group());
      if (cell.carriesLargeValue()) {
        ByteWriter value = emptyEntry();
        logs.packing().pack(requireNonNull(cell.fields()), coded.apply(cell.group()), value);
        addedBytes += !wasMarked || values.addressOf(cell.group(), ordinal) == 0 ? value.size() : 0;
        values.put(cell.group(), ordinal, value);
      } else if (wasMarked && !cell.isLeftOut()) {
        values.remove(cell.group(), ordinal);
      }
    }
    Amendment.write(record, marks, emptyEntry());
    amendments.put(ONLY_SLOT, ordinal, entry);
    notes.put(ordinal, LastChange.of(record), marks);
    if (addedBytes > 0) {
      packed.noteOutdated(ONLY_SLOT, ordinal, addedBytes);
    }
  }

  /** Moves records out of a file, and packs into each what has changed in it. */
  private void repack(RecordLog log, int[] slots, int[] items, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      willReadChanges(items[i]);
    }
    prefetcher.run();
    for (int i = 0; i < count; i++) {
      int ordinal = items[i];
      if (amendments.addressOf(ONLY_SLOT, ordinal) == 0) {
        log.move(slots[i], ordinal);
      } else {
        StoredRecord stored = latest(ordinal);
        stored.repack(emptyEntry());
        packed.put(ONLY_SLOT, ordinal, entry);
        for (int group = 0; group < values.slots(); group++) {
          if ((stored.marks() & Amendment.markOf(group)) != 0) {
            values.remove(group, ordinal);
          }
        }
        amendments.removeAll(ordinal);
        notes.clearMarks(ordinal);
      }
    }
  }

  /** Drops the item's record. Older snapshots still have it. */
  public void remove(int ordinal) {
    logs.all().forEach(log -> log.removeAll(ordinal));
    ids.remove(ordinal);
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

  public boolean isVacant(int ordinal) {
    return packed.addressOf(ONLY_SLOT, ordinal) == 0;
  }

  /** The heap that the store takes beside its columns. */
  public long bytes() {
    return words.vocabulary().bytes();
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
        sum += notes.touch(ordinal) + amendments.touch(ONLY_SLOT, ordinal);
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
    long fingerprint = RecordNotes.fingerprint(id);
    if (guess < 0 || isOf(guess, fingerprint)) {
      return new Held(fingerprint, guess);
    }
    Integer other = ordinals.find(id.hash(), held -> isOf(held, fingerprint) ? held : null);
    return new Held(fingerprint, other == null ? -1 : other);
  }

  private boolean isOf(int ordinal, long fingerprint) {
    if (notes.fingerprintAt(ordinal) == RecordNotes.NO_FINGERPRINT && !isVacant(ordinal)) {
      notes.putFingerprint(ordinal, RecordNotes.fingerprint(latestId(ordinal)));
    }
    return notes.fingerprintAt(ordinal) == fingerprint;
  }

  /** Reads where an item's value of a group may be, and returns a number that means nothing. */
  public long touch(int ordinal, int group) {
    return packed.touch(ONLY_SLOT, ordinal) + values.touch(group, ordinal);
  }

  /** Has the next {@link #prefetch} bring into the cache what holds these groups' values. */
  public void willRead(int ordinal, int[] groups) {
    int marks = knownMarks(ordinal);
    boolean allApart = true;
    for (int group : groups) {
      boolean isMarked = (marks & Amendment.markOf(group)) != 0;
      if (!isMarked || !values.willRead(group, ordinal, prefetcher)) {
        allApart = false;
        if (isMarked) {
          amendments.willRead(ONLY_SLOT, ordinal, prefetcher);
        }
      }
    }
    if (!allApart) {
      packed.willRead(ONLY_SLOT, ordinal, prefetcher);
    }
  }

  /** The same for the whole record. */
  public void willRead(int ordinal) {
    packed.willRead(ONLY_SLOT, ordinal, prefetcher);
    willReadChanges(ordinal);
  }

  private void willReadChanges(int ordinal) {
    if (amendments.willRead(ONLY_SLOT, ordinal, prefetcher)) {
      int marks = knownMarks(ordinal);
      for (int group = 0; group < values.slots(); group++) {
        if ((marks & Amendment.markOf(group)) != 0) {
          values.willRead(group, ordinal, prefetcher);
        }
      }
    }
  }

  public void prefetch() {
    prefetcher.run();
  }

  /** Gives some items' records to one who wants these groups. Their reads of the disk overlap. */
  public void readEach(BitSet items, int[] groups, Reader reader) throws IOException {
    int[] all = items.stream().toArray();
    for (int from = 0; from < all.length; from += LISTED_AT_ONCE) {
      int[] some = Arrays.copyOfRange(all, from, Math.min(all.length, from + LISTED_AT_ONCE));
      for (int ordinal : some) {
        willRead(ordinal, groups);
      }
      prefetch();
      for (int ordinal : some) {
        reader.read(ordinal, latest(ordinal));
      }
    }
  }

  /** The item's ordinal, or -1 if the snapshot has no such item. It reads no record. */
  public int find(ItemId id, Snapshot snapshot) {
    Integer found =
        ordinals.find(
            id.hash(),
            ordinal ->
                ordinal < snapshot.items() && id.equals(ids.get(ordinal, snapshot))
                    ? ordinal
                    : null);
    return found == null ? -1 : found;
  }

  /** The id of an item that the snapshot has. It reads no record. */
  public ItemId id(int ordinal, Snapshot snapshot) {
    return requireNonNull(ids.get(ordinal, snapshot), "an item without an id");
  }

  /** Any thread may call. */
  public long touchId(int ordinal) {
    return ids.touch(ordinal);
  }

  private ItemId latestId(int ordinal) {
    return requireNonNull(ids.get(ordinal, null), "an item without an id");
  }

  /** The record of an item that the snapshot has. */
  public StoredRecord at(int ordinal, Snapshot snapshot) {
    return new StoredRecord(logs, ordinal, snapshot, StoredRecord.UNKNOWN_MARKS);
  }

  /** The same for one of several of which this thread is about to read some groups. */
  public StoredRecord request(int ordinal, IntPredicate groups, Snapshot snapshot) {
    if (coldReads.areLikely()) {
      packed.request(ONLY_SLOT, ordinal, snapshot);
      boolean isAmended = amendments.request(ONLY_SLOT, ordinal, snapshot);
      for (int group = 0; isAmended && group < values.slots(); group++) {
        if (groups.test(group)) {
          values.request(group, ordinal, snapshot);
        }
      }
    }
    return at(ordinal, snapshot);
  }

  /** A value that is known to be large. It lies in one entry, so no amendment is read. */
  public Supplier<Fields> requestLarge(int ordinal, int group, Snapshot snapshot) {
    if (coldReads.areLikely() && !values.request(group, ordinal, snapshot)) {
      packed.request(ONLY_SLOT, ordinal, snapshot);
    }
    return () ->
        new StoredRecord(logs, ordinal, snapshot, Amendment.markOf(group)).largeValue(group);
  }

  /** An item's record, for the writer. */
  public StoredRecord latest(int ordinal) {
    return new StoredRecord(logs, ordinal, null, knownMarks(ordinal));
  }

  /** The same with its id and every value; null if no item has this ordinal. */
  public @Nullable ItemRecord latestWhole(int ordinal) {
    return isVacant(ordinal) ? null : latest(ordinal).record(latestId(ordinal), _ -> true);
  }

  /** If they are unknown, every mark is set. */
  private int knownMarks(int ordinal) {
    return notes.isBlank(ordinal) ? StoredRecord.UNKNOWN_MARKS : notes.marks(ordinal);
  }

  public void upkeep(long nowNanos) throws IOException {
    compressor.upkeep();
    double seconds = (nowNanos - countedSinceNanos) / 1e9;
    if (Math.abs(seconds) >= 1) {
      isFlooded =
          amended > AMENDED_A_SECOND_IN_A_FLOOD * Math.abs(seconds) && !space.disk().isShort();
      amended = 0;
      countedSinceNanos = nowNanos;
    }
    for (RecordLog log : logs.all()) {
      log.upkeep(nowNanos, isFlooded);
    }
  }

  public void nameFiles(NamedFiles named) {
    logs.all().forEach(log -> log.nameFiles(named));
  }

  /** Describes the store as it is, and gives a task for any thread that makes it durable. */
  public IORunnable checkpoint(ByteWriter out) {
    List<IORunnable> saves = logs.all().stream().map(log -> log.checkpoint(out)).toList();
    compressor.checkpoint(out);
    words.vocabulary().checkpoint(out);
    return () -> {
      for (IORunnable save : saves) {
        save.run();
      }
    };
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(logs.all());
  }
}
