package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.DiskSegment.INT;
import static io.freshet.search.index.terms.DiskSegment.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.IndexOutput;

/**
 * A common term's postings in a file. For each 64 docs it has their bits, how many docs come before
 * them and their highest code, as three arrays. Then come the docs' codes.
 */
final class BitPostings extends Postings {
  private static final int MOST_DOCS_PER_POSTING = 32;

  private final MemorySegment file;
  private final int maxDoc;
  private final int blocks;
  private final long bits;
  private final long ranks;
  private final long highest;
  private final long codes;

  BitPostings(
      MemorySegment file, long offset, int maxDoc, int count, int ceiling, NumberLists gaps) {
    super(count, ceiling, gaps);
    this.file = file;
    this.maxDoc = maxDoc;
    blocks = Math.ceilDiv(maxDoc, Long.SIZE);
    bits = offset;
    ranks = bits + (long) Long.BYTES * blocks;
    highest = ranks + (long) Integer.BYTES * blocks;
    codes = highest + blocks;
  }

  static boolean suits(int count, int maxDoc) {
    return count >= Long.SIZE && count > maxDoc / MOST_DOCS_PER_POSTING;
  }

  static void write(int[] entries, int count, int maxDoc, IndexOutput out) throws IOException {
    long[] words = new long[Math.ceilDiv(maxDoc, Long.SIZE)];
    byte[] highest = new byte[words.length];
    byte[] codes = new byte[count];
    for (int i = 0; i < count; i++) {
      int doc = entries[i] >>> CODE_BITS;
      words[doc >>> 6] |= 1L << doc;
      highest[doc >>> 6] = (byte) Math.max(highest[doc >>> 6] & CODE_MASK, entries[i] & CODE_MASK);
      codes[i] = (byte) entries[i];
    }
    for (long word : words) {
      out.writeLong(word);
    }
    int before = 0;
    for (long word : words) {
      out.writeInt(before);
      before += Long.bitCount(word);
    }
    out.writeBytes(highest, highest.length);
    out.writeBytes(codes, count);
  }

  long word(int doc) {
    return file.get(LONG, bits + (long) Long.BYTES * (doc >>> 6));
  }

  private int rank(int doc, long word) {
    return file.get(INT, ranks + (long) Integer.BYTES * (doc >>> 6))
        + Long.bitCount(word & ((1L << doc) - 1));
  }

  private int code(int index) {
    return file.get(JAVA_BYTE, codes + index) & CODE_MASK;
  }

  @Override
  public int indexOf(int doc) {
    long word = word(doc);
    return (word >>> doc & 1) == 0 ? -1 : rank(doc, word);
  }

  @Override
  public int seek(int doc) {
    return doc >= maxDoc ? count : rank(doc, word(doc));
  }

  @Override
  public boolean contains(int doc) {
    return (word(doc) >>> doc & 1) != 0;
  }

  @Override
  public int retain(int[] docs, int from, int to) {
    int kept = from;
    for (int first = from; first < to; first += Long.SIZE) {
      long own = 0;
      for (int i = Math.min(to, first + Long.SIZE) - 1; i >= first; i--) {
        own = (own << 1) | ((word(docs[i]) >>> docs[i]) & 1);
      }
      kept = closeUp(docs, first, own, kept);
    }
    return kept;
  }

  @Override
  void copy(int first, int end, int previousDoc, int[] entries) {
    int base = (previousDoc + 1) & -Long.SIZE;
    long word = word(base) & (-1L << (previousDoc + 1));
    for (int i = 0; i < end - first; i++) {
      while (word == 0) {
        base += Long.SIZE;
        word = word(base);
      }
      entries[i] = (base + Long.numberOfTrailingZeros(word)) << CODE_BITS | code(first + i);
      word &= word - 1;
    }
  }

  private int blocksFrom(int base) {
    return Math.min(WINDOW_LONGS, blocks - (base >>> 6));
  }

  @Override
  public boolean addTo(long[] window, int base) {
    long first = bits + base / Byte.SIZE;
    for (int i = 0, length = blocksFrom(base); i < length; i++) {
      window[i] |= file.get(LONG, first + (long) Long.BYTES * i);
    }
    return true;
  }

  @Override
  public boolean keepIn(long[] window, int base, long[] scratch) {
    int length = blocksFrom(base);
    MemorySegment.copy(file, LONG, bits + base / Byte.SIZE, scratch, 0, length);
    Arrays.fill(scratch, length, WINDOW_LONGS, 0);
    and(window, scratch);
    return true;
  }

  @Override
  public void codes(int[] docs, int length, int[] into) {
    // Two loops, so that the cache misses of each overlap.
    for (int i = 0; i < length; i++) {
      int doc = docs[i];
      long word = word(doc);
      into[i] = rank(doc, word) | (((int) (word >>> doc) & 1) - 1);
    }
    for (int i = 0; i < length; i++) {
      into[i] = code(into[i]) & ~(into[i] >> (Integer.SIZE - 1));
    }
  }

  @Override
  public List<Tier> tiers() {
    return tiersAt(file, codes + count, maxDoc);
  }

  @Override
  public void addBlockBounds(int base, float scale, float[] bounds) {
    long first = highest + (base >>> 6);
    for (int i = 0, length = blocksFrom(base); i < length; i++) {
      bounds[i] += scale * (file.get(JAVA_BYTE, first + i) & CODE_MASK);
    }
  }
}
