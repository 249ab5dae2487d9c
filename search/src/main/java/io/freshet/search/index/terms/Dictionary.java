package io.freshet.search.index.terms;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The terms of a segment or an overlay at one moment, for any thread. It has replaced docs too. */
public interface Dictionary {
  @Nullable Postings find(Term term);

  /** How many reads, each of which depends on the one before, lead to a term's first docs. */
  int READS_TO_DOCS = 3;

  /**
   * Makes the first so many of those reads, and returns a number that means nothing. Made for many
   * segments in one loop, one more read each time, their cache misses overlap.
   */
  default long touch(Term term, int reads) {
    return 0;
  }

  /** A cursor before the first term. */
  TermCursor terms();

  /**
   * A cursor that cannot seek, and sorts nothing. It may give the terms in any order, and may pass
   * over those that fewer docs have.
   */
  default TermCursor commonTerms(int fewestDocs) {
    return terms();
  }

  /** About how many docs have a term, for one term in so many. */
  IntStream sampleDocCounts(int stride);

  long termCount();

  /** The dictionaries whose terms it has. */
  default List<Dictionary> parts() {
    return List.of(this);
  }

  /** The terms of the first of its {@link #parts}. */
  TermList termList();

  /** By doc, what {@link Layout} reads. Keywords have none. */
  NumberLists layouts();

  /** What the postings' weights were worked out by. */
  Yardstick yardstick();

  /** The same for as long as a segment on the disk lasts; null for an overlay. */
  @Nullable Object identity();
}
