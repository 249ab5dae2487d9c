package io.freshet.search.query;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.PageCursor;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Merges the rankings of several nodes into one page. */
final class Rankings {
  /** The usual constant of reciprocal rank fusion. It keeps one first place from deciding alone. */
  private static final float FUSION_OFFSET = 60;

  private static final Comparator<RankedItem> BY_ID =
      Comparator.comparing(RankedItem::getId, ByteString.unsignedLexicographicalComparator());
  private static final Comparator<RankedItem> BY_KEY =
      Comparator.comparing(RankedItem::getKey, ByteString.unsignedLexicographicalComparator())
          .thenComparing(BY_ID);

  private Rankings() {}

  /** The best hits of all the replies, down to the search's depth. */
  static List<RankedItem> merged(SearchRequest request, List<QueryReply> replies) {
    int depth = request.search().getDepth();
    List<RankedItem> byWords = merge(replies, QueryReply::getHitsList, depth);
    List<RankedItem> byVector = merge(replies, QueryReply::getNeighboursList, depth);
    List<RankedItem> hits =
        request.isHybrid()
            ? fuse(List.of(byWords, byVector))
            : request.search().hasVector() ? byVector : byWords;
    return request.search().hasRerank() ? new SecondStage(request.search()).reorder(hits) : hits;
  }

  /** How many of the merged hits come before the page. */
  static int before(SearchRequest request, List<RankedItem> merged) {
    PageCursor after = request.search().getResume();
    RankedItem last = RankedItem.newBuilder().setKey(after.getKey()).setId(after.getId()).build();
    int passed = 0;
    while (passed < merged.size() && BY_KEY.compare(merged.get(passed), last) <= 0) {
      passed++;
    }
    return Math.min(merged.size(), passed + request.offset());
  }

  /**
   * The search for the other nodes, once some have replied. If those have a whole page between
   * them, no hit that is worse than its last can be shown.
   */
  static Search withBar(Search search, List<QueryReply> replies, int depth) {
    if (depth == 0 || replies.isEmpty() || search.hasCollapse()) {
      return search;
    }
    Search.Builder barred = search.toBuilder();
    List<RankedItem> byWords = merge(replies, QueryReply::getHitsList, depth);
    if (byWords.size() == depth) {
      barred.setBar(byWords.getLast().getKey());
    }
    List<RankedItem> byVector = merge(replies, QueryReply::getNeighboursList, depth);
    if (byVector.size() == depth) {
      barred.getVectorBuilder().setBar(byVector.getLast().getScore());
    }
    return barred.build();
  }

  /** The same replies, without the hits that are not among the best of them all. */
  static List<QueryReply> withOnlyTheBest(List<QueryReply> replies, int depth) {
    List<RankedItem> best = merge(replies, QueryReply::getHitsList, depth);
    Set<RankedItem> neighbours =
        new HashSet<>(merge(replies, QueryReply::getNeighboursList, depth));
    return replies.stream()
        .map(reply ->
            reply.toBuilder()
                .clearHits()
                .clearNeighbours()
                .addAllHits(
                    Iterables.filter(reply.getHitsList(), hit -> isWithin(hit, best, depth)))
                .addAllNeighbours(Iterables.filter(reply.getNeighboursList(), neighbours::contains))
                .build())
        .toList();
  }

  /**
   * How many hits to ask of a node that has this share of the items. Ids are hashed, so it seldom
   * has that many of the best: about one search in a thousand finds one that does.
   */
  static int depthForShare(int depth, double share) {
    double expected = depth * share;
    return Math.min(depth, (int) Math.ceil(expected + 4 * Math.sqrt(expected) + 2));
  }

