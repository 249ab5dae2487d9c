package io.freshet.control;

import io.freshet.model.Cut;
import java.util.concurrent.CompletableFuture;

/**
 * A cut that is at or past every earlier one, but that later reads may still miss. Work at it may
 * begin at once, and none of that may be shown before {@code confirmed} has completed.
 *
 * @param confirmed completes on the loop once no later read can return less. If it fails, with an
 *     {@link io.freshet.runtime.UnavailableException}, the work must be dropped. It never hangs.
 */
public record FoundCut(Cut cut, CompletableFuture<Void> confirmed) {
  /** The result of a finished read. */
  public static FoundCut confirmed(Cut cut) {
    return new FoundCut(cut, CompletableFuture.allOf());
  }
}
