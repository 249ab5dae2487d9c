package io.freshet.search.query.execute.filters;

import static io.freshet.search.query.execute.segments.MatchCollector.BATCH;

import io.freshet.search.index.ChangedItems;
import io.freshet.search.index.Numbers;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.SweepingTest;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.tree.Box;
import io.freshet.search.query.tree.Earth;
import io.freshet.search.query.wire.Area;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The items whose point lies in an area. {@link PointBlocks} and the items that have moved since
 * only propose candidates. Each is tested by the point that the search's own view has.
 */
public final class AreaCondition implements Condition {
  /** More candidates are not listed, since the search's other conditions may leave far fewer. */
  private static final int ITEMS_PER_LISTED_CANDIDATE = 32;

  /** What testing every item costs, against sorting them into blocks. */
  private static final double SHARE_OF_A_SWEEP = 0.125;

  private record Part(int firstOrdinal) {}

  private final Area area;
  private final LongPredicate isInside;
  private final SegmentCache cache;
  private final ShardSet shards;
  private final Map<Integer, Function<Segment, DocSet>> byShard = new HashMap<>();

  public AreaCondition(Area area, ShardSet shards, SegmentCache cache) {
    this.area = area;
    this.isInside = Earth.within(area);
    this.shards = shards;
    this.cache = cache;
  }

  @Override
  public DocSet in(Segment segment) {
    return byShard.computeIfAbsent(segment.shard(), _ -> find(segment.view())).apply(segment);
  }

  private Function<Segment, DocSet> find(SearchView view) {
    Numbers points = view.numbers(Segment.ref(area.getField()));
    ChangedItems moved = view.movedPoints(Segment.ref(area.getField()));
    int items = view.ordinalLimit();
    SweepingTest sweeping = SweepingTest.of(points, items, isInside);
    List<PointBlocks.Found> found = moved == null ? null : blocks(points, moved, items);
    if (moved == null || found == null) {
      return segment -> sweeping.in(segment.contents());
    }
    Consumer<Consumer<int[]>> inside =
        batches -> {
          Sieve sieve = new Sieve(points, items, batches);
          found.forEach(some -> some.forEach(sieve));
          moved.forEachBelow(items, sieve);
          sieve.flush();
        };
    if (found.stream().mapToLong(PointBlocks.Found::most).sum() * ITEMS_PER_LISTED_CANDIDATE
        > items) {
      SweepingTest test = sweeping.sweptBy(() -> asBits(inside, items));
      return segment -> test.in(segment.contents());
    }
    DocBits[] byLeaf = asDocs(inside, view);
    return segment -> byLeaf[segment.leaf()].size() == 0 ? DocSets.NONE : byLeaf[segment.leaf()];
  }

  /** Null while some items have no blocks. */
  private @Nullable List<PointBlocks.Found> blocks(Numbers points, ChangedItems moved, int items) {
    int older = Math.min(items, moved.firstOfTheNewer());
    if (!cache.hasRoomFor(PointBlocks.bytes(items) * shards.views().size())) {
      return null;
    }
    List<PointBlocks.Found> found = new ArrayList<>();
    for (int first = 0; first < older; first += PointBlocks.ITEMS) {
      int from = first;
      int to = Math.min(older, from + PointBlocks.ITEMS);
      // A search sorts at most one part, since the next is not asked for until this one is there.
      PointBlocks blocks =
          cache.onceItPays(
              moved.identity(),
              new Part(from),
              SHARE_OF_A_SWEEP,
              () -> new PointBlocks(points, from, to, shards.deadline()),
              _ -> PointBlocks.bytes(to - from));
      if (blocks == null) {
        return null;
      }
      found.add(blocks.meeting(Box.around(area)));
    }
    return found;
  }

  private static FixedBitSet asBits(Consumer<Consumer<int[]>> inside, int items) {
    FixedBitSet bits = new FixedBitSet(items);
    inside.accept(ordinals -> {
      for (int ordinal : ordinals) {
        bits.set(ordinal);
      }
    });
    return bits;
  }

  private static DocBits[] asDocs(Consumer<Consumer<int[]>> inside, SearchView view) {
    DocBits.Builder[] docs = new DocBits.Builder[view.segments().size()];
    Arrays.setAll(docs, _ -> new DocBits.Builder());
    inside.accept(ordinals -> {
      for (long place : view.places(ordinals)) {
        if (place >= 0) {
          docs[SearchView.leafAt(place)].set(SearchView.docAt(place), true);
        }
      }
    });
    return Arrays.stream(docs).map(DocBits.Builder::freeze).toArray(DocBits[]::new);
  }

  /** Passes on the candidates that are inside, in batches, so that their cache misses overlap. */
  private final class Sieve implements IntConsumer {
    private final Numbers points;
    private final int items;
    private final Consumer<int[]> batches;
    private final int[] ordinals = new int[BATCH];
    private final long[] values = new long[BATCH];
    private int waiting;

    Sieve(Numbers points, int items, Consumer<int[]> batches) {
      this.points = points;
      this.items = items;
      this.batches = batches;
    }

    @Override
    public void accept(int ordinal) {
      // The blocks may come from a later view.
      ordinals[waiting] = ordinal;
      waiting += ordinal < items ? 1 : 0;
      if (waiting == BATCH) {
        flush();
      }
    }

    void flush() {
      shards.deadline().check();
      points.get(ordinals, waiting, values);
      int kept = 0;
      for (int i = 0; i < waiting; i++) {
        ordinals[kept] = ordinals[i];
        kept += isInside.test(values[i]) && points.isValue(ordinals[i], values[i]) ? 1 : 0;
      }
      batches.accept(Arrays.copyOf(ordinals, kept));
      waiting = 0;
    }
  }
}
