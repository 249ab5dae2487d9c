package io.freshet.server.routes.write;

import java.time.Duration;

/**
 * How many bulk rows one gateway may have in staging. It follows the time that they take there, so
 * all gateways together keep the slowest shard's queue busy, and well short of where rows expire.
 * Its owner guards it.
 */
final class BulkWindow {
  /** Each round costs a message for every shard, so rounds should be few. */
  static final Duration TARGET = Duration.ofSeconds(2);

  private static final int FIRST_ROWS = 1024;
  private static final int LEAST_ROWS = 64;
  private static final int MOST_ROWS = 1 << 18;

  /** Adding the same everywhere evens out the gateways' shares. */
  private static final int ADDED_ROWS = 16;

  private static final Duration MEMORY = Duration.ofSeconds(10);

  /** Rows in staging, and how many were there with them. */
  record Round(int rows, int underWay, long sentAtNanos) {}

  private int size = FIRST_ROWS;
  private int underWay;
  private long answeredAtNanos;
  private boolean slow;

  /** How many rows the next round may have, up to a limit. It is 0 in place of a small part. */
  int room(int limit, long nowNanos) {
    if (underWay == 0 && nowNanos - answeredAtNanos > MEMORY.toNanos()) {
      size = FIRST_ROWS;
      slow = false;
    }
    int room = Math.min(limit, size - underWay);
    return room >= Math.min(limit, size / 2) ? room : 0;
  }

  Round sent(int rows, long nowNanos) {
    underWay += rows;
    return new Round(rows, underWay, nowNanos);
  }

  void answered(Round round, long nowNanos) {
    underWay -= round.rows();
    answeredAtNanos = nowNanos;
    long took = Math.max(1, nowNanos - round.sentAtNanos());
    slow = took > TARGET.toNanos() / 4;
    long fitting = round.underWay() * TARGET.toNanos() / took + ADDED_ROWS;
    int least = took > TARGET.toNanos() ? Math.max(LEAST_ROWS, size / 2) : size;
    size = Math.clamp(fitting, least, Math.min(MOST_ROWS, 2 * size));
  }

  /** Whether the last round had to queue. */
  boolean isSlow() {
    return slow;
  }
}
