package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldRef;
import io.freshet.search.vector.ShardScan.Cluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One search for the vectors nearest to a target, over any number of views, which share one
 * threshold. It gives candidates; the caller ranks them by their exact values.
 *
 * <p>It starts with the nearest clusters, which usually hold the answer and lift the threshold
 * above most others. They also show what share of the items the filter accepts. Then it takes the
 * cheaper way to the end: through the clusters that are left, or through the items that are
 * accepted.
 */
public final class VectorScan {
  /** So many slots wait for the sieve at most. A search of no more compares every code. */
  private static final int MOST_WAITING = 4096;

  private static final int FIRST_ROUND = 768;
  private static final int ROUND_GROWTH = 4;

  /** Finding every accepted item costs as much for each as scanning so many slots. */
  private static final int SLOTS_PER_ACCEPTED = 4;

  /** Testing one item in the sieve does. */
  private static final int SLOTS_PER_TEST = 16;

  /** Passing over so many rejected items, as bits, costs as much as scanning one slot. */
  private static final int ITEMS_PER_SLOT = 64;

  /** Tests many items at once, which a filter does far faster than one at a time. */
  public interface Sieve {
    /** Which of these items may be returned. The answer is asked only about them. */
    IntPredicate among(int[] ordinals) throws IOException;

    /** The ordinals of all items that may be returned. */
    BitSet amongAll() throws IOException;
  }

  /**
   * @param source the number under which its view was added
   * @param highestCosine what its exact cosine is very unlikely to exceed
   */
  public record Candidate(int source, int ordinal, float highestCosine) {}

  private final VectorIndex.Kind kind;
  private final int dimensions;
  private final Shortlist shortlist;
  private final List<ShardScan> shards = new ArrayList<>();
  private long tested;
  private long accepted;

  /**
   * @param vector not all zeros; it is compared only with vectors of its own length
   */
  public VectorScan(FieldRef field, float[] vector, int wanted) {
    kind = new VectorIndex.Kind(field, Code.widthFor(vector.length));
    dimensions = vector.length;
    shortlist = new Shortlist(requireNonNull(Code.of(vector)), wanted);
  }

  public void add(int source, VectorIndex.View view, Sieve sieve) {
    VectorIndex.Held held = view.kinds.get(kind);
    if (held != null) {
      shards.add(
          new ShardScan(
              source,
              held.store(),
              held.locations().at(view.snapshot),
              dimensions,
              sieve,
              shortlist));
    }
  }

  /** Ends the search. */
  public List<Candidate> bestFirst() throws IOException {
    long size = shards.stream().mapToLong(ShardScan::size).sum();
    if (size > MOST_WAITING && startAndPreferAccepted(size)) {
      for (ShardScan shard : shards) {
        shard.finishAmongAccepted();
      }
    } else {
      for (ShardScan shard : shards) {
        shard.visitRest(MOST_WAITING);
      }
      settle();
    }
    return shortlist.bestFirst();
  }

  /** Visits the nearest clusters, and says whether the rest is best reached from the filter. */
  private boolean startAndPreferAccepted(long size) throws IOException {
    NearestClusters found = new NearestClusters();
    shards.forEach(shard -> shard.offerClusters(found));
    Iterator<Cluster> nearest = found.nearestFirst();
    for (long round = FIRST_ROUND; ; round *= ROUND_GROWTH) {
      while (nearest.hasNext() && waiting() < round) {
        Cluster cluster = nearest.next();
        cluster.shard().visit(cluster.part(), cluster.number());
      }
      settle();
      long throughAccepted =
          size / ITEMS_PER_SLOT + SLOTS_PER_ACCEPTED * size * (accepted + 1) / (tested + 1);
      boolean cheaper = throughAccepted < shards.stream().mapToLong(ShardScan::slotsLeft).sum();
      // Another round is worth its price only while that is small beside what it may save.
      if (!cheaper
          || !nearest.hasNext()
          || round * ROUND_GROWTH * SLOTS_PER_TEST > throughAccepted) {
        if (!cheaper) {
          nearest.forEachRemaining(
              cluster -> cluster.shard().visit(cluster.part(), cluster.number()));
        }
        return cheaper;
      }
    }
  }

  private long waiting() {
    return shards.stream().mapToLong(ShardScan::waiting).sum();
  }

  private void settle() throws IOException {
    for (ShardScan shard : shards) {
      tested += shard.waiting();
      accepted += shard.settle();
    }
  }
}
