package io.freshet.search.query.execute;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.freshet.search.IndexView;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.request.Forms;
import io.freshet.search.query.wire.Explanation;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import org.apache.lucene.util.IOFunction;

/**
 * One search over the shards that a node was asked for. It ranks and counts; it reads no record.
 */
public final class NodeSearch {
  private final Search search;
  private final boolean hasWords;
  private final ShardSet shards;
  private final SegmentCache cache;
  private final WordQuery words;
  private final Boosts boosts;
  private final Batch batch = Batch.ofThisThread();

  /** The filter, and no unwanted word. */
  private final List<Condition> restrictions;

  /**
   * @param search with statistics, if its words are scored
   * @param views by shard; the caller holds them until the answer is made
   */
  public NodeSearch(
      Search search,
      SortedMap<Integer, IndexView> views,
      SegmentCache cache,
      SearchMemory.Claim memory,
      Deadline deadline) {
    this.search = search;
    this.cache = cache;
    hasWords = search.getWords().getWantedCount() > 0;
    shards = new ShardSet(Maps.transformValues(views, SearchView.class::cast), memory, deadline);
    words = new WordQuery(search, shards, cache);
    boosts = new Boosts(search.getBoostsList());
    FilterConditions filters = new FilterConditions(deadline);
    restrictions = new ArrayList<>(List.of(filters.of(search.getFilter())));
    if (search.getWords().getUnwantedCount() > 0) {
      restrictions.add(segment -> DocSets.not(words.in(segment).unwanted()));
      restrictions.add(filters.knownText(search.getWords()));
    }
  }

  public void answer(QueryReply.Builder reply) throws IOException {
    if (search.getCountWords()) {
      reply.setWordCounts(WordCounter.count(shards));
    }
    Matcher matcher = hasWords ? matching(segment -> words.in(segment).wanted()) : matching();
    if (search.getDepth() > 0 && (!search.hasVector() || hasWords)) {
      reply.addAllHits(Stages.rank(search, stages(matcher)));
    }
    if (search.getDepth() > 0 && search.hasVector()) {
      new Neighbours(search, shards, matching()).addTo(reply);
    }
    if (search.getCount() || search.getFacetsCount() > 0) {
      Counts counts = new Counts(search.getFacetsList(), shards);
      count(matcher, counts);
      counts.addTo(reply);
    }
    if (search.hasProofread()) {
      SpellingCounter spellings = new SpellingCounter(shards, words, matching());
      reply.addAllSpellings(spellings.count(search.getProofread()));
    }
  }

  private Matcher matching(Condition... conditions) {
    List<Condition> all = Lists.newArrayList(conditions);
    all.addAll(restrictions);
    return new Matcher(all, shards);
  }

  private List<IOFunction<Search, List<RankedItem>>> stages(Matcher matcher) {
    if (!search.getWords().getBest()) {
      return List.of(stage -> hits(stage, matcher, 0));
    }
    Condition some = segment -> words.in(segment).wanted();
    Condition every = segment -> words.in(segment).withEveryWord();
    float lead = (float) (words.unreachableScore() * boosts.ceiling());
    return List.of(
        stage -> hits(stage, matching(every), lead),
        stage -> hits(stage, matching(some, segment -> DocSets.not(every.in(segment))), 0));
  }

  /**
   * @param lead is added to the scores that are shown, so that they fall from stage to stage
   */
  private List<RankedItem> hits(Search stage, Matcher matcher, float lead) throws IOException {
    List<RankedItem> hits = new ArrayList<>();
    for (TopHits.Candidate found : rank(stage, matcher).bestFirst()) {
      RankedItem.Builder hit = found.toWire().setScore(found.score() + lead);
      if (search.getExplain()) {
        hit.setExplanation(explain(found).setEveryWord(lead));
      }
      hits.add(hit.build());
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

  private TopHits rank(Search stage, Matcher matcher) throws IOException {
    TopHits top = new TopHits(stage.getDepth(), stage.getAfter(), shards.memory());
    if (hasWords && search.getSortCount() == 0) {
      new WordRanking(shards, words, matcher, boosts, new Contenders(top, stage.getDepth())).run();
      return top;
    }
    TopHits quick = new Shortcuts(stage, shards, matcher, cache, boosts, this::collector).rank();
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

  private MatchCollector collector(Segment segment, TopHits top) {
    return search.getSortCount() == 0
        ? new BoostCollector(segment, top, boosts, batch)
        : new SortCollector(
            shards, segment, top, search.getSortList(), doc -> score(segment, doc), batch);
  }

  /** For a sort that has the score among its keys. */
  private float score(Segment segment, int doc) {
    float[] boost = new float[1];
    boosts.read(segment.view(), new int[] {segment.ordinal(doc)}, 1, boost);
    if (!hasWords) {
      return boost[0];
    }
    SegmentWords found = words.in(segment);
    return (float) found.score(doc, found.wholeFieldScore(doc)) * boost[0];
  }

  /** Counts what the search's pages would list, were there no limit to their depth. */
  private void count(Matcher matcher, Counts counts) throws IOException {
    if (!search.hasVector()) {
      matcher.search(shards.segments(), counts::in);
      return;
    }
    matching().search(shards.segments(), segment -> byVector(segment, true, counts.in(segment)));
    if (hasWords) {
      matcher.search(shards.segments(), segment -> byVector(segment, false, counts.in(segment)));
    }
  }

  /** Passes on only the docs that have a vector to compare, or only those that have none. */
  private MatchCollector byVector(Segment segment, boolean has, MatchCollector collector) {
    IntPredicate isComparable =
        segment
            .view()
            .vectors()
            .holders(
                Segment.ref(search.getVector().getField()), search.getVector().getValuesCount());
    return (docs, count) -> {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        docs[kept] = docs[i];
        kept += isComparable.test(segment.ordinal(docs[i])) == has ? 1 : 0;
      }
      collector.collect(docs, kept);
    };
  }
}
