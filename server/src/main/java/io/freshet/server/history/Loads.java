package io.freshet.server.history;

import static io.freshet.server.http.SearchTimers.BOUNDS_MILLIS;

import io.freshet.server.history.wire.Load;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Arithmetic on what a node has counted. */
final class Loads {
  static final Load NONE = Load.getDefaultInstance();

  private Loads() {}

  static Load plus(Load a, Load b) {
    return combine(a, b, Long::sum);
  }

  /** A counter that has begun anew gives 0. */
  static Load minus(Load later, Load earlier) {
    return combine(later, earlier, (x, y) -> Math.max(0, x - y));
  }

  /** The same rates over another time. What happened at all still counts once. */
  static Load over(Load load, long millis) {
    double factor = share(millis, load.getMillis());
    return combine(load, NONE, (x, _) -> x == 0 ? 0 : Math.max(1, Math.round(x * factor)))
        .toBuilder()
        .setMillis(millis)
        .build();
  }

  /** The work of two nodes during the time of the first. */
  static Load beside(Load first, Load other) {
    return plus(first, over(other, first.getMillis())).toBuilder()
        .setMillis(first.getMillis())
        .build();
  }

  private static Load combine(Load a, Load b, LongBinaryOperator each) {
    Load.Builder result =
        Load.newBuilder()
            .setMillis(each.applyAsLong(a.getMillis(), b.getMillis()))
            .setRefused(each.applyAsLong(a.getRefused(), b.getRefused()))
            .setFailed(each.applyAsLong(a.getFailed(), b.getFailed()))
            .setCalls(each.applyAsLong(a.getCalls(), b.getCalls()))
            .setCallMicros(each.applyAsLong(a.getCallMicros(), b.getCallMicros()))
            .setBusyMillis(each.applyAsLong(a.getBusyMillis(), b.getBusyMillis()))
            .setTakenMillis(each.applyAsLong(a.getTakenMillis(), b.getTakenMillis()))
            .setStalledMillis(each.applyAsLong(a.getStalledMillis(), b.getStalledMillis()));
    for (int bucket = 0; bucket < Math.max(a.getTimesCount(), b.getTimesCount()); bucket++) {
      result.addTimes(each.applyAsLong(countIn(a, bucket), countIn(b, bucket)));
    }
    return result.build();
  }

  private static long countIn(Load load, int bucket) {
    return bucket < load.getTimesCount() ? load.getTimes(bucket) : 0;
  }

  static long answered(Load load) {
    return load.getTimesList().stream().mapToLong(Long::longValue).sum();
  }

  /** Interpolated within its bucket; null if no search was answered. */
  static @Nullable Double percentileMillis(Load load, double share) {
    double rank = Math.ceil(share * answered(load));
    long below = 0;
    for (int bucket = 0; rank > 0 && bucket < load.getTimesCount(); bucket++) {
      long count = load.getTimes(bucket);
      if (below + count >= rank) {
        double low = bound(bucket - 1);
        return low + (bound(bucket) - low) * (rank - below - 0.5) / count;
      }
      below += count;
    }
    return null;
  }

  private static double bound(int bucket) {
    return bucket < 0 ? 0 : BOUNDS_MILLIS.get(Math.min(bucket, BOUNDS_MILLIS.size() - 1));
  }

  static double meanCallMillis(Load load) {
    return share(load.getCallMicros(), load.getCalls()) / 1000;
  }

  /**
   * Orders nodes, in about the milliseconds that each adds to a search. A node's timers miss the
   * time for which it did not run at all, so that counts apart, as refusing does.
   */
  static double slowness(Load load) {
    long unanswered = load.getRefused() + load.getFailed();
    Double median = percentileMillis(load, 0.5);
    return meanCallMillis(load)
        + (median == null ? 0 : median)
        + 2000 * share(load.getStalledMillis(), load.getMillis())
        + 1000 * share(unanswered, unanswered + answered(load));
  }

  static double share(long part, long whole) {
    return whole == 0 ? 0 : (double) part / whole;
  }
}
