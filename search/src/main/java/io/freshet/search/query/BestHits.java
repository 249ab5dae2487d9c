package io.freshet.search.query;

import com.google.common.collect.Iterables;
import io.freshet.search.query.wire.QueryReply;
import io.freshet.search.query.wire.RankedItem;
import java.util.List;

/** The best hits and neighbours of several replies, and what they say of each reply. */
final class BestHits {
  private final int depth;
  private final List<RankedItem> byWords;
  private final List<RankedItem> byVector;

  BestHits(List<QueryReply> replies, int depth) {
    this.depth = depth;
    this.byWords = Rankings.merge(replies, QueryReply::getHitsList, depth);
    this.byVector = Rankings.merge(replies, QueryReply::getNeighboursList, depth);
  }

  /** The same reply, without the hits that are not among the best. */
  QueryReply keptOf(QueryReply reply) {
    return reply.toBuilder()
        .clearHits()
        .clearNeighbours()
        .addAllHits(Iterables.filter(reply.getHitsList(), hit -> isWithin(hit, byWords)))
        .addAllNeighbours(
            Iterables.filter(reply.getNeighboursList(), hit -> isWithin(hit, byVector)))
        .build();
  }

  /** Whether the reply's node may have one of the best left, however many it was asked for. */
  boolean mayBeKeptBackBy(QueryReply reply) {
    return hasSkippedANearOne(reply)
        || reaches(reply.getHitsList(), reply.getHitsCount(), byWords)
        || reaches(reply.getNeighboursList(), reply.getNeighboursCount(), byVector);
  }

  /** The same, for a node that was asked for so many hits. */
  boolean mayBeKeptBackBy(QueryReply reply, int asked) {
    return !reply.getIsExhausted()
        && (hasSkippedANearOne(reply)
            || (asked < depth
                && (reaches(reply.getHitsList(), asked, byWords)
                    || reaches(reply.getNeighboursList(), asked, byVector))));
  }

  private boolean hasSkippedANearOne(QueryReply reply) {
    return reply.hasLeastCosine()
        && (byVector.size() < depth
            || (depth > 0 && reply.getLeastCosine() > byVector.getLast().getScore()));
  }

  private boolean reaches(List<RankedItem> own, int count, List<RankedItem> best) {
    return count > 0 && own.size() >= count && isWithin(own.get(count - 1), best);
  }

  /** So may be a hit that was collapsed. It still shows how far its node has ranked. */
  private boolean isWithin(RankedItem hit, List<RankedItem> best) {
    return best.size() < depth || (depth > 0 && Rankings.BY_KEY.compare(hit, best.getLast()) <= 0);
  }
}
