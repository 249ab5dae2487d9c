package io.freshet.control.cut;

import io.freshet.runtime.AgeClock;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import java.time.Duration;

/**
 * Names this run of the process, as a keeper of cuts. A long pause begins another, as a restart
 * does.
 */
public final class Incarnation {
  /**
   * A recovery begins only once no control leader has been heard for longer than this. A keeper
   * that stood still for so long may have been replaced unawares, together with a majority of its
   * peers.
   */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

  private final Environment env;
  private final AgeClock clock;
  private long current;
  private long awakeAtNanos;

  public Incarnation(Environment env) {
    this.env = env;
    current = env.loop().random().nextLong();
    clock = new AgeClock(env.loop());
    awakeAtNanos = clock.nanoTime();
    env.loop().repeat(LONGEST_PAUSE.dividedBy(8), this::current);
  }

  public long current() {
    long now = clock.nanoTime();
    if (now - awakeAtNanos > LONGEST_PAUSE.toNanos() && env.has(Defence.RECOVERY_FENCE)) {
      current++;
    }
    awakeAtNanos = now;
    return current;
  }
}
