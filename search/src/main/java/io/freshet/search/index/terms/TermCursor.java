package io.freshet.search.index.terms;

import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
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
