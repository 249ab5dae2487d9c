package io.freshet.search.query.execute.count;

import static java.util.Objects.requireNonNull;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocBits;
import io.freshet.search.query.aggregate.Matches;
import io.freshet.search.query.execute.filters.Conditions;
import io.freshet.search.query.execute.segments.KeptMatches;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.SegmentCache;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.wire.Facet;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.FieldId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.QueryReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SortedMap;
import org.apache.lucene.util.FixedBitSet;

/** Some of a node's items, as aggregations ask for them. */
public final class NodeMatches implements Matches {
  private final ShardSet shards;
  private final SegmentCache cache;
  private final Conditions conditions;
  private final KeptMatches docs;

  public NodeMatches(ShardSet shards, SegmentCache cache, Conditions conditions, Matcher matcher) {
    this.shards = shards;
    this.cache = cache;
    this.conditions = conditions;
    this.docs = new KeptMatches(matcher, shards);
  }

  @Override
  public SortedMap<Integer, SearchView> views() {
    return shards.views();
  }

  @Override
  public long count() {
    return docs.count();
  }

  @Override
  public Matches passing(Filter filter) {
    return of(new Matcher(List.of(docs, conditions.filters.of(filter)), shards));
  }

  @Override
  public Matches withoutQuery() {
    return of(conditions.aggregated());
  }

  private Matches of(Matcher matcher) {
    return new NodeMatches(shards, cache, conditions, matcher);
  }

  @Override
  public FixedBitSet ordinals(int shard) {
    FixedBitSet ordinals = new FixedBitSet(requireNonNull(views().get(shard)).ordinalLimit());
    for (Segment segment : shards.segmentsOf(shard)) {
      shards.deadline().check();
      int[] byDoc = segment.contents().ordinals();
      DocBits bits = docs.bitsIn(segment);
      for (int base = 0; base < segment.maxDoc(); base += Long.SIZE) {
        for (long word = bits.word(base); word != 0; word &= word - 1) {
          ordinals.set(byDoc[base + Long.numberOfTrailingZeros(word)]);
        }
      }
    }
    return ordinals;
  }

  @Override
  public FacetCounts frequentKeywords(FieldId field, int depth) {
    Facet facet = Facet.newBuilder().setField(field).setDepth(depth).setAsksTotal(true).build();
    Counts counts = new Counts(List.of(facet), shards, cache);
    QueryReply.Builder reply = QueryReply.newBuilder();
    try {
      new Matcher(List.of(docs), shards).search(shards.segments(), counts::in);
      counts.addTo(reply);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return reply.getFacets(0);
  }

  @Override
  public boolean mayUseTable(SearchView view, FieldRef field) {
    return shards.mayUseTable(view, field);
  }

  @Override
  public void checkTime() {
    shards.deadline().check();
  }

  @Override
  public void holds(long bytes) {
    shards.memory().rankingHolds(bytes);
  }
}
