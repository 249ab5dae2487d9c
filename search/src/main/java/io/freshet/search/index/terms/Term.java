package io.freshet.search.index.terms;

import org.apache.lucene.util.BytesRef;

/** A term to look up, made once for all segments. */
public final class Term {
  final long[] key;

  public Term(String text) {
    this.key = Keys.of(new BytesRef(text));
  }
}
