package io.freshet.search.index.terms;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A term to look up, made once for all segments. */
public final class Term {
  final long[] key;

  public Term(String text) {
    this(new BytesRef(text));
  }

  public Term(BytesRef text) {
    this.key = Keys.of(text);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Term that && Arrays.equals(key, that.key);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(key);
  }
}
