package io.freshet.search.query;

import io.freshet.model.Cut;
import io.freshet.runtime.Loop;
import io.freshet.search.query.route.Attempt;
import io.freshet.search.query.route.ReplicaChooser;
import io.freshet.search.query.route.Scatter;
import io.freshet.search.query.wire.QueryRequest;
import java.time.Duration;
import java.util.BitSet;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a replica of each shard keep its view while a slow search ranks and fetches. Without that its
 * hits could no longer be fetched, and it would start over, again and again. One for each gateway,
 * on the loop.
 */
final class ViewLeases {
  /** Well inside the time for which replicas keep a view unasked. */
  private static final Duration FIRST_ASKED_AT = Duration.ofMillis(200);

  /** Each lease is this many times the last, so that a search asks three or four times at most. */
  private static final int GROWTH = 6;

  /**
   * For so long after a slow search, the first lease goes with the search itself. Under overload
   * all are slow, and calls of their own would double the messages.
   */
  private static final Duration WARY_FOR = Duration.ofSeconds(2);

  private static final Duration IN_ADVANCE = FIRST_ASKED_AT.multipliedBy(GROWTH / 2);

  /** While searches outlast {@link #IN_ADVANCE} and none is quick, each would ask for this next. */
  private static final Duration LONG_IN_ADVANCE = IN_ADVANCE.multipliedBy(GROWTH);

  /** The margin is for the renewal, or the fetch, to arrive in. */
  private static final Duration MARGIN = FIRST_ASKED_AT.multipliedBy(2);

  /**
   * @param dueNanos when the next one is needed
   */
  private record Renewal(BitSet shards, Duration length, long dueNanos) {}

  /** The searches of one read of the cut ask the same replicas, so one renewal serves them all. */
  private final IdentityHashMap<Cut, Renewal> renewals = new IdentityHashMap<>();

  private final Loop loop;
  private final ReplicaChooser replicas;
  private long waryUntilNanos;
  private long quickNanos;

  /** Also before the first search, which may meet a cluster that has just started. */
  private boolean areAllSlow = true;

  ViewLeases(ReplicaChooser replicas) {
    this.loop = replicas.loop();
    this.replicas = replicas;
    this.waryUntilNanos = loop.nanoTime();
    this.quickNanos = waryUntilNanos;
  }

  /** A search that began then has just ended, or is slow enough to renew its lease. */
  private void learnFrom(long beganNanos) {
    long now = loop.nanoTime();
    if (now - beganNanos < FIRST_ASKED_AT.toNanos()) {
      quickNanos = now;
      areAllSlow = false;
    } else {
      waryUntilNanos = now + WARY_FOR.toNanos();
      areAllSlow |= now - beganNanos >= IN_ADVANCE.toNanos() && beganNanos - quickNanos > 0;
    }
  }

  /** The leases of one search, from its first calls until it has its page. */
  final class Lease {
    private final Attempt attempt;
    private final BitSet shards;
    private final long beganNanos = loop.nanoTime();
    private final boolean inAdvance = areAllSlow || beganNanos - waryUntilNanos < 0;
    private final Duration first =
        !inAdvance ? FIRST_ASKED_AT : areAllSlow ? LONG_IN_ADVANCE : IN_ADVANCE;
    private Loop.@Nullable Timer timer;
    private boolean ended;

    Lease(Attempt attempt, BitSet shards) {
      this.attempt = attempt;
      this.shards = shards;
    }

    /** What a search call asks for. The first one starts the renewals. */
    int millisForCall() {
      renewInTime();
      return inAdvance ? withMargin(first) : 0;
    }

    void renewInTime() {
      if (timer == null && !ended) {
        // A member of a batch makes its first call of its own late.
        long left = Math.max(0, beganNanos + first.toNanos() - loop.nanoTime());
        timer = loop.schedule(Duration.ofNanos(left), () -> renew(first));
      }
    }

    void end() {
      ended = true;
      if (timer != null) {
        timer.cancel();
        learnFrom(beganNanos);
      }
    }

    private void renew(Duration last) {
      Renewal shared = renewals.get(attempt.cut());
      long now = loop.nanoTime();
      learnFrom(beganNanos);
      if (shared != null && shared.shards().equals(shards) && shared.dueNanos() - now > 0) {
        timer =
            loop.schedule(Duration.ofNanos(shared.dueNanos() - now), () -> renew(shared.length()));
        return;
      }
      Duration next = last.multipliedBy(GROWTH);
      // A replica holds a view no longer than the search that asks for it may take.
      long lasts = Math.clamp(attempt.deadlineNanos() - now - MARGIN.toNanos(), 0, next.toNanos());
      Renewal own = new Renewal(shards, next, now + lasts);
      Cut cut = attempt.cut();
      renewals.put(cut, own);
      loop.schedule(Duration.ofNanos(lasts), () -> renewals.remove(cut, own));
      new Scatter(replicas, attempt, _ -> QueryRequest.newBuilder().setHoldMillis(withMargin(next)))
          .askThroughRelays(shards);
      timer = loop.schedule(next, () -> renew(next));
    }

    private static int withMargin(Duration time) {
      return (int) time.plus(MARGIN).toMillis();
    }
  }
}
