package io.freshet.search.query.execute;

import io.freshet.search.query.wire.Clause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The completions of a word, or its near spellings. It is compiled once for all fields. */
final class LooseWord {
  /** People rarely mistype the first letter, and fixing it spares most of the dictionary. */
  private static final int FIXED_LETTERS = 1;

  private final CompiledAutomaton terms;

  private LooseWord(CompiledAutomaton terms) {
    this.terms = terms;
  }

  static List<LooseWord> of(Clause clause) {
    List<LooseWord> loose = new ArrayList<>();
    String word = clause.getTerms(0);
    if (clause.getPrefix()) {
      loose.add(new LooseWord(new PrefixQuery(new Term("", word)).getCompiled()));
    }
    if (clause.getTypos() > 0) {
      loose.add(
          new LooseWord(
              FuzzyQuery.getFuzzyAutomaton(
                  word, clause.getTypos(), FIXED_LETTERS, /* transpositions= */ true)));
    }
    return loose;
  }

  boolean accepts(String term) {
    BytesRef bytes = new BytesRef(term);
    return terms.getByteRunnable().run(bytes.bytes, bytes.offset, bytes.length);
  }

  /** The docs that hold any such term in the field. Each earns the same score. */
  Part in(String field, float score) {
    return new Part() {
      // Matching and scoring both ask for a segment, one right after the other.
      private int lastSegment = -1;
      private @Nullable DocIdSet lastDocs;

      @Override
      public @Nullable ScorerSupplier matches(Segment segment) throws IOException {
        if (segment.inAll().ord != lastSegment) {
          lastSegment = segment.inAll().ord;
          lastDocs = holders(segment.inAll().reader(), field);
        }
        return lastDocs == null ? null : scoring(lastDocs.iterator(), score);
      }
    };
  }

  private static ScorerSupplier scoring(DocIdSetIterator docs, float score) {
    return new ScorerSupplier() {
      @Override
      public Scorer get(long leadCost) {
        return new ConstantScoreScorer(score, ScoreMode.COMPLETE, docs);
      }

      @Override
      public long cost() {
        return docs.cost();
      }
    };
  }

  private @Nullable DocIdSet holders(LeafReader leaf, String field) throws IOException {
    Terms dictionary = leaf.terms(field);
    TermsEnum accepted = dictionary == null ? TermsEnum.EMPTY : terms.getTermsEnum(dictionary);
    if (accepted.next() == null) {
      return null;
    }
    DocIdSetBuilder docs = new DocIdSetBuilder(leaf.maxDoc());
    PostingsEnum postings = null;
    do {
      postings = accepted.postings(postings, PostingsEnum.NONE);
      docs.add(postings);
    } while (accepted.next() != null);
    return docs.build();
  }
}
