package io.freshet.search.query.execute;

import io.freshet.search.index.SearchView;
import io.freshet.search.query.execute.Condition.Use;
import io.freshet.search.query.execute.Condition.Way;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible docs that meet some conditions, a window of docs at a time, as bit sets.
 *
 * <p>Matching comes before scoring, and the rarest condition first. So only docs that have every
 * word are tested against a filter's column, and only those that pass are scored. Lucene's boolean
 * scorers interleave all three, which pays only while they can prune, and a boost blunts that.
 */
final class Matcher {
  private static final int WINDOW = 1 << 14;

  /** Reading this many postings in bulk costs as much as skipping to one candidate. */
  private static final int POSTINGS_PER_SKIP = 24;

  private static final int TESTS_PER_CHECK = 256;

  private final List<Condition> conditions;
  private final Deadline deadline;
  private final FixedBitSet candidates = new FixedBitSet(WINDOW);
  private final FixedBitSet met = new FixedBitSet(WINDOW);
  private final FixedBitSet tested = new FixedBitSet(WINDOW);
  private final int[] batch = new int[MatchCollector.BATCH];

  Matcher(List<Condition> conditions, Deadline deadline) {
    this.conditions = conditions;
    this.deadline = deadline;
  }

  /** A collector is made only for a segment with matches. */
  void search(List<Segment> segments, IOFunction<Segment, MatchCollector> collectors)
      throws IOException {
    search(segments, collectors, () -> 0);
  }

  /**
   * @param leastUseful matches whose words are sure to score less may be left out
   */
  void search(
      List<Segment> segments,
      IOFunction<Segment, MatchCollector> collectors,
      DoubleSupplier leastUseful)
      throws IOException {
    for (Segment segment : segments) {
      search(segment, segment.inView().reader().getLiveDocs(), collectors, leastUseful);
    }
  }

  /** Looks only among some items of one shard. */
  void searchAmong(
      SearchView view,
      List<Segment> segments,
      int[] ordinals,
      IOFunction<Segment, MatchCollector> collectors)
      throws IOException {
    FixedBitSet visible = new FixedBitSet(view.reader().maxDoc());
    for (int ordinal : ordinals) {
      int doc = view.doc(ordinal);
      if (doc >= 0) {
        visible.set(doc);
      }
    }
    for (Segment segment : segments) {
      FixedBitSet own = new FixedBitSet(segment.inView().reader().maxDoc());
      FixedBitSet.orRange(visible, segment.inView().docBase, own, 0, own.length());
      if (!own.scanIsEmpty()) {
        search(segment, own, collectors, () -> 0);
      }
    }
  }

  /** Whether an item matches unless something rules it out. */
  boolean requiresNothing() {
    return conditions.stream().allMatch(condition -> condition.use() == Use.EXCLUDED);
  }

  private void search(
      Segment segment,
      @Nullable Bits among,
      IOFunction<Segment, MatchCollector> collectors,
      DoubleSupplier leastUseful)
      throws IOException {
    List<Step> steps = new ArrayList<>();
    for (Condition condition : conditions) {
      Step step = new Step(condition, segment);
      if (!step.sources.isEmpty()) {
        steps.add(step);
      } else if (condition.use() != Use.EXCLUDED) {
        return;
      }
    }
    steps.sort(
        Comparator.<Step, Boolean>comparing(step -> step.use == Use.REQUIRED_LAST)
            .thenComparingLong(step -> step.cost));
    double ceiling = steps.stream().mapToDouble(step -> step.ceiling).sum();
    MatchCollector collector = null;
    int maxDoc = segment.inView().reader().maxDoc();
    for (int base = 0; base < maxDoc; base += WINDOW) {
      deadline.check();
      int end = Math.min(maxDoc, base + WINDOW);
      candidates.clear();
      candidates.set(0, end - base);
      if (among != null) {
        among.applyMask(candidates, base);
      }
      if (narrow(steps, new Window(base, end, maxDoc), ceiling - leastUseful.getAsDouble())) {
        collector = collector == null ? collectors.apply(segment) : collector;
        deliver(collector, base);
      }
    }
  }

