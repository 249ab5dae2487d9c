package io.freshet.search.query;

import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.request.SearchRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets searches for long pages begin a few at a time. A page's size is known only once it has been
 * ranked, so a crowd that began together would all be ranked before most were refused for want of
 * memory. On the loop.
 */
final class LongPages {
  private static final int MOST_HITS_OF_A_SHORT_PAGE = 200;

  /** A costly search goes on after it, and lets the next begin. */
  private static final Duration LONGEST_TURN = Duration.ofMillis(100);

  private final Loop loop;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int freeTurns;

  LongPages(Loop loop, int cores) {
    this.loop = loop;
    freeTurns = Math.max(2, cores / 2);
  }

  /** Runs a search in its turn, unless pages like its own are being refused. */
  <T> CompletableFuture<T> run(
      SearchRequest request, Reservation memory, Supplier<CompletableFuture<T>> search) {
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    CompletableFuture<T> page =
        turn.thenCompose(_ -> {
          memory.expectReply(Arrays.asList(request.limit(), request.fetch()));
          return search.get();
        });
    if (request.limit() <= MOST_HITS_OF_A_SHORT_PAGE) {
      turn.complete(true);
    } else {
      waiting.add(() -> {
        turn.complete(true);
        CompletableFuture.anyOf(page, Futures.delay(loop, LONGEST_TURN))
            .whenCompleteAsync((_, _) -> turnEnded(), loop);
      });
      startNext();
    }
    return page;
  }

  private void turnEnded() {
    freeTurns++;
    startNext();
  }

  private void startNext() {
    if (freeTurns > 0 && !waiting.isEmpty()) {
      freeTurns--;
      waiting.remove().run();
    }
  }
}
