package io.freshet.search.index.terms;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.apache.lucene.index.AutomatonTermsEnum;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/** Walks terms in the order of their bytes. To Lucene's automata it is a list of terms alone. */
public abstract class TermCursor extends BaseTermsEnum {
  /** Those of the term at which it stands. */
  public abstract Postings postings();

  @Override
  public final PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
    throw notForLucene();
  }

  @Override
  public abstract @Nullable BytesRef next();

  @Override
  public abstract BytesRef term();

  @Override
  public abstract int docFreq();

  /** Gives each term that an automaton accepts, while it stands at that term. */
  public final void forEachAccepted(CompiledAutomaton automaton, Consumer<BytesRef> each) {
    if (automaton.type == CompiledAutomaton.AUTOMATON_TYPE.NONE) {
      return;
    }
    try {
      TermsEnum accepted = new AutomatonTermsEnum(this, automaton);
      for (BytesRef term = accepted.next(); term != null; term = accepted.next()) {
        each.accept(term);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Has {@link #next} give the first term that is not below this key. */
  abstract void moveBefore(long[] key);

  @Override
  public final SeekStatus seekCeil(BytesRef text) {
    long[] key = Keys.of(text);
    BytesRef wanted = BytesRef.deepCopyOf(text);
    moveBefore(key);
    BytesRef found = next();
    return found == null
        ? SeekStatus.END
        : found.bytesEquals(wanted) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
  }

  @Override
  public final void seekExact(long ord) {
    throw notForLucene();
  }

  @Override
  public final long ord() {
    throw notForLucene();
  }

  @Override
  public final long totalTermFreq() {
    throw notForLucene();
  }

  @Override
  public final ImpactsEnum impacts(int flags) {
    throw notForLucene();
  }

  private static UnsupportedOperationException notForLucene() {
    return new UnsupportedOperationException("only the terms themselves are offered to Lucene");
  }
}
