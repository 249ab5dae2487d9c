package io.freshet.search.query.execute;

import io.freshet.search.index.terms.BestOfTerms;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.index.terms.WeightedDocs;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.wire.Clause;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.index.AutomatonTermsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** The completions and near spellings of a word, without the word itself. For one thread. */
final class LooseWord {
  private static final int TERMS_BETWEEN_CHECKS = 256;
  private static final int TERMS_RESERVED_AT_ONCE = 64;
  private static final long BYTES_PER_TERM = 112;

  /**
   * Those that a segment has.
   *
   * @param terms as many as had room, by their ceilings, the highest first
   * @param unlistedCeiling the highest ceiling of the others; 0 if there are none
   * @param docs null if there are none
   */
  record Spellings(List<Postings> terms, int unlistedCeiling, @Nullable WeightedDocs docs) {
    long bytes() {
      return BYTES_PER_TERM * terms.size() + (docs == null ? 0 : BestOfTerms.bytes(docs));
    }
  }

  private record Question(BytesRef word, boolean prefix, int typos) {}

  private final Question question;
  private @Nullable CompiledAutomaton near;

  LooseWord(Clause clause) {
    question =
        new Question(new BytesRef(clause.getTerms(0)), clause.getPrefix(), clause.getTypos());
  }

  private CompiledAutomaton near() {
    if (near == null) {
      near =
          FuzzyQuery.getFuzzyAutomaton(
              question.word.utf8ToString(),
              question.typos,
              Forms.FIXED_LETTERS,
              /* transpositions= */ true);
    }
    return near;
  }

  private boolean completes(BytesRef term) {
    return question.prefix && StringHelper.startsWith(term, question.word);
  }

  boolean accepts(String term) {
    BytesRef bytes = new BytesRef(term);
    return completes(bytes)
        || (question.typos > 0
            && near().getByteRunnable().run(bytes.bytes, bytes.offset, bytes.length));
  }

  Spellings in(Segment segment, WordQuery query) {
    return query.cache.answer(segment, question, () -> find(segment, query), Spellings::bytes);
  }

  private Spellings find(Segment segment, WordQuery query) {
    Listing found = new Listing(query.memory);
    forEach(segment, query.deadline, found);
    List<Postings> terms = found.terms;
    terms.sort(Comparator.comparingInt(term -> -term.ceiling()));
    if (found.unlistedCeiling > 0) {
      return new Spellings(
          terms,
          found.unlistedCeiling,
          BestOfTerms.ofAll(each -> forEach(segment, query.deadline, each), segment.maxDoc()));
    }
    return new Spellings(
        terms,
        0,
        terms.isEmpty() ? null : BestOfTerms.of(terms, segment.maxDoc(), query.deadline::check));
  }

  /** Lists terms for as long as the search has room for them. */
  private static final class Listing implements Consumer<Postings> {
    final List<Postings> terms = new ArrayList<>();
    int unlistedCeiling;
    private final SearchMemory.Claim memory;

    Listing(SearchMemory.Claim memory) {
      this.memory = memory;
    }

    @Override
    public void accept(Postings term) {
      boolean needsRoom = terms.size() % TERMS_RESERVED_AT_ONCE == TERMS_RESERVED_AT_ONCE - 1;
      if (unlistedCeiling > 0
          || (needsRoom && !memory.tryList(TERMS_RESERVED_AT_ONCE * BYTES_PER_TERM))) {
        unlistedCeiling = Math.max(unlistedCeiling, Math.max(1, term.ceiling()));
      } else {
        terms.add(term);
      }
    }
  }

  /** Walks those that a segment has. There may be millions. */
  void forEach(Segment segment, Deadline deadline, Consumer<Postings> each) {
    deadline.check();
    int seen = 0;
    TermCursor cursor = segment.contents().dictionary().terms();
    if (question.prefix && cursor.seekCeil(question.word) != TermsEnum.SeekStatus.END) {
      for (BytesRef term = cursor.term(); term != null && completes(term); term = cursor.next()) {
        visit(cursor, ++seen, deadline, each);
      }
    }
    try {
      TermsEnum accepted =
          question.typos == 0 ? TermsEnum.EMPTY : new AutomatonTermsEnum(cursor, near());
      for (BytesRef term = accepted.next(); term != null; term = accepted.next()) {
        if (!completes(term)) {
          visit(cursor, ++seen, deadline, each);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void visit(TermCursor cursor, int seen, Deadline deadline, Consumer<Postings> each) {
    if (!cursor.term().bytesEquals(question.word)) {
      each.accept(cursor.postings());
    }
    if (seen % TERMS_BETWEEN_CHECKS == 0) {
      deadline.check();
    }
  }
}
