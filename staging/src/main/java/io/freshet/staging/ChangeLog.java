package io.freshet.staging;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's recent changes, one entry for each sequence: its notice, the row that it left, and the
 * large values that it set. Older ones are not lost: a scan for rows past a sequence finds them.
 *
 * <p>Entries are bytes in large recycled arrays, so the garbage collector never sees a change, and
 * reading a range of them is sequential. An entry never changes, except to name its item's next
 * one.
 */
final class ChangeLog {
  private static final int OFFSET_BITS = 18;
  private static final int MAX_CHUNKS = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int BYTES_PER_ENTRY = 256;
  private static final int CACHE_LINE = 64;

  /** One change, decoded as far as it is read. Only a change of the configuration has no id. */
  static final class Entry {
    private final Chunk chunk;
    private final int index;
    private final ByteReader in;

    private Entry(Chunk chunk, int index) {
      this.chunk = chunk;
      this.index = index;
      this.in = new ByteReader(chunk.bytes);
    }

    long sequence() {
      return chunk.first + index;
    }

    long appliedAtNanos() {
      return chunk.appliedAt[index];
    }

    /**
     * Whether its item did not change again up to a sequence. A worker may ask, of a sequence that
     * has passed.
     */
    boolean isLastThrough(long sequence) {
      int gap = chunk.gapToNext[index];
      return gap == 0 || sequence() + gap > sequence;
    }

    @Nullable ItemId id() {
      byte[] utf8 = at(0).sized();
      return utf8.length == 0 ? null : ItemId.fromUtf8(utf8);
    }

    boolean hasId(ItemId id) {
      int length = at(0).varint32();
      return Arrays.equals(
          chunk.bytes, in.position(), in.position() + length, id.utf8(), 0, id.utf8().length);
    }

    /** Without its large values. */
    Row row() {
      return Row.wrap(at(1).sized());
    }

    int group() {
      return at(2).varint32();
    }

    Version version() {
      at(2).varint();
      return Version.readFrom(in);
    }

    /** The large value of a cell that this change touched. */
    Fields largeValue(int group) {
      version();
      while (in.varint32() != group) {
        in.skip(in.varint32());
      }
      return Fields.wrap(in.sized());
    }

    /** Where it is, in a form that stays valid while the log holds it. */
    int position() {
      return chunk.number << OFFSET_BITS | chunk.offsets[index];
    }

    private ByteReader at(int part) {
      in.seek(chunk.offsets[index] + Short.BYTES);
      for (int i = 0; i < part; i++) {
        in.skip(in.varint32());
      }
      return in;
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
      Chunk chunk = chunks[found >= 0 ? found : -found - 2];
      return new Entry(chunk, (int) (sequence - chunk.first));
    }
  }

  private static final class Chunk {
    final byte[] bytes;
    final int[] offsets;
    final int[] gapToNext;
    final long[] appliedAt;
    int number;
    long first;
    int count;
    int used;

    Chunk(int size, int entries) {
      bytes = new byte[size];
      offsets = new int[entries];
      gapToNext = new int[entries];
      appliedAt = new long[entries];
    }
  }

  private final int chunkBytes;
  private final NavigableMap<Long, Chunk> bySequence = new TreeMap<>();
  private final @Nullable Chunk[] byNumber = new Chunk[MAX_CHUNKS];
  private final ByteWriter scratch = new ByteWriter(1024);
  private @Nullable Chunk current;
  private @Nullable Chunk lastRead;
  private @Nullable Chunk spare;
  private long head;
  private long heldBytes;
  private long appendedBytes;

  ChangeLog(long head, long heapBytes) {
    this.head = head;
    this.chunkBytes = Math.clamp(heapBytes / 2048, 2 * BYTES_PER_ENTRY, 1 << OFFSET_BITS);
  }

  /** The sequence of the shard's last change. */
  long head() {
    return head;
  }

