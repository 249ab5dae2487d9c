package io.freshet.search.query.route;

import io.freshet.search.query.wire.QueryReply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The replies to a question about some shards. No shard is covered by two of them.
 *
 * @param missing the shards that none covers
 * @param obstacle what the last replica asked for those did instead
 */
public record Gathered(List<QueryReply> replies, BitSet missing, Obstacle obstacle) {
  /**
   * @param overload whether asking again at once would only make it worse
   */
  public record Obstacle(String description, boolean overload) {
    static final Obstacle NO_REPLICA = new Obstacle("it has none", false);
  }

  static Gathered of(QueryReply reply) {
    return new Gathered(List.of(reply), new BitSet(), Obstacle.NO_REPLICA);
  }

  /** This, if it covers every shard. */
  public Gathered whole() {
    if (missing.isEmpty()) {
      return this;
    }
    String message =
        "no search replica of shard "
            + missing.nextSetBit(0)
            + " answered ("
            + obstacle.description()
            + ")";
    throw obstacle.overload()
        ? new ReplicasBusyException(message)
        : new ShardsUnansweredException(message);
  }

  public Gathered plus(Gathered other) {
    return plus(List.of(other));
  }

  Gathered plus(List<Gathered> others) {
    List<QueryReply> all = new ArrayList<>(replies);
    BitSet lacking = (BitSet) missing.clone();
    Obstacle first = obstacle;
    for (Gathered other : others) {
      all.addAll(other.replies);
      first = lacking.isEmpty() ? other.obstacle : first;
      lacking.or(other.missing);
    }
    return new Gathered(all, lacking, first);
  }
}
