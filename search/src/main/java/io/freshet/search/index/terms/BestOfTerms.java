package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;

import io.freshet.search.index.docs.DocBits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** The docs that hold any of several terms, each with the highest of its codes. */
public final class BestOfTerms extends WeightedDocs {
  /** With fewer postings than one for so many docs, a list is smaller than bits. */
  private static final int DOCS_PER_LISTED_POSTING = 32;

  private static final int BYTES_PER_BLOCK = Long.BYTES + Integer.BYTES + 1;

  private final DocBits docs;

  /** Of its own docs only, in order, and one spare. All letters' completions must fit the cache. */
  private final byte[] codes;

  // For each 64 docs from its first on: how many of its own come before them, and their highest
  // code.
  private final int firstBlock;
  private final int[] ranks;
  private final byte[] highest;

  private final long size;
  private final int ceiling;
  private final List<Tier> tiers;

  /**
   * @param entries one for each doc, in order
   * @param covered they are all that so many of the segment's docs have
   */
  private BestOfTerms(int[] entries, int maxDoc, int covered, int ceiling) {
    this.ceiling = ceiling;
    size = (long) entries.length * maxDoc / covered;
    firstBlock = blockOf(entries[0]);
    highest = new byte[blockOf(entries[entries.length - 1]) + 1 - firstBlock];
    ranks = new int[highest.length];
    codes = new byte[entries.length + 1];
    DocBits.Builder bits = new DocBits.Builder();
    for (int next = 0; next < entries.length; ) {
      int block = blockOf(entries[next]);
      ranks[block - firstBlock] = next;
      long word = 0;
      int most = 0;
      for (; next < entries.length && blockOf(entries[next]) == block; next++) {
        codes[next] = (byte) entries[next];
        word |= 1L << (entries[next] >>> CODE_BITS);
        most = Math.max(most, entries[next] & CODE_MASK);
      }
      bits.setWord(block * Long.SIZE, word);
      highest[block - firstBlock] = (byte) most;
    }
    docs = bits.freeze();
    tiers = entries.length < Tier.LEAST_POSTINGS ? List.of() : Tier.of(entries, covered, ceiling);
  }

  private static int blockOf(int entry) {
    return (entry >>> CODE_BITS) / Long.SIZE;
  }

  @Override
  public List<Tier> tiers() {
    return tiers;
  }

  /** Takes terms one at a time, so that they need not fit the heap together. */
  public static final class Builder {
    private final int maxDoc;
    private final int covered;
    private final List<Postings> few = new ArrayList<>();
    private long postings;
    private int ceiling;

    // By doc, once the terms have too many postings for a list.
    private byte[] codes = {};
    private long[] bits = {};

    /**
     * @param covered the terms are cut down to so many of the segment's docs
     */
    public Builder(int maxDoc, int covered) {
      this.maxDoc = maxDoc;
      this.covered = covered;
    }

    public void add(Postings term) {
      ceiling = Math.max(ceiling, term.ceiling());
      postings += term.size();
      few.add(term);
      if (postings > term.size() && postings > covered / DOCS_PER_LISTED_POSTING) {
        if (codes.length == 0) {
          codes = new byte[maxDoc];
          bits = new long[Math.ceilDiv(maxDoc, Long.SIZE)];
        }
        few.forEach(waiting -> waiting.inBatches(this::raise));
        few.clear();
      }
    }

    private void raise(int[] entries, int count) {
      for (int i = 0; i < count; i++) {
        int doc = entries[i] >>> CODE_BITS;
        codes[doc] = (byte) Math.max(codes[doc] & CODE_MASK, entries[i] & CODE_MASK);
        bits[doc >>> 6] |= 1L << doc;
      }
    }

    private int[] entries() {
      int[] entries = new int[Arrays.stream(bits).mapToInt(Long::bitCount).sum()];
      for (int block = 0, next = 0; block < bits.length; block++) {
        for (long word = bits[block]; word != 0; word &= word - 1) {
          int doc = block * Long.SIZE + Long.numberOfTrailingZeros(word);
          entries[next++] = doc << CODE_BITS | (codes[doc] & CODE_MASK);
        }
      }
      return entries;
    }

    /** Null if no term was added. */
    public @Nullable WeightedDocs build() {
      return switch (few.size()) {
        case 0 -> postings == 0 ? null : new BestOfTerms(entries(), maxDoc, covered, ceiling);
        case 1 -> few.getFirst();
        default -> listOf(few, ceiling);
      };
    }
  }

  /**
   * @param entries one for each doc, in order
   */
  static WeightedDocs ofEntries(int[] entries, int maxDoc) {
    int ceiling = Arrays.stream(entries).map(entry -> entry & CODE_MASK).max().orElse(0);
    if (entries.length <= maxDoc / DOCS_PER_LISTED_POSTING) {
      return new HeapPostings(entries, entries.length, ceiling);
    }
    return new BestOfTerms(entries, maxDoc, maxDoc, ceiling);
  }

  private static WeightedDocs listOf(List<Postings> terms, int ceiling) {
    IntsRefBuilder all = new IntsRefBuilder();
    terms.forEach(term -> term.forEachEntry(all::append));
    int[] entries = all.ints();
    Arrays.sort(entries, 0, all.length());
    int count = 0;
    for (int i = 0; i < all.length(); i++) {
      if (i + 1 == all.length() || entries[i + 1] >>> CODE_BITS != entries[i] >>> CODE_BITS) {
        entries[count++] = entries[i];
      }
    }
    return new HeapPostings(entries, count, ceiling);
  }

  /** About how much heap the result of a {@link Builder} takes. */
  public static long bytes(WeightedDocs merged) {
    return merged instanceof BestOfTerms table
        ? table.codes.length
            + (long) BYTES_PER_BLOCK * table.ranks.length
            + Integer.BYTES * table.tiers.stream().mapToLong(tier -> tier.docs().size()).sum()
        : Integer.BYTES * merged.walkCost();
  }

  /** As if it covered the whole segment, so that its density is right where it is asked. */
  @Override
  public long size() {
    return size;
  }

  @Override
  public int ceiling() {
    return ceiling;
  }

  @Override
  public boolean contains(int doc) {
    return docs.contains(doc);
  }

  @Override
  public boolean addTo(long[] window, int base) {
    return docs.addTo(window, base);
  }

  @Override
  public int retain(int[] batch, int from, int to) {
    return docs.retain(batch, from, to);
  }

  @Override
  public void codes(int[] batch, int count, int[] into) {
    for (int i = 0; i < count; i++) {
      int doc = batch[i];
      long word = docs.word(doc);
      int block = Math.clamp(doc / Long.SIZE - firstBlock, 0, ranks.length - 1);
      int rank = ranks[block] + Long.bitCount(word & ((1L << doc) - 1));
      into[i] = codes[rank] & CODE_MASK & -((int) (word >>> doc) & 1);
    }
  }

  @Override
  public void addBlockBounds(int base, float scale, float[] bounds) {
    int first = base / Long.SIZE - firstBlock;
    for (int i = Math.max(0, -first); i < Math.min(WINDOW_LONGS, highest.length - first); i++) {
      bounds[i] += scale * (highest[first + i] & CODE_MASK);
    }
  }
}
