package io.freshet.search.query.execute.words;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.BestOfTerms;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.FieldNarrower;
import io.freshet.search.index.terms.FieldSpans;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.Places;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.ReadAhead;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.WeightedDocs;
import io.freshet.search.query.execute.segments.Contenders;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.spelling.Spellings;
import io.freshet.search.query.wire.Clause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Where one form of a word or a phrase occurs in one segment, and what that earns. */
abstract class Occurrences {
  /** What the forms of one segment share. */
  static final class Reader {
    private static final int POSITIONS_BETWEEN_CHECKS = 4096;
    private static final int LEAST_DOCS_NARROWED = 64;
    private static final int POSTINGS_NARROWED_PER_TEST = 16;

    private record InFields(Term text, ImmutableIntArray fields) {}

    final WordQuery query;
    final Segment segment;
    final Layout layout;
    final float worth;
    final boolean searchesEveryField;
    final IntsRefBuilder starts = new IntsRefBuilder();
    final IntsRefBuilder positions = new IntsRefBuilder();

    /** What each of the doc's fields gave to the latest weight that was not 0. */
    long[] weightsByField = {};

    private int work;

    Reader(WordQuery query, Segment segment) {
      this.query = query;
      this.segment = segment;
      this.layout = new Layout(segment.contents().dictionary());
      this.worth = query.fields.worth(segment.contents().dictionary().yardstick());
      searchesEveryField = query.fields.searchesAll(segment.view().textFields());
    }

    /**
     * The term's docs in just the searched fields. Null where it is cheaper to test each match, or
     * the only way.
     */
    @Nullable WeightedDocs narrow(Term text, Postings term) {
      if (searchesEveryField) {
        return term;
      }
      if (term.size() < LEAST_DOCS_NARROWED || !mayUseSpans()) {
        return null;
      }
      ImmutableIntArray fields = query.fields.searched();
      WeightedDocs narrowed =
          query.cache.onceItPays(
              requireNonNull(segment.contents().dictionary().identity()),
              new InFields(text, fields),
              query.testsFewMatches ? 0 : 1,
              () -> spans(fields).narrow(term, query.deadline::check),
              BestOfTerms::bytes);
      query.keep(narrowed);
      return narrowed;
    }

    /** So many docs were tested for want of {@link #narrow}. */
    void noteTested(Term text, Postings term, int docs) {
      Object identity = segment.contents().dictionary().identity();
      if (identity != null) {
        query.cache.didWithout(
            identity,
            new InFields(text, query.fields.searched()),
            (double) POSTINGS_NARROWED_PER_TEST * docs / term.size());
      }
    }

    /**
     * For many terms, whose docs in the searched fields are needed only for a moment.
     *
     * @param stretches as for {@link Postings#within}; null for the whole segment
     */
    UnaryOperator<Postings> narrower(int @Nullable [] stretches) {
      if (searchesEveryField) {
        return term -> stretches == null ? term : term.within(stretches);
      }
      int[] wanted = stretches == null ? new int[] {0, segment.maxDoc()} : stretches;
      BiFunction<Postings, int[], Postings> inFields =
          mayUseSpans()
              ? spans(query.fields.searched())::list
              : new FieldNarrower(segment.contents().dictionary(), query.fields::isSearched)::list;
      return term -> inFields.apply(term, wanted);
    }

    private boolean mayUseSpans() {
      return query.spansFit && segment.contents().dictionary().identity() != null;
    }

    private FieldSpans spans(ImmutableIntArray fields) {
      return query.cache.answer(
          segment,
          fields,
          () -> new FieldSpans(segment.contents(), fields, query.deadline::check),
          _ -> FieldSpans.bytes(segment.maxDoc(), fields.length()));
    }

    boolean read(Places term, int doc, IntsRefBuilder into) {
      boolean isThere = term.positions(doc, into);
      spend(isThere ? 1 + into.length() : 1);
      return isThere;
    }

    /** Counts positions that were read, and now and then looks at the time. */
    void spend(int read) {
      work += read;
      if (work > POSITIONS_BETWEEN_CHECKS) {
        work = 0;
        query.deadline.check();
      }
    }

