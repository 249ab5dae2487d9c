package io.freshet.search.query.execute;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.ListPostings;
import java.io.IOException;
import java.util.ArrayList;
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

  /** A segment's matches: the sets that find them, and those that are asked last. */
  private record Matches(Intersection strong, List<DocSet> weak) {}

  private final List<Segment> segments;

  /** By the number of the segment, once they are known. */
  private final @Nullable Matches[] matches;

  private final WordQuery words;
  private final Matcher matcher;
  private final Boosts boosts;
  private final Contenders contenders;

  WordRanking(
      ShardSet shards, WordQuery words, Matcher matcher, Boosts boosts, Contenders contenders) {
    this.segments = shards.segments();
    this.matches = new Matches[segments.size()];
    this.words = words;
    this.matcher = matcher;
    this.boosts = boosts;
    this.contenders = contenders;
  }

  void run() throws IOException {
    for (Segment segment : segments) {
      rankWholeFields(segment, words.in(segment));
    }
    contenders.raiseBar();
    List<Pass> passes = new ArrayList<>(segments.size());
    for (Segment segment : segments) {
      addPass(segment, words.in(segment), passes);
    }
    for (boolean goesOn = true; goesOn; contenders.raiseBar()) {
      goesOn = false;
      for (Pass pass : passes) {
        goesOn |= pass.rankNextTier();
      }
    }
    for (Pass pass : passes) {
      while (pass.rankNextTier()) {
        contenders.raiseBar();
      }
      pass.rankTheRest();
    }
    contenders.settle();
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
              new ScoreCollector(segment, found, contenders, boosts, /* takesWholeFields= */ true));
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

  private void addPass(Segment segment, SegmentWords found, List<Pass> passes) {
    if (found.wanted() == DocSets.NONE) {
      return;
    }
    ScoreCollector collector =
        new ScoreCollector(segment, found, contenders, boosts, /* takesWholeFields= */ false);
    if (collector.isHopeful() && matcher.matches(segment) != DocSets.NONE) {
      matchesIn(segment).weak.forEach(collector::requireLast);
      passes.add(new Pass(segment, collector));
    }
  }

  /** The ranking of one segment's docs that do not have the query as a whole field. */
  private final class Pass {
    private final Segment segment;
    private final ScoreCollector collector;
    private final Intersection docs;
    private final boolean usesTiers;

    /** In entries of a tier, of which too only the open windows are read. */
    private final double wholeCost;

    private long spent;

    Pass(Segment segment, ScoreCollector collector) {
      this.segment = segment;
      this.collector = collector;
      docs = matchesIn(segment).strong;
      double cost = docs.cost() + ENTRIES_PER_MATCH * docs.estimate();
      wholeCost = cost / docs.openShare();
      usesTiers = cost >= LEAST_COST_WITH_TIERS;
      if (usesTiers) {
        collector.bounds().readTiers();
      }
    }

    /** False if no tier is worth it at the present bar. */
    boolean rankNextTier() throws IOException {
      WordBounds bounds = collector.bounds();
      WordBounds.Word word = usesTiers && collector.isHopeful() ? bounds.nextTier() : null;
      if (word == null
          || (spent + word.nextTierSize() > SHARE_FOR_A_START * wholeCost
              && bounds.entriesToFallBelow(LIKELY_RISE * collector.needed()) > wholeCost)) {
        return false;
      }
      ListPostings tier = word.startTier();
      matcher.searchAlong(tier, word.all, docs, collector);
      word.endTier();
      spent += tier.size();
      return true;
    }

    void rankTheRest() throws IOException {
      if (!collector.isHopeful()) {
        return;
      }
      Intersection left = docs;
      if (words.least < words.wanted.size() && docs.estimate() > LEAST_MATCHES_WORTH_NARROWING) {
        List<DocSet> narrower = new ArrayList<>(docs.listed);
        narrower.add(docs.costly);
        narrower.add(collector.bounds().reaching(collector.needed()));
        left = new Intersection(segment, DocSets.all(narrower));
      }
      matcher.search(left, collector);
    }
  }
}
