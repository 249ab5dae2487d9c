package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;

import io.freshet.search.index.docs.DocBits;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;

/** The docs that hold any of several terms, each with the highest of its codes. */
public final class BestOfTerms extends WeightedDocs {
  /** With fewer postings than one for so many docs, a list is smaller than a byte a doc. */
  private static final int DOCS_PER_LISTED_POSTING = 32;

  private final DocBits docs;
  private final byte[] codes;
  private final byte[] highest;
  private final int ceiling;

  private BestOfTerms(byte[] codes, int ceiling) {
    this.codes = codes;
    this.ceiling = ceiling;
    highest = new byte[codes.length / Long.SIZE];
    DocBits.Builder bits = new DocBits.Builder();
    for (int base = 0; base < codes.length; base += Long.SIZE) {
      long word = 0;
      int most = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        int code = codes[base + i] & CODE_MASK;
        word |= (long) (-code >>> (Integer.SIZE - 1)) << i;
        most = Math.max(most, code);
      }
      bits.setWord(base, word);
      highest[base / Long.SIZE] = (byte) most;
    }
    docs = bits.freeze();
  }

  /**
   * @param terms at least one
   */
  public static WeightedDocs of(List<Postings> terms, int maxDoc, Runnable checkTime) {
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    int ceiling = terms.stream().mapToInt(Postings::ceiling).max().orElseThrow();
    if (terms.stream().mapToLong(Postings::size).sum() <= maxDoc / DOCS_PER_LISTED_POSTING) {
      return listOf(terms, ceiling);
    }
    byte[] codes = codesFor(maxDoc);
    for (Postings term : terms) {
      checkTime.run();
      term.forEachEntry(entry -> {
        int doc = entry >>> CODE_BITS;
        codes[doc] = (byte) Math.max(codes[doc] & CODE_MASK, entry & CODE_MASK);
      });
    }
    return new BestOfTerms(codes, ceiling);
  }

  /**
   * @param entries one for each doc, in order
   */
  static WeightedDocs ofEntries(int[] entries, int maxDoc) {
    int ceiling = Arrays.stream(entries).map(entry -> entry & CODE_MASK).max().orElse(0);
    if (entries.length <= maxDoc / DOCS_PER_LISTED_POSTING) {
      return new ListPostings(
          PostingList.ofEntries(entries), entries.length, ceiling, NumberLists.NONE);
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
    return new ListPostings(PostingList.ofEntries(entries), count, ceiling, NumberLists.NONE);
  }

  /** About how much heap the result of {@link #of} takes. */
  public static long bytes(WeightedDocs merged) {
    return merged instanceof BestOfTerms table
        ? table.codes.length + table.codes.length / 4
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
  public void codes(int[] batch, int count, int[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = codes[batch[i]] & CODE_MASK;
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