    long weigh(int doc, boolean inAnyField) {
      weightsByField = ArrayUtil.growNoCopy(weightsByField, layout.at(doc).fields());
      return query.fields.weigh(layout, starts.ints(), starts.length(), inAnyField, weightsByField);
    }

    long weigh(Places term, int doc) {
      return read(term, doc, starts) ? weigh(doc, /* inAnyField= */ true) : 0;
    }
  }

  /** Its docs and maybe others, each with a code that bounds its weight. */
  final WeightedDocs bounds;

  final WordQuery.Form form;

  /** What a code of 1 is at most worth in a score. */
  final float scale;

  Occurrences(Reader reader, WeightedDocs bounds, WordQuery.Form form) {
    this.bounds = bounds;
    this.form = form;
    this.scale = reader.query.scaleOf(form, reader.worth, bounds.ceiling());
  }

  /** As {@link FieldWeights#weigh} gives it. */
  abstract long weight(int doc);

  /** Exactly the docs that have it in a searched field. */
  abstract DocSet docs();

  final DocSet docs(boolean boundsAreExact) {
    return boundsAreExact ? bounds : DocSets.all(List.of(bounds, weighty()));
  }

  final DocSet weighty() {
    return DocSets.passing(doc -> weight(doc) > 0);
  }

  /** Null if the segment lacks it. */
  static @Nullable Occurrences of(WordQuery.Form form, Reader reader) {
    Dictionary dictionary = reader.segment.contents().dictionary();
    if (form.loose() != null) {
      Spellings found = form.loose().in(reader);
      return found.docs == null ? null : new Loose(reader, found, found.docs, form);
    }
    if (NearPhrase.isNeededFor(form.own())) {
      return NearPhrase.find(form, reader);
    }
    Postings[] terms = new Postings[form.terms().length];
    for (int i = 0; i < terms.length; i++) {
      Postings found = dictionary.find(form.terms()[i]);
      if (found == null) {
        return null;
      }
      terms[i] = found;
    }
    return terms.length == 1
        ? new Word(reader, terms[0], reader.narrow(form.terms()[0], terms[0]), form)
        : Phrase.of(reader, terms, form);
  }

  static final class Word extends Occurrences {
    private static final int LEAST_TESTS_NOTED = 16;
    private static final int MOST_EXPECTED = 32;

    private final Reader reader;
    final Postings term;
    private final boolean isNarrowed;
    private int tested;

    /** Docs that are about to be scored, each plus one and followed by its index in the term. */
    private long[] expected = {};

    Word(Reader reader, Postings term, @Nullable WeightedDocs narrowed, WordQuery.Form form) {
      super(reader, narrowed == null ? term : narrowed, form);
      this.reader = reader;
      this.term = term;
      this.isNarrowed = narrowed != null;
    }

    @Override
    DocSet docs() {
      return bounds.size() == 0 ? DocSets.NONE : docs(isNarrowed);
    }

    @Override
    long weight(int doc) {
      if (!isNarrowed && ++tested >= LEAST_TESTS_NOTED && Integer.bitCount(tested) == 1) {
        reader.noteTested(form.terms()[0], term, tested / 2);
      }
      long found = expected.length == 0 ? 0 : expected[doc % MOST_EXPECTED];
      if (found >>> Integer.SIZE != doc + 1) {
        return reader.weigh(term, doc);
      }
      if ((int) found < 0) {
        return 0;
      }
      term.positionsAt((int) found, reader.starts);
      reader.spend(1 + reader.starts.length());
      return reader.weigh(doc, /* inAnyField= */ true);
    }

    void readAhead(int doc, ReadAhead ahead) {
      expected = expected.length == 0 ? new long[MOST_EXPECTED] : expected;
      int index = term.indexOf(doc);
      expected[doc % MOST_EXPECTED] = (doc + 1L) << Integer.SIZE | Integer.toUnsignedLong(index);
      if (index >= 0) {
        term.readAhead(index, ahead);
      }
    }
  }

  /** It occurs no more often than any of its terms, so any of them bounds it. */
  private static final class Phrase extends Occurrences {
    private static final int MOST_DOCS_TRIED_AHEAD = 1 << 14;

    private record Question(Clause own, List<String> spelling, ImmutableIntArray fields) {}

