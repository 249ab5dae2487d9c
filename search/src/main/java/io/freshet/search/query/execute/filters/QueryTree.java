package io.freshet.search.query.execute.filters;

import com.google.common.collect.Lists;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Condition;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.execute.words.SegmentWords;
import io.freshet.search.query.execute.words.WordBounds;
import io.freshet.search.query.execute.words.WordQuery;
import io.freshet.search.query.tree.FunctionScorer;
import io.freshet.search.query.tree.Scorer;
import io.freshet.search.query.tree.Scorers;
import io.freshet.search.query.tree.Trees;
import io.freshet.search.query.wire.Branches;
import io.freshet.search.query.wire.Query;
import io.freshet.search.query.wire.Rescored;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns query trees into scorers. Each leaf of words is a {@link WordQuery} of its own. */
@SuppressWarnings("ReferenceEquality")
public final class QueryTree {
  /** A node of a tree, prepared once for all segments. */
  public interface Node {
    Scorer in(Segment segment);
  }

  private final ShardSet shards;
  private final SegmentCache cache;
  private final FilterConditions filters;
  private final Map<Words, WordStatistics> statistics = new HashMap<>();
  private final Map<Words, WordQuery> leaves = new HashMap<>();

  /** Leaves are bounded one after another, so they share it. */
  private final int[] candidates = new int[MatchCollector.BATCH];

  QueryTree(Search search, ShardSet shards, SegmentCache cache, FilterConditions filters) {
    this.shards = shards;
    this.cache = cache;
    this.filters = filters;
    Iterator<WordStatistics> given = search.getStatistics().getLeavesList().iterator();
    for (Words leaf : given.hasNext() ? Trees.scoredWords(search.getQuery()) : List.<Words>of()) {
      statistics.put(leaf, given.next());
    }
  }

  /** It gives the same scorer each time that it is asked about a segment. */
  Node of(Query query, FilterConditions.Holds holds) {
    Node root = weighted(query, holds);
    @Nullable Scorer[] known = new Scorer[shards.segments().size()];
    return segment -> {
      Scorer scorer = known[segment.number()];
      if (scorer == null) {
        scorer = root.in(segment);
        known[segment.number()] = scorer;
      }
      return scorer;
    };
  }

  private Node weighted(Query query, FilterConditions.Holds holds) {
    Node node =
        switch (query.getKindCase()) {
          case WORDS -> words(query.getWords(), holds);
          case FILTER, KIND_NOT_SET -> {
            Condition passing = filters.of(query.getFilter(), holds);
            yield segment -> Scorers.constant(passing.in(segment), 1);
          }
          case BRANCHES -> branches(query.getBranches(), holds);
          case BEST -> {
            List<Node> branches = each(query.getBest().getBranchesList(), holds);
            yield segment ->
                Scorers.best(in(segment, branches), query.getBest().getShareOfOthers());
          }
          case RESCORED -> rescored(query.getRescored(), holds);
        };
    // A node that combines sets or bounds has a few windows of bits or numbers in each segment.
    long windows =
        query.hasFilter()
            ? 0
            : 4L
                + Math.min(query.getBranches().getLeast(), query.getBranches().getAnyCount())
                + (query.getWords().getAny() ? query.getWords().getLeast() : 0);
    return segment -> {
      shards.memory().takeForTree(windows * Long.BYTES * DocSet.WINDOW_LONGS);
      return Scorers.weighted(node.in(segment), query.getWeight());
    };
  }

  private List<Node> each(List<Query> queries, FilterConditions.Holds holds) {
    return queries.stream().map(query -> weighted(query, holds)).toList();
  }

  private static List<Scorer> in(Segment segment, List<Node> nodes) {
    return nodes.stream().map(node -> node.in(segment)).toList();
  }

