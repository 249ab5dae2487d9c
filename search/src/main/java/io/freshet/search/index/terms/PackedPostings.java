package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.DiskSegment.LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.DataOutput;

/**
 * A list of postings in a file. The high bits of a doc are its <em>bucket</em>, and are not stored.
 * First comes the index at which each bucket starts, and then each doc's low bits and code, all in
 * as few bits as they need. So a doc is found in two reads of memory, however long the list is.
 *
 * <p>A number is read as a whole long, so eight bytes must follow the list.
 */
final class PackedPostings extends ListPostings {
  /** A bucket has from so many to twice as many on average, which makes the list shortest. */
  private static final int ENTRIES_PER_BUCKET = 8;

  /** Reading ahead for fewer docs gains nothing. */
  private static final int LEAST_TOUCHED = 4;

  /** Searching for a doc costs as much as passing over so many entries. */
  private static final int ENTRIES_PER_SEARCH = 3;

  private static final int LEAST_MERGED = 16;

  /** How a list is packed. It follows from what the dictionary says of it. */
  private record Shape(int lowBits, int codeBits, int indexBits, int buckets) {
    static Shape of(int count, int maxDoc, int ceiling) {
      int lowBits = bitsOf((maxDoc - 1) / Math.max(1, count / ENTRIES_PER_BUCKET));
      return new Shape(lowBits, bitsOf(ceiling), bitsOf(count), ((maxDoc - 1) >>> lowBits) + 1);
    }

    private static int bitsOf(int highest) {
      return Integer.SIZE - Integer.numberOfLeadingZeros(highest);
    }
  }

  private final MemorySegment file;
  private final int maxDoc;
  private final int lowBits;
  private final int codeBits;
  private final int entryBits;
  private final int indexBits;
  private final int buckets;

  // These count bits from the file's start.
  private final long starts;
  private final long entries;

  /** The bucket at which a copy is likely to start. It is only a hint, so threads may race. */
  private int hint;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  PackedPostings(
      MemorySegment file, long offset, int maxDoc, int count, int ceiling, NumberLists gaps) {
    super(count, ceiling, gaps);
    Shape shape = Shape.of(count, maxDoc, ceiling);
    this.file = file;
    this.maxDoc = maxDoc;
    lowBits = shape.lowBits;
    codeBits = shape.codeBits;
    entryBits = lowBits + codeBits;
    indexBits = shape.indexBits;
    buckets = shape.buckets;
    starts = offset * Byte.SIZE;
    entries = starts + (buckets + 1L) * indexBits;
  }

  /** Writes the entries in [from, to), whose codes are at most the ceiling. */
  static void write(int[] entries, int from, int to, int maxDoc, int ceiling, DataOutput out)
      throws IOException {
    Shape shape = Shape.of(to - from, maxDoc, ceiling);
    int[] sizes = new int[shape.buckets + 1];
    for (int i = from; i < to; i++) {
      sizes[entries[i] >>> CODE_BITS >>> shape.lowBits]++;
    }
    BitWriter bits = new BitWriter(out);
    int start = 0;
    for (int size : sizes) {
      bits.add(start, shape.indexBits);
      start += size;
    }
    for (int i = from; i < to; i++) {
      int low = lowest(entries[i] >>> CODE_BITS, shape.lowBits);
      bits.add(low << shape.codeBits | (entries[i] & CODE_MASK), shape.lowBits + shape.codeBits);
    }
    bits.finish();
  }

  /** The offset that follows it. */
  long end() {
    return Math.ceilDiv(entries + (long) count * entryBits, Byte.SIZE);
  }

  private static int lowest(long number, int bits) {
    return (int) (number & ((1L << bits) - 1));
  }

  private long bitsAt(long bit) {
    return file.get(LONG, bit >>> 3) >>> (bit & 7);
  }

  private int startOf(int bucket) {
    return lowest(bitsAt(starts + (long) bucket * indexBits), indexBits);
  }

  private int packedAt(int index) {
    return lowest(bitsAt(entries + (long) index * entryBits), entryBits);
  }