  private void deliver(MatchCollector collector, int base) throws IOException {
    long[] words = candidates.getBits();
    int count = 0;
    for (int i = 0; i < words.length; i++) {
      if (count + Long.bitCount(words[i]) > batch.length) {
        collector.collect(batch, count);
        count = 0;
        deadline.check();
      }
      for (long word = words[i]; word != 0; word &= word - 1) {
        batch[count++] = base + i * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
    }
    collector.collect(batch, count);
  }

  private record Window(int base, int end, int maxDoc) {}

  /**
   * Leaves the window's matches in {@link #candidates}, and says whether there are any.
   *
   * @param headroom how far below the highest possible score a useful one may be
   */
  private boolean narrow(List<Step> steps, Window window, double headroom) throws IOException {
    for (Step step : steps) {
      int count = candidates.cardinality();
      if (count == 0) {
        return false;
      }
      met.clear();
      // A doc found only by sources whose ceilings sum to less than this cannot be useful.
      double useless = step.ceiling - headroom;
      for (Source source : step.sources) {
        if (source.ceiling > 0 && source.ceiling < useless) {
          useless -= source.ceiling;
        } else {
          deadline.check();
          source.mark(window, count);
        }
      }
      if (step.use == Use.EXCLUDED) {
        candidates.andNot(met);
      } else {
        candidates.and(met);
      }
    }
    return !candidates.scanIsEmpty();
  }

  /** A condition in one segment. Its sources are in the order in which skipping them pays. */
  private final class Step {
    final Use use;
    final List<Source> sources = new ArrayList<>();
    long cost;
    double ceiling;

    Step(Condition condition, Segment segment) throws IOException {
      use = condition.use();
      for (Way way : condition.ways()) {
        deadline.check();
        ScorerSupplier supplier = way.unscored().matches(segment);
        if (supplier != null) {
          sources.add(new Source(supplier, way.ceiling()));
          cost += sources.getLast().cost;
          ceiling += way.ceiling();
        }
      }
      sources.sort(Comparator.comparingDouble(source -> source.ceiling / (source.cost + 1.0)));
    }
  }

  /** One part's matches in one segment. They are opened when a window first needs them. */
  private final class Source {
    final long cost;
    final float ceiling;
    private final ScorerSupplier supplier;
    private @Nullable DocIdSetIterator docs;
    private @Nullable TwoPhaseIterator test;
    private int tests;

    Source(ScorerSupplier supplier, float ceiling) {
      this.supplier = supplier;
      this.cost = supplier.cost();
      this.ceiling = ceiling;
    }

    /** Adds to {@link #met} at least those candidates that match. */
    void mark(Window window, int candidateCount) throws IOException {
      if (docs == null) {
        Scorer scorer = supplier.get(Long.MAX_VALUE);
        test = scorer.twoPhaseIterator();
        docs = test == null ? scorer.iterator() : test.approximation();
      }
      if (docs.docID() >= window.end()) {
        return;
      }
      long postings = cost * (window.end() - window.base()) / window.maxDoc();
      if (test != null && cost >= window.maxDoc()) {
        tested.clear();
        tested.or(candidates);
        test.applyMask(window.end(), tested, window.base());
        met.or(tested);
      } else if (test == null && postings < (long) candidateCount * POSTINGS_PER_SKIP) {
        if (docs.docID() < window.base()) {
          docs.advance(window.base());
        }
        docs.intoBitSet(window.end(), met, window.base());
      } else {
        skipToEach(docs, window);
      }
    }

    private void skipToEach(DocIdSetIterator matches, Window window) throws IOException {
      for (int from = window.base(); from < window.end(); ) {
        if (test != null && ++tests % TESTS_PER_CHECK == 0) {
          deadline.check();
        }
        int bit = candidates.nextSetBit(from - window.base());
        if (bit == DocIdSetIterator.NO_MORE_DOCS) {
          return;
        }
        int doc = window.base() + bit;
        int found = matches.docID() < doc ? matches.advance(doc) : matches.docID();
        if (found == doc && (test == null || test.matches())) {
          met.set(bit);
        }
        from = Math.max(doc + 1, found);
      }
    }
  }
}
