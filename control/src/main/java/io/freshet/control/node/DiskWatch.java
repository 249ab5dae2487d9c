package io.freshet.control.node;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Says whether this node's disk is unfit for a connector, which sorts large transactions there. The
 * log shows that only if it is written to, so a node that runs a connector also tries its disk.
 *
 * <p>Time is counted in ticks, so that a pause of the process is not held against the disk.
 */
final class DiskWatch {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int HUNG_TICKS = 5;

  /** A disk that fails now and then must not draw its connectors back in between. */
  private static final int TICKS_TO_RECOVER = 30;

  private static final long LEAST_FREE_BYTES = 32 << 20;
  private static final String FILE = "disk-probe";

  private final Environment env;
  private final Executor worker;
  private final BooleanSupplier isLogFailing;
  private final BooleanSupplier runsConnector;
  private boolean isProbing;
  private int probingTicks;
  private int unfitTicks;

  DiskWatch(Environment env, BooleanSupplier isLogFailing, BooleanSupplier runsConnector) {
    this.env = env;
    this.worker = env.workers().serial("disk-probe");
    this.isLogFailing = isLogFailing;
    this.runsConnector = runsConnector;
    env.loop().repeat(TICK, this::tick);
  }

  boolean isUnfit() {
    return unfitTicks > 0;
  }

  private void tick() {
    boolean hangs = isProbing && ++probingTicks >= HUNG_TICKS;
    unfitTicks =
        hangs || isLogFailing.getAsBoolean() ? TICKS_TO_RECOVER : Math.max(0, unfitTicks - 1);
    if (!isProbing && (isUnfit() || runsConnector.getAsBoolean())) {
      isProbing = true;
      probingTicks = 0;
      var _ =
          Futures.supply(env.loop(), worker, this::takesWrites)
              .exceptionally(_ -> false)
              .thenAcceptAsync(this::probed, env.loop());
    }
  }

  private boolean takesWrites() {
    env.disk().replace(FILE, new byte[1]);
    return env.disk().freeBytes() >= LEAST_FREE_BYTES;
  }

  private void probed(boolean isFit) {
    isProbing = false;
    if (!isFit) {
      unfitTicks = TICKS_TO_RECOVER;
    }
  }
}
