package io.freshet.search.query.execute;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermScorer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/** Finds each term of a query in every segment once, for its statistics and its postings alike. */
final class TermLookups {
  private final IndexReader reader;
  private final Map<String, @Nullable TermsEnum[]> dictionaries = new HashMap<>();
  private final Map<Term, Found> found = new HashMap<>();

  TermLookups(IndexReader reader) {
    this.reader = reader;
  }

  Found find(String field, String text) throws IOException {
    Term term = new Term(field, text);
    Found known = found.get(term);
    if (known == null) {
      known = new Found(term, dictionaries(field));
      found.put(term, known);
    }
    return known;
  }

  private @Nullable TermsEnum[] dictionaries(String field) throws IOException {
    @Nullable TermsEnum[] leaves = dictionaries.get(field);
    if (leaves == null) {
      leaves = new TermsEnum[reader.leaves().size()];
      for (LeafReaderContext leaf : reader.leaves()) {
        Terms terms = leaf.reader().terms(field);
        leaves[leaf.ord] = terms == null ? null : terms.iterator();
      }
      dictionaries.put(field, leaves);
    }
    return leaves;
  }

  /** Where one field's term is in each segment. */
  static final class Found {
    private final Term term;
    private final @Nullable TermsEnum[] dictionaries;
    private final @Nullable TermState[] places;
    private final int[] docCounts;

    private Found(Term term, @Nullable TermsEnum[] dictionaries) throws IOException {
      this.term = term;
      this.dictionaries = dictionaries;
      this.places = new TermState[dictionaries.length];
      this.docCounts = new int[dictionaries.length];
      for (int leaf = 0; leaf < dictionaries.length; leaf++) {
        TermsEnum terms = dictionaries[leaf];
        if (terms != null && terms.seekExact(term.bytes())) {
          places[leaf] = terms.termState();
          docCounts[leaf] = terms.docFreq();
        }
      }
    }

    int docCount() {
      return Arrays.stream(docCounts).sum();
    }

    /** The term's postings, with scores if there is a formula. */
    Part part(@Nullable SimScorer formula) {
      return segment ->
          places[segment.inAll().ord] == null ? null : new Postings(segment.inAll(), formula);
    }

    private final class Postings extends ScorerSupplier {
      private final LeafReaderContext leaf;
      private final @Nullable SimScorer formula;

      Postings(LeafReaderContext leaf, @Nullable SimScorer formula) {
        this.leaf = leaf;
        this.formula = formula;
      }

      @Override
      public Scorer get(long leadCost) throws IOException {
        TermsEnum terms = requireNonNull(dictionaries[leaf.ord]);
        terms.seekExact(term.bytes(), places[leaf.ord]);
        return formula == null
            ? new ConstantScoreScorer(
                0, ScoreMode.COMPLETE_NO_SCORES, terms.postings(null, PostingsEnum.NONE))
            : new TermScorer(
                terms.postings(null, PostingsEnum.FREQS),
                formula,
                leaf.reader().getNormValues(term.field()));
      }

      @Override
      public long cost() {
        return docCounts[leaf.ord];
      }
    }
  }
}
