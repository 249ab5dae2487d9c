package io.freshet.sources.resolve;

import io.freshet.model.Change;
import io.freshet.staging.Origin;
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
   * @param refused whether a server has refused a request for this debt alone
   * @param unanswered how many tries were sent, and got no answer
   */
  record Claim(Staging.Debt debt, int tries, Duration age, boolean refused, int unanswered) {
    public Endpoint.Priority priority() {
      if (refused) {
        return Endpoint.Priority.REFUSED_BEFORE;
      }
      // One lost request may be chance.
      if (unanswered > 1) {
        return Endpoint.Priority.UNANSWERED_BEFORE;
      }
      return tries == 0 ? Endpoint.Priority.FIRST_TRY : Endpoint.Priority.RETRY;
    }
  }

  /** The change that clears the debt. The future must end, and fails if there is no answer yet. */
  CompletableFuture<Change> pay(Claim claim);

  /** Staging holds the version of an answer with other content. */
  default CompletableFuture<?> contradicted(Change answer) {
    return CompletableFuture.completedFuture(true);
  }

  /** As whose writes its answers to bulk debts are staged. */
  default Origin bulkOrigin(String name) {
    return Origin.bulk(name);
  }

  /** What a claim takes room from, until it is settled. All shards share it. */
  default InputRoom inputRoom() {
    return InputRoom.NONE;
  }
}
