package io.freshet.search.query.tree;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.lucene.util.ArrayUtil;

/** Makes the inner nodes of a query tree from their branches. */
@SuppressWarnings("ReferenceEquality")
public final class Scorers {
  public static final Scorer NONE = new Constant(DocSets.NONE, 0);

  private Scorers() {}

  public static Scorer constant(DocSet docs, float score) {
    return docs == DocSets.NONE ? NONE : new Constant(docs, score);
  }

  public static Scorer weighted(Scorer scorer, float weight) {
    if (weight == 0 || scorer instanceof Constant) {
      return constant(scorer.docs(), weight == 0 ? 0 : finite(weight * scorer.score(0)));
    }
    return weight == 1 ? scorer : new Weighted(scorer, weight);
  }

  /**
   * @param least how many of {@code any} a doc must match
   * @param allowed holds every match
   */
  public static Scorer sum(List<Scorer> all, List<Scorer> any, int least, DocSet allowed) {
    List<DocSet> needed = new ArrayList<>(Lists.transform(all, Scorer::docs));
    needed.add(allowed);
    if (least > 0) {
      needed.add(DocSets.atLeast(least, any.stream().map(Scorer::docs).toList()));
    }
    DocSet docs = DocSets.all(needed);
    return docs == DocSets.NONE ? NONE : new Combined(docs, earning(all), earning(any), 1);
  }

  /** The best branch that a doc matches, and a share of its other ones. */
  public static Scorer best(List<Scorer> branches, float shareOfOthers) {
    DocSet docs = DocSets.any(branches.stream().map(Scorer::docs).toList());
    return docs == DocSets.NONE
        ? NONE
        : new Combined(docs, List.of(), earning(branches), shareOfOthers);
  }

  private static List<Scorer> earning(List<Scorer> scorers) {
    return scorers.stream()
        .filter(at -> !(at instanceof Constant(_, float of) && of == 0))
        .toList();
  }

  /** Keeps a product of large weights from becoming infinite, and so from making NaN. */
  static float finite(double score) {
    return (float) Math.min(score, Float.MAX_VALUE);
  }

  private static float finite(float score) {
    return Math.min(score, Float.MAX_VALUE);
  }

  /** Copies those of the docs that may be in a set, and says how many they are. */
  public static int candidates(DocSet set, int[] docs, int count, int[] into) {
    System.arraycopy(docs, 0, into, 0, count);
    return set.superset().retain(into, 0, count);
  }

  private record Constant(DocSet docs, float value) implements Scorer {
    @Override
    public float score(int doc) {
      return value;
    }

    @Override
    public void bound(int[] some, int count, float[] bounds) {
      DocSet listed = docs.superset();
      for (int i = 0; i < count; i++) {
        bounds[i] = listed.contains(some[i]) ? value : 0;
      }
    }

    @Override
    public void boundBlocks(int base, float[] bounds) {
      Arrays.fill(bounds, 0, DocSet.WINDOW_LONGS, value);
    }
  }

  private record Weighted(Scorer inner, float weight) implements Scorer {
    @Override
    public DocSet docs() {
      return inner.docs();
    }

    @Override
    public float score(int doc) {
      return finite(weight * inner.score(doc));
    }

    @Override
    public void bound(int[] docs, int count, float[] bounds) {
      inner.bound(docs, count, bounds);
      weigh(bounds, count);
    }

    @Override
    public void boundBlocks(int base, float[] bounds) {
      inner.boundBlocks(base, bounds);
      weigh(bounds, DocSet.WINDOW_LONGS);
    }

    private void weigh(float[] bounds, int count) {
      for (int i = 0; i < count; i++) {
        bounds[i] = finite(weight * bounds[i]);
      }
    }
  }

  /**
   * The highest score of the branches, and a share of the others. Those that a segment lacks add
   * nothing, so it does not matter that they are left out.
   */
  private static final class Combined implements Scorer {
    private final DocSet docs;
    private final int required;
    private final Scorer[] branches;
    private final float shareOfOthers;
    private float[] own = {};
    private float[] sums = {};

    Combined(DocSet docs, List<Scorer> required, List<Scorer> optional, float shareOfOthers) {
      this.docs = docs;
      this.required = required.size();
      this.branches = Iterables.toArray(Iterables.concat(required, optional), Scorer.class);
      this.shareOfOthers = shareOfOthers;
    }

    @Override
    public DocSet docs() {
      return docs;
    }

    @Override
    public float score(int doc) {
      double sum = 0;
      double best = 0;
      for (int i = 0; i < branches.length; i++) {
        if (i < required || branches[i].docs().contains(doc)) {
          float score = branches[i].score(doc);
          sum += score;
          best = Math.max(best, score);
        }
      }
      return finite(best + shareOfOthers * (sum - best));
    }

    @Override
    public void bound(int[] some, int count, float[] bounds) {
      combine(count, bounds, (branch, into) -> branch.bound(some, count, into));
    }

    @Override
    public void boundBlocks(int base, float[] bounds) {
      combine(DocSet.WINDOW_LONGS, bounds, (branch, into) -> branch.boundBlocks(base, into));
    }

    private void combine(int count, float[] bounds, BiConsumer<Scorer, float[]> ask) {
      own = ArrayUtil.grow(own, count);
      sums = ArrayUtil.grow(sums, count);
      Arrays.fill(bounds, 0, count, 0);
      Arrays.fill(sums, 0, count, 0);
      for (Scorer branch : branches) {
        ask.accept(branch, own);
        for (int i = 0; i < count; i++) {
          bounds[i] = Math.max(bounds[i], own[i]);
          sums[i] += own[i];
        }
      }
      for (int i = 0; i < count; i++) {
        bounds[i] = finite(bounds[i] + shareOfOthers * (finite(sums[i]) - bounds[i]));
      }
    }
  }
}
