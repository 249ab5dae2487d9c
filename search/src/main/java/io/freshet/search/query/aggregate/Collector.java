package io.freshet.search.query.aggregate;

import io.freshet.search.query.wire.Aggregation;
import io.freshet.search.query.wire.Tally;

/**
 * Works out one aggregation for each of the buckets above it, which are its <em>owners</em> and are
 * numbered from 0. Every pass brings the same items, until it is done.
 */
interface Collector {
  /** The most items in one call. */
  int BATCH = 512;

  static Collector of(Aggregation aggregation, Room room) {
    return aggregation.hasFigures()
        ? new FigureCollector(aggregation, room)
        : new Buckets(aggregation, Keys.of(aggregation, room), room);
  }

  /** The items that follow are in this shard, and among these matches. */
  void enter(Matches matches, int shard);

  /** An item comes once for each of its owners. The arrays must not be changed. */
  void collect(int[] ordinals, int[] owners, int count);

  void endPass();

  boolean isDone();

  Tally tally(int owner);
}
