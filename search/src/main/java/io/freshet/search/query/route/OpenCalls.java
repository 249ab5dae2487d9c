package io.freshet.search.query.route;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One query's calls, so that the nodes stop working on them once it has ended. On the loop only.
 */
public final class OpenCalls {
  private final List<CompletableFuture<?>> calls = new ArrayList<>();
  private boolean abandoned;

  /** Cancels the calls that are still unanswered. No more may be made. */
  public void abandon() {
    abandoned = true;
    calls.forEach(call -> call.cancel(false));
    calls.clear();
  }

  /** How many have been made. */
  public int count() {
    return calls.size();
  }

  boolean areAbandoned() {
    return abandoned;
  }

  public <T> CompletableFuture<T> add(CompletableFuture<T> call) {
    calls.add(call);
    return call;
  }
}
