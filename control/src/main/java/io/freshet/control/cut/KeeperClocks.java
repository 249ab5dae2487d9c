package io.freshet.control.cut;

import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.KeeperCall;
import io.freshet.control.wire.KeeperReply;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** What the keepers' clocks showed. Those that did not answer leave open what most have reached. */
record KeeperClocks(List<Long> millis) {
  private static final long NO_ANSWER = 0;
  private static final long USUAL_SKEW_MILLIS = 1000;

  /** Longer than an election, during which the time stands still. */
  private static final long LONGEST_STEP_MILLIS = 10_000;

  /** It never fails. */
  static CompletableFuture<KeeperClocks> ask(Environment env, Epoch epoch) {
    return Futures.all(
            epoch.getKeepersList().stream()
                .map(keeper ->
                    KeeperService.call(
                            env.rpc(), epoch, keeper, KeeperCall.newBuilder().setAskClock(true))
                        .thenApply(KeeperReply::getClockMillis)
                        .exceptionally(_ -> NO_ANSWER))
                .toList())
        .thenApply(KeeperClocks::new);
  }

  long atLeast() {
    return reachedByMost(clock -> clock);
  }

  long atMost() {
    return reachedByMost(clock -> clock == NO_ANSWER ? Long.MAX_VALUE : clock);
  }

  /**
   * A clock that is well behind a time which most had reached before is slow, and holds nothing
   * back. The others then decide, but only as far as that time can have moved on since.
   */
  long reachedAfter(long earlier) {
    long byTheOthers =
        Math.min(
            atMost(),
            reachedByMost(clock ->
                (clock != NO_ANSWER && clock < earlier - USUAL_SKEW_MILLIS)
                    ? Long.MAX_VALUE
                    : clock));
    return byTheOthers <= earlier + LONGEST_STEP_MILLIS ? byTheOthers : atLeast();
  }

  private long reachedByMost(LongUnaryOperator counted) {
    return millis.stream()
        .map(counted::applyAsLong)
        .sorted(Comparator.reverseOrder())
        .toList()
        .get(millis.size() / 2);
  }
}
