package io.freshet.search.query.execute;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.BestOfTerms;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.FieldSpans;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.WeightedDocs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** Where one form of a word or a phrase occurs in one segment, and what that earns. */
abstract class Occurrences {
  /** What the forms of one segment share. */
  static final class Reader {
    private static final int POSITIONS_BETWEEN_CHECKS = 4096;
    private static final int LEAST_DOCS_NARROWED = 64;

    private record InFields(Term text, ImmutableIntArray fields) {}

    final WordQuery query;
    final Segment segment;
    final Layout layout;
    final float worth;
    final boolean searchesEveryField;
    final IntsRefBuilder starts = new IntsRefBuilder();
    final IntsRefBuilder positions = new IntsRefBuilder();
    private int work;

    Reader(WordQuery query, Segment segment) {
      this.query = query;
      this.segment = segment;
      this.layout = new Layout(segment.contents().dictionary());
      this.worth = query.fields.worth(segment.contents().dictionary().yardstick());
      ImmutableIntArray fields = segment.view().textFields();
      boolean all = true;
      for (int i = 0; i < fields.length(); i++) {
        all &= query.fields.isSearched(fields.get(i));
      }
      searchesEveryField = all;
    }

    /**
     * The term's docs in just the searched fields. Null where it is cheaper to test each match, or
     * the only way.
     */
    @Nullable WeightedDocs narrow(Term text, Postings term) {
      if (searchesEveryField) {
        return term;
      }
      if (term.size() < LEAST_DOCS_NARROWED
          || !query.spansFit
          || segment.contents().dictionary().identity() == null) {
        return null;
      }
      ImmutableIntArray fields = query.fields.searched();
      return query.cache.answer(
          segment,
          new InFields(text, fields),
          () -> spans(fields).narrow(term, query.deadline::check),
          BestOfTerms::bytes);
    }

    private FieldSpans spans(ImmutableIntArray fields) {
      return query.cache.answer(
          segment,
          fields,
          () -> new FieldSpans(segment.contents(), fields, query.deadline::check),
          _ -> FieldSpans.bytes(segment.maxDoc(), fields.length()));
    }

    boolean read(Postings term, int doc, IntsRefBuilder into) {
      boolean isThere = term.positions(doc, into);
      work += isThere ? 1 + into.length() : 1;
      if (work > POSITIONS_BETWEEN_CHECKS) {
        work = 0;
        query.deadline.check();
      }
      return isThere;
    }

    long weigh(int doc, int span) {
      return query.fields.weigh(layout.at(doc), starts.ints(), starts.length(), span);
    }

    long weigh(Postings term, int doc) {
      return read(term, doc, starts) ? weigh(doc, 0) : 0;
    }
  }

  /** Its docs and maybe others, each with a code that bounds its weight. */
  final WeightedDocs bounds;

  final double factor;

  /** What a code of 1 is at most worth in a score. */
  final float scale;

  Occurrences(Reader reader, WeightedDocs bounds, double factor) {
    this.bounds = bounds;
    this.factor = factor;
    this.scale = (float) (factor * reader.query.fields.worth(reader.worth, bounds.ceiling()));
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
      LooseWord.Spellings found = form.loose().in(reader.segment, reader.query);
      return found.docs() == null ? null : new Loose(reader, found.terms(), found.docs(), form);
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
        : new Phrase(reader, terms, form);
  }

  static final class Word extends Occurrences {
    private final Reader reader;
    final Postings term;
    private final boolean isNarrowed;

    Word(Reader reader, Postings term, @Nullable WeightedDocs narrowed, WordQuery.Form form) {
      super(reader, narrowed == null ? term : narrowed, form.factor());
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
      return reader.weigh(term, doc);
    }
  }

  /** It occurs no more often than any of its terms, so any of them bounds it. */
  private static final class Phrase extends Occurrences {
    private final Reader reader;
    private final Postings[] terms;
    private final int[] offsets;

    Phrase(Reader reader, Postings[] terms, WordQuery.Form form) {
      super(reader, rarest(terms), form.factor());
      this.reader = reader;
      this.terms = terms;
      this.offsets = form.offsets();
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
      List<DocSet> parts = new ArrayList<>(Arrays.asList(terms));
      parts.add(weighty());
      return DocSets.all(parts);
    }

    @Override
    long weight(int doc) {
      if (!reader.read(terms[0], doc, reader.starts)) {
        return 0;
      }
      for (int i = 1; i < terms.length; i++) {
        if (!reader.read(terms[i], doc, reader.positions) || !keepFollowed(offsets[i])) {
          return 0;
        }
      }
      return reader.weigh(doc, offsets[offsets.length - 1]);
    }

    /** Keeps the starts that a position follows at this distance, and says if there are any. */
    private boolean keepFollowed(int offset) {
      int[] starts = reader.starts.ints();
      int[] positions = reader.positions.ints();
      int kept = 0;
      for (int i = 0, j = 0; i < reader.starts.length() && j < reader.positions.length(); ) {
        int start = starts[i];
        int other = positions[j] - offset;
        if (start == other) {
          starts[kept++] = start;
        }
        i += start <= other ? 1 : 0;
        j += other <= start ? 1 : 0;
      }
      reader.starts.setLength(kept);
      return kept > 0;
    }
  }

  /** Of several completions or near spellings in a doc, the best counts. */
  private static final class Loose extends Occurrences {
    private final Reader reader;
    private final List<Postings> terms;

    Loose(Reader reader, List<Postings> highestFirst, WeightedDocs docs, WordQuery.Form form) {
      super(reader, docs, form.factor());
      this.reader = reader;
      this.terms = highestFirst;
    }

    @Override
    DocSet docs() {
      return docs(reader.searchesEveryField);
    }

    @Override
    long weight(int doc) {
      long best = 0;
      for (int i = bounds.contains(doc) ? 0 : terms.size(); i < terms.size(); i++) {
        int ceiling = terms.get(i).ceiling();
        float most = reader.query.fields.worth(reader.worth, ceiling) * ceiling;
        if (most < best * FieldWeights.UNIT * Contenders.SLACK) {
          break;
        }
        best = Math.max(best, reader.weigh(terms.get(i), doc));
      }
      return best;
    }
  }
}
