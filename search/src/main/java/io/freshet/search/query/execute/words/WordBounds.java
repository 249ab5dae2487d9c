package io.freshet.search.query.execute.words;

import static io.freshet.search.index.docs.DocSet.WINDOW_LONGS;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.ListPostings;
import io.freshet.search.index.terms.Tier;
import io.freshet.search.index.terms.WeightedDocs;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Contenders;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a search's words score in the docs of one segment that have not been ranked yet. Once
 * a word's {@link Tier} has been ranked, its docs are ruled out, and the word's ceiling falls.
 */
@SuppressWarnings("ReferenceEquality")
public final class WordBounds {
  /** A longer list is not walked to bound its blocks, since seeking its candidates costs less. */
  private static final int LEAST_DOCS_PER_WALKED_POSTING = 16;

  /** How many of the clauses each doc of a ranking meets. */
  public record Met(int least, int most) {}

  /** One form of a word. */
  public static final class Word {
    public final WeightedDocs all;
    private final float scale;

    /** What the scale multiplies; null if that is the code itself. */
    private final float @Nullable [] byCode;

    /** Where codes are read: all its docs, or the tier that is being ranked. */
    private WeightedDocs source;

    /** The docs with higher codes have been ranked. */
    private int ceiling;

    private List<Tier> tiers = List.of();
    private int ranked;

    /** How many tiers a plan would have ranked. */
    private int planned;

    private Word(WeightedDocs all, float scale, float @Nullable [] byCode) {
      this.all = all;
      this.scale = scale;
      this.byCode = byCode;
      source = all;
      ceiling = all.ceiling();
    }

    private float bound(int code) {
      return scale * (byCode == null ? code : byCode[code]);
    }

    /** No lower code has this bound. */
    private int leastCode(float bound) {
      int code = byCode == null ? Math.clamp((long) (bound / scale), 0, ceiling + 1) : 0;
      for (int step = 1 << Byte.SIZE; byCode != null && step > 0; step >>>= 1) {
        code += code + step - 1 <= ceiling && bound(code + step - 1) < bound ? step : 0;
      }
      return code;
    }

    private int ceilingAfter(int tierCount) {
      return tierCount == 0 ? all.ceiling() : tiers.get(tierCount - 1).ceilingAfter();
    }

    private int ceiling(boolean ofPlan) {
      return ofPlan ? ceilingAfter(planned) : ceiling;
    }

    private float plannedBound() {
      return bound(ceilingAfter(planned));
    }

    /** By how much the next tier of a plan lowers the bound. */
    private float gain() {
      return plannedBound() - bound(ceilingAfter(planned + 1));
    }

    private long cost() {
      return tiers.get(planned).docs().size();
    }

    public long nextTierSize() {
      return tiers.get(ranked).docs().size();
    }

    /** Docs are bounded as members of the tier that it returns, until {@link #endTier}. */
    public ListPostings startTier() {
      ListPostings docs = tiers.get(ranked).docs();
      source = docs;
      return docs;
    }

    public void endTier() {
      source = all;
      ceiling = ceilingAfter(++ranked);
    }
  }

  /** The forms of one clause. Only the best of them earns. */
  private record Clause(Word[] forms, float share) {
    float ceiling() {
      return ceilingWithout(null);
    }

    DocSet docs() {
      return DocSets.any(Arrays.stream(forms).map(form -> form.all).toList());
    }

    float ceilingWithout(@Nullable Word left) {
      float most = 0;
      for (Word form : forms) {
        most = form == left ? most : Math.max(most, form.bound(form.ceiling));
      }
      return most;
    }

    /** The form that would bound it after a plan. */
    Word highestOfPlan() {
      Word highest = forms[0];
      for (Word form : forms) {
        highest = form.plannedBound() > highest.plannedBound() ? form : highest;
      }
      return highest;
    }
  }

  /** The weightiest first. */
  private final List<Clause> clauses = new ArrayList<>();

  private final List<Word> words = new ArrayList<>();
  private final boolean sharesCount;
  public final Met met;
  private final int maxDoc;

  /**
   * @param forms by clause
   * @param byCode as {@link OverlapBounds} gives it, if overlap counts
   */
  WordBounds(
      List<List<Occurrences>> forms,
      WordQuery query,
      Met met,
      float @Nullable [] byCode,
      int maxDoc) {
    this.maxDoc = maxDoc;
    this.met = met;
    sharesCount = query.overlap.counts;
    double rounding =
        byCode == null ? 0 : query.fields.weighed().size() * WordScorer.GRID / byCode[1];
    for (int i = 0; i < forms.size(); i++) {
      Word[] own = new Word[forms.get(i).size()];
      for (int form = 0; form < own.length; form++) {
        Occurrences found = forms.get(i).get(form);
        float scale = byCode == null ? found.scale : (float) (found.form.factor() + rounding);
        own[form] = new Word(found.bounds, scale, byCode);
        words.add(own[form]);
      }
      if (own.length > 0) {
        clauses.add(new Clause(own, (float) query.overlap.shareOf(i)));
      }
    }
    clauses.sort((one, other) -> Float.compare(other.ceiling(), one.ceiling()));
  }