  /** The log holds every change after this sequence. */
  long tail() {
    return bySequence.isEmpty() ? head : bySequence.firstKey() - 1;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** All that was ever appended. */
  long appendedBytes() {
    return appendedBytes;
  }

  /**
   * Takes the next sequence.
   *
   * @param row without its large values
   * @param large the cells with large values that this change touched
   * @param previous the item's last entry, if the log holds it
   */
  Entry append(
      byte[] id,
      Row row,
      int group,
      Version version,
      List<Cell> large,
      @Nullable Entry previous,
      long nowNanos) {
    version.writeTo(scratch.clear().sized(id).sized(row.bytes()).varint(group));
    large.forEach(
        cell -> scratch.varint(cell.group()).sized(requireNonNull(cell.fields()).bytes()));
    int size = Short.BYTES + scratch.size();
    Chunk chunk = chunkWithRoom(size);
    int index = chunk.count++;
    chunk.offsets[index] = chunk.used;
    chunk.gapToNext[index] = 0;
    chunk.appliedAt[index] = nowNanos;
    // An entry starts with its index, so that a position leads to it without a search.
    chunk.bytes[chunk.used] = (byte) (index >>> 8);
    chunk.bytes[chunk.used + 1] = (byte) index;
    scratch.copyTo(chunk.bytes, chunk.used + Short.BYTES);
    chunk.used += size;
    appendedBytes += size;
    head++;
    if (previous != null) {
      previous.chunk.gapToNext[previous.index] = (int) (head - previous.sequence());
    }
    return new Entry(chunk, index);
  }

  /**
   * @param sequence above the tail
   */
  Entry entry(long sequence) {
    Chunk chunk = lastRead;
    if (chunk == null || sequence < chunk.first || sequence >= chunk.first + chunk.count) {
      chunk = requireNonNull(bySequence.floorEntry(sequence)).getValue();
      lastRead = chunk;
    }
    return new Entry(chunk, (int) (sequence - chunk.first));
  }

  Entry entryAt(int position) {
    Chunk chunk = requireNonNull(byNumber[position >>> OFFSET_BITS]);
    int offset = position & ((1 << OFFSET_BITS) - 1);
    return new Entry(chunk, (chunk.bytes[offset] & 0xFF) << 8 | (chunk.bytes[offset + 1] & 0xFF));
  }

  /** Pulls the start of an entry into the processor's cache. The result means nothing. */
  int touch(int position) {
    byte[] bytes = requireNonNull(byNumber[position >>> OFFSET_BITS]).bytes;
    int offset = position & ((1 << OFFSET_BITS) - 1);
    int sum = 0;
    for (int at = offset;
        at < Math.min(bytes.length, offset + BYTES_PER_ENTRY + CACHE_LINE);
        at += CACHE_LINE) {
      sum += bytes[at];
    }
    return sum;
  }

  /** The end of the changes after a sequence that fill about so many bytes, or the head. */
  long spanning(long after, long bytes) {
    long room = bytes;
    for (Chunk chunk : bySequence.tailMap(after + 1, false).values()) {
      room -= chunk.used;
      if (room < 0) {
        return chunk.first - 1;
      }
    }
    return head;
  }

  /** When this replica applied a sequence or, if that one is dropped, the oldest that is not. */
  long appliedAtNanos(long sequence) {
    return entry(Math.max(sequence, tail() + 1)).appliedAtNanos();
  }

  Range after(long sequence) {
    return new Range(
        bySequence
            .tailMap(Objects.requireNonNullElse(bySequence.floorKey(sequence + 1), 0L))
            .values());
  }

  /**
   * Drops the oldest chunk, if it ends at or before a sequence and is not the only one.
   *
   * @param dropped sees each of its entries that was its item's last
   */
  boolean dropOldest(long through, Consumer<Entry> dropped) {
    Chunk oldest = bySequence.size() < 2 ? null : bySequence.firstEntry().getValue();
    if (oldest == null || oldest.first + oldest.count - 1 > through) {
      return false;
    }
    for (int index = 0; index < oldest.count; index++) {
      if (oldest.gapToNext[index] == 0) {
        dropped.accept(new Entry(oldest, index));
      }
    }
    bySequence.remove(oldest.first);
    byNumber[oldest.number] = null;
    heldBytes -= oldest.bytes.length;
    lastRead = null;
    spare = oldest.bytes.length == chunkBytes ? oldest : spare;
    return true;
  }

  private Chunk chunkWithRoom(int size) {
    Chunk last = current;
    if (last != null
        && last.count < last.offsets.length
        && last.used + size <= Math.min(chunkBytes, last.bytes.length)) {
      return last;
    }
    Chunk chunk =
        spare != null && size <= chunkBytes
            ? spare
            : new Chunk(Math.max(size, chunkBytes), chunkBytes / BYTES_PER_ENTRY);
    spare = null;
    chunk.number = last == null ? 0 : (last.number + 1) % MAX_CHUNKS;
    verify(byNumber[chunk.number] == null, "the store has fallen too far behind the log");
    chunk.first = head + 1;
    chunk.count = 0;
    chunk.used = 0;
    byNumber[chunk.number] = chunk;
    bySequence.put(chunk.first, chunk);
    heldBytes += chunk.bytes.length;
    current = chunk;
    return chunk;
  }
}
