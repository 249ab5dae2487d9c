package io.freshet.search.index;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.TermCursor;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** Items that hold a wanted keyword: by a bit of their mask, or in the postings of rare values. */
final class KeywordFilter extends ItemFilter {
  /** Which keywords are wanted. */
  sealed interface Wanted {
    boolean includes(String keyword);

    /** Gives the postings of each wanted term. */
    void walk(Dictionary terms, Consumer<Postings> each);
  }

  record AnyOf(Set<String> keywords) implements Wanted {
    @Override
    public boolean includes(String keyword) {
      return keywords.contains(keyword);
    }

    @Override
    public void walk(Dictionary terms, Consumer<Postings> each) {
      for (String keyword : keywords) {
        Postings holders = terms.find(new Term(keyword));
        if (holders != null) {
          each.accept(holders);
        }
      }
    }
  }

  record Matching(CompiledAutomaton pattern) implements Wanted {
    @Override
    public boolean includes(String keyword) {
      BytesRef term = new BytesRef(keyword);
      return pattern.runAutomaton != null && pattern.runAutomaton.run(term.bytes, 0, term.length);
    }

    @Override
    public void walk(Dictionary dictionary, Consumer<Postings> each) {
      TermCursor terms = dictionary.terms();
      terms.forEachAccepted(pattern, _ -> each.accept(terms.postings()));
    }
  }

  record Between(@Nullable Bound lower, @Nullable Bound upper) implements Wanted {
    @Override
    public boolean includes(String keyword) {
      BytesRef term = new BytesRef(keyword);
      return isInside(term, lower, 1) && isInside(term, upper, -1);
    }

    @Override
    public void walk(Dictionary dictionary, Consumer<Postings> each) {
      TermCursor terms = dictionary.terms();
      BytesRef first = new BytesRef(lower == null ? "" : lower.value());
      BytesRef term = terms.seekCeil(first) == TermsEnum.SeekStatus.END ? null : terms.term();
      for (; term != null && isInside(term, upper, -1); term = terms.next()) {
        if (isInside(term, lower, 1)) {
          each.accept(terms.postings());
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
  void list(ColumnarView view, DocList docs) {
    KeywordIndex.View keywords = view.fields.keywords().get(field);
    if (keywords == null || wanted.equals(ANY)) {
      return;
    }
    for (SegmentView segment : keywords.rare()) {
      IntConsumer add =
          doc -> {
            docs.step();
            if (segment.docs().contains(doc)) {
              docs.add(segment.ordinals()[doc]);
            }
          };
      wanted.walk(segment.dictionary(), holders -> holders.forEachDoc(add));
    }
  }
}
