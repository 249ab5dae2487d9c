package io.freshet.control.group;

import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Ends a chain of futures without swallowing a bug. */
public final class Callbacks {
  private Callbacks() {}

  /** Runs one of two callbacks. Any other failure, or a callback that throws, stops the node. */
  public static <T> void whenDone(
      Loop loop,
      CompletableFuture<T> future,
      Consumer<T> onResult,
      Consumer<UnavailableException> onUnavailable) {
    Futures.guard(
        loop,
        future.handle((result, failure) -> {
          if (failure == null) {
            onResult.accept(result);
          } else if (Futures.cause(failure) instanceof UnavailableException unavailable) {
            onUnavailable.accept(unavailable);
          } else {
            loop.fail(Futures.cause(failure));
          }
          return true;
        }));
  }
}
