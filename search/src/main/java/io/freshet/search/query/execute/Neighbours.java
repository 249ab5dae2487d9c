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
import io.freshet.search.vector.VectorScan.Candidate;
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

  /** So many are ranked. If one more is wanted, it tells the gateway how near the rest are. */
  private final int needed;

  private final int wanted;

  Neighbours(Search search, ShardSet shards, Matcher filter, Deadline deadline) {
    this.filter = filter;
    this.shards = shards;
    this.deadline = deadline;
    this.field = Segment.ref(search.getVector().getField());
    this.target = Floats.toArray(search.getVector().getValuesList());
    int depth = search.getDepth();
    int asked = search.getVector().getNeeded();
    this.needed = asked == 0 ? depth : Math.min(depth, asked);
    this.wanted = Math.min(depth, needed + 1);
  }

  List<RankedItem> find() throws IOException {
    VectorScan scan = new VectorScan(field, target, wanted, needed);
    shards
        .views()
        .forEach((shard, view) -> {
          deadline.check();
          scan.add(shard, view.vectors(), new Passing(filter, view, shards.segmentsOf(shard)));
        });
    List<Candidate> candidates = scan.bestFirst();
    TopHits top = new TopHits(wanted, PageCursor.getDefaultInstance());
    // An exact value is in a record, which may be on the disk.
    int exact = needed == wanted || scan.isExhaustive() ? candidates.size() : needed;
    float lowest = Float.MAX_VALUE;
    for (int i = 0; i < candidates.size() && i <= exact; i++) {
      Candidate candidate = candidates.get(i);
      if (candidate.highestCosine() < top.worstScore()) {
        break;
      }
      deadline.check();
      SearchView view = requireNonNull(shards.views().get(candidate.source()));
      int ordinal = candidate.ordinal();
      float score =
          i < exact
              ? cosine(requireNonNull(view.value(ordinal, field.group())))
              : Math.min(candidate.cosine(), Math.nextDown(lowest));
      lowest = Math.min(lowest, score);
      top.offerScored(score, (int) view.hashes().get(ordinal), candidate.source(), view, ordinal);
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
  private float cosine(Fields group) {
    float[] vector = (float[]) requireNonNull(group.get(field.field()));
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
