package io.freshet.testbed.simulate;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.model.Fields;
import io.freshet.model.ItemRecord;
import io.freshet.search.IndexView;
import io.freshet.search.query.Ranker;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.freshet.search.query.wire.ShardCut;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;

/**
 * Stands in for the index's ranking. Every search matches the visible hot items, the most viewed
 * first. A search for words scores each by the statistics that came with it. Any word but {@link
 * #PLAIN_WORD} shuffles the items, so that different searches find their hits in different shards.
 */
final class HotItemRanker implements Ranker {
  static final String PLAIN_WORD = "item";

  private static final Comparator<ByteString> BYTES =
      ByteString.unsignedLexicographicalComparator();

  private final Runnable work;

  /**
   * @param work runs for each shard that is ranked
   */
  HotItemRanker(Runnable work) {
    this.work = work;
  }

  static long views(ItemRecord record) {
    Fields engagement = record.row().cell(Schema.ENGAGEMENT).fields();
    return engagement != null && engagement.get(0) instanceof Number views ? views.longValue() : 0;
  }

  /** Hits with a higher one come first. */
  static long merit(ItemRecord record, String word) {
    return word.equals(PLAIN_WORD)
        ? views(record)
        : new SplittableRandom(((long) word.hashCode() << 32) + record.id().hash()).nextLong()
            >>> 1;
  }

  @Override
  public void rank(
      Search search,
      List<ShardCut> asked,
      SortedMap<Integer, IndexView> views,
      Deadline deadline,
      QueryReply.Builder reply) {
    float rarity = search.hasStatistics() ? search.getStatistics().getRarities(0) : 1;
    String word =
        search.getWords().getWantedCount() > 0
            ? search.getWords().getWanted(0).getTerms(0)
            : PLAIN_WORD;
    List<RankedItem> matches = new ArrayList<>();
    for (ShardCut cut : asked) {
      IndexView view = views.get(cut.getShard());
      if (view != null) {
        work.run();
      }
      int lastHash = cut.hasLastHash() ? cut.getLastHash() : -1;
      for (ItemRecord item : view == null ? List.<ItemRecord>of() : StoreIndex.hotItems(view)) {
        if (Integer.compareUnsigned(item.id().hash(), lastHash) <= 0) {
          matches.add(
              RankedItem.newBuilder()
                  .setShard(cut.getShard())
                  .setId(ByteString.copyFrom(item.id().utf8()))
                  .setKey(ByteString.copyFrom(Longs.toByteArray(~merit(item, word))))
                  .setScore(rarity * views(item))
                  .build());
        }
      }
    }
    matches.sort(
        Comparator.comparing(RankedItem::getKey, BYTES).thenComparing(RankedItem::getId, BYTES));
    matches.stream().limit(search.getDepth()).forEach(reply::addHits);
    reply.setTotal(matches.size());
    if (search.getCountWords()) {
      reply.getWordCountsBuilder().setItems(matches.size());
    }
  }
}
