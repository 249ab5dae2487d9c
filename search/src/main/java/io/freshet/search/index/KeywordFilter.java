package io.freshet.search.index;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.SearchView.Bound;
import io.freshet.search.index.terms.SegmentView;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/** Items that hold a wanted keyword: by a bit of their mask, or in the postings of rare values. */
final class KeywordFilter extends ItemFilter {
  /** Which keywords are wanted. */
  sealed interface Wanted {
    boolean includes(String keyword);

    /** Stops at each wanted term. */
    void walk(TermsEnum terms, IORunnable atTerm) throws IOException;
  }

  record AnyOf(Set<String> keywords) implements Wanted {
    @Override
    public boolean includes(String keyword) {
      return keywords.contains(keyword);
    }

    @Override
    public void walk(TermsEnum terms, IORunnable atTerm) throws IOException {
      for (String keyword : keywords) {
        if (terms.seekExact(new BytesRef(keyword))) {
          atTerm.run();
        }
      }
    }
  }

  record Between(@Nullable Bound lower, @Nullable Bound upper) implements Wanted {
    @Override
    public boolean includes(String keyword) {
      BytesRef term = new BytesRef(keyword);
      return isInside(term, lower, 1) && isInside(term, upper, -1);
    }

    @Override
    public void walk(TermsEnum terms, IORunnable atTerm) throws IOException {
      BytesRef first = new BytesRef(lower == null ? "" : lower.value());
      BytesRef term = terms.seekCeil(first) == TermsEnum.SeekStatus.END ? null : terms.term();
      for (; term != null && isInside(term, upper, -1); term = terms.next()) {
        if (isInside(term, lower, 1)) {
          atTerm.run();
        }
      }
    }

    /** The side is 1 if the inside is above the bound, and -1 if it is below. */
    private static boolean isInside(BytesRef term, @Nullable Bound bound, int side) {
      if (bound == null) {
        return true;
      }
      int order = Integer.signum(term.compareTo(new BytesRef(bound.value())));
      return order == side || (order == 0 && bound.inclusive());
    }
  }

  private static final Wanted ANY = new Between(null, null);

  private final FieldRef field;
  private final Wanted wanted;

  KeywordFilter(FieldRef field, Wanted wanted) {
    this.field = field;
    this.wanted = wanted;
  }

  @Override
  @Nullable ColumnTest test(ColumnarView view) {
    KeywordIndex.View keywords = view.fields.keywords().get(field);
    if (keywords == null) {
      return null;
    }
    long bits = wanted.equals(ANY) ? KeywordIndex.HAS_RARE : 0;
    for (int bit = 0; bit < keywords.common().size(); bit++) {
      bits |= wanted.includes(keywords.common().get(bit)) ? 1L << bit : 0;
    }
    return bits == 0 ? null : new ColumnTest.AnyBit(keywords.masks(), bits);
  }

  @Override
  void list(ColumnarView view, DocList docs) throws IOException {
    KeywordIndex.View keywords = view.fields.keywords().get(field);
    if (keywords == null || wanted.equals(ANY)) {
      return;
    }
    for (SegmentView segment : keywords.rare()) {
      TermsEnum terms = Terms.getTerms(segment.postings(), KeywordIndex.RARE_FIELD).iterator();
      docs.checkTime();
      PostingsEnum[] reused = new PostingsEnum[1];
      wanted.walk(
          terms,
          () -> {
            PostingsEnum holders = terms.postings(reused[0], PostingsEnum.NONE);
            reused[0] = holders;
            while (holders.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
              docs.step();
              if (segment.docs().get(holders.docID())) {
                docs.add(segment.ordinals()[holders.docID()]);
              }
            }
          });
    }
  }

  @Override
  public String toString(String defaultField) {
    return IndexFields.name(field) + ":" + wanted;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeywordFilter that
        && field.equals(that.field)
        && wanted.equals(that.wanted);
  }

  @Override
  public int hashCode() {
    return Objects.hash(field, wanted);
  }
}
