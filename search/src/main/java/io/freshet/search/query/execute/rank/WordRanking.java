package io.freshet.search.query.execute.rank;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.ListPostings;
import io.freshet.search.query.execute.rank.PlainRanking.Left;
import io.freshet.search.query.execute.segments.Contenders;
import io.freshet.search.query.execute.segments.Intersection;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.words.SegmentWords;
import io.freshet.search.query.execute.words.UsualLengths;
import io.freshet.search.query.execute.words.WordBounds;
import io.freshet.search.query.execute.words.WordQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranks matches by their words and boosts. The few docs that may have the query as a whole field go
 * first. Then the segments' tiers do, one of each in turn, for as long as they promise to spare a
 * pass over all matches.
 */
@SuppressWarnings("ReferenceEquality")
final class WordRanking {
  /** A bit set that passes more of the docs is asked only about those that pass every bound. */
  private static final double SHARE_OF_A_WEAK_SET = 0.6;

  /** Tiers may take this share of a whole pass's cost just to raise the bar. */
  private static final double SHARE_FOR_A_START = 0.1;

  /** By how much the bar is expected to rise in the tiers that are left. */
  private static final float LIKELY_RISE = 1.03f;

  /** Reading a match's codes costs as much as passing over so many entries of a list. */
  private static final int ENTRIES_PER_MATCH = 4;

  /** A pass that costs fewer entries is as quick as a few tiers. */
  private static final int LEAST_COST_WITH_TIERS = 4000;

  /** Where a match may lack words, so many are worth ruling out by the words that they lack. */
  private static final int LEAST_MATCHES_WORTH_NARROWING = 64;

  /** A marker with fewer docs is read whole, which may spare working out where matches can lie. */
  private static final int LEAST_MARKED_WORTH_SKIPPING = 64;

  /** For fewer matches, reading their columns costs less than finding their {@link Lifts}. */
  private static final int LEAST_MATCHES_WORTH_LIFTS = 128;

  /** Scoring the matches that loose bounds let through costs as much as reading so many layouts. */
  private static final double LAYOUTS_PER_MATCH = 2;

  /** The large segments set a bar, at which the small ones need read little. */
  private static final Comparator<Pass> LARGEST_FIRST =
      (one, other) -> Integer.compare(other.segment().maxDoc(), one.segment().maxDoc());

  /** The ranking of some of a segment's docs that do not have the query as a whole field. */
  interface Pass {
    Segment segment();

    /** False if no tier is worth it at the present bar. */
    boolean rankNextTier() throws IOException;

    void rankTheRest() throws IOException;
  }

  private record Lengths(ImmutableIntArray fields) {}

  /** A segment's matches: the sets that find them, and those that are asked last. */
  private record Matches(Intersection strong, List<DocSet> weak) {}

  private final List<Segment> segments;

  /** By the number of the segment, once they are known. */
  private final @Nullable Matches[] matches;

  private final WordQuery words;
  private final Matcher matcher;
  private final WordBounds.Met met;
  private final Boosts boosts;
  private final Contenders contenders;
  private final Candidates candidates;

  WordRanking(
      ShardSet shards,
      WordQuery words,
      Matcher matcher,
      WordBounds.Met met,
      Boosts boosts,
      Contenders contenders) {
    this.met = met;
    this.segments = shards.segments();
    this.matches = new Matches[segments.size()];
    this.words = words;
    this.matcher = matcher;
    this.boosts = boosts;
    this.contenders = contenders;
    candidates = new Candidates(contenders, contenders.depth(), boosts, words.cache);
  }

