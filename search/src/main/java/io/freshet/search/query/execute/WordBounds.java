package io.freshet.search.query.execute;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.terms.ListPostings;
import io.freshet.search.index.terms.Tier;
import io.freshet.search.index.terms.WeightedDocs;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a search's words score in the docs of one segment that have not been ranked yet. Once
 * a word's {@link Tier} has been ranked, its docs are ruled out, and the word's ceiling falls.
 */
@SuppressWarnings("ReferenceEquality")
final class WordBounds {
  /** A longer list is not walked to bound its blocks, since seeking its candidates costs less. */
  private static final int LEAST_DOCS_PER_WALKED_POSTING = 16;

  /** One form of a word. */
  static final class Word {
    final WeightedDocs all;
    private final float scale;

    /** Where codes are read: all its docs, or the tier that is being ranked. */
    private WeightedDocs source;

    /** The docs with higher codes have been ranked. */
    private int ceiling;

    private List<Tier> tiers = List.of();
    private int ranked;

    /** How many tiers a plan would have ranked. */
    private int planned;

    private Word(Occurrences form) {
      all = form.bounds;
      scale = form.scale;
      source = all;
      ceiling = all.ceiling();
    }

    private int ceilingAfter(int tierCount) {
      return tierCount == 0 ? all.ceiling() : tiers.get(tierCount - 1).ceilingAfter();
    }

    /** By how much the next tier of a plan lowers the bound. */
    private float gain() {
      return scale * (ceilingAfter(planned) - ceilingAfter(planned + 1));
    }

    private long cost() {
      return tiers.get(planned).docs().size();
    }

    long nextTierSize() {
      return tiers.get(ranked).docs().size();
    }

    /** Docs are bounded as members of the tier that it returns, until {@link #endTier}. */
    ListPostings startTier() {
      ListPostings docs = tiers.get(ranked).docs();
      source = docs;
      return docs;
    }

    void endTier() {
      source = all;
      ceiling = ceilingAfter(++ranked);
    }
  }

  private final Word[] words;
  private final int maxDoc;

  /**
   * @param forms the weightiest first
   */
  WordBounds(List<Occurrences> forms, int maxDoc) {
    this.maxDoc = maxDoc;
    words = new Word[forms.size()];
    for (int i = 0; i < words.length; i++) {
      words[i] = new Word(forms.get(i));
    }
  }

  /** No doc that is left scores more. */
  float ceiling() {
    return ceilingFrom(0);
  }

  private float ceilingFrom(int first) {
    float sum = 0;
    for (int i = first; i < words.length; i++) {
      sum += words[i].scale * words[i].ceiling;
    }
    return sum;
  }

  void readTiers() {
    for (Word word : words) {
      word.tiers = word.all.tiers();
    }
  }

  /** The word whose next tier lowers the ceiling most for its length; null if none has one. */
  @Nullable Word nextTier() {
    for (Word word : words) {
      word.planned = word.ranked;
    }
    return nextOfPlan();
  }

  private @Nullable Word nextOfPlan() {
    Word best = null;
    for (Word word : words) {
      if (word.planned < word.tiers.size()
          && (best == null || word.gain() * best.cost() > best.gain() * word.cost())) {
        best = word;
      }
    }
    return best;
  }

  /** How many entries of tiers bring the ceiling below a score; infinity if all of them do not. */
  double entriesToFallBelow(float score) {
    long entries = 0;
    float ceiling = ceiling();
    for (Word word = nextTier(); word != null && ceiling >= score; word = nextOfPlan()) {
      ceiling -= word.gain();
      entries += word.cost();
      word.planned++;
    }
    return ceiling < score ? entries : Double.POSITIVE_INFINITY;
  }

  /**
   * Closes up the docs that are left and may reach what is needed, each with its bound in the
   * batch, and says how many they are. A doc that has fallen short is not looked up in further
   * lists.
   */
  int keepReaching(float needed, int[] docs, int count, Batch batch) {
    float[] bounds = batch.bounds();
    int[] codes = batch.codes();
    Arrays.fill(bounds, 0, count, 0);
    int left = count;
    for (int next = 0; next < words.length && left > 0; next++) {
      Word word = words[next];
      word.source.codes(docs, left, codes);
      float least = needed - ceilingFrom(next + 1);
      int kept = 0;
      for (int i = 0; i < left; i++) {
        float bound = bounds[i] + word.scale * codes[i];
        docs[kept] = docs[i];
        bounds[kept] = bound;
        int fails = Float.floatToRawIntBits(bound - least) | (word.ceiling - codes[i]);
        kept += ~fails >>> (Integer.SIZE - 1);
      }
      left = kept;
    }
    return left;
  }

  /** Gives each 64 docs of a window a bound of their scores. */
  void boundBlocks(int base, float[] bounds) {
    int longest = maxDoc / LEAST_DOCS_PER_WALKED_POSTING;
    float unwalked = 0;
    for (Word word : words) {
      unwalked += word.all.walkCost() > longest ? word.scale * word.ceiling : 0;
    }
    Arrays.fill(bounds, 0, DocSet.WINDOW_LONGS, unwalked);
    for (Word word : words) {
      if (word.all.walkCost() <= longest) {
        word.all.addBlockBounds(base, word.scale, bounds);
      }
    }
  }

  /** A doc with a lower code in this list has a lower score. */
  int leastCode(ListPostings list, float score) {
    for (Word word : words) {
      if (word.source == list) {
        float others = ceiling() - word.scale * word.ceiling;
        return Math.clamp((long) ((score - others) / word.scale), 0, list.ceiling() + 1);
      }
    }
    return 0;
  }
}
