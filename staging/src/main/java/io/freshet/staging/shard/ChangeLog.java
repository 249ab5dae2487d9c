package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Version;
import io.freshet.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's recent changes, one entry for each sequence: its notices, and the large values that it
 * set. Older ones are not lost: a scan for rows past a sequence finds them.
 *
 * <p>Entries are bytes in large recycled arrays, so the garbage collector never sees a change, and
 * reading a range of them is sequential. An entry never changes.
 *
 * <p>One Raft entry may rewrite any amount of large values, and none can be dropped before all of
 * it is stored. So those past the shard's budget go to scratch files.
 */
public final class ChangeLog {
  private static final int LEAST_CHUNK_BYTES = 256;
  private static final int LINE_BYTES = 64;
  private static final int TOUCHED_LINES = 4;
  private static final int INDEX_BYTES_PER_ENTRY = Integer.BYTES + Long.BYTES;

  /** A chunk ends here, so that its file goes soon after the store has its values. */
  private static final int MOST_SPILLED_BYTES_A_CHUNK = 64 << 20;

  /** In place of the length of a value, before its place and length in the chunk's file. */
  private static final int SPILLED = 0;

  /** One change, decoded as far as it is read. One that changes no item has no id. */
  public static final class Entry {
    private final Chunk chunk;
    private final int index;
    private final ByteReader in;

    private Entry(Chunk chunk, long sequence) {
      this.chunk = chunk;
      this.index = (int) (sequence - chunk.first);
      this.in = new ByteReader(chunk.bytes);
    }

    /** Brings some entries into the processor's cache, and returns a sum that means nothing. */
    static long touch(List<Entry> entries) {
      // Read in loops of their own, the cache misses overlap.
      long sum = 0;
      for (int i = 0; i < entries.size(); i++) {
        Entry entry = entries.get(i);
        sum += entry.chunk.offsets[entry.index];
      }
      for (int i = 0; i < entries.size(); i++) {
        Entry entry = entries.get(i);
        byte[] bytes = entry.chunk.bytes;
        int from = entry.chunk.offsets[entry.index];
        for (int line = 0; line < TOUCHED_LINES; line++) {
          sum += bytes[Math.min(bytes.length - 1, from + line * LINE_BYTES)];
        }
      }
      return sum;
    }

    /** The sequence of its item's change before this one; 0 if there was none. */
    public long previous() {
      in.seek(chunk.offsets[index]);
      return in.varint();
    }

    public @Nullable ItemId id() {
      previous();
      byte[] utf8 = in.sized();
      return utf8.length == 0 ? null : ItemId.fromUtf8(utf8);
    }

    public int group() {
      previous();
      in.skip(in.varint32());
      return in.varint32();
    }

    public Version version() {
      group();
      return Version.readFrom(in);
    }

    /** Its notices, with that of {@link #group} last. */
    public List<Notice> notices(ItemId id) {
      Notice own = new Notice(chunk.first + index, id, group(), version());
      List<Notice> notices = new ArrayList<>();
      for (int others = in.varint32(); others > 0; others--) {
        notices.add(new Notice(own.sequence(), id, in.varint32(), Version.readFrom(in)));
      }
      notices.add(own);
      return notices;
    }

    /** The large value of a cell that this change touched. */
    Fields largeValue(int group) {
      version();
      for (int others = in.varint32(); others > 0; others--) {
        in.varint32();
        Version.readFrom(in);
      }
      while (in.varint32() != group) {
        int length = in.varint32();
        if (length == SPILLED) {
          in.varint();
          in.varint();
        }
        in.skip(length);
      }
      int start = in.position();
      if (in.varint32() == SPILLED) {
        return Fields.wrap(requireNonNull(chunk.spilled).read(in.varint(), in.varint32()));
      }
      in.seek(start);
      return Fields.wrap(in.sized());
    }
  }

  /** Entries that a worker may read while the log moves on, as long as they are not dropped. */
  static final class Range {
    private final Chunk[] chunks;
    private final long[] firsts;

    private Range(Collection<Chunk> chunks) {
      this.chunks = chunks.toArray(Chunk[]::new);
      this.firsts = chunks.stream().mapToLong(chunk -> chunk.first).toArray();
    }

    Entry entry(long sequence) {
      int found = Arrays.binarySearch(firsts, sequence);
      return new Entry(chunks[found >= 0 ? found : -found - 2], sequence);
    }
  }

  private static final class Chunk {
    final byte[] bytes;

    /** Replaced by a longer copy while a worker may be reading it. */
    volatile int[] offsets = new int[0];

    long[] appliedAt = new long[0];
    volatile @Nullable SpilledValues spilled;
    long first;
    int count;
    int used;

    Chunk(int size) {
      bytes = new byte[size];
    }

    long heldBytes() {
      return bytes.length + (long) INDEX_BYTES_PER_ENTRY * count;
    }

    long spilledBytes() {
      SpilledValues values = spilled;
      return values == null ? 0 : values.bytes();
    }

    void dropSpilled() {
      SpilledValues values = spilled;
      if (values != null) {
        values.close();
      }
    }
  }

  /** What a spilled value takes in its entry, at most. */
  private static final int SPILLED_VALUE_BYTES = 24;

  private final Disk disk;
  private final LongSupplier heapBudget;
  private final int chunkBytes;
  private final NavigableMap<Long, Chunk> bySequence = new TreeMap<>();
  private final ByteWriter scratch = new ByteWriter(1024);
  private final ChangeDates dates = new ChangeDates();
  private @Nullable Chunk current;
  private @Nullable Chunk lastRead;
  private @Nullable Chunk spare;
  private long head;
  private long tail;
  private long heldBytes;
  private long spilledBytes;
  private long appendedBytes;

