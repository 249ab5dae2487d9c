package io.freshet.sources.resolve;

import io.freshet.model.Change;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Finds the value that a debt stands for. */
public interface Payer {
  /**
   * A debt to be paid.
   *
   * @param tries how many tries have failed
   * @param age how long the resolver has known of it
   */
  record Claim(Staging.Debt debt, int tries, Duration age) {
    public Endpoint.Priority priority() {
      return tries == 0 ? Endpoint.Priority.FIRST_TRY : Endpoint.Priority.RETRY;
    }
  }

  /** The change that clears the debt. The future must end, and fails if there is no answer yet. */
  CompletableFuture<Change> pay(Claim claim);

  /** Staging holds the version of an answer with other content. */
  default CompletableFuture<?> contradicted(Change answer) {
    return CompletableFuture.completedFuture(true);
  }
}
