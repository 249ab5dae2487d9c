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
 * first. Then each segment's tiers do, for as long as they promise to spare it a pass over all
 * matches.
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
    contenders.settle();
    for (Segment segment : segments) {
      rankOthers(segment, words.in(segment));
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

  private void rankOthers(Segment segment, SegmentWords found) throws IOException {
    if (found.wanted() == DocSets.NONE) {
      return;
    }
    ScoreCollector collector =
        new ScoreCollector(segment, found, contenders, boosts, /* takesWholeFields= */ false);
    if (!collector.isHopeful() || matcher.matches(segment) == DocSets.NONE) {
      return;
    }
    matchesIn(segment).weak.forEach(collector::requireLast);
    Intersection docs = matchesIn(segment).strong;
    rankTiers(docs, collector);
    if (collector.isHopeful()) {
      if (words.least < words.wanted.size() && docs.estimate() > LEAST_MATCHES_WORTH_NARROWING) {
        List<DocSet> narrower = new ArrayList<>(docs.listed);
        narrower.add(docs.costly);
        narrower.add(collector.bounds().reaching(collector.needed()));
        docs = new Intersection(segment, DocSets.all(narrower));
      }
      matcher.search(docs, collector);
    }
  }

  private void rankTiers(Intersection docs, ScoreCollector collector) throws IOException {
    double cost = docs.cost() + ENTRIES_PER_MATCH * docs.estimate();
    if (cost < LEAST_COST_WITH_TIERS) {
      return;
    }
    // Of a tier too, only the open windows are read.
    double wholePass = cost / docs.openShare();
    WordBounds bounds = collector.bounds();
    bounds.readTiers();
    long spent = 0;
    while (collector.isHopeful()) {
      WordBounds.Word word = bounds.nextTier();
      if (word == null
          || (spent + word.nextTierSize() > SHARE_FOR_A_START * wholePass
              && bounds.entriesToFallBelow(LIKELY_RISE * collector.needed()) > wholePass)) {
        return;
      }
      ListPostings tier = word.startTier();
      matcher.searchAlong(tier, word.all, docs, collector);
      word.endTier();
      spent += tier.size();
      contenders.settle();
    }
  }
}
