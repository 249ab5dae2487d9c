package io.freshet.search.query.execute;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.terms.FieldNarrower;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.wire.Clause;
import java.io.IOException;
import java.io.UncheckedIOException;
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

  private record Question(BytesRef word, boolean prefix, int typos) {}

  private record InFields(Question question, ImmutableIntArray fields) {}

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

  Spellings in(Occurrences.Reader reader) {
    WordQuery query = reader.query;
    return query.cache.answer(
        reader.segment,
        new InFields(question, query.fields.searched()),
        () -> find(reader),
        Spellings::bytes);
  }

  private Spellings find(Occurrences.Reader reader) {
    WordQuery query = reader.query;
    Segment segment = reader.segment;
    FieldNarrower fields =
        new FieldNarrower(segment.contents().dictionary(), query.fields::isSearched);
    Spellings.Builder found = new Spellings.Builder(segment.maxDoc(), query.memory);
    forEach(
        segment,
        query.deadline,
        term -> {
          reader.spend((int) term.size());
          found.add(term, reader.searchesEveryField ? term : fields.narrow(term));
        });
    return found.build();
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
