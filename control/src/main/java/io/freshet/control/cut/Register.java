package io.freshet.control.cut;

import io.freshet.control.group.Callbacks;
import io.freshet.control.wire.Epoch;
import io.freshet.runtime.Environment;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's way to one range. One round runs at a time. Callers share the next, since a round that
 * began before a call may miss a release that ended before it.
 */
final class Register {
  private final Environment env;
  private Epoch epoch;
  private Collection<Integer> quickest = List.of();
  private @Nullable Round running;
  private @Nullable Round next;

  Register(Environment env, Epoch epoch) {
    this.env = env;
    this.epoch = epoch;
  }

  void follow(Epoch latest) {
    if (latest.getNumber() > epoch.getNumber()) {
      epoch = latest;
      quickest = List.of();
      if (running != null) {
        running.start(latest, quickest);
      }
    }
  }

  /** Adds to the next round, and gives its result. */
  CompletableFuture<List<Long>> join(Consumer<Round> addition) {
    Round round = next == null ? new Round(env) : next;
    next = round;
    addition.accept(round);
    startNext();
    return round.result;
  }

  private void startNext() {
    Round round = next;
    if (running == null && round != null) {
      running = round;
      next = null;
      Callbacks.whenDone(env.loop(), round.result, _ -> ended(round), _ -> ended(round));
      round.start(epoch, quickest);
    }
  }

  private void ended(Round round) {
    running = null;
    quickest = round.quickest();
    startNext();
  }
}
