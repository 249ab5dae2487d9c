package io.freshet.search.query.execute.count;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.freshet.search.index.StoredKeywords;
import io.freshet.search.index.StoredKeywords.Count;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;

/** Counts keywords by walking all segments' values in step, where their table has no room. */
final class KeywordWalk implements Counts.Tally {
  private final Facet facet;
  private final ShardSet shards;
  private final FrequentKeywords frequent;
  private final SortedMap<Integer, BitSet> matchesByShard = new TreeMap<>();

  KeywordWalk(Facet facet, ShardSet shards, FrequentKeywords frequent) {
    this.facet = facet;
    this.shards = shards;
    this.frequent = frequent;
  }

  @Override
  public void add(Segment segment, DocBits matches) {
    BitSet ordinals = matchesByShard.computeIfAbsent(segment.shard(), _ -> new BitSet());
    matches.forEach(doc -> ordinals.set(segment.ordinal(doc)));
  }

  @Override
  public FacetCounts result() {
    List<Iterator<Count>> lists = new ArrayList<>();
    matchesByShard.forEach((shard, matches) -> {
      StoredKeywords field =
          requireNonNull(shards.views().get(shard)).storedKeywords(Segment.ref(facet.getField()));
      if (field != null) {
        lists.addAll(field.counts(matches, shards.deadline()::check));
      }
    });
    PeekingIterator<Count> all =
        Iterators.peekingIterator(Iterators.mergeSorted(lists, Comparator.comparing(Count::value)));
    long ofAll = 0;
    while (all.hasNext()) {
      BytesRef keyword = all.peek().value();
      long total = 0;
      while (all.hasNext() && all.peek().value().equals(keyword)) {
        total += all.next().items();
      }
      frequent.offer(keyword, total);
      ofAll += total;
    }
    return frequent.result(facet.getAsksTotal() ? ofAll : 0);
  }
}
