package io.freshet.search.query.execute;

import io.freshet.search.query.execute.Condition.Use;
import io.freshet.search.query.execute.Condition.Way;
import io.freshet.search.query.request.Cursors;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a search's words into conditions. A clause may be met in any searched field, and scores the
 * sum of its fields' weighted scores.
 */
final class WordConditions {
  /**
   * A completion or a near spelling earns this share of what the word itself would earn in its
   * place. Every such term can match, not only the most frequent few.
   */
  private static final float LOOSE_SHARE = 0.5f;

  private final Words words;
  private final ShardSet shards;

  WordConditions(Words words, ShardSet shards) {
    this.words = words;
    this.shards = shards;
  }

  List<Condition> wanted(Bm25 scoring) throws IOException {
    List<Clause> clauses = words.getWantedList();
    if (words.getAny() && clauses.size() > 1) {
      return List.of(new Condition(ways(clauses, scoring), Use.REQUIRED));
    }
    List<Condition> conditions = new ArrayList<>();
    for (Clause clause : clauses) {
      boolean phrase = clause.getTermsCount() > 1;
      conditions.add(
          new Condition(ways(List.of(clause), scoring), phrase ? Use.REQUIRED_LAST : Use.REQUIRED));
      for (int place = 0; phrase && place < clause.getTermsCount(); place++) {
        conditions.add(inSomePhraseField(clause, place));
      }
    }
    return conditions;
  }

  Condition unwanted() throws IOException {
    return new Condition(ways(words.getUnwantedList(), null), Use.EXCLUDED);
  }

  /** A phrase implies this for each of its terms, and it is far cheaper to test. */
  private Condition inSomePhraseField(Clause phrase, int place) throws IOException {
    List<Way> ways = new ArrayList<>();
    for (TextField field : words.getFieldsList()) {
      for (Clause form : Cursors.withForms(List.of(phrase))) {
        int terms = form.getTermsCount();
        if (field.getPhrases() || terms == 1) {
          ways.add(term(form.getTerms(Math.min(place, terms - 1)), field, null));
        }
      }
    }
    return new Condition(ways, Use.REQUIRED);
  }

  private List<Way> ways(List<Clause> clauses, @Nullable Bm25 scoring) throws IOException {
    List<Way> ways = new ArrayList<>();
    for (Clause clause : Cursors.withForms(clauses)) {
      shards.deadline().check();
      List<LooseWord> loose = LooseWord.of(clause);
      if (clause.getTermsCount() == 1) {
        ways.addAll(word(clause.getTerms(0), scoring));
      }
      for (TextField field : words.getFieldsList()) {
        if (clause.getTermsCount() > 1 && field.getPhrases()) {
          ways.add(phrase(clause, field, scoring));
        }
        for (LooseWord word : loose) {
          ways.add(loose(word, clause, field, scoring));
        }
      }
    }
    return ways;
  }

  private Way loose(LooseWord word, Clause clause, TextField field, @Nullable Bm25 scoring)
      throws IOException {
    String name = Segment.name(field.getField());
    if (scoring == null) {
      return Way.plain(word.in(shards, name, null));
    }
    TextField lesser = field.toBuilder().setWeight(field.getWeight() * LOOSE_SHARE).build();
    SimScorer formula = scoring.formula(lesser, clause.getTermsList());
    return new Way(
        word.in(shards, name, null), word.in(shards, name, formula), ceiling(formula), null);
  }

  private List<Way> word(String text, @Nullable Bm25 scoring) throws IOException {
    List<Way> fields = new ArrayList<>();
    float ceiling = 0;
    for (TextField field : words.getFieldsList()) {
      fields.add(term(text, field, scoring));
      ceiling += fields.getLast().ceiling();
    }
    CommonWord common =
        scoring == null ? null : CommonWord.of(text, ceiling, words, shards, scoring);
    if (common != null) {
      fields.replaceAll(
          way -> new Way(common.undigested(way.unscored()), way.scored(), way.ceiling(), common));
      fields.add(new Way(common.digested(), null, ceiling, null));
    }
    return fields;
  }

  private Way term(String text, TextField field, @Nullable Bm25 scoring) throws IOException {
    TermLookups.Found found = shards.terms().find(Segment.name(field.getField()), text);
    if (scoring == null) {
      return Way.plain(found.part(null));
    }
    SimScorer formula = scoring.formula(field, List.of(text));
    return new Way(found.part(null), found.part(formula), ceiling(formula), null);
  }

  private Way phrase(Clause clause, TextField field, @Nullable Bm25 scoring) throws IOException {
    PhraseQuery.Builder builder = new PhraseQuery.Builder();
    for (int i = 0; i < clause.getTermsCount(); i++) {
      builder.add(
          new Term(Segment.name(field.getField()), clause.getTerms(i)), clause.getPositions(i));
    }
    Part unscored = shards.part(builder.build());
    if (scoring == null) {
      return Way.plain(unscored);
    }
    Part scored =
        Part.of(scoring.createWeight(builder.build(), ScoreMode.COMPLETE, field.getWeight()));
    return new Way(unscored, scored, ceiling(scoring.formula(field, clause.getTermsList())), null);
  }

  private static float ceiling(SimScorer formula) {
    return formula.score(Float.MAX_VALUE, 1);
  }
}
