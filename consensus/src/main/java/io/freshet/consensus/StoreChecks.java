package io.freshet.consensus;

import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import io.freshet.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Looks for failures that no request would bring to light: a store that has turned read-only, and
 * damage in tables that nothing reads. A node verifies one table at a time, at a bounded rate.
 */
final class StoreChecks {
  private static final long CHECK_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NANOS_PER_BYTE = Duration.ofSeconds(1).toNanos() / (32 << 20);

  /** A store rests for so many times the length of its pass, and at least a minute. */
  private static final int REST_TO_WORK = 30;

  private static final long LEAST_REST_NANOS = Duration.ofMinutes(1).toNanos();

  private final Loop loop;
  private final DiskWorker worker;
  private boolean scrubbing;
  private long mayScrubAt;

  StoreChecks(Environment env) {
    this.loop = env.loop();
    this.worker = new DiskWorker(env, "raft-store-checks");
    this.mayScrubAt = loop.nanoTime();
  }

  /** The checks of one open store. Its first pass begins at once. */
  final class Watch {
    private final KeyValueStore store;
    private final Consumer<StoreException> onFailure;
    private long checkAt = loop.nanoTime() + CHECK_PERIOD_NANOS;
    private long passAt = loop.nanoTime();
    private long passNanos;
    private boolean busy;
    private boolean verified;

    Watch(KeyValueStore store, Consumer<StoreException> onFailure) {
      this.store = store;
      this.onFailure = onFailure;
    }

    /** Whether a whole pass has found nothing wrong. */
    boolean isVerified() {
      return verified;
    }

    void tick() {
      long now = loop.nanoTime();
      if (busy) {
        return;
      }
      if (now - checkAt >= 0) {
        checkAt = now + CHECK_PERIOD_NANOS;
        await(worker.run(store::check), _ -> {});
      } else if (!scrubbing && now - passAt >= 0 && now - mayScrubAt >= 0) {
        scrubbing = true;
        await(worker.call(store::scrub).whenComplete((_, _) -> scrubbing = false), this::scrubbed);
      }
    }

    private void scrubbed(long bytes) {
      long now = loop.nanoTime();
      mayScrubAt = now + bytes * NANOS_PER_BYTE;
      passNanos += bytes * NANOS_PER_BYTE;
      if (bytes == 0) {
        verified = true;
        passAt = now + Math.max(LEAST_REST_NANOS, REST_TO_WORK * passNanos);
        passNanos = 0;
      }
    }

    private <T> void await(CompletableFuture<T> work, Consumer<T> success) {
      busy = true;
      Outcomes.handle(
          loop,
          work.whenComplete((_, _) -> busy = false),
          success,
          failure -> {
            if (failure instanceof StoreException bad) {
              onFailure.accept(bad);
            }
          });
    }
  }
}
