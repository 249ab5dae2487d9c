package io.freshet.search.query.execute.segments;

import io.freshet.search.index.docs.DocSet;

/** What a match must meet. */
@FunctionalInterface
public interface Condition {
  /** The segment's docs that meet it. What it says of docs that do not count means nothing. */
  DocSet in(Segment segment);
}
