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

  // For each 64 docs: how many of its own come before them, and their highest code.
  private final int[] ranks;
  private final byte[] highest;

  private final int ceiling;
  private final List<Tier> tiers;

  /**
   * @param byDoc 0 for a doc that it lacks; it is spoilt
   */
  private BestOfTerms(byte[] byDoc, int ceiling) {
    this.ceiling = ceiling;
    highest = new byte[byDoc.length / Long.SIZE];
    ranks = new int[highest.length];
    DocBits.Builder bits = new DocBits.Builder();
    int count = 0;
    for (int base = 0; base < byDoc.length; base += Long.SIZE) {
      ranks[base / Long.SIZE] = count;
      long word = 0;
      int most = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        int code = byDoc[base + i] & CODE_MASK;
        int isThere = -code >>> (Integer.SIZE - 1);
        byDoc[count] = (byte) code;
        count += isThere;
        word |= (long) isThere << i;
        most = Math.max(most, code);
      }
      bits.setWord(base, word);
      highest[base / Long.SIZE] = (byte) most;
    }
    codes = Arrays.copyOf(byDoc, count + 1);
    docs = bits.freeze();
    tiers = count < Tier.LEAST_POSTINGS ? List.of() : Tier.of(entries(), byDoc.length, ceiling);
  }

  private int[] entries() {
    int[] entries = new int[(int) docs.size()];
    for (int base = 0, next = 0; next < entries.length; base += Long.SIZE) {
      for (long word = docs.word(base); word != 0; word &= word - 1, next++) {
        entries[next] =
            (base + Long.numberOfTrailingZeros(word)) << CODE_BITS | (codes[next] & CODE_MASK);
      }
    }
    return entries;
  }

  @Override
  public List<Tier> tiers() {
    return tiers;
  }

  /** Takes terms one at a time, so that they need not fit the heap together. */
  public static final class Builder {
    private final int maxDoc;
    private final List<Postings> few = new ArrayList<>();
    private long postings;
    private int ceiling;

    /** By doc, once the terms have too many postings for a list. */
    private byte[] codes = {};

    public Builder(int maxDoc) {
      this.maxDoc = maxDoc;
    }

    public void add(Postings term) {
      ceiling = Math.max(ceiling, term.ceiling());
      postings += term.size();
      few.add(term);
      if (postings > term.size() && postings > maxDoc / DOCS_PER_LISTED_POSTING) {
        codes = codes.length == 0 ? codesFor(maxDoc) : codes;
        few.forEach(waiting -> waiting.forEachEntry(this::raise));
        few.clear();
      }
    }

    private void raise(int entry) {
      int doc = entry >>> CODE_BITS;
      codes[doc] = (byte) Math.max(codes[doc] & CODE_MASK, entry & CODE_MASK);
    }

    /** Null if no term was added. */
    public @Nullable WeightedDocs build() {
      return switch (few.size()) {
        case 0 -> postings == 0 ? null : new BestOfTerms(codes, ceiling);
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
    byte[] codes = codesFor(maxDoc);
    for (int entry : entries) {
      codes[entry >>> CODE_BITS] = (byte) entry;
    }
    return new BestOfTerms(codes, ceiling);
  }

  private static byte[] codesFor(int maxDoc) {
    return new byte[Math.ceilDiv(maxDoc, Long.SIZE) * Long.SIZE];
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

  @Override
  public long size() {
    return docs.size();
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
      int rank = ranks[doc / Long.SIZE] + Long.bitCount(word & ((1L << doc) - 1));
      into[i] = codes[rank] & CODE_MASK & -((int) (word >>> doc) & 1);
    }
  }

  @Override
  public void addBlockBounds(int base, float scale, float[] bounds) {
    int first = base / Long.SIZE;
    for (int i = 0; i < Math.min(WINDOW_LONGS, highest.length - first); i++) {
      bounds[i] += scale * (highest[first + i] & CODE_MASK);
    }
  }
}
