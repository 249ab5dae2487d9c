package io.freshet.search.query.execute;

import io.freshet.search.query.wire.Clause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The completions of a word, or its near spellings. It is compiled once for all fields. */
final class LooseWord {
  /** People rarely mistype the first letter, and fixing it spares most of the dictionary. */
  private static final int FIXED_LETTERS = 1;

  private static final int TERMS_PER_CHECK = 256;

  private record Question(String field, String word, int typos) {}

  private final String word;
  private final int typos;
  private final CompiledAutomaton terms;

  /** With no typos, it is a prefix. */
  private LooseWord(String word, int typos) {
    this.word = word;
    this.typos = typos;
    this.terms =
        typos == 0
            ? new PrefixQuery(new Term("", word)).getCompiled()
            : FuzzyQuery.getFuzzyAutomaton(word, typos, FIXED_LETTERS, /* transpositions= */ true);
  }

  static List<LooseWord> of(Clause clause) {
    List<LooseWord> loose = new ArrayList<>();
    if (clause.getPrefix()) {
      loose.add(new LooseWord(clause.getTerms(0), 0));
    }
    if (clause.getTypos() > 0) {
      loose.add(new LooseWord(clause.getTerms(0), clause.getTypos()));
    }
    return loose;
  }

  boolean accepts(String term) {
    BytesRef bytes = new BytesRef(term);
    return terms.getByteRunnable().run(bytes.bytes, bytes.offset, bytes.length);
  }

  /**
   * The docs that hold any such term in the field. With a formula, each scores as if it had one.
   */
  Part in(ShardSet shards, String field, @Nullable SimScorer formula) throws IOException {
    List<Optional<DocIdSet>> holders =
        shards
            .cache()
            .answers(
                shards,
                new Question(field, word, typos),
                segment -> holders(segment.inView().reader(), field, shards.deadline()),
                DocIdSet::ramBytesUsed);
    return segment -> {
      Optional<DocIdSet> docs = holders.get(segment.number());
      if (docs.isEmpty()) {
        return null;
      }
      DocIdSetIterator matches = docs.get().iterator();
      return formula == null
          ? Part.constant(matches, 0)
          : Part.supplying(
              scorer(matches, formula, segment.inView().reader().getNormValues(field)));
    };
  }

  private static Scorer scorer(DocIdSetIterator docs, SimScorer formula, NumericDocValues norms) {
    return new Scorer() {
      @Override
      public int docID() {
        return docs.docID();
      }

      @Override
      public DocIdSetIterator iterator() {
        return docs;
      }

      @Override
      public float getMaxScore(int upTo) {
        return formula.score(1, 1);
      }

      @Override
      public float score() throws IOException {
        return formula.score(1, norms.advanceExact(docs.docID()) ? norms.longValue() : 1);
      }
    };
  }

  private Optional<DocIdSet> holders(LeafReader leaf, String field, Deadline deadline)
      throws IOException {
    Terms dictionary = leaf.terms(field);
    TermsEnum accepted = dictionary == null ? TermsEnum.EMPTY : terms.getTermsEnum(dictionary);
    if (accepted.next() == null) {
      return Optional.empty();
    }
    DocIdSetBuilder docs = new DocIdSetBuilder(leaf.maxDoc());
    PostingsEnum postings = null;
    int walked = 0;
    do {
      if (walked++ % TERMS_PER_CHECK == 0) {
        deadline.check();
      }
      postings = accepted.postings(postings, PostingsEnum.NONE);
      docs.add(postings);
    } while (accepted.next() != null);
    return Optional.of(docs.build());
  }
}
