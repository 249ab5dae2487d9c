package io.freshet.search.query.execute.rank;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.filters.Conditions;
import io.freshet.search.query.execute.filters.QueryTree;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.Contenders;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Quotas;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.segments.TopHits;
import io.freshet.search.query.execute.words.PlainMatches;
import io.freshet.search.query.execute.words.SegmentWords;
import io.freshet.search.query.execute.words.WordBounds.Met;
import io.freshet.search.query.execute.words.WordQuery;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.wire.Explanation;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** Ranks a search's hits on one node: the pinned ones, those with every word, and the others. */
public final class HitRanking {
  private final Search search;
  private final boolean hasWords;
  private final ShardSet shards;
  private final WordQuery words;
  private final Conditions conditions;
  private final Boosts boosts;
  private final @Nullable Quotas quotas;
  private final Batch batch = Batch.ofThisThread();

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  public HitRanking(Search search, ShardSet shards, WordQuery words, Conditions conditions) {
    this.search = search;
    this.shards = shards;
    this.words = words;
    this.conditions = conditions;
    hasWords = search.getWords().getWantedCount() > 0;
    boosts = new Boosts(search, shards, conditions.filters);
    quotas = search.hasCollapse() ? new Quotas(search.getCollapse(), shards) : null;
  }

  public List<RankedItem> run() throws IOException {
    List<IOFunction<Search, List<RankedItem.Builder>>> stages = new ArrayList<>();
    if (search.getPinsCount() > 0) {
      stages.add(this::pinned);
    }
    int all = words.wanted.size();
    if (search.getWords().getBest()) {
      Condition every = segment -> words.in(segment).withEveryWord();
      // A ranking by words tests that itself, and only for the few docs that pass every bound.
      Condition notEvery = segment -> isByWords() ? DocSets.EVERY : DocSets.not(every.in(segment));
      float lead = (float) (words.unreachableScore() * boosts.ceiling());
      stages.add(stage -> hits(stage, conditions.unpinned(every), new Met(all, all), lead));
      stages.add(stage ->
          hits(
              stage,
              conditions.unpinned(conditions::wanted, notEvery),
              new Met(words.least, all - 1),
              0));
    } else {
      stages.add(stage ->
          hits(stage, conditions.unpinned(conditions::wanted), new Met(words.least, all), 0));
    }
    return Stages.rank(search, stages);
  }

  /** Later pages remember scores, and the stages of {@code match: best} have further conditions. */
  private boolean isPlain() {
    return !words.plainClauses.isEmpty() && !search.hasAfter() && !search.getWords().getBest();
  }

  private boolean isByWords() {
    return hasWords && search.getSortCount() == 0;
  }

  /** Their place in the request is their key. They are not scored. */
  private List<RankedItem.Builder> pinned(Search stage) throws IOException {
    TopHits top = new TopHits(stage.getDepth(), stage.getAfter(), shards.memory());
    conditions
        .allowed(conditions.pinned)
        .search(
            shards.segments(),
            segment ->
                (docs, count) -> {
                  for (int i = 0; i < count; i++) {
                    top.offer(pin(segment, segment.ordinal(docs[i])));
                  }
                });
    Explanation why = Explanation.newBuilder().setPinned(true).build();
    return top.bestFirst().stream().map(hit -> hit.toWire().setExplanation(why)).toList();
  }

  private TopHits.Candidate pin(Segment segment, int ordinal) {
    int place =
        search.getPinsList().indexOf(ByteString.copyFrom(segment.view().id(ordinal).utf8()));
    return new TopHits.Candidate(
        place, Longs.toByteArray(place), 0, segment.shard(), segment.view(), ordinal);
  }

