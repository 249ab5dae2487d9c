package io.freshet.search.index.terms;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.IntsRefBuilder;

/** One term's docs in a segment or an overlay, with its positions in each. */
public abstract class Postings extends WeightedDocs implements Places {
  /** An <em>entry</em> is a doc followed by its code. It is never negative. */
  static final int CODE_BITS = 8;

  static final int CODE_MASK = (1 << CODE_BITS) - 1;
  static final int MAX_DOCS = 1 << (Integer.SIZE - 1 - CODE_BITS);

  final int count;
  final NumberLists gaps;
  private final int ceiling;

  Postings(int count, int ceiling, NumberLists gaps) {
    this.count = count;
    this.ceiling = ceiling;
    this.gaps = gaps;
  }

  /** It is exact. */
  @Override
  public final long size() {
    return count;
  }

  @Override
  public final int ceiling() {
    return ceiling;
  }

  /** Only stored text has tiers, and they follow its docs. */
  final List<Tier> tiersAt(MemorySegment file, long afterDocs, int maxDoc) {
    return count >= Tier.LEAST_POSTINGS && gaps instanceof StoredLists
        ? Tier.read(file, afterDocs, maxDoc, ceiling)
        : List.of();
  }

  /** How many of its docs are lower than this one, or -1 if it lacks the doc. */
  public abstract int indexOf(int doc);

  /** The index of its first doc that is not below this one, or its size. */
  public abstract int seek(int doc);

  /** As {@link #seek}, for the end of a stretch, just after a seek to its start. */
  public int seekOnward(int doc) {
    return seek(doc);
  }

  /**
   * Copies the entries in [first, end).
   *
   * @param previousDoc from that of the entry before, or -1, to just below the first one's
   */
  abstract void copy(int first, int end, int previousDoc, int[] entries);

  /** The same for as many as fit, and returns how many. */
  final int read(int first, int previousDoc, int[] entries) {
    int read = Math.min(entries.length, count - first);
    copy(first, first + read, previousDoc, entries);
    return read;
  }

  @Override
  public boolean contains(int doc) {
    return indexOf(doc) >= 0;
  }

  /** Its positions alone, in a form that takes little heap to keep. */
  public final Places places() {
    return gaps instanceof JoinedPositions joined ? joined.places() : this;
  }

  @Override
  public final boolean positions(int doc, IntsRefBuilder into) {
    int index = indexOf(doc);
    if (index >= 0) {
      positionsAt(index, into);
    }
    return index >= 0;
  }

  /** Has the positions of the doc with this {@link #indexOf} read ahead. */
  public final void readAhead(int index, ReadAhead ahead) {
    ahead.add(gaps, index);
  }

  /** As {@link Dictionary#touch}, for the two reads that lead to a doc's positions. */
  final long touch(int doc, int reads) {
    return gaps.touch(Math.max(0, indexOf(doc)), reads);
  }

  public final void positionsAt(int index, IntsRefBuilder into) {
    gaps.read(index, into);
    int[] positions = into.ints();
    for (int i = 1; i < into.length(); i++) {
      positions[i] += positions[i - 1];
    }
  }

  /** Those of its docs that pass a test, with their codes and without positions. */
  public final Postings only(IntPredicate passes) {
    IntsRefBuilder kept = new IntsRefBuilder();
    forEachEntry(entry -> {
      if (passes.test(entry >>> CODE_BITS)) {
        kept.append(entry);
      }
    });
    return listOf(kept);
  }

  /**
   * The same for those in some stretches.
   *
   * @param stretches each one's first doc and the one after it
   */
  public final Postings within(int[] stretches) {
    IntsRefBuilder kept = new IntsRefBuilder();
    inBatches(
        stretches,
        (entries, length, _) -> {
          kept.grow(kept.length() + length);
          System.arraycopy(entries, 0, kept.ints(), kept.length(), length);
          kept.setLength(kept.length() + length);
        });
    return listOf(kept);
  }

  static Postings listOf(IntsRefBuilder entries) {
    int highest = 0;
    for (int i = 0; i < entries.length(); i++) {
      highest = Math.max(highest, entries.intAt(i) & CODE_MASK);
    }
    return new HeapPostings(entries.ints(), entries.length(), highest);
  }

  public final void forEachDoc(IntConsumer each) {
    forEachEntry(entry -> each.accept(entry >>> CODE_BITS));
  }

  /** Gives its docs as the first so many of the array, which it uses again. */
  public final void docsInBatches(int[] docs, ObjIntConsumer<int[]> each) {
    for (int first = 0, previous = -1; first < count; ) {
      int read = read(first, previous, docs);
      for (int i = 0; i < read; i++) {
        docs[i] >>>= CODE_BITS;
      }
      first += read;
      previous = docs[read - 1];
      each.accept(docs, read);
    }
  }

  final void forEachEntry(IntConsumer each) {
    inBatches((entries, read) -> {
      for (int i = 0; i < read; i++) {
        each.accept(entries[i]);
      }
    });
  }

  /** Gives the entries as the first so many of an array, which it uses again. */
  final void inBatches(ObjIntConsumer<int[]> each) {
    readBatches(0, count, -1, (entries, length, _) -> each.accept(entries, length));
  }

  interface Batches {
    /**
     * @param first the index of the first entry
     */
    void accept(int[] entries, int length, int first);
  }

  final void inBatches(int[] stretches, Batches each) {
    for (int i = 0; i < stretches.length; i += 2) {
      int end = seek(stretches[i + 1]);
      readBatches(stretches[i] == 0 ? 0 : seek(stretches[i]), end, stretches[i] - 1, each);
    }
  }

  private void readBatches(int from, int end, int docBefore, Batches each) {
    int[] entries = new int[Math.min(end - from, 512)];
    for (int first = from, previous = docBefore; first < end; ) {
      int read = Math.min(read(first, previous, entries), end - first);
      each.accept(entries, read, first);
      first += read;
      previous = entries[read - 1] >>> CODE_BITS;
    }
  }
}
