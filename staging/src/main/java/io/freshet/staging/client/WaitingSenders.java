package io.freshet.staging.client;

import io.freshet.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Notices the sources that send each write as soon as the last is answered. Whatever a leader lets
 * such a write wait comes straight off its source's rate. On the loop only.
 */
final class WaitingSenders {
  private static final Duration AT_ONCE = Duration.ofMillis(5);

  /** One write that follows an answer may be chance. */
  private static final int WRITES_IN_A_ROW = 2;

  private static final class Sender {
    int open;
    int inARow;
    long answeredAtNanos;
  }

  private final Loop loop;
  private final Map<String, Sender> senders = new HashMap<>();

  WaitingSenders(Loop loop) {
    this.loop = loop;
    loop.repeat(
        Duration.ofSeconds(1),
        () -> senders.values().removeIf(sender -> sender.open == 0 && !wasJustAnswered(sender)));
  }

  /** Starts a source's write, which is told whether its sender waits for it. */
  <T> CompletableFuture<T> track(String source, Function<Boolean, CompletableFuture<T>> write) {
    Sender sender = senders.computeIfAbsent(source, _ -> new Sender());
    boolean follows = sender.open++ == 0 && wasJustAnswered(sender);
    sender.inARow = follows ? Math.min(WRITES_IN_A_ROW, sender.inARow + 1) : 0;
    return write
        .apply(sender.inARow == WRITES_IN_A_ROW)
        .whenComplete((_, _) -> {
          sender.open--;
          sender.answeredAtNanos = loop.nanoTime();
        });
  }

  private boolean wasJustAnswered(Sender sender) {
    return Math.abs(loop.nanoTime() - sender.answeredAtNanos) < AT_ONCE.toNanos();
  }
}
