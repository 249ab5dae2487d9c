package io.freshet.search.index.terms;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Walks the terms of all sources of {@link JoinedTerms}. Some of those terms are only in the long
 * parts of other segments' docs, and have no postings here.
 */
final class JoinedCursor extends TermCursor {
  private final JoinedTerms joined;
  private final TermCursor[] cursors;

  // By source: its next term, and whether that is the one at which this cursor stands.
  private final @Nullable BytesRef[] heads;
  private final boolean[] isHere;

  private final BytesRefBuilder term = new BytesRefBuilder();

  JoinedCursor(JoinedTerms joined) {
    this.joined = joined;
    cursors = Arrays.stream(joined.sources).map(Dictionary::terms).toArray(TermCursor[]::new);
    heads = new BytesRef[cursors.length];
    isHere = new boolean[cursors.length];
    Arrays.fill(isHere, true);
  }

  @Override
  void moveBefore(long[] key) {
    for (TermCursor cursor : cursors) {
      cursor.moveBefore(key);
    }
    Arrays.fill(isHere, true);
  }

  @Override
  public @Nullable BytesRef next() {
    BytesRef lowest = null;
    for (int source = 0; source < cursors.length; source++) {
      BytesRef head = isHere[source] ? cursors[source].next() : heads[source];
      heads[source] = head;
      if (head != null && (lowest == null || head.compareTo(lowest) < 0)) {
        lowest = head;
      }
    }
    for (int source = 0; source < cursors.length; source++) {
      isHere[source] = lowest != null && lowest.equals(heads[source]);
    }
    if (lowest == null) {
      return null;
    }
    term.copyBytes(lowest);
    return term();
  }

  @Override
  public BytesRef term() {
    return term.get();
  }

  @Override
  public int docFreq() {
    return postings().count;
  }

  @Override
  public Postings postings() {
    @Nullable Postings[] found = new Postings[cursors.length];
    for (int source = 0; source < cursors.length; source++) {
      found[source] = isHere[source] ? cursors[source].postings() : null;
    }
    return joined.postings(
        new Term(term()), joined.join(found, WholeFields.isMarker(term())), null);
  }
}
