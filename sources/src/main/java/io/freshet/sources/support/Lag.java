package io.freshet.sources.support;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Proves how current a connector is. It notes now and then where the source's log ends, and once
 * staging has everything up to there, the connector is current as of that moment. Any thread may
 * call.
 *
 * @param <P> a position in the log
 */
public final class Lag<P> {
  private static final int MAX_NOTED = 60;

  private record End<P>(P position, long askedAtNanos) {}

  private final LongConsumer currentAsOf;
  private final List<End<P>> ahead = new ArrayList<>();

  public Lag(Activity activity) {
    this(activity::currentAsOf);
    activity.requireProof();
  }

  /** Tells each such moment to a listener, and not to the source's status. */
  public Lag(LongConsumer currentAsOf) {
    this.currentAsOf = currentAsOf;
  }

  /** Notes where the log ended, in answer to a question asked at this {@link System#nanoTime}. */
  public synchronized void logEndsAt(P position, long askedAtNanos) {
    if (ahead.size() == MAX_NOTED) {
      ahead.removeLast();
    }
    ahead.add(new End<>(position, askedAtNanos));
  }

  /** Passes the newest end that staging has reached, and all before it: a log may be cut short. */
  public synchronized void pass(Predicate<P> reached) {
    for (int i = ahead.size() - 1; i >= 0; i--) {
      if (reached.test(ahead.get(i).position())) {
        currentAsOf.accept(ahead.get(i).askedAtNanos());
        ahead.subList(0, i + 1).clear();
        return;
      }
    }
  }
}
