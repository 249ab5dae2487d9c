package io.freshet.search.index;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A filter on values that are kept by ordinal, outside the segments that a query walks. It accepts
 * the items that it lists, and those that pass its test.
 */
abstract class ItemFilter extends Query {
  /** Two reads at random places in memory, on Lucene's scale where an addition is 1. */
  private static final float MATCH_COST = 100;

  @Nullable ColumnTest test(ColumnarView view) {
    return null;
  }

  void list(ColumnarView view, DocList docs) throws IOException {}

  /** The filter in one view. If {@code passing} is there, it spares the test. */
  private record Matches(
      DocList listed, @Nullable IntPredicate test, FixedBitSet @Nullable [] passing) {}

  private Matches in(ColumnarView view, IndexSearcher searcher) throws IOException {
    DocList listed = new DocList(view, searcher.getTimeout());
    listed.checkTime();
    list(view, listed);
    ColumnTest test = test(view);
    return test == null
        ? new Matches(listed, null, null)
        : new Matches(listed, new SweepingTest(test, view.snapshot), view.filters.docs(test, view));
  }

  @Override
  public final Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      private final Map<ColumnarView, Matches> byView = new ConcurrentHashMap<>();

      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext context) throws IOException {
        ItemLeaf leaf = (ItemLeaf) context.reader();
        Matches matches = byView.get(leaf.view);
        if (matches == null) {
          matches = in(leaf.view, searcher);
          byView.put(leaf.view, matches);
        }
        Scorer scorer = scorerOf(leaf, matches, score(), scoreMode);
        return scorer == null ? null : new DefaultScorerSupplier(scorer);
      }

      @Override
      public boolean isCacheable(LeafReaderContext context) {
        return false;
      }
    };
  }

  private static @Nullable Scorer scorerOf(
      ItemLeaf leaf, Matches matches, float score, ScoreMode mode) {
    FixedBitSet docs = matches.listed().in(leaf.index);
    if (matches.passing() != null) {
      FixedBitSet passing = matches.passing()[leaf.index];
      if (docs == null) {
        docs = passing;
      } else {
        docs.or(passing);
      }
    } else if (matches.test() != null) {
      return new ConstantScoreScorer(score, mode, testEach(leaf, docs, matches.test()));
    }
    return docs == null
        ? null
        : new ConstantScoreScorer(
            score, mode, new BitSetIterator(docs, docs.approximateCardinality()));
  }

  private static TwoPhaseIterator testEach(
      ItemLeaf leaf, @Nullable FixedBitSet listed, IntPredicate test) {
    int[] ordinals = leaf.ordinals;
    return new TwoPhaseIterator(DocIdSetIterator.all(leaf.maxDoc())) {
      @Override
      public boolean matches() {
        int doc = approximation.docID();
        return (listed != null && listed.get(doc)) || test.test(ordinals[doc]);
      }

      @Override
      public float matchCost() {
        return MATCH_COST;
      }
    };
  }

  @Override
  public final void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }
}