  /**
   * Tells which of these replies may have kept back one of the best, their nodes having been asked
   * for few.
   */
  static Predicate<QueryReply> mayKeepBack(List<QueryReply> replies, int hits, int depth) {
    List<RankedItem> byWords = merge(replies, QueryReply::getHitsList, depth);
    List<RankedItem> byVector = merge(replies, QueryReply::getNeighboursList, depth);
    float lastCosine =
        byVector.size() < depth ? Float.NEGATIVE_INFINITY : byVector.getLast().getScore();
    return reply ->
        (reply.hasLeastCosine() && reply.getLeastCosine() > lastCosine)
            || (hits < depth
                && (hasAmong(reply.getHitsList(), hits, byWords, depth)
                    || hasAmong(reply.getNeighboursList(), hits, byVector, depth)));
  }

  private static boolean hasAmong(
      List<RankedItem> own, int count, List<RankedItem> best, int depth) {
    return own.size() >= count && isWithin(own.get(count - 1), best, depth);
  }

  /** So may be a hit that was collapsed. It still shows how far its node has ranked. */
  private static boolean isWithin(RankedItem hit, List<RankedItem> best, int depth) {
    return best.size() < depth || (depth > 0 && BY_KEY.compare(hit, best.getLast()) <= 0);
  }

  /** Most items are turned away by one comparison with the worst of those kept. */
  private static List<RankedItem> merge(
      List<QueryReply> replies, Function<QueryReply, List<RankedItem>> ranking, int depth) {
    if (replies.size() == 1 && replies.getFirst().getCollapseLimit() == 0) {
      List<RankedItem> only = ranking.apply(replies.getFirst());
      if (only.size() <= depth && Comparators.isInOrder(only, BY_KEY)) {
        return only;
      }
    }
    Iterable<RankedItem> all = Iterables.concat(Lists.transform(replies, ranking::apply));
    int limit = replies.stream().mapToInt(QueryReply::getCollapseLimit).max().orElse(0);
    if (limit == 0) {
      return Ordering.from(BY_KEY).leastOf(all, depth);
    }
    Multiset<ByteString> seen = HashMultiset.create();
    List<RankedItem> kept = new ArrayList<>();
    for (RankedItem hit : Ordering.from(BY_KEY).sortedCopy(all)) {
      if (kept.size() < depth
          && (!hit.hasCollapseValue() || seen.add(hit.getCollapseValue(), 1) < limit)) {
        kept.add(hit);
      }
    }
    return kept;
  }

  /**
   * Scores by ranks alone, since BM25 and cosines share no scale. Past the fused depth an item's
   * better rank alone counts, so no deeper ranking changes the order of the earlier pages.
   */
  private static List<RankedItem> fuse(List<List<RankedItem>> rankings) {
    Map<ByteString, RankedItem> fused = new LinkedHashMap<>();
    int depth = rankings.stream().mapToInt(List::size).max().orElse(0);
    for (int place = 0; place < depth; place++) {
      for (int which = 0; which < rankings.size(); which++) {
        List<RankedItem> ranking = rankings.get(which);
        if (place >= ranking.size()) {
          continue;
        }
        RankedItem item = ranking.get(place);
        RankedItem earlier = fused.get(item.getId());
        if (earlier == null || place < SearchRequest.FUSION_DEPTH) {
          float score =
              1 / (FUSION_OFFSET + place + 1) + (earlier == null ? 0 : earlier.getScore());
          RankedItem.Builder hit = item.toBuilder().setScore(score);
          if (earlier != null) {
            // Each ranking gives one of the two scores, and leaves the other at 0.
            hit.mergeExplanation(earlier.getExplanation())
                .setWordsScore(item.getWordsScore() + earlier.getWordsScore())
                .setCosine(item.getCosine() + earlier.getCosine());
          }
          if (which == 0) {
            hit.getExplanationBuilder().setRankByWords(place + 1);
          } else {
            hit.getExplanationBuilder().setRankByVector(place + 1);
          }
          fused.put(item.getId(), hit.build());
        }
      }
    }
    return fused.values().stream()
        .sorted(Comparator.comparingDouble(RankedItem::getScore).reversed().thenComparing(BY_ID))
        .toList();
  }
}
