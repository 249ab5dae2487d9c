package io.freshet.search.query.execute.spelling;

import io.freshet.search.index.terms.BestOfTerms;
import io.freshet.search.index.terms.Places;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.WeightedDocs;
import io.freshet.search.query.execute.segments.SearchMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The completions and near spellings of a word that one segment has in the searched fields, for any
 * thread. Most are rare, and those are found by their docs, so scoring a doc asks only a few terms.
 */
public final class Spellings {
  // A term is rare with so few docs, or with only one in so many.
  private static final int MOST_DOCS_OF_A_RARE_TERM = 32;
  private static final int DOCS_PER_RARE_POSTING = 8192;

  private static final long BYTES_PER_TERM = 112;
  private static final long BYTES_RESERVED_AT_ONCE = 64 * BYTES_PER_TERM;

  /**
   * @param ceiling of its codes in the searched fields
   */
  public record Common(Places term, int ceiling) {}

  /** The highest ceiling first. */
  public final List<Common> common;

  /** The highest ceiling of the terms that had no room; 0 if all had. */
  public final int unlistedCeiling;

  /** Null if there are none. */
  public final @Nullable WeightedDocs docs;

  private final List<Places> rare;

  /** Each is a doc and then the place of a rare term that it has. They rise. */
  private final long[] rareByDoc;

  private Spellings(Builder found) {
    common = found.common;
    common.sort(Comparator.comparingInt(term -> -term.ceiling));
    unlistedCeiling = found.unlistedCeiling;
    docs = found.docs.build();
    rare = found.rare;
    rareByDoc = found.rareByDoc.build().toArray();
    Arrays.sort(rareByDoc);
  }

  public void forEachRareIn(int doc, Consumer<Places> each) {
    int found = Arrays.binarySearch(rareByDoc, (long) doc << Integer.SIZE);
    for (int at = found < 0 ? ~found : found;
        at < rareByDoc.length && rareByDoc[at] >>> Integer.SIZE == doc;
        at++) {
      each.accept(rare.get((int) rareByDoc[at]));
    }
  }

  public long bytes() {
    return BYTES_PER_TERM * (common.size() + rare.size())
        + (long) Long.BYTES * rareByDoc.length
        + (docs == null ? 0 : BestOfTerms.bytes(docs));
  }

  /** Lists terms for as long as the search has room for them. */
  public static final class Builder {
    private final List<Common> common = new ArrayList<>();
    private final List<Places> rare = new ArrayList<>();
    private final LongStream.Builder rareByDoc = LongStream.builder();
    private final BestOfTerms.Builder docs;
    private final SearchMemory.Claim memory;
    private final int mostRareDocs;
    private long room = BYTES_RESERVED_AT_ONCE;
    private int unlistedCeiling;

    /**
     * @param covered so many of the segment's docs are looked at
     */
    public Builder(int maxDoc, int covered, SearchMemory.Claim memory) {
      this.docs = new BestOfTerms.Builder(maxDoc, covered);
      this.mostRareDocs = Math.max(MOST_DOCS_OF_A_RARE_TERM, covered / DOCS_PER_RARE_POSTING);
      this.memory = memory;
    }

    /**
     * @param searched those of the term's docs that have it in a searched field
     */
    public void add(Postings term, Postings searched) {
      if (searched.size() == 0) {
        return;
      }
      docs.add(searched);
      boolean isRare = searched.size() <= mostRareDocs;
      if (unlistedCeiling > 0
          || !reserve(BYTES_PER_TERM + (isRare ? Long.BYTES * searched.size() : 0))) {
        unlistedCeiling = Math.max(unlistedCeiling, Math.max(1, searched.ceiling()));
      } else if (isRare) {
        searched.forEachDoc(doc -> rareByDoc.add((long) doc << Integer.SIZE | rare.size()));
        rare.add(term.places());
      } else {
        common.add(new Common(term.places(), searched.ceiling()));
      }
    }

    private boolean reserve(long bytes) {
      if (room < bytes && memory.tryList(BYTES_RESERVED_AT_ONCE)) {
        room += BYTES_RESERVED_AT_ONCE;
      }
      room -= bytes;
      return room >= 0;
    }

    public Spellings build() {
      return new Spellings(this);
    }
  }
}
