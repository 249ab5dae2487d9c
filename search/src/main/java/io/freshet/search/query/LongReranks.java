package io.freshet.search.query;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs the second stages that are too long for the loop, on one core and in turn. */
final class LongReranks {
  /** Hits times terms: about a third of a millisecond. */
  private static final long MOST_STEPS_ON_THE_LOOP = 5_000;

  record Reranked(List<RankedItem> hits, int waitedMicros, int workedMicros) {}

  private final Loop loop;
  private final Executor worker;
  private final Counter count;

  LongReranks(Environment environment) {
    loop = environment.loop();
    worker = environment.workers().serial("rerank");
    count = environment.meters().counter("freshet.query.long.reranks");
  }

  static boolean isLong(Search search) {
    return (long) search.getRerank().getTop() * search.getRerank().getTermsCount()
        > MOST_STEPS_ON_THE_LOOP;
  }

  /** Work that has not begun is dropped if the future is cancelled. */
  CompletableFuture<Reranked> run(Supplier<List<RankedItem>> work) {
    count.increment();
    long arrived = loop.nanoTime();
    CompletableFuture<Reranked> result = new CompletableFuture<>();
    Supplier<Reranked> timed =
        () -> {
          if (result.isDone()) {
            throw new CancellationException();
          }
          long began = loop.nanoTime();
          List<RankedItem> hits = work.get();
          return new Reranked(hits, micros(began - arrived), micros(loop.nanoTime() - began));
        };
    Futures.forward(Futures.supply(loop, worker, timed), result);
    return result;
  }

  private static int micros(long nanos) {
    return (int) TimeUnit.NANOSECONDS.toMicros(nanos);
  }
}
