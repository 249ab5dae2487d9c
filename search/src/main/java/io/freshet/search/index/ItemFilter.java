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

/** A filter on values that are kept by ordinal, outside the segments that a query walks. */
abstract class ItemFilter extends Query {
  /** Two reads at random places in memory, on Lucene's scale where an addition is 1. */
  private static final float MATCH_COST = 10;

  /** What a filter accepts in one view. */
  sealed interface Matches {}

  /** Items that are tested one by one. */
  record Tested(IntPredicate ordinals) implements Matches {}

  /** Items that are known in advance, as docs of the view's reader. */
  record Listed(FixedBitSet docs) implements Matches {}

  abstract Matches in(ColumnarView view) throws IOException;

  @Override
  public final Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      private final Map<ColumnarView, Matches> byView = new ConcurrentHashMap<>();

      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext context) throws IOException {
        ItemLeaf leaf = (ItemLeaf) context.reader();
        Matches matches = byView.get(leaf.view);
        if (matches == null) {
          matches = in(leaf.view);
          byView.put(leaf.view, matches);
        }
        Scorer scorer =
            switch (matches) {
              case Tested(IntPredicate test) ->
                  new ConstantScoreScorer(score(), scoreMode, testEach(leaf, test));
              case Listed(FixedBitSet docs) -> {
                FixedBitSet own = new FixedBitSet(leaf.maxDoc());
                FixedBitSet.orRange(docs, leaf.docBase, own, 0, leaf.maxDoc());
                int count = own.cardinality();
                yield count == 0
                    ? null
                    : new ConstantScoreScorer(score(), scoreMode, new BitSetIterator(own, count));
              }
            };
        return scorer == null ? null : new DefaultScorerSupplier(scorer);
      }

      @Override
      public boolean isCacheable(LeafReaderContext context) {
        return false;
      }
    };
  }

  private static TwoPhaseIterator testEach(ItemLeaf leaf, IntPredicate test) {
    int[] ordinals = leaf.ordinals;
    return new TwoPhaseIterator(DocIdSetIterator.all(leaf.maxDoc())) {
      @Override
      public boolean matches() {
        return test.test(ordinals[approximation.docID()]);
      }

      @Override
      public float matchCost() {
        return MATCH_COST;
      }
    };
  }

  static Matches nothing(ColumnarView view) {
    return new Listed(new FixedBitSet(view.reader().maxDoc()));
  }

  @Override
  public final void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }
}
