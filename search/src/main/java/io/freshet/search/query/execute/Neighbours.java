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
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** Finds the visible items nearest to a vector, and ranks them by their exact cosines. */
final class Neighbours {
  private final ShardSet shards;
  private final Matcher filter;
  private final Deadline deadline;
  private final FieldRef field;
  private final float[] target;
  private final int depth;
  private final int needed;

  Neighbours(Search search, ShardSet shards, Matcher filter, Deadline deadline) {
    this.filter = filter;
    this.shards = shards;
    this.deadline = deadline;
    this.field = Segment.ref(search.getVector().getField());
    this.target = Floats.toArray(search.getVector().getValuesList());
    this.depth = search.getDepth();
    int asked = search.getVector().getNeeded();
    this.needed = asked == 0 ? depth : Math.min(depth, asked);
  }

  List<RankedItem> find() throws IOException {
    VectorScan scan = new VectorScan(field, target, depth, needed);
    shards
        .views()
        .forEach((shard, view) -> {
          deadline.check();
          scan.add(shard, view.vectors(), new Passing(filter, view, shards.segmentsOf(shard)));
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

  /** Accepts the items of one shard that are visible and pass the filter. */
  private record Passing(Matcher filter, SearchView view, List<Segment> segments)
      implements VectorScan.Sieve {
    @Override
    public IntPredicate among(int[] ordinals) throws IOException {
      Set<Integer> accepted = new HashSet<>();
      filter.searchAmong(
          view,
          segments,
          ordinals,
          segment ->
              (docs, count) -> {
                for (int i = 0; i < count; i++) {
                  accepted.add(segment.ordinal(docs[i]));
                }
              });
      return accepted::contains;
    }

    @Override
    public BitSet amongAll() throws IOException {
      BitSet accepted = new BitSet(view.ordinalLimit());
      filter.search(segments, segment -> Ordinals.into(accepted, segment));
      return accepted;
    }

    @Override
    public long mostAccepted() {
      long most = 0;
      for (Segment segment : segments) {
        most += filter.matches(segment).size();
      }
      return most;
    }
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
