package io.freshet.search.index.terms;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;

/**
 * The shape of a segment's hash table. A slot is a term's hash followed by its place plus one, or
 * 0. Probing wraps round within a chunk, so that writing holds only one chunk in memory.
 *
 * @param seed unknown to those who write the text, so that they cannot make terms collide
 */
record TermTable(int chunks, int chunkSlots, long seed) {
  private static final int MOST_CHUNK_SLOTS = 1 << 20;

  static TermTable of(int terms, long seed) {
    long slots = terms + terms / 2L + 1;
    int chunks = (int) Math.ceilDiv(slots, MOST_CHUNK_SLOTS);
    return new TermTable(chunks, (int) Math.ceilDiv(slots, chunks), seed);
  }

  int hash(long[] key) {
    return Keys.hash(key, 0, seed);
  }

  long slotOf(int hash) {
    return (Integer.toUnsignedLong(hash) * chunks * chunkSlots) >>> Integer.SIZE;
  }

  long after(long slot) {
    return (chunks == 1 ? slot + 1 == chunkSlots : (slot + 1) % chunkSlots == 0)
        ? slot + 1 - chunkSlots
        : slot + 1;
  }

  static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  static long placeIn(long slot) {
    return Integer.toUnsignedLong((int) slot) - 1;
  }

  /**
   * @param terms nothing but the terms, as {@link DiskSegment} describes them
   */
  void write(IndexInput terms, IndexOutput out) throws IOException {
    // A small heap may have no room for a chunk in one piece.
    try (Arena arena = Arena.ofConfined()) {
      write(terms, out, arena.allocate(JAVA_LONG, chunkSlots));
    }
  }

  private void write(IndexInput terms, IndexOutput out, MemorySegment slots) throws IOException {
    long[] key = new long[1];
    for (long first = 0; first < (long) chunks * chunkSlots; first += chunkSlots) {
      slots.fill((byte) 0);
      terms.seek(0);
      while (terms.getFilePointer() < terms.length()) {
        long place = terms.getFilePointer() / Long.BYTES;
        key[0] = terms.readLong();
        int longs = Keys.size(Keys.length(key, 0));
        key = ArrayUtil.grow(key, longs + 1);
        terms.readLongs(key, 1, longs);
        int hash = hash(key);
        long slot = slotOf(hash);
        if (slot >= first && slot < first + chunkSlots) {
          while (slots.getAtIndex(JAVA_LONG, slot - first) != 0) {
            slot = after(slot);
          }
          slots.setAtIndex(JAVA_LONG, slot - first, (long) hash << Integer.SIZE | (place + 1));
        }
      }
      for (int slot = 0; slot < chunkSlots; slot++) {
        out.writeLong(slots.getAtIndex(JAVA_LONG, slot));
      }
    }
  }
}
