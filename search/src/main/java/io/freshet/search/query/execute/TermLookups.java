package io.freshet.search.query.execute;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private static final int PLACE_BYTES = 112;

  private record Place(TermState state, int docCount) {}

  private final ShardSet shards;
  private final Map<String, @Nullable TermsEnum[]> dictionaries = new HashMap<>();
  private final Map<Term, Found> found = new HashMap<>();

  TermLookups(ShardSet shards) {
    this.shards = shards;
  }

  Found find(String field, String text) throws IOException {
    Term term = new Term(field, text);
    Found known = found.get(term);
    if (known == null) {
      known =
          new Found(
              term,
              shards
                  .cache()
                  .answers(shards, term, segment -> seek(segment, term), _ -> PLACE_BYTES));
      found.put(term, known);
    }
    return known;
  }

  private Optional<Place> seek(Segment segment, Term term) throws IOException {
    TermsEnum terms = dictionary(segment, term.field());
    return terms.seekExact(term.bytes())
        ? Optional.of(new Place(terms.termState(), terms.docFreq()))
        : Optional.empty();
  }

  private TermsEnum dictionary(Segment segment, String field) throws IOException {
    @Nullable TermsEnum[] opened =
        dictionaries.computeIfAbsent(field, _ -> new TermsEnum[shards.segments().size()]);
    TermsEnum terms = opened[segment.number()];
    if (terms == null) {
      terms = Terms.getTerms(segment.inView().reader(), field).iterator();
      opened[segment.number()] = terms;
    }
    return terms;
  }

  /** Where one field's term is in each segment. */
  final class Found {
    private final Term term;
    private final List<Optional<Place>> places;

    private Found(Term term, List<Optional<Place>> places) {
      this.term = term;
      this.places = places;
    }

    int docCount() {
      int count = 0;
      for (Optional<Place> place : places) {
        count += place.isPresent() ? place.get().docCount() : 0;
      }
      return count;
    }

    /** The term's postings, with scores if there is a formula. */
    Part part(@Nullable SimScorer formula) {
      return segment ->
          places.get(segment.number()).map(place -> postings(segment, place, formula)).orElse(null);
    }

    private ScorerSupplier postings(Segment segment, Place place, @Nullable SimScorer formula) {
      return new ScorerSupplier() {
        @Override
        public Scorer get(long leadCost) throws IOException {
          TermsEnum terms = dictionary(segment, term.field());
          terms.seekExact(term.bytes(), place.state());
          return formula == null
              ? new ConstantScoreScorer(
                  0, ScoreMode.COMPLETE_NO_SCORES, terms.postings(null, PostingsEnum.NONE))
              : new TermScorer(
                  terms.postings(null, PostingsEnum.FREQS),
                  formula,
                  segment.inView().reader().getNormValues(term.field()));
        }

        @Override
        public long cost() {
          return place.docCount();
        }
      };
    }
  }
}
