package io.freshet.search.query.execute.words;

import com.google.common.base.Ascii;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.BestOfTerms;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.FieldSpans;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.WeightedDocs;
import io.freshet.search.index.terms.WholeFields;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.SearchMemory;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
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
public final class WordQuery {
  /**
   * A completion or a near spelling earns this share of what the word would earn in its place.
   * Every such term can match, not only the most frequent few.
   */
  private static final double LOOSE_SHARE = 0.5;

  /** Another form of the word, or a synonym, means the same. It only loses a close race. */
  private static final double OTHER_FORM_SHARE = 0.9;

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
   * @param by how it comes from what was typed, in the words of an explanation
   */
  public record Form(
      Term[] terms,
      int[] offsets,
      Clause own,
      Clause spelling,
      @Nullable LooseWord loose,
      double factor,
      float rarity,
      String by) {
    static Form of(Clause own, Clause spelling, double share, float rarity, String by) {
      Term[] terms = new Term[own.getTermsCount()];
      int[] offsets = new int[terms.length];
      for (int i = 0; i < terms.length; i++) {
        terms[i] = new Term(own.getTerms(i));
        offsets[i] = own.getPositions(i);
      }
      return new Form(terms, offsets, own, spelling, null, share * rarity, rarity, by);
    }
  }

  private record Scoring(Words words, WordStatistics statistics) {}

  public final FieldWeights fields;

  /** How many of the wanted clauses a match must meet. */
  public final int least;

  public final Overlap overlap;
  final boolean isScored;

  /** Whether the cache can say where the searched fields lie in every doc. */
  final boolean spansFit;

  /** Whether it only ranks by score, so that bounds rule out most docs before any is tested. */
  final boolean testsFewMatches;

  /** What its {@link KnownScores} depend on; null on a first page, or if they have no room. */
  final @Nullable Object scoring;

  /** For each clause, its forms. */
  public final List<List<Form>> wanted = new ArrayList<>();

  /**
   * The same with the rarest first, if a match needs every clause and each form is one term. It is
   * empty otherwise.
   */
  public final List<List<Form>> plainClauses;

  final List<Form> unwanted = new ArrayList<>();

  /**
   * All the words that were typed, and what finds them as a field; null if no field can be just
   * those.
   */
  final @Nullable Form whole;

  public final @Nullable WholeFields wholeFields;

  /** Holds every doc that the search may show or count. */
  public Condition scope = _ -> DocSets.EVERY;

  /** Whether it is a leaf of a tree. The leaves together must fit the search's memory. */
  public boolean isOneOfMany;

  public final SegmentCache cache;
  public final Deadline deadline;
  final SearchMemory.Claim memory;
  private final @Nullable SegmentWords[] bySegment;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  /**
   * @param search without statistics if it scores nothing
   */
  public WordQuery(Search search, ShardSet shards, SegmentCache cache) {
    Words words = search.getWords();
    WordStatistics statistics = search.getStatistics();
    long docs = 0;
    long spans = 0;
    for (Segment segment : shards.segments()) {
      docs += segment.maxDoc();
      spans += FieldSpans.bytes(segment.maxDoc(), words.getFieldsCount());
    }
    spansFit = cache.hasRoomFor(spans);
    scoring =
        !search.getAfter().getKey().isEmpty() && cache.hasRoomFor(KnownScores.bytes(docs))
            ? new Scoring(words, statistics)
            : null;
    testsFewMatches =
        search.getSortCount() + search.getFacetsCount() == 0
            && !search.getCount()
            && !search.hasProofread();
    this.cache = cache;
    deadline = shards.deadline();
    memory = shards.memory();
    bySegment = new SegmentWords[shards.segments().size()];
    fields = new FieldWeights(words, statistics);
    least =
        Math.min(
            words.getWantedCount(),
            words.getAny() ? Math.max(1, words.getLeast()) : Integer.MAX_VALUE);
    Iterator<Float> rarities = statistics.getRaritiesList().iterator();
    double allWords = 0;
    for (Clause clause : words.getWantedList()) {
      List<Form> forms = new ArrayList<>();
      addForms(clause, 1 + clause.getRepeats(), "word", rarities, forms);
      wanted.add(forms);
      allWords += forms.getFirst().factor;
    }
    // A segment that lacks a plain word is then spared the search for completions and spellings.
    wanted.sort(Comparator.comparing(WordQuery::hasLoose));
    overlap = new Overlap(search, wanted);
    words.getUnwantedList().forEach(clause -> unwanted.addAll(unscored(clause)));
    whole =
        words.hasWhole()
            ? Form.of(words.getWhole(), words.getWhole(), WHOLE_FIELD_SHARE * allWords, 1, "word")
            : null;
    wholeFields = whole == null ? null : new WholeFields(whole.terms);
    plainClauses = findPlainClauses();
    isScored = statistics.getRaritiesCount() > 0;
    touchTerms(shards.segments());
  }

