package io.freshet.search.query.execute;

import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;

/** A collector that has no use for scores. */
@FunctionalInterface
interface MatchCollector extends LeafCollector {
  @Override
  default void setScorer(Scorable scorer) {}
}
