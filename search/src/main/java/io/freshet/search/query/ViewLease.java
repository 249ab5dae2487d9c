package io.freshet.search.query;

import io.freshet.runtime.Loop;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.QueryRequest;
import java.time.Duration;
import java.util.BitSet;

/**
 * Has a replica of each shard keep its view while a slow search ranks. Without it the hits could no
 * longer be fetched, and the search would start over, again and again. A quick search sends
 * nothing.
 */
final class ViewLease {
  /** Well inside the time for which replicas keep a view unasked. */
  private static final Duration FIRST_ASKED_AT = Duration.ofMillis(150);

  /** Each lease is this many times the last, so that a search asks three or four times at most. */
  private static final int GROWTH = 6;

  private final Loop loop;
  private final ReplicaChooser replicas;
  private final Attempt attempt;
  private final BitSet shards;
  private Loop.Timer timer;

  ViewLease(ReplicaChooser replicas, Attempt attempt, BitSet shards) {
    this.loop = replicas.loop();
    this.replicas = replicas;
    this.attempt = attempt;
    this.shards = shards;
    this.timer = loop.schedule(FIRST_ASKED_AT, () -> renew(FIRST_ASKED_AT));
  }

  void end() {
    timer.cancel();
  }

  private void renew(Duration last) {
    Duration next = last.multipliedBy(GROWTH);
    // The margin is for the renewal, or the fetch, to arrive in.
    int millis = (int) next.plus(last.multipliedBy(2)).toMillis();
    new Scatter(replicas, attempt, _ -> QueryRequest.newBuilder().setHoldMillis(millis), false)
        .ask(shards);
    timer = loop.schedule(next, () -> renew(next));
  }
}
