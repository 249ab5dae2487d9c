package io.freshet.search.query.execute;

import io.freshet.model.ItemId;
import io.freshet.search.index.IndexFields;
import io.freshet.search.query.wire.IdSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** Matches the items of some ids. It reads an item's id only if the hash fits. */
final class IdQuery extends Query {
  private static final float MATCH_COST = 10;

  private final ShardSet shards;
  private final Set<ItemId> ids;
  private final int[] hashes;

  IdQuery(ShardSet shards, IdSet wanted) {
    this.shards = shards;
    this.ids =
        wanted.getIdsList().stream()
            .map(id -> ItemId.fromUtf8(id.toByteArray()))
            .collect(Collectors.toSet());
    this.hashes = ids.stream().mapToInt(ItemId::hash).sorted().toArray();
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        TwoPhaseIterator matches = matchesIn(shards.segments().get(leaf.ord));
        return new DefaultScorerSupplier(new ConstantScoreScorer(score(), mode, matches));
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  private TwoPhaseIterator matchesIn(Segment segment) throws IOException {
    NumericDocValues hash = segment.numbers(IndexFields.ID_HASH);
    Bits visible = segment.inView().reader().getLiveDocs();
    return new TwoPhaseIterator(hash) {
      @Override
      public boolean matches() throws IOException {
        return Arrays.binarySearch(hashes, (int) hash.longValue()) >= 0
            && (visible == null || visible.get(hash.docID()))
            && ids.contains(segment.view().id(segment.ordinal(hash.docID())));
      }

      @Override
      public float matchCost() {
        return MATCH_COST;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String field) {
    return "id in " + ids;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IdQuery query && ids.equals(query.ids);
  }

  @Override
  public int hashCode() {
    return ids.hashCode();
  }
}
