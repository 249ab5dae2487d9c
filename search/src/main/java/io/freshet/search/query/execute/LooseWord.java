package io.freshet.search.query.execute;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.Term;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.wire.Clause;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.lucene.index.AutomatonTermsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/** The completions and near spellings of a word, without the word itself. For one thread. */
final class LooseWord {
  private static final int TERMS_BETWEEN_CHECKS = 256;
  private static final int TOO_MANY_TO_REMEMBER = 1024;
  private static final long BYTES_PER_SPELLING = 56;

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
      String word = question.word.utf8ToString();
      int fixed = word.offsetByCodePoints(0, Forms.FIXED_LETTERS);
      Automaton whole =
          new LevenshteinAutomata(word.substring(fixed), /* withTranspositions= */ true)
              .toAutomaton(question.typos, word.substring(0, fixed));
      near =
          new CompiledAutomaton(
              question.prefix ? withAnyEnding(whole) : whole,
              /* finite= */ !question.prefix,
              /* simplify= */ false);
    }
    return near;
  }

  /** It stays deterministic, which a concatenation would not. */
  private static Automaton withAnyEnding(Automaton starts) {
    Automaton.Builder longer = new Automaton.Builder();
    longer.copyStates(starts);
    Transition step = new Transition();
    for (int state = 0; state < starts.getNumStates(); state++) {
      if (starts.isAccept(state)) {
        longer.addTransition(state, state, 0, Character.MAX_CODE_POINT);
        continue;
      }
      for (int left = starts.initTransition(state, step); left > 0; left--) {
        starts.getNextTransition(step);
        longer.addTransition(state, step.dest, step.min, step.max);
      }
    }
    return Operations.removeDeadStates(longer.finish());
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
    UnaryOperator<Postings> narrower = reader.narrower();
    Spellings.Builder found = new Spellings.Builder(segment.maxDoc(), query.memory);
    forEachSpelling(
        segment,
        query,
        (_, term) -> {
          reader.spend((int) term.size());
          found.add(term, narrower.apply(term));
        });
    return found.build();
  }

  /** As {@link #forEach}, but it remembers a few near spellings, which are dear to walk to. */
  void forEachSpelling(Segment segment, WordQuery query, BiConsumer<BytesRef, Postings> each) {
    List<BytesRef> few =
        question.prefix
            ? null
            : query.cache.answer(
                segment, question, () -> firstFew(segment, query.deadline), this::bytes);
    if (few == null || few.size() == TOO_MANY_TO_REMEMBER) {
      forEach(segment, query.deadline, cursor -> each.accept(cursor.term(), cursor.postings()));
      return;
    }
    for (BytesRef spelling : few) {
      Postings term = segment.contents().dictionary().find(new Term(spelling));
      if (term != null) {
        each.accept(spelling, term);
      }
    }
  }

  private List<BytesRef> firstFew(Segment segment, Deadline deadline) {
    List<BytesRef> few = new ArrayList<>();
    forEach(
        segment,
        deadline,
        cursor -> {
          if (few.size() < TOO_MANY_TO_REMEMBER) {
            few.add(BytesRef.deepCopyOf(cursor.term()));
          }
        });
    return few;
  }

  private long bytes(List<BytesRef> spellings) {
    return (BYTES_PER_SPELLING + question.word.length) * spellings.size();
  }

  /** Walks those that a segment has. There may be millions. */
  void forEach(Segment segment, Deadline deadline, Consumer<TermCursor> each) {
    deadline.check();
    int seen = 0;
    TermCursor cursor = segment.contents().dictionary().terms();
    if (question.prefix && cursor.seekCeil(question.word) != TermsEnum.SeekStatus.END) {
      for (BytesRef term = cursor.term(); term != null && completes(term); term = cursor.next()) {
        visit(cursor, ++seen, deadline, each);
      }
    }
    if (question.typos == 0) {
      return;
    }
    try {
      TermsEnum accepted = new AutomatonTermsEnum(cursor, near());
      for (BytesRef term = accepted.next(); term != null; term = accepted.next()) {
        if (!completes(term)) {
          visit(cursor, ++seen, deadline, each);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void visit(TermCursor cursor, int seen, Deadline deadline, Consumer<TermCursor> each) {
    if (!cursor.term().bytesEquals(question.word)) {
      each.accept(cursor);
    }
    if (seen % TERMS_BETWEEN_CHECKS == 0) {
      deadline.check();
    }
  }
}