  /**
   * @param allowed the matcher's conditions without the words, if it may try a {@link PlainRanking}
   */
  void run(@Nullable Matcher allowed) throws IOException {
    PlainRanking.Shared shared =
        new PlainRanking.Shared(words, candidates, contenders, this::rankAfterTiers);
    List<Pass> passes = new ArrayList<>(segments.size());
    List<Segment> others = new ArrayList<>();
    for (Segment segment : segments) {
      Left left =
          allowed == null ? Left.ALL : PlainRanking.addPasses(shared, segment, allowed, passes);
      if (left != Left.NOTHING) {
        others.add(segment);
      }
      if (left == Left.ALL) {
        rankWholeFields(segment, words.in(segment));
      }
    }
    raiseBar();
    for (Segment segment : others) {
      addPasses(segment, words.in(segment), passes);
    }
    for (boolean goesOn = true; goesOn; ) {
      goesOn = false;
      for (Pass pass : passes) {
        goesOn |= pass.rankNextTier();
      }
      candidates.passOn();
      if (!contenders.areTooFewForABar()) {
        contenders.raiseBar();
      } else if (!goesOn) {
        contenders.raiseBar();
        goesOn = contenders.bar() > Float.NEGATIVE_INFINITY;
      }
    }
    passes.sort(LARGEST_FIRST);
    for (Pass pass : passes) {
      finish(pass);
    }
    candidates.passOn();
    contenders.settle();
  }

  private void raiseBar() {
    candidates.passOn();
    contenders.raiseBar();
  }

  private void finish(Pass pass) throws IOException {
    while (pass.rankNextTier()) {
      raiseBar();
    }
    pass.rankTheRest();
  }

  private void rankAfterTiers(Segment segment, int tiers) throws IOException {
    if (matcher.matches(segment) != DocSets.NONE) {
      WordBounds bounds = words.in(segment).bounds(met, null);
      Pass pass = new MatcherPass(segment, bounds, matchesIn(segment).strong);
      bounds.passOver(tiers);
      finish(pass);
    }
  }

  private void rankWholeFields(Segment segment, SegmentWords found) throws IOException {
    if (found.wanted() == DocSets.NONE || found.costOfMarked() == 0) {
      return;
    }
    DocSet marked =
        found.marked(
            found.costOfMarked() < LEAST_MARKED_WORTH_SKIPPING
                ? new int[] {0, segment.maxDoc()}
                : matchesIn(segment).strong.stretchesWithMoreThan(0));
    if (marked != DocSets.NONE) {
      matcher.search(
          segment,
          DocSets.all(List.of(marked, matcher.matches(segment))),
          () ->
              new ScoreCollector(
                  segment,
                  found,
                  found.bounds(met, null),
                  contenders,
                  boosts,
                  Lifts.NONE,
                  /* takesWholeFields= */ true));
    }
  }

  private Matches matchesIn(Segment segment) {
    Matches known = matches[segment.number()];
    if (known == null) {
      List<DocSet> strong = new ArrayList<>();
      List<DocSet> weak = new ArrayList<>();
      for (DocSet part : matcher.matches(segment).parts()) {
        boolean isWeak =
            part instanceof DocBits && part.size() > SHARE_OF_A_WEAK_SET * segment.maxDoc();
        (isWeak ? weak : strong).add(part);
      }
      known = new Matches(new Intersection(segment, DocSets.all(strong)), weak);
      matches[segment.number()] = known;
    }
    return known;
  }

  private void addPasses(Segment segment, SegmentWords found, List<Pass> passes) {
    if (found.wanted() == DocSets.NONE) {
      return;
    }
    WordBounds bounds = found.bounds(met, null);
    if (bounds.ceiling() * boosts.ceiling() < contenders.bar()
        || matcher.matches(segment) == DocSets.NONE) {
      return;
    }
    Intersection docs = matchesIn(segment).strong;
    UsualLengths lengths = words.overlap.counts ? lengthsIn(segment, docs) : null;
    if (lengths == null) {
      passes.add(new MatcherPass(segment, bounds, docs));
      return;
    }
    MatcherPass usual = new MatcherPass(segment, found.bounds(met, lengths.range), docs);
    passes.add(usual);
    if (lengths.apart.size() > 0) {
      usual.collector.requireLast(lengths.usual);
      passes.add(new MatcherPass(segment, bounds, docs.within(segment, lengths.apart)));
    }
  }