  /** The doc's index, or the complement of the index that it would have. */
  private int search(int doc) {
    if (doc >= maxDoc) {
      return ~count;
    }
    long bounds = bitsAt(starts + (long) (doc >>> lowBits) * indexBits);
    int index = lowest(bounds, indexBits);
    int end = lowest(bounds >>> indexBits, indexBits);
    int low = lowest(doc, lowBits);
    // No step takes a branch, since none could be predicted.
    for (int length = end - index; length > 0; length >>>= 1) {
      int isBelow = ((packedAt(index + (length >>> 1)) >>> codeBits) - low) >> (Integer.SIZE - 1);
      index += isBelow & (length - (length >>> 1));
    }
    int differs = (packedAt(index) >>> codeBits) ^ low;
    return index ^ ((-differs | (end - 1 - index)) >> (Integer.SIZE - 1));
  }

  @Override
  public int seek(int doc) {
    hint = Math.min(buckets - 1, doc >>> lowBits);
    return seekOnward(doc);
  }

  @Override
  public int seekOnward(int doc) {
    int index = search(doc);
    return index < 0 ? ~index : index;
  }

  @Override
  public int indexOf(int doc) {
    return Math.max(-1, search(doc));
  }

  /** A bucket that starts at or before an index, and is at most a few before the index's own. */
  private int bucketBefore(int index) {
    int low = hint;
    if (startOf(low) <= index && index <= startOf(low + 1)) {
      return low;
    }
    low = 0;
    for (int high = buckets; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (startOf(middle) <= index) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  void copy(int first, int end, int[] into, int at) {
    if (first == end) {
      return;
    }
    // Each entry first holds its bucket if it is the first there, so that no loop ends with one.
    int length = end - first;
    int bucket = bucketBefore(first);
    Arrays.fill(into, at, at + length, bucket);
    for (int start = startOf(bucket + 1); start < end; start = startOf(bucket + 1)) {
      into[at + start - first] = ++bucket;
    }
    hint = bucket;
    long bit = entries + (long) first * entryBits;
    for (int i = at, own = 0; i < at + length; i++, bit += entryBits) {
      own = Math.max(own, into[i]);
      long packed = bitsAt(bit);
      int doc = own << lowBits | lowest(packed >>> codeBits, lowBits);
      into[i] = doc << CODE_BITS | lowest(packed, codeBits);
    }
  }

  /** Brings the docs' buckets into the cache, in a loop so short that its misses overlap. */
  private void touch(int[] docs, int from, int to) {
    if (to - from >= LEAST_TOUCHED && buckets > LEAST_TOUCHED) {
      int sum = 0;
      for (int i = from; i < to; i++) {
        sum += packedAt(startOf(Math.min(buckets, docs[i] >>> lowBits)));
      }
      touched = sum;
    }
  }

  @Override
  public int retain(int[] docs, int from, int to) {
    touch(docs, from, to);
    int kept = from;
    for (int i = from; i < to; i++) {
      int doc = docs[i];
      docs[kept] = doc;
      kept += ~search(doc) >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  @Override
  public void codes(int[] docs, int length, int[] codes) {
    if (length >= LEAST_MERGED
        && (long) count * (docs[length - 1] - docs[0])
            < (long) ENTRIES_PER_SEARCH * length * maxDoc) {
      mergeCodes(docs, length, codes);
      return;
    }
    touch(docs, 0, length);
    for (int i = 0; i < length; i++) {
      int index = search(docs[i]);
      codes[i] = index < 0 ? 0 : lowest(packedAt(index), codeBits);
    }
  }

  @Override
  public List<Tier> tiers() {
    return tiersAt(file, end(), maxDoc);
  }

  /** Joins numbers of up to 32 bits, the first lowest, and fills the last byte with zeros. */
  private static final class BitWriter {
    private final DataOutput out;
    private long waiting;
    private int used;

    BitWriter(DataOutput out) {
      this.out = out;
    }

    void add(long number, int bits) throws IOException {
      waiting |= number << used;
      used += bits;
      if (used >= Long.SIZE) {
        out.writeLong(waiting);
        used -= Long.SIZE;
        waiting = number >>> (bits - used);
      }
    }

    void finish() throws IOException {
      for (int bit = 0; bit < used; bit += Byte.SIZE) {
        out.writeByte((byte) (waiting >>> bit));
      }
    }
  }
}
