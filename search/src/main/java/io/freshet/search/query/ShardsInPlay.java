package io.freshet.search.query;

import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.model.ItemId;
import io.freshet.runtime.NodeId;
import io.freshet.search.query.wire.Filter;
import io.freshet.search.query.wire.Search;
import java.util.BitSet;
import java.util.List;

/** Finds the shards that a search must ask. */
final class ShardsInPlay {
  private ShardsInPlay() {}

  /** The set is never empty. */
  static BitSet of(Search search, ClusterMap map) {
    BitSet shards = new BitSet();
    for (ByteString id : requiredIds(search.getFilter())) {
      shards.set(map.shardOf(ItemId.fromUtf8(id.toByteArray())));
    }
    if (shards.isEmpty()) {
      shards.set(0, map.shards().size());
    }
    return shards;
  }

  /** Those that a node holds. */
  static BitSet on(NodeId node, ClusterMap map) {
    BitSet shards = new BitSet();
    map.shards().stream()
        .filter(at -> at.search().contains(node))
        .forEach(at -> shards.set(at.shard()));
    return shards;
  }

  /** The items that a search without words is limited to, which makes it a read by id; or none. */
  static List<ByteString> namedItems(Search search) {
    return search.getWords().getWantedCount() == 0
            && !search.hasQuery()
            && search.getAggregationsCount() == 0
        ? requiredIds(search.getFilter())
        : List.of();
  }

  /** Some ids that include every match; none if the filter gives no such bound. */
  private static List<ByteString> requiredIds(Filter filter) {
    if (filter.hasIds()) {
      return filter.getIds().getIdsList();
    }
    for (Filter part : filter.getAll().getFiltersList()) {
      List<ByteString> ids = requiredIds(part);
      if (!ids.isEmpty()) {
        return ids;
      }
    }
    return List.of();
  }
}
