package io.freshet.search.query.execute;

import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.FieldSpans;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.WholeFields;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search's words, prepared once for all segments. */
final class WordQuery {
  /**
   * A completion or a near spelling earns this share of what the word would earn in its place.
   * Every such term can match, not only the most frequent few.
   */
  private static final double LOOSE_SHARE = 0.5;

  /**
   * A field that is the query earns its weight so many times more for each word. By BM25 a field
   * earns less than its weight, so none that merely holds the words comes near.
   */
  private static final double WHOLE_FIELD_SHARE = 2;

  private static final int MOST_TOUCHED = 16;

  /**
   * One way to meet a clause: a word, a phrase, or the words that are like one.
   *
   * @param offsets each term's position, counted from the first
   * @param factor what multiplies its weight in a score
   * @param own the clause that its terms are from
   * @param spelling the words of which its terms may be the stems
   */
  record Form(
      Term[] terms,
      int[] offsets,
      Clause own,
      Clause spelling,
      @Nullable LooseWord loose,
      double factor) {}

  final FieldWeights fields;
  final boolean any;

  /** Whether the cache can say where the searched fields lie in every doc. */
  final boolean spansFit;

  /** For each clause, its forms. */
  final List<List<Form>> wanted = new ArrayList<>();

  final List<Form> unwanted = new ArrayList<>();

  /**
   * All the words that were typed, and what finds them as a field; null if no field can be just
   * those.
   */
  final @Nullable Form whole;

  final @Nullable WholeFields wholeFields;
  final SegmentCache cache;
  final Deadline deadline;
  final SearchMemory.Claim memory;
  private final @Nullable SegmentWords[] bySegment;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /**
   * @param search without statistics if it scores nothing
   */
  WordQuery(Search search, ShardSet shards, SegmentCache cache) {
    Words words = search.getWords();
    WordStatistics statistics = search.getStatistics();
    long spans = 0;
    for (Segment segment : shards.segments()) {
      spans += FieldSpans.bytes(segment.maxDoc(), words.getFieldsCount());
    }
    spansFit = cache.hasRoomFor(spans);
    this.cache = cache;
    deadline = shards.deadline();
    memory = shards.memory();
    bySegment = new SegmentWords[shards.segments().size()];
    fields = new FieldWeights(words, statistics);
    any = words.getAny();
    Iterator<Float> rarities = statistics.getRaritiesList().iterator();
    double allWords = 0;
    for (Clause clause : words.getWantedList()) {
      List<Form> forms = new ArrayList<>();
      int times = 1 + clause.getRepeats();
      Clause spelling = clause;
      for (Clause form : Forms.of(List.of(clause))) {
        spelling = spellingOf(form, spelling);
        forms.add(exact(form, spelling, times * (double) next(rarities)));
        if (Forms.isLoose(form)) {
          double factor = times * LOOSE_SHARE * next(rarities);
          forms.add(new Form(new Term[0], new int[0], form, form, new LooseWord(form), factor));
        }
      }
      wanted.add(forms);
      allWords += forms.getFirst().factor;
    }
    // A segment that lacks a plain word is then spared the search for completions and spellings.
    wanted.sort(Comparator.comparing(WordQuery::hasLoose));
    Clause spelling = Clause.getDefaultInstance();
    for (Clause form : Forms.of(words.getUnwantedList())) {
      spelling = spellingOf(form, spelling);
      unwanted.add(exact(form, spelling, 0));
    }
    whole =
        words.hasWhole()
            ? exact(words.getWhole(), words.getWhole(), WHOLE_FIELD_SHARE * allWords)
            : null;
    wholeFields = whole == null ? null : new WholeFields(whole.terms);
    touchTerms(shards.segments(), statistics.getRaritiesCount() > 0);
  }

  /** Each segment would otherwise wait for one cache miss after another. */
  private void touchTerms(List<Segment> segments, boolean isScored) {
    List<Term> terms = new ArrayList<>();
    wanted.forEach(forms -> forms.forEach(form -> Collections.addAll(terms, form.terms)));
    if (wholeFields != null && isScored) {
      terms.add(wholeFields.marker());
    }
    long sum = 0;
    for (int reads = 1;
        reads <= Dictionary.READS_TO_DOCS && terms.size() <= MOST_TOUCHED;
        reads++) {
      for (Segment segment : segments) {
        Dictionary dictionary = segment.contents().dictionary();
        for (int i = 0; i < terms.size(); i++) {
          sum += dictionary.touch(terms.get(i), reads);
        }
      }
    }
    touched = sum;
  }

  private static boolean hasLoose(List<Form> clause) {
    return clause.stream().anyMatch(form -> form.loose != null);
  }

  private static float next(Iterator<Float> rarities) {
    return rarities.hasNext() ? rarities.next() : 0;
  }

  /** Stemmed forms follow the form whose words they stem. */
  private static Clause spellingOf(Clause form, Clause lastSpelling) {
    return lastSpelling.getStemmedList().contains(form) ? lastSpelling : form;
  }

  private static Form exact(Clause clause, Clause spelling, double factor) {
    Term[] terms = new Term[clause.getTermsCount()];
    int[] offsets = new int[terms.length];
    for (int i = 0; i < terms.length; i++) {
      terms[i] = new Term(clause.getTerms(i));
      offsets[i] = clause.getPositions(i);
    }
    return new Form(terms, offsets, clause, spelling, null, factor);
  }

  SegmentWords in(Segment segment) {
    SegmentWords known = bySegment[segment.number()];
    if (known == null) {
      deadline.check();
      known = new SegmentWords(this, segment);
      bySegment[segment.number()] = known;
    }
    return known;
  }
}
