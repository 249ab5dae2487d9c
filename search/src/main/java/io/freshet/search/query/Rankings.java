package io.freshet.search.query;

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Merges the rankings of several nodes into one page. */
final class Rankings {
  /** The usual constant of reciprocal rank fusion. It keeps one first place from deciding alone. */
  private static final float FUSION_OFFSET = 60;

  private static final Comparator<RankedItem> BY_ID =
      (one, other) -> compare(one.getId(), other.getId());

  static final Comparator<RankedItem> BY_KEY =
      (one, other) -> {
        int order = compare(one.getKey(), other.getKey());
        return order != 0 ? order : compare(one.getId(), other.getId());
      };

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
   * How many hits to ask of a node that has this share of the items. Ids are hashed, so it seldom
   * has that many of the best: about one search in a thousand finds one that does.
   */
  static int depthForShare(int depth, double share) {
    double expected = depth * share;
    return Math.min(depth, (int) Math.ceil(expected + 4 * Math.sqrt(expected) + 2));
  }

  /** Most items are turned away by one comparison with the worst of those kept. */
  static List<RankedItem> merge(
      List<QueryReply> replies, Function<QueryReply, List<RankedItem>> ranking, int depth) {
    int limit = 0;
    for (QueryReply reply : replies) {
      limit = Math.max(limit, reply.getCollapseLimit());
    }
    if (limit > 0) {
      return collapse(Iterables.concat(Lists.transform(replies, ranking::apply)), limit, depth);
    }
    List<RankedItem> kept = new ArrayList<>();
    for (int i = 0; i < replies.size() && depth > 0; i++) {
      List<RankedItem> hits = ranking.apply(replies.get(i));
      for (int place = 0; place < hits.size(); place++) {
        keepIfAmongTheBest(hits.get(place), kept, depth);
      }
    }
    return kept;
  }

  private static void keepIfAmongTheBest(RankedItem hit, List<RankedItem> kept, int depth) {
    if (kept.isEmpty() || BY_KEY.compare(hit, kept.getLast()) >= 0) {
      if (kept.size() < depth) {
        kept.add(hit);
      }
      return;
    }
    int place = Collections.binarySearch(kept, hit, BY_KEY);
    kept.add(place < 0 ? -place - 1 : place, hit);
    if (kept.size() > depth) {
      kept.removeLast();
    }
  }

  /** As unsigned bytes. Protobuf's own comparator goes through two iterators. */
  private static int compare(ByteString one, ByteString other) {
    int shared = Math.min(one.size(), other.size());
    for (int at = 0; at < shared; at++) {
      int order = Byte.compareUnsigned(one.byteAt(at), other.byteAt(at));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(one.size(), other.size());
  }

  /** The best hits, of which at most {@code limit} have the same value. */
  private static List<RankedItem> collapse(Iterable<RankedItem> all, int limit, int depth) {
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
