package io.freshet.consensus;

import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Acts on the end of a future without letting it swallow a broken invariant. */
final class Outcomes {
  private Outcomes() {}

  /**
   * Calls one of the handlers. A failure of the disk or of a peer is expected; any other, or a
   * throw from a handler, stops the node.
   */
  static <T> void handle(
      Loop loop, CompletableFuture<T> future, Consumer<T> success, Consumer<Throwable> failure) {
    future.whenComplete((result, thrown) -> {
      try {
        if (thrown == null) {
          success.accept(result);
          return;
        }
        Throwable cause = Futures.cause(thrown);
        if (cause instanceof UncheckedIOException || cause instanceof UnavailableException) {
          failure.accept(cause);
        } else {
          loop.fail(cause);
        }
      } catch (RuntimeException | Error e) {
        loop.fail(e);
      }
    });
  }
}