  private @Nullable UsualLengths lengthsIn(Segment segment, Intersection docs) {
    Object identity = segment.contents().dictionary().identity();
    ImmutableIntArray fields = words.fields.searched();
    return identity == null
        ? null
        : words.cache.onceItPays(
            identity,
            new Lengths(fields),
            LAYOUTS_PER_MATCH * docs.estimate() / segment.maxDoc(),
            () -> new UsualLengths(segment, fields, words.deadline),
            UsualLengths::bytes);
  }

  /** A pass for words and conditions of any kind. */
  private final class MatcherPass implements Pass {
    private final Segment segment;
    private final WordBounds bounds;
    private final Lifts lifts;
    private final ScoreCollector collector;
    private final Intersection docs;
    private final boolean usesTiers;

    /** In entries of a tier, of which too only the open windows are read. */
    private final double wholeCost;

    private long spent;

    // The matches that have the lifts which are needed up to a reach.
    private Intersection lifted;
    private float liftedUpTo;

    MatcherPass(Segment segment, WordBounds bounds, Intersection docs) {
      this.segment = segment;
      this.bounds = bounds;
      this.docs = docs;
      double estimate = docs.estimate();
      lifts =
          estimate < LEAST_MATCHES_WORTH_LIFTS ? Lifts.NONE : boosts.liftsIn(segment, words.cache);
      collector =
          new ScoreCollector(
              segment,
              words.in(segment),
              bounds,
              contenders,
              boosts,
              lifts,
              /* takesWholeFields= */ false);
      lifted = docs;
      liftedUpTo = lifts.stepAfter(0);
      matchesIn(segment).weak.forEach(collector::requireLast);
      double cost = docs.cost() + ENTRIES_PER_MATCH * estimate;
      wholeCost = cost / docs.openShare();
      usesTiers = cost >= LEAST_COST_WITH_TIERS;
      if (usesTiers) {
        bounds.readTiers(/* toTheEnd= */ !(docs.listed.getFirst() instanceof ListPostings));
      }
    }

    /** What the best doc that is left needs, in the terms of {@link Lifts}. */
    private float neededReach() {
      return collector.needed() / bounds.ceiling();
    }

    private Intersection lifted() {
      float reach = neededReach();
      if (reach > liftedUpTo) {
        lifted = docs.within(segment, lifts.reaching(reach));
        liftedUpTo = lifts.stepAfter(reach);
      }
      return lifted;
    }

    @Override
    public Segment segment() {
      return segment;
    }

    @Override
    public boolean rankNextTier() throws IOException {
      WordBounds.Word word = usesTiers && collector.isHopeful() ? bounds.nextTier() : null;
      if (word == null || !isWorthIt(word.nextTierSize())) {
        return false;
      }
      Intersection left = lifted();
      ListPostings tier = word.startTier();
      matcher.searchAlong(tier, word.all, left, collector);
      word.endTier();
      spent += tier.size();
      return true;
    }

    /** Tiers pay by ending the pass, or by leaving it only the docs that have one more lift. */
    private boolean isWorthIt(long entries) {
      float reach = neededReach();
      double costOfTheRest = wholeCost * lifts.shareReaching(reach, segment.maxDoc());
      return spent + entries <= SHARE_FOR_A_START * costOfTheRest
          || bounds.entriesToFallBelow(LIKELY_RISE * collector.needed() / lifts.stepAfter(reach))
              <= costOfTheRest;
    }

    @Override
    public void rankTheRest() throws IOException {
      if (!collector.isHopeful()) {
        return;
      }
      Intersection left = lifted();
      if (met.least() < words.wanted.size() && left.estimate() > LEAST_MATCHES_WORTH_NARROWING) {
        left = left.within(segment, bounds.reaching(collector.needed()));
      }
      matcher.search(left, collector);
    }
  }
}
