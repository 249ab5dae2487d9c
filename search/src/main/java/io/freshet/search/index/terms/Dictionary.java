package io.freshet.search.index.terms;

import org.jspecify.annotations.Nullable;

/** The terms of a segment or an overlay at one moment, for any thread. It has replaced docs too. */
public interface Dictionary {
  @Nullable Postings find(Term term);

  /** A cursor before the first term. */
  TermCursor terms();

  long termCount();

  /** By doc, what {@link Layout} reads. Keywords have none. */
  NumberLists layouts();

  /** What the postings' weights were worked out by. */
  Yardstick yardstick();

  /** The same for as long as a segment on the disk lasts; null for an overlay. */
  @Nullable Object identity();
}