  ChangeLog(long head, long heapBytes, Disk disk, LongSupplier heapBudget) {
    this.disk = disk;
    this.heapBudget = heapBudget;
    this.head = head;
    this.tail = head;
    this.chunkBytes = Math.clamp(heapBytes / 2048, LEAST_CHUNK_BYTES, 256 << 10);
  }

  /** The sequence of the shard's last change. */
  long head() {
    return head;
  }

  /** The log holds every change after this sequence. */
  public long tail() {
    return tail;
  }

  /** About the memory that all entries ever appended took. */
  long appendedBytes() {
    return appendedBytes;
  }

  /**
   * Takes the next sequence.
   *
   * @param previous the sequence of the item's last change
   * @param alsoNoticed cells of other groups, each with a {@link Cell#noticed} version
   * @param large the cells with large values that this change touched
   */
  void append(
      byte[] id,
      long previous,
      int group,
      Version version,
      List<Cell> alsoNoticed,
      List<Cell> large,
      long nowNanos) {
    version.writeTo(scratch.clear().varint(previous).sized(id).varint(group));
    scratch.varint(alsoNoticed.size());
    for (Cell cell : alsoNoticed) {
      requireNonNull(cell.noticed()).writeTo(scratch.varint(cell.group()));
    }
    Chunk chunk;
    if (!large.isEmpty() && heldBytes > heapBudget.getAsLong()) {
      chunk = chunkWithRoom(scratch.size() + large.size() * SPILLED_VALUE_BYTES);
      large.forEach(cell -> spill(chunk, cell));
    } else {
      for (Cell cell : large) {
        scratch.varint(cell.group()).sized(requireNonNull(cell.fields()).bytes());
      }
      chunk = chunkWithRoom(scratch.size());
    }

    int index = chunk.count++;
    if (index == chunk.offsets.length) {
      chunk.offsets = Arrays.copyOf(chunk.offsets, index * 3 / 2 + 16);
      chunk.appliedAt = Arrays.copyOf(chunk.appliedAt, chunk.offsets.length);
    }
    chunk.offsets[index] = chunk.used;
    chunk.appliedAt[index] = nowNanos;
    scratch.copyTo(chunk.bytes, chunk.used);
    chunk.used += scratch.size();
    appendedBytes += scratch.size() + INDEX_BYTES_PER_ENTRY;
    heldBytes += INDEX_BYTES_PER_ENTRY;
    head++;
    dates.applied(head, nowNanos);
  }

  private void spill(Chunk chunk, Cell cell) {
    SpilledValues values =
        Objects.requireNonNullElseGet(chunk.spilled, () -> new SpilledValues(disk));
    chunk.spilled = values;
    byte[] value = requireNonNull(cell.fields()).bytes();
    scratch.varint(cell.group()).varint(SPILLED).varint(values.append(value)).varint(value.length);
    spilledBytes += value.length;
    appendedBytes += value.length;
  }

  /** What it holds on the heap. */
  long heldBytes() {
    return heldBytes;
  }

  /** Call it once no worker reads an entry. */
  void close() {
    bySequence.values().forEach(Chunk::dropSpilled);
  }

  /**
   * @param sequence above the tail
   */
  public Entry entry(long sequence) {
    Chunk chunk = lastRead;
    if (chunk == null || sequence < chunk.first || sequence >= chunk.first + chunk.count) {
      chunk = requireNonNull(bySequence.floorEntry(sequence)).getValue();
      lastRead = chunk;
    }
    return new Entry(chunk, sequence);
  }

  /** When this replica applied a sequence or, if that one is dropped, the oldest that is not. */
  public long appliedAtNanos(long sequence) {
    Entry entry = entry(Math.max(sequence, tail + 1));
    return entry.chunk.appliedAt[entry.index];
  }

  /**
   * When this replica applied a sequence, or a little earlier if that one is dropped.
   *
   * @param unknownNanos the answer for one that came with the store, and so was never in this log
   */
  public long dateNanos(long sequence, long unknownNanos) {
    return sequence > tail ? appliedAtNanos(sequence) : dates.of(sequence, unknownNanos);
  }

  Range after(long sequence) {
    return new Range(
        bySequence
            .tailMap(Objects.requireNonNullElse(bySequence.floorKey(sequence + 1), 0L))
            .values());
  }

  /** Drops the oldest entries until the rest fit, but none past a sequence, and never the last. */
  void shrinkTo(long budgetBytes, long through) {
    while (heldBytes + spilledBytes > budgetBytes && bySequence.size() > 1) {
      Chunk oldest = bySequence.firstEntry().getValue();
      long last = oldest.first + oldest.count - 1;
      if (last > through) {
        return;
      }
      bySequence.pollFirstEntry();
      tail = last;
      heldBytes -= oldest.heldBytes();
      spilledBytes -= oldest.spilledBytes();
      oldest.dropSpilled();
      lastRead = null;
      spare = oldest.bytes.length == chunkBytes ? oldest : spare;
    }
  }

  private Chunk chunkWithRoom(int size) {
    Chunk last = current;
    if (last != null
        && last.used + size <= last.bytes.length
        && last.spilledBytes() < MOST_SPILLED_BYTES_A_CHUNK) {
      return last;
    }
    Chunk chunk =
        spare != null && size <= chunkBytes ? spare : new Chunk(Math.max(size, chunkBytes));
    spare = null;
    chunk.first = head + 1;
    chunk.count = 0;
    chunk.used = 0;
    chunk.spilled = null;
    bySequence.put(chunk.first, chunk);
    heldBytes += chunk.heldBytes();
    current = chunk;
    return chunk;
  }
}