  /** No doc that is left scores more. */
  public float ceiling() {
    return ceiling(/* ofPlan= */ false);
  }

  private float ceiling(boolean ofPlan) {
    // Where a doc must lack a clause, the lowest is left out of both sums.
    float lowest = Float.POSITIVE_INFINITY;
    float lowestShare = Float.POSITIVE_INFINITY;
    float others = 0;
    float otherShares = 0;
    int open = 0;
    for (Clause clause : clauses) {
      float most = -1;
      for (Word form : clause.forms) {
        int code = form.ceiling(ofPlan);
        most = code == 0 ? most : Math.max(most, form.bound(code));
      }
      if (most >= 0) {
        others += open == 0 ? 0 : Math.max(lowest, most);
        otherShares += open++ == 0 ? 0 : Math.max(lowestShare, clause.share);
        lowest = Math.min(lowest, most);
        lowestShare = Math.min(lowestShare, clause.share);
      }
    }
    if (open < met.least) {
      return Float.NEGATIVE_INFINITY;
    }
    return open > met.most
        ? others * (sharesCount ? otherShares : 1)
        : (others + lowest) * (sharesCount ? otherShares + lowestShare : 1);
  }

  private float ceilingFrom(int first) {
    float sum = 0;
    for (int i = first; i < clauses.size(); i++) {
      sum += clauses.get(i).ceiling();
    }
    return sum;
  }

  /**
   * Holds every doc that is left and meets enough of the clauses, and weighty ones, to reach a
   * score.
   */
  public DocSet reaching(float score) {
    if (clauses.size() < 2) {
      return DocSets.EVERY;
    }
    List<Clause> byCeiling = new ArrayList<>(clauses);
    byCeiling.sort(Comparator.comparingDouble(Clause::ceiling).reversed());
    double[] shares = clauses.stream().mapToDouble(Clause::share).sorted().toArray();
    int least = 1;
    for (double lost = Arrays.stream(shares).sum() - shares[shares.length - 1];
        least < shares.length && fallsShort(byCeiling.subList(0, least), lost, score);
        least++) {
      lost -= shares[shares.length - 1 - least];
    }
    int weighty = byCeiling.size();
    while (weighty > 1
        && fallsShort(
            byCeiling.subList(weighty - 1, byCeiling.size()),
            byCeiling.stream().limit(weighty - 1).mapToDouble(Clause::share).sum(),
            score)) {
      weighty--;
    }
    List<DocSet> docs = byCeiling.stream().map(Clause::docs).toList();
    return DocSets.all(
        List.of(
            least > 1 ? DocSets.atLeast(least, docs) : DocSets.EVERY,
            weighty < docs.size() ? DocSets.any(docs.subList(0, weighty)) : DocSets.EVERY));
  }

  /**
   * @param lost the share of the words that the doc lacks
   */
  private boolean fallsShort(List<Clause> met, double lost, float score) {
    return met.stream().mapToDouble(Clause::ceiling).sum()
            * (sharesCount ? 1 - lost * Contenders.SLACK : 1)
        < score;
  }

  /**
   * @param toTheEnd whether a whole list is its word's last tier, after which no doc has the word
   */
  public void readTiers(boolean toTheEnd) {
    for (Word word : words) {
      word.tiers = word.all.tiers();
      if (toTheEnd && word.all instanceof ListPostings list) {
        word.tiers = new ArrayList<>(word.tiers);
        word.tiers.add(new Tier(list, 0));
      }
    }
  }

  /** Notes that so many tiers of its only word have been ranked. */
  public void passOver(int tiers) {
    Word word = words.getFirst();
    word.tiers = word.tiers.isEmpty() ? word.all.tiers() : word.tiers;
    for (int i = 0; i < tiers; i++) {
      word.endTier();
    }
  }

  /** The word whose next tier lowers the ceiling most for its length; null if none has one. */
  public @Nullable Word nextTier() {
    for (Word word : words) {
      word.planned = word.ranked;
    }
    return nextOfPlan();
  }

  private @Nullable Word nextOfPlan() {
    Word best = null;
    for (Clause clause : clauses) {
      Word word = clause.highestOfPlan();
      if (word.planned < word.tiers.size()
          && (best == null || word.gain() * best.cost() > best.gain() * word.cost())) {
        best = word;
      }
    }
    return best;
  }

  /** How many entries of tiers bring the ceiling below a score; infinity if all of them do not. */
  public double entriesToFallBelow(float score) {
    long entries = 0;
    for (Word word = nextTier();
        word != null && ceiling(/* ofPlan= */ true) >= score;
        word = nextOfPlan()) {
      entries += word.cost();
      word.planned++;
    }
    return ceiling(/* ofPlan= */ true) < score ? entries : Double.POSITIVE_INFINITY;
  }