    private final Reader reader;
    private final Postings[] terms;
    private final PhraseFinder finder;
    private final boolean isOneWord;
    private final boolean isListed;

    /**
     * @param listed exactly its docs, if they are known
     */
    private Phrase(
        Reader reader, Postings[] terms, WordQuery.Form form, @Nullable Postings listed) {
      super(reader, listed == null ? rarest(terms) : listed, form);
      this.reader = reader;
      this.terms = terms;
      this.finder = new PhraseFinder(reader, terms, form);
      this.isOneWord = form.spelling().getIsOneWord();
      this.isListed = listed != null;
    }

    /**
     * One that stands for a word is listed if that is cheap. It mostly occurs nowhere, and would
     * still have each match of the word tested.
     */
    static @Nullable Phrase of(Reader reader, Postings[] terms, WordQuery.Form form) {
      Postings rarest = rarest(terms);
      if (!form.spelling().getIsOneWord() || rarest.size() > MOST_DOCS_TRIED_AHEAD) {
        return new Phrase(reader, terms, form, null);
      }
      WordQuery query = reader.query;
      Postings listed =
          query.cache.answer(
              reader.segment,
              new Question(form.own(), form.spelling().getTermsList(), query.fields.searched()),
              () -> rarest.only(new Phrase(reader, terms, form, null).docs()::contains),
              BestOfTerms::bytes);
      return listed.size() == 0 ? null : new Phrase(reader, terms, form, listed);
    }

    private static Postings rarest(Postings[] terms) {
      Postings rarest = terms[0];
      for (Postings term : terms) {
        rarest = term.size() < rarest.size() ? term : rarest;
      }
      return rarest;
    }

    @Override
    DocSet docs() {
      if (isListed) {
        return bounds;
      }
      List<DocSet> parts = new ArrayList<>(Arrays.asList(terms));
      parts.add(weighty());
      return DocSets.all(parts);
    }

    @Override
    long weight(int doc) {
      return finder.findStarts(doc) ? reader.weigh(doc, isOneWord) : 0;
    }
  }

  /** Of several completions or near spellings in a doc, the best counts. */
  private static final class Loose extends Occurrences {
    private final Reader reader;
    private final LooseWord word;
    private final Spellings found;
    private long best;
    private long bestStart;
    private @Nullable Places bestTerm;

    Loose(Reader reader, Spellings found, WeightedDocs docs, WordQuery.Form form) {
      super(reader, docs, form);
      this.reader = reader;
      this.word = requireNonNull(form.loose());
      this.found = found;
    }

    @Override
    DocSet docs() {
      return bounds;
    }

    @Override
    long weight(int doc) {
      if (!bounds.contains(doc)) {
        return 0;
      }
      best = 0;
      bestTerm = null;
      found.forEachRareIn(doc, term -> consider(term, doc));
      for (Spellings.Common next : found.common) {
        if (!mayBeatBest(next.ceiling())) {
          break;
        }
        consider(next.term(), doc);
      }
      if (found.unlistedCeiling > 0 && mayBeatBest(found.unlistedCeiling)) {
        word.forEach(reader.segment, reader.query, (_, term) -> consider(term, doc));
      }
      return bestTerm == null ? 0 : reader.weigh(bestTerm, doc);
    }

    private void consider(Places term, int doc) {
      long weight = reader.weigh(term, doc);
      // Segments list their terms in different orders, so a tie goes to the first in the text.
      if (weight > best || (weight == best && weight > 0 && start(doc) < bestStart)) {
        best = weight;
        bestTerm = term;
        bestStart = start(doc);
      }
    }

    /** The field and then the position, since replicas may lay out a doc's fields differently. */
    private long start(int doc) {
      int position = reader.starts.intAt(0);
      Layout layout = reader.layout.at(doc);
      int place = 0;
      while (layout.end(place) <= position) {
        place++;
      }
      return (long) layout.field(place) << Integer.SIZE | position;
    }

    private boolean mayBeatBest(int ceiling) {
      float most = reader.query.fields.worth(reader.worth, ceiling) * ceiling;
      float gain = reader.query.overlap.counts ? Overlap.MOST_GAIN : 1;
      return most * gain >= best * FieldWeights.UNIT * Contenders.SLACK;
    }
  }
}
