package io.freshet.search.query;

import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.request.SearchRequest;
import io.freshet.search.query.wire.Page;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Lets searches for long pages begin a few at a time. A page's size is known only once it has been
 * ranked, so a crowd that began together would all be ranked before most were refused for want of
 * memory. It never bounds their rate: nobody waits long, nor does a search like one whose page was
 * small. A search waits before it reads the cut, whose views would not last through the wait. On
 * the loop.
 */
final class LongPages {
  private static final int MOST_HITS_OF_A_SHORT_PAGE = 200;

  /** A costly search goes on after it, and lets the next begin. */
  private static final Duration LONGEST_TURN = Duration.ofMillis(100);

  private static final Duration LONGEST_WAIT = Duration.ofMillis(600);
  private static final int SMALL_PAGE_BYTES = 1 << 20;
  private static final int SHAPES_KEPT = 256;

  private final Loop loop;
  private final SequencedSet<Object> smallShapes = new LinkedHashSet<>();
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private int freeTurns;

  LongPages(Loop loop, int cores) {
    this.loop = loop;
    freeTurns = Math.max(2, cores / 2);
  }

  /**
   * Completes when the search may begin, or fails if pages like its own are being refused.
   *
   * @param page ends the turn
   */
  CompletableFuture<Void> awaitTurn(
      SearchRequest request, Reservation memory, CompletableFuture<Page> page) {
    Object shape = Arrays.asList(request.limit(), request.fetch());
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    boolean isLong = request.limit() > MOST_HITS_OF_A_SHORT_PAGE;
    if (isLong) {
      page.thenAcceptAsync(found -> noteSize(shape, found), loop);
    }
    if (isLong && !smallShapes.contains(shape)) {
      joinLine(turn, page);
    } else {
      turn.complete(true);
    }
    return turn.thenRun(() -> memory.expectReply(shape));
  }

  private void noteSize(Object shape, Page page) {
    if (page.getSerializedSize() > SMALL_PAGE_BYTES) {
      smallShapes.remove(shape);
    } else if (smallShapes.add(shape) && smallShapes.size() > SHAPES_KEPT) {
      smallShapes.removeFirst();
    }
  }

  private void joinLine(CompletableFuture<Boolean> turn, CompletableFuture<Page> page) {
    Runnable begin =
        () -> {
          turn.complete(true);
          CompletableFuture.anyOf(page, Futures.delay(loop, LONGEST_TURN))
              .whenCompleteAsync((_, _) -> turnEnded(), loop);
        };
    waiting.add(begin);
    loop.schedule(
        LONGEST_WAIT,
        () -> {
          waiting.remove(begin);
          turn.complete(true);
        });
    startNext();
  }

  private void turnEnded() {
    freeTurns++;
    startNext();
  }

  private void startNext() {
    if (freeTurns > 0 && !waiting.isEmpty()) {
      freeTurns--;
      waiting.removeFirst().run();
    }
  }
}