  /**
   * Closes up the docs that are left and may reach what is needed, each with its bound in the
   * batch, and says how many they are. A doc that has fallen short is not looked up in further
   * lists.
   */
  public int keepReaching(float needed, int[] docs, int count, Batch batch) {
    float[] bounds = batch.bounds();
    float[] shares = batch.sharesOfWords();
    Arrays.fill(bounds, 0, count, 0);
    Arrays.fill(shares, 0, count, 1);
    int left = count;
    for (int next = 0; next < clauses.size() && left > 0; next++) {
      Clause clause = clauses.get(next);
      float rest = ceilingFrom(next + 1);
      left =
          clause.forms.length == 1 && !sharesCount
              ? keepByWord(clause.forms[0], needed - rest, docs, left, batch)
              : keepByClause(clause, needed, rest, docs, left, batch);
    }
    for (int i = 0; i < left && sharesCount; i++) {
      bounds[i] *= shares[i];
    }
    return left;
  }

  /** As {@link #keepByClause}, in one pass, for the commonest kind of search. */
  private static int keepByWord(Word word, float least, int[] docs, int count, Batch batch) {
    float[] bounds = batch.bounds();
    int[] codes = batch.codes();
    word.source.codes(docs, count, codes);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      float bound = bounds[i] + word.scale * codes[i];
      docs[kept] = docs[i];
      bounds[kept] = bound;
      int fails = Float.floatToRawIntBits(bound - least) | (word.ceiling - codes[i]);
      kept += ~fails >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  /**
   * @param rest what the later clauses can add
   */
  private int keepByClause(
      Clause clause, float needed, float rest, int[] docs, int count, Batch batch) {
    float[] bounds = batch.bounds();
    float[] earned = batch.clauseBounds();
    float[] shares = batch.sharesOfWords();
    bound(clause, docs, count, batch.codes(), earned);
    float lost = sharesCount ? clause.share * Contenders.SLACK : 0;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      float bound = bounds[i] + earned[i];
      int bits = Float.floatToRawIntBits(earned[i]);
      float share = shares[i] - lost * ((bits - 1) >>> (Integer.SIZE - 1));
      docs[kept] = docs[i];
      bounds[kept] = bound;
      shares[kept] = share;
      int fails = Float.floatToRawIntBits((bound + rest) * share - needed) | bits;
      kept += ~fails >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  /** What a clause can earn in each doc. It is negative for a doc that has been ranked. */
  private static void bound(Clause clause, int[] docs, int count, int[] codes, float[] earned) {
    Arrays.fill(earned, 0, count, 0);
    for (Word form : clause.forms) {
      form.source.codes(docs, count, codes);
      for (int i = 0; i < count; i++) {
        // Bounds order as their bits do, which leaves the sign free to mark the ranked.
        int before = Float.floatToRawIntBits(earned[i]);
        int ranked = (before | (form.ceiling - codes[i])) & Integer.MIN_VALUE;
        int own = Float.floatToRawIntBits(form.bound(codes[i]));
        earned[i] = Float.intBitsToFloat(Math.max(before, own) | ranked);
      }
    }
  }

  /** Gives each 64 docs of a window a bound of their scores. */
  public void boundBlocks(int base, Batch batch) {
    float[] bounds = batch.bounds();
    float[] most = batch.clauseBounds();
    float[] own = batch.sharesOfWords();
    Arrays.fill(bounds, 0, WINDOW_LONGS, 0);
    for (Clause clause : clauses) {
      if (clause.forms.length == 1 && !sharesCount) {
        addBlockCodes(clause.forms[0], base, clause.forms[0].scale, bounds);
        continue;
      }
      Arrays.fill(most, 0, WINDOW_LONGS, 0);
      for (Word form : clause.forms) {
        Arrays.fill(own, 0, WINDOW_LONGS, 0);
        addBlockCodes(form, base, 1, own);
        for (int i = 0; i < WINDOW_LONGS; i++) {
          most[i] = Math.max(most[i], form.bound(Math.min(form.ceiling, (int) own[i])));
        }
      }
      for (int i = 0; i < WINDOW_LONGS; i++) {
        bounds[i] += most[i];
      }
    }
  }

  private void addBlockCodes(Word form, int base, float scale, float[] bounds) {
    if (form.all.walkCost() <= maxDoc / LEAST_DOCS_PER_WALKED_POSTING) {
      form.all.addBlockBounds(base, scale, bounds);
    } else {
      for (int i = 0; i < WINDOW_LONGS; i++) {
        bounds[i] += scale * form.ceiling;
      }
    }
  }

  /** A doc with a lower code in this list has a lower score. */
  public int leastCode(ListPostings list, float score) {
    for (Clause clause : clauses) {
      for (Word form : clause.forms) {
        if (form.source == list) {
          float needed = score - (ceilingFrom(0) - clause.ceiling());
          return needed <= clause.ceilingWithout(form) ? 0 : form.leastCode(needed);
        }
      }
    }
    return 0;
  }
}
