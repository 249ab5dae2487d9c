package io.freshet.search.query.route;

import io.freshet.model.Cut;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** The node that answers for each shard, for all searches that share one read of the cut. */
record Plan(Cut cut, Map<SearchNode, BitSet> calls) {
  /** The calls for some of the shards, but for those that are known not to work. */
  Map<SearchNode, BitSet> within(BitSet shards, long nowNanos) {
    Map<SearchNode, BitSet> some = new LinkedHashMap<>();
    for (Map.Entry<SearchNode, BitSet> call : calls.entrySet()) {
      if (call.getValue().intersects(shards)
          && !call.getKey().isDown()
          && !call.getKey().isLate()) {
        BitSet part = (BitSet) call.getValue().clone();
        part.and(shards);
        call.getKey().removeLacking(part, nowNanos);
        if (!part.isEmpty()) {
          some.put(call.getKey(), part);
        }
      }
    }
    return some;
  }
}