  /**
   * @param lead is added to the scores that are shown, so that they fall from stage to stage
   */
  private List<RankedItem.Builder> hits(Search stage, Matcher matcher, Met met, float lead)
      throws IOException {
    List<RankedItem.Builder> hits = new ArrayList<>();
    List<TopHits.Candidate> best = rank(stage, matcher, met).bestFirst();
    double[][] inputs = RerankInputs.of(search, best);
    for (int i = 0; i < best.size(); i++) {
      touched += best.get(i).view().touchId(best.get(i).ordinal());
    }
    for (TopHits.Candidate found : best) {
      RankedItem.Builder hit = found.toWire().setScore(found.score() + lead);
      if (search.hasRerank()) {
        hit.setWordsScore(found.score());
        for (double[] ofField : inputs) {
          hit.addInputs(ofField[hits.size()]);
        }
      }
      if (search.getExplain()) {
        hit.setExplanation(explain(found).setEveryWord(lead));
      }
      ByteString value = found.collapseValue();
      if (quotas != null && value != null) {
        quotas.spend(value);
        hit.setCollapseValue(value);
      }
      hits.add(hit);
    }
    return hits;
  }

  private Explanation.Builder explain(TopHits.Candidate hit) {
    Explanation.Builder explanation = Explanation.newBuilder();
    if (!Forms.isOrderedByScore(search)) {
      return explanation;
    }
    long place = hit.view().places(new int[] {hit.ordinal()})[0];
    Segment segment =
        Iterables.find(
            shards.segments(),
            at -> at.shard() == hit.shard() && at.leaf() == SearchView.leafAt(place));
    if (hasWords) {
      words.in(segment).explain(SearchView.docAt(place), explanation);
    }
    boosts.explain(hit.view(), hit.ordinal(), explanation);
    return explanation;
  }

  private TopHits rank(Search stage, Matcher matcher, Met met) throws IOException {
    Supplier<TopHits> rankings = () -> newRanking(stage);
    TopHits top = rankings.get();
    if (isByWords()) {
      new WordRanking(shards, words, matcher, met, boosts, new Contenders(top, stage.getDepth()))
          .run(isPlain() ? conditions.unpinned() : null);
      return top;
    }
    QueryTree.Node tree = conditions.tree;
    if (tree != null && search.getSortCount() == 0) {
      matcher.search(
          shards.segments(),
          segment -> new TreeCollector(segment, tree.in(segment), boosts, top, shards.deadline()));
      return top;
    }
    PlainMatches few = isPlain() ? PlainMatches.ifFew(shards, words, conditions.unpinned()) : null;
    if (few != null) {
      few.giveTo(segment -> collector(segment, top));
      return top;
    }
    if (search.getSortCount() > 0 && !SortCollector.isPlain(search.getSort(0))) {
      matcher.search(shards.segments(), segment -> collector(segment, top));
      return top;
    }
    TopHits quick =
        new Shortcuts(stage, shards, matcher, words.cache, boosts, rankings, this::collector)
            .rank();
    if (quick != null) {
      return quick;
    }
    Browsing.Leads leads =
        search.getSortCount() == 0
            ? BoostCollector.leads(boosts, batch)
            : SortCollector.leads(search.getSort(0));
    if (leads != null && matcher.matchesMost(shards.segments())) {
      new Browsing(top, leads).search(shards, matcher, segment -> collector(segment, top));
    } else {
      matcher.search(shards.segments(), segment -> collector(segment, top));
    }
    return top;
  }

  private TopHits newRanking(Search stage) {
    TopHits top = new TopHits(stage.getDepth(), stage.getAfter(), shards.memory()).within(quotas);
    byte[] after = stage.getAfter().getKey().toByteArray();
    if (search.getSortCount() == 0 && after.length >= Long.BYTES) {
      top.noBetterThan(Longs.fromByteArray(after), /* isByScore= */ true);
    } else if (search.getSortCount() > 0) {
      top.noBetterThan(
          SortCollector.leastLeadOfKey(after, search.getSort(0)), /* isByScore= */ false);
    }
    return top;
  }

  private MatchCollector collector(Segment segment, TopHits top) {
    return search.getSortCount() == 0
        ? new BoostCollector(segment, top, boosts, batch)
        : new SortCollector(
            shards, segment, top, search.getSortList(), doc -> score(segment, doc), batch);
  }

  /** For a sort that has the score among its keys. */
  private float score(Segment segment, int doc) {
    float boost = boosts.of(segment.view(), segment.ordinal(doc));
    if (!hasWords) {
      return conditions.tree == null ? boost : conditions.tree.in(segment).score(doc) * boost;
    }
    SegmentWords found = words.in(segment);
    return (float) found.score(doc, found.wholeFieldScore(doc)) * boost;
  }
}