  private List<List<Form>> findPlainClauses() {
    if (least < wanted.size() || overlap.counts) {
      return List.of();
    }
    for (List<Form> forms : wanted) {
      for (Form form : forms) {
        if (form.terms.length != 1) {
          return List.of();
        }
      }
    }
    List<List<Form>> rarestFirst = new ArrayList<>(wanted);
    rarestFirst.sort((one, other) -> Float.compare(other.getFirst().rarity, one.getFirst().rarity));
    return rarestFirst;
  }

  /** What a code of 1 is at most worth in a score, by {@link FieldWeights#worth}. */
  float scaleOf(Form form, float usualWorth, int ceiling) {
    return (float) (form.factor * fields.worth(usualWorth, ceiling));
  }

  /** Each segment would otherwise wait for one cache miss after another. */
  private void touchTerms(List<Segment> segments) {
    List<Term> terms = new ArrayList<>();
    boolean isLazy = isScored && !plainClauses.isEmpty();
    for (List<Form> forms : isLazy ? plainClauses : wanted) {
      for (Form form : forms) {
        if (form.spelling.getRelation() != Clause.Relation.SPACING) {
          Collections.addAll(terms, form.terms);
        }
      }
    }
    if (wholeFields != null && isScored && (!isLazy || wanted.size() == 1)) {
      terms.add(wholeFields.marker());
    }
    long sum = 0;
    for (int reads = 1;
        reads <= Dictionary.READS_TO_DOCS - (plainClauses.isEmpty() ? 0 : 1)
            && terms.size() <= MOST_TOUCHED;
        reads++) {
      for (Segment segment : segments) {
        Dictionary dictionary = segment.contents().dictionary();
        // A Conjunction seldom needs more than the rarest word of a small segment.
        int needed = isLazy && segment.maxDoc() <= DocSet.WINDOW ? 1 : terms.size();
        for (int i = 0; i < Math.min(needed, terms.size()); i++) {
          sum += dictionary.touch(terms.get(i), reads);
        }
      }
    }
    touched = sum;
  }

  private static boolean hasLoose(List<Form> clause) {
    for (Form form : clause) {
      if (form.loose != null) {
        return true;
      }
    }
    return false;
  }

  private static float next(Iterator<Float> rarities) {
    return rarities.hasNext() ? rarities.next() : 0;
  }

  public static List<Form> unscored(Clause clause) {
    List<Form> forms = new ArrayList<>();
    addForms(clause, 0, "word", Collections.emptyIterator(), forms);
    return forms;
  }

  /** In the order of {@link Forms#of}. */
  private static void addForms(
      Clause clause, double share, String by, Iterator<Float> rarities, List<Form> into) {
    into.add(Form.of(clause, clause, share, next(rarities), by));
    if (Forms.isLoose(clause)) {
      float rarity = next(rarities);
      double factor = share * LOOSE_SHARE * rarity;
      String how =
          clause.getTypos() == 0 ? "prefix" : clause.getPrefix() ? "prefix_or_typo" : "typo";
      LooseWord loose = new LooseWord(clause);
      into.add(new Form(new Term[0], new int[0], clause, clause, loose, factor, rarity, how));
    }
    for (Clause stem : clause.getStemmedList()) {
      String how = by.equals("word") ? "stem" : by;
      into.add(Form.of(stem, clause, share * OTHER_FORM_SHARE, next(rarities), how));
    }
    for (Clause variant : clause.getVariantsList()) {
      boolean isCloser =
          variant.getRelation() == Clause.Relation.ACCENTS
              || variant.getRelation() == Clause.Relation.JOINED;
      double own = isCloser ? share / OTHER_FORM_SHARE : share * OTHER_FORM_SHARE;
      addForms(variant, own, Ascii.toLowerCase(variant.getRelation().name()), rarities, into);
    }
  }

  /** That of a wanted word if one fits, since it may have found its spellings already. */
  public LooseWord looseWordOf(Clause clause) {
    LooseWord fresh = new LooseWord(clause);
    for (List<Form> forms : wanted) {
      for (Form form : forms) {
        if (form.loose != null && form.loose.asksTheSameAs(fresh)) {
          return form.loose;
        }
      }
    }
    return fresh;
  }

  /** Counts a list that it keeps, if it is a leaf. */
  void keep(@Nullable WeightedDocs list) {
    if (isOneOfMany && list != null) {
      memory.keepForTree(list, BestOfTerms.bytes(list));
    }
  }

  /** No doc's words score as much. */
  public double unreachableScore() {
    double factors = 0;
    for (List<Form> forms : wanted) {
      factors += forms.stream().mapToDouble(Form::factor).max().orElse(0);
    }
    return (factors * overlap.fieldFactor(1, 1) + (whole == null ? 0 : whole.factor))
        * fields.sum();
  }

  public SegmentWords in(Segment segment) {
    SegmentWords known = bySegment[segment.number()];
    if (known == null) {
      deadline.check();
      known = new SegmentWords(this, segment);
      bySegment[segment.number()] = known;
    }
    return known;
  }
}
