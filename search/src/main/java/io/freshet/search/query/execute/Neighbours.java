package io.freshet.search.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Floats;
import io.freshet.model.Fields;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.SearchView;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.vector.VectorScan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Finds the visible items nearest to a vector, and ranks them by their exact cosines. */
final class Neighbours {
  private final ShardSet shards;
  private final Deadline deadline;
  private final FieldRef field;
  private final float[] target;
  private final int depth;

  Neighbours(Search search, ShardSet shards, Deadline deadline) {
    this.shards = shards;
    this.deadline = deadline;
    this.field = Segment.ref(search.getVector().getField());
    this.target = Floats.toArray(search.getVector().getValuesList());
    this.depth = search.getDepth();
  }

  List<RankedItem> find(@Nullable Weight filter) throws IOException {
    Map<Integer, FixedBitSet> matches = filter == null ? null : matches(filter);
    VectorScan scan = new VectorScan(field, target, depth);
    shards
        .views()
        .forEach((shard, view) -> {
          deadline.check();
          if (matches == null) {
            scan.add(shard, view.vectors(), ordinal -> view.doc(ordinal) >= 0);
          } else if (matches.containsKey(shard)) {
            scan.add(shard, view.vectors(), accepting(view, matches.get(shard)));
          }
        });
    TopHits top = new TopHits(depth, PageCursor.getDefaultInstance());
    for (VectorScan.Candidate candidate : scan.bestFirst()) {
      if (candidate.highestCosine() < top.worstScore()) {
        break;
      }
      deadline.check();
      SearchView view = requireNonNull(shards.views().get(candidate.source()));
      Fields group = requireNonNull(view.value(candidate.ordinal(), field.group()));
      float cosine = cosine((float[]) requireNonNull(group.get(field.field())));
      top.offerScored(
          cosine,
          view.id(candidate.ordinal()).hash(),
          candidate.source(),
          view,
          candidate.ordinal());
    }
    return top.inOrder();
  }

  private static IntPredicate accepting(SearchView view, FixedBitSet docs) {
    return ordinal -> {
      int doc = view.doc(ordinal);
      return doc >= 0 && docs.get(doc);
    };
  }

  /** By shard, the docs of its view that pass the filter. */
  private Map<Integer, FixedBitSet> matches(Weight filter) throws IOException {
    Map<Integer, FixedBitSet> matches = new HashMap<>();
    shards.collect(
        filter,
        segment -> {
          FixedBitSet docs =
              matches.computeIfAbsent(
                  segment.shard(), _ -> new FixedBitSet(segment.view().reader().maxDoc()));
          int base = segment.inView().docBase;
          return (MatchCollector) doc -> docs.set(base + doc);
        });
    return matches;
  }

  /** In doubles, since the squares of very small or very large floats leave their range. */
  private float cosine(float[] vector) {
    double product = 0;
    double ownSquares = 0;
    double targetSquares = 0;
    for (int i = 0; i < vector.length; i++) {
      product += (double) vector[i] * target[i];
      ownSquares += (double) vector[i] * vector[i];
      targetSquares += (double) target[i] * target[i];
    }
    return (float) (product / Math.sqrt(ownSquares * targetSquares));
  }
}
