package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import java.lang.ref.WeakReference;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** One term's positions in {@link JoinedTerms}, which are joined only as they are read. */
final class JoinedPositions extends NumberLists {
  /** Whoever reads has a view that holds them. A cache must not keep their overlays on the heap. */
  private final WeakReference<JoinedTerms> joined;

  private final Term term;
  private final int[] entries;

  /** By source, the term's postings once they were needed; null if they may not be kept. */
  private final @Nullable Postings @Nullable [] found;

  JoinedPositions(
      JoinedTerms joined, Term term, int[] entries, @Nullable Postings @Nullable [] found) {
    this.joined = new WeakReference<>(joined);
    this.term = term;
    this.entries = entries;
    this.found = found;
  }

  /** The same by doc, which takes no heap for the entries. */
  Places places() {
    return new JoinedPositions(terms(), term, new int[0], null)::positions;
  }

  private JoinedTerms terms() {
    return requireNonNull(joined.get());
  }

  private @Nullable Postings in(JoinedTerms terms, int source) {
    if (found == null) {
      return terms.sources[source].find(term);
    }
    if (found[source] == null) {
      found[source] = terms.sources[source].find(term);
    }
    return found[source];
  }

  private boolean positions(int doc, IntsRefBuilder into) {
    JoinedTerms terms = terms();
    Postings own = in(terms, 0);
    int source = terms.sourceOfPartner(doc);
    Postings other = source == 0 ? null : in(terms, source);
    int index = other == null ? -1 : other.indexOf(TermIndex.docOf(terms.partners[doc]));
    if (other == null || index < 0) {
      return own != null && own.positions(doc, into);
    }
    terms.sources[0].layouts().read(doc, into);
    int shift = Layout.words(into);
    IntsRefBuilder rest = into;
    if (own != null && own.positions(doc, into)) {
      rest = new IntsRefBuilder();
    }
    other.positionsAt(index, rest);
    for (int i = 0; i < rest.length(); i++) {
      rest.ints()[i] += shift;
    }
    append(rest, into);
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private static void append(IntsRefBuilder rest, IntsRefBuilder into) {
    for (int i = 0; rest != into && i < rest.length(); i++) {
      into.append(rest.intAt(i));
    }
  }

  @Override
  void read(int index, IntsRefBuilder into) {
    positions(entries[index] >>> Postings.CODE_BITS, into);
    int[] positions = into.ints();
    for (int i = into.length() - 1; i > 0; i--) {
      positions[i] -= positions[i - 1];
    }
  }

  @Override
  long touch(int index, int reads) {
    JoinedTerms terms = terms();
    int doc = entries[index] >>> Postings.CODE_BITS;
    int source = terms.sourceOfPartner(doc);
    Postings other = source == 0 ? null : in(terms, source);
    return other == null ? 0 : other.touch(TermIndex.docOf(terms.partners[doc]), reads);
  }
}
