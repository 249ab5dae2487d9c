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
  private static final int BYTES_PER_TERM = 112;

  /**
   * Those that a segment has.
   *
   * @param terms by their ceilings, the highest first
   * @param docs null if there are none
   */
  record Spellings(List<Postings> terms, @Nullable WeightedDocs docs) {
    long bytes() {
      return (long) BYTES_PER_TERM * terms.size() + (docs == null ? 0 : BestOfTerms.bytes(docs));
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
    return query.cache.answer(
        segment, question, () -> find(segment, query.deadline), Spellings::bytes);
  }

  private Spellings find(Segment segment, Deadline deadline) {
    deadline.check();
    List<Postings> terms = new ArrayList<>();
    TermCursor cursor = segment.contents().dictionary().terms();
    if (question.prefix && cursor.seekCeil(question.word) != TermsEnum.SeekStatus.END) {
      for (BytesRef term = cursor.term(); term != null && completes(term); term = cursor.next()) {
        add(cursor, terms, deadline);
      }
    }
    try {
      TermsEnum accepted =
          question.typos == 0 ? TermsEnum.EMPTY : new AutomatonTermsEnum(cursor, near());
      for (BytesRef term = accepted.next(); term != null; term = accepted.next()) {
        if (!completes(term)) {
          add(cursor, terms, deadline);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    terms.sort(Comparator.comparingInt(term -> -term.ceiling()));
    return new Spellings(
        terms, terms.isEmpty() ? null : BestOfTerms.of(terms, segment.maxDoc(), deadline::check));
  }

  private void add(TermCursor cursor, List<Postings> terms, Deadline deadline) {
    if (!cursor.term().bytesEquals(question.word)) {
      terms.add(cursor.postings());
    }
    if (terms.size() % TERMS_BETWEEN_CHECKS == TERMS_BETWEEN_CHECKS - 1) {
      deadline.check();
    }
  }
}
