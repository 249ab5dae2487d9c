package io.freshet.search.query.execute;

import java.io.IOException;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** One way to meet a condition: a term or a phrase in one field, a loose word, or a filter. */
interface Part {
  /** The segment's matches, hidden docs included; null if there are none. */
  @Nullable ScorerSupplier matches(Segment segment) throws IOException;

  static Part of(Weight weight) {
    return segment -> weight.scorerSupplier(segment.inAll());
  }
}
