package io.freshet.search.query.execute;

import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.Words;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * Builds the Lucene query for a search's words. A clause may be met in any searched field, and
 * scores the sum of its fields' weighted scores.
 */
final class WordQueries {
  /**
   * What a completion or a near spelling earns, times the field's weight. The word itself earns
   * this too, on top of its BM25. Since it is constant, every such term can match, not only the
   * most frequent few, which would differ between replicas.
   */
  private static final float LOOSE_MATCH_SCORE = 0.5f;

  private final Words words;
  private final TermLookups lookups;

  WordQueries(Words words, TermLookups lookups) {
    this.words = words;
    this.lookups = lookups;
  }

  /** The items that have the wanted words; every item if no word is wanted. */
  Query wanted() throws IOException {
    if (words.getWantedCount() == 0) {
      return MatchAllDocsQuery.INSTANCE;
    }
    return combine(words.getWantedList(), words.getAny() ? Occur.SHOULD : Occur.MUST);
  }

  /** The items that have any of the unwanted words. */
  Query unwanted() throws IOException {
    return combine(words.getUnwantedList(), Occur.SHOULD);
  }

  private Query combine(List<Clause> clauses, Occur occur) throws IOException {
    BooleanQuery.Builder all = new BooleanQuery.Builder();
    for (Clause clause : clauses) {
      all.add(inAnyField(clause), occur);
    }
    return all.build();
  }

  private Query inAnyField(Clause clause) throws IOException {
    List<LooseWord> loose = LooseWord.of(clause);
    BooleanQuery.Builder fields = new BooleanQuery.Builder();
    for (TextField field : words.getFieldsList()) {
      String name = Segment.name(field.getField());
      Query exact = exact(clause, name, field.getPhrases());
      if (exact != null) {
        fields.add(new BoostQuery(exact, field.getWeight()), Occur.SHOULD);
      }
      for (LooseWord word : loose) {
        fields.add(
            new BoostQuery(word.in(name), field.getWeight() * LOOSE_MATCH_SCORE), Occur.SHOULD);
      }
    }
    return fields.build();
  }

  /** Null if nothing in this field can match. */
  private @Nullable Query exact(Clause clause, String field, boolean hasPositions)
      throws IOException {
    if (clause.getTermsCount() == 1) {
      var states = lookups.find(field, clause.getTerms(0));
      return states.docFreq() == 0
          ? null
          : new TermQuery(new Term(field, clause.getTerms(0)), states);
    }
    if (!hasPositions) {
      return null;
    }
    PhraseQuery.Builder phrase = new PhraseQuery.Builder();
    for (int i = 0; i < clause.getTermsCount(); i++) {
      phrase.add(new Term(field, clause.getTerms(i)), clause.getPositions(i));
    }
    return phrase.build();
  }
}