  private Node branches(Branches branches, FilterConditions.Holds holds) {
    List<Node> all = each(branches.getAllList(), holds);
    List<Node> any = each(branches.getAnyList(), holds);
    List<Node> none = each(branches.getNoneList(), holds.underNegation());
    return segment ->
        Scorers.sum(
            in(segment, all),
            in(segment, any),
            branches.getLeast(),
            DocSets.not(DocSets.any(Lists.transform(in(segment, none), Scorer::docs))));
  }

  private Node rescored(Rescored rescored, FilterConditions.Holds holds) {
    Node query = weighted(rescored.getQuery(), holds);
    List<Condition> passing =
        rescored.getFunctionsList().stream().map(one -> filters.of(one.getFilter())).toList();
    return segment ->
        new FunctionScorer(
            query.in(segment),
            rescored,
            Lists.transform(passing, one -> one.in(segment)),
            segment.view(),
            segment.contents());
  }

  /** An item whose searched text is pending may have any words. Such a match is never scored. */
  private Node words(Words words, FilterConditions.Holds holds) {
    WordQuery leaf = leaves.computeIfAbsent(words, this::prepare);
    if (holds == FilterConditions.Holds.POSSIBLY) {
      Condition unknown = filters.unknownText(words);
      return segment ->
          Scorers.constant(DocSets.any(List.of(leaf.in(segment).wanted(), unknown.in(segment))), 0);
    }
    return segment ->
        leaf.in(segment).wanted() == DocSets.NONE ? Scorers.NONE : new Leaf(leaf, leaf.in(segment));
  }

  private WordQuery prepare(Words words) {
    Search alone =
        Search.newBuilder()
            .setWords(words)
            .setStatistics(statistics.getOrDefault(words, WordStatistics.getDefaultInstance()))
            .setCount(true)
            .build();
    WordQuery leaf = new WordQuery(alone, shards, cache);
    leaf.isOneOfMany = true;
    return leaf;
  }

  private final class Leaf implements Scorer {
    private final WordQuery query;
    private final SegmentWords words;

    /** Whether each doc that a list bounds above 0 may match. */
    private final boolean isAnyWord;

    private @Nullable WordBounds bounds;

    Leaf(WordQuery query, SegmentWords words) {
      this.query = query;
      this.words = words;
      isAnyWord =
          query.least == 1
              && query.wanted.stream().allMatch(forms -> forms.getFirst().terms().length == 1);
    }

    @Override
    public DocSet docs() {
      return words.wanted();
    }

    @Override
    public float score(int doc) {
      return (float) words.score(doc, 0);
    }

    private WordBounds bounds() {
      if (bounds == null) {
        bounds = words.bounds(new WordBounds.Met(query.least, query.wanted.size()), null);
      }
      return bounds;
    }

    @Override
    public void bound(int[] docs, int count, float[] into) {
      Batch batch = Batch.ofThisThread();
      if (isAnyWord) {
        // With nothing needed it keeps every doc in its place.
        bounds().keepReaching(0, docs, count, batch);
        System.arraycopy(batch.bounds(), 0, into, 0, count);
        return;
      }
      int found =
          bounds()
              .keepReaching(
                  0, candidates, Scorers.candidates(docs(), docs, count, candidates), batch);
      Arrays.fill(into, 0, count, 0);
      for (int next = 0, at = 0; next < found; next++) {
        at = Arrays.binarySearch(docs, at, count, candidates[next]);
        into[at] = batch.bounds()[next];
      }
    }

    @Override
    public void boundBlocks(int base, float[] into) {
      Batch batch = Batch.ofThisThread();
      bounds().boundBlocks(base, batch);
      System.arraycopy(batch.bounds(), 0, into, 0, DocSet.WINDOW_LONGS);
      if (!isAnyWord) {
        long[] window = batch.lifted();
        Arrays.fill(window, 0);
        docs().superset().addTo(window, base);
        for (int i = 0; i < window.length; i++) {
          into[i] = window[i] == 0 ? 0 : into[i];
        }
      }
    }
  }
}
