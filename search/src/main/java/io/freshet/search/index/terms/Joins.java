package io.freshet.search.index.terms;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Gives each segment of short parts a dictionary that has the long parts' terms too. One lasts, and
 * with it what searches have cached, until its segment grows or its long parts are moved. Only the
 * writer calls it.
 */
final class Joins {
  private final TermIndex shortParts;
  private final TermIndex longParts;
  private final Cache<JoinedTerms.Question, JoinedTerms.Entries> cache;

  /** By the id of a segment of short parts. */
  private Map<Integer, JoinedTerms> joined = Map.of();

  Joins(TermIndex shortParts, TermIndex longParts, long cachedBytes) {
    this.shortParts = shortParts;
    this.longParts = longParts;
    cache =
        Caffeine.newBuilder()
            .maximumWeight(cachedBytes)
            .<JoinedTerms.Question, JoinedTerms.Entries>weigher((_, entries) -> entries.bytes())
            .executor(Runnable::run)
            .build();
  }

  List<SegmentView> view() {
    Map<Integer, SegmentView> holders = Maps.uniqueIndex(longParts.view(), SegmentView::id);
    Map<Integer, JoinedTerms> next = new HashMap<>();
    List<SegmentView> views = new ArrayList<>();
    for (SegmentView own : shortParts.view()) {
      JoinedTerms known = joined.get(own.id());
      if (known != null && !holders.keySet().containsAll(known.holderIds())) {
        known = null;
      }
      if (known == null || known.maxDoc < own.maxDoc()) {
        known = extend(known, own, holders);
      }
      next.put(own.id(), known);
      views.add(own.withDictionary(known));
    }
    joined = next;
    return views;
  }

  private JoinedTerms extend(
      @Nullable JoinedTerms known, SegmentView own, Map<Integer, SegmentView> holders) {
    long[] partners = known == null ? new long[0] : known.partners;
    Set<Integer> ids = new HashSet<>(known == null ? List.of() : known.holderIds());
    partners = ArrayUtil.grow(partners, own.maxDoc());
    for (int doc = known == null ? 0 : known.maxDoc, lastId = 0; doc < own.maxDoc(); doc++) {
      int ordinal = own.ordinals()[doc];
      if (shortParts.locations().get(ordinal) == TermIndex.locationOf(own.id(), doc)) {
        partners[doc] = longParts.locations().get(ordinal);
        if (TermIndex.segmentOf(partners[doc]) != lastId) {
          lastId = TermIndex.segmentOf(partners[doc]);
          ids.add(lastId);
        }
      }
    }
    List<SegmentView> used = holders.values().stream().filter(s -> ids.contains(s.id())).toList();
    return new JoinedTerms(own, partners, used, cache);
  }
}
