package io.freshet.search.query.execute.words;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.ReadAhead;
import io.freshet.search.index.terms.Term;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.wire.Explanation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search's words in one segment: which docs match, what they score, and bounds of those scores. A
 * score is made of the doc's own text and the search's statistics, and of nothing else.
 */
@SuppressWarnings("ReferenceEquality")
public final class SegmentWords {
  private static final int NO_FIELD = -1;

  private final WordQuery query;
  private final Occurrences.Reader reader;

  // By clause. They end early if no doc can match.
  private final List<List<Occurrences>> earning = new ArrayList<>();
  private final List<DocSet> clauses = new ArrayList<>();

  private @Nullable WordScorer scorer;
  private final DocSet wanted;

  private boolean hasSoughtMarker;
  private @Nullable Postings marker;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  SegmentWords(WordQuery query, Segment segment) {
    this.query = query;
    reader = new Occurrences.Reader(query, segment);
    int mayLack = query.wanted.size() - query.least;
    for (int i = 0; i < query.wanted.size() && mayLack >= 0; i++) {
      earning.add(new ArrayList<>(query.wanted.get(i).size()));
      clauses.add(anyOf(query.wanted.get(i), earning.getLast()));
      mayLack -= clauses.getLast() == DocSets.NONE ? 1 : 0;
    }
    wanted = DocSets.atLeast(query.least, clauses);
  }

  /** Most segments never score a doc. */
  private WordScorer scorer() {
    if (scorer == null) {
      scorer = new WordScorer(reader, earning);
    }
    return scorer;
  }

  private DocSet anyOf(List<WordQuery.Form> forms, List<Occurrences> found) {
    List<DocSet> sets = new ArrayList<>(forms.size());
    for (WordQuery.Form form : forms) {
      Occurrences occurrences = Occurrences.of(form, reader);
      if (occurrences != null) {
        found.add(occurrences);
        sets.add(occurrences.docs());
      }
    }
    return DocSets.any(sets);
  }

  public DocSet wanted() {
    return wanted;
  }

  public DocSet withEveryWord() {
    return DocSets.all(clauses);
  }

  /**
   * @param most all of the clauses, or all but one
   */
  public DocSet meetingAtMost(int most) {
    return most < query.wanted.size() ? DocSets.not(withEveryWord()) : DocSets.EVERY;
  }

  public DocSet unwanted() {
    return withAnyOf(query.unwanted);
  }

  public DocSet withAnyOf(List<WordQuery.Form> forms) {
    return anyOf(forms, new ArrayList<>());
  }

  /**
   * @param wholeField the doc's {@link #wholeFieldScore}
   */
  public double score(int doc, double wholeField) {
    return scorer().score(doc, wholeField);
  }

  /** Null if none are kept. */
  public @Nullable KnownScores knownScores() {
    Object identity = reader.segment.contents().dictionary().identity();
    return query.scoring == null || identity == null
        ? null
        : new KnownScores(query.cache, identity, reader.segment.maxDoc(), query.scoring);
  }

  public void explain(int doc, Explanation.Builder into) {
    scorer().explain(doc, into);
    int field = wholeField(doc);
    if (field != NO_FIELD) {
      into.getWholeFieldBuilder()
          .setField(query.fields.idOf(field))
          .setScore((float) wholeFieldScore(doc));
    }
  }

  /** Has what {@link #score} needs read ahead. */
  public void readAhead(int doc, ReadAhead ahead) {
    reader.layout.readAhead(doc, ahead);
    scorer().readAhead(doc, ahead);
  }

  /**
   * New bounds of {@link #score}, for one pass over the segment.
   *
   * @param lengths those of the docs' fields; null if they may be any
   */
  public WordBounds bounds(WordBounds.Met met, UsualLengths.@Nullable Range lengths) {
    float[] byCode = null;
    if (query.overlap.counts) {
      OverlapBounds asked =
          new OverlapBounds(query.fields.weighed(), lengths, reader.worth, met.most());
      byCode = query.cache.answer(asked, asked::byCode, all -> (long) Float.BYTES * all.length);
    }
    return new WordBounds(earning, query, met, byCode, reader.segment.maxDoc());
  }

  private @Nullable Postings marker() {
    if (!hasSoughtMarker && query.wholeFields != null) {
      hasSoughtMarker = true;
      marker = find(query.wholeFields.marker());
    }
    return marker;
  }

  /** How many docs {@link #marked} would pass over in the whole segment. */
  public long costOfMarked() {
    Postings docs = marker();
    return docs == null ? 0 : docs.size();
  }

  /** The docs of some stretches in which a field may be the whole query, and maybe others. */
  public DocSet marked(int[] stretches) {
    Postings docs = marker();
    return docs == null
        ? DocSets.NONE
        : requireNonNull(query.wholeFields).candidates(docs, stretches);
  }

  /** What the doc earns for its weightiest searched field that is the whole query, or 0. */
  public double wholeFieldScore(int doc) {
    int field = wholeField(doc);
    return field == NO_FIELD
        ? 0
        : requireNonNull(query.whole).factor() * query.fields.wholeWeight(field);
  }

  private int wholeField(int doc) {
    WordQuery.Form whole = query.whole;
    Postings marked = marker();
    if (whole == null
        || marked == null
        || !requireNonNull(query.wholeFields).isCandidate(marked, doc)
        || !reader.read(marked, doc, reader.starts)) {
      return NO_FIELD;
    }
    int weightiest = NO_FIELD;
    Layout layout = reader.layout.at(doc);
    for (int place = 0; place < layout.fields(); place++) {
      int start = layout.start(place);
      if (layout.length(place) == whole.terms().length
          && outweighs(layout.field(place), weightiest)
          && Arrays.binarySearch(reader.starts.ints(), 0, reader.starts.length(), start) >= 0
          && followEachOther(whole.terms(), doc, start)) {
        weightiest = layout.field(place);
      }
    }
    return weightiest;
  }

  /** A tie goes to the lower key, since replicas may lay out a doc's fields differently. */
  private boolean outweighs(int field, int other) {
    int order = Float.compare(query.fields.wholeWeight(field), query.fields.wholeWeight(other));
    return order > 0 || (order == 0 && field < other);
  }

  public float highestWholeFieldScore() {
    return query.whole == null
        ? 0
        : (float) (query.whole.factor() * query.fields.highestWholeWeight());
  }

  /**
   * Adds to each doc's bound what its weightiest field of the query's length would earn as a whole.
   * Short names that are common words are so many that their positions are too dear to read.
   */
  public void addWholeFieldBounds(int[] docs, int count, float[] bounds) {
    WordQuery.Form whole = requireNonNull(query.whole);
    for (int reads = 1; reads <= 2; reads++) {
      for (int i = 0; i < count; i++) {
        touched += reader.layout.touch(docs[i], reads);
      }
    }
    for (int i = 0; i < count; i++) {
      float weight = 0;
      Layout layout = reader.layout.at(docs[i]);
      for (int place = 0; place < layout.fields(); place++) {
        if (layout.length(place) == whole.terms().length) {
          weight = Math.max(weight, query.fields.wholeWeight(layout.field(place)));
        }
      }
      bounds[i] += (float) (whole.factor() * weight);
    }
  }

  private boolean followEachOther(Term[] terms, int doc, int start) {
    for (int i = 0; i < terms.length; i++) {
      Postings term = find(terms[i]);
      if (term == null
          || !reader.read(term, doc, reader.positions)
          || Arrays.binarySearch(reader.positions.ints(), 0, reader.positions.length(), start + i)
              < 0) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Postings find(Term term) {
    return reader.segment.contents().dictionary().find(term);
  }
}
