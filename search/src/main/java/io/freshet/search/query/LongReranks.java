package io.freshet.search.query;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.search.query.wire.RankedItem;
import io.freshet.search.query.wire.Search;
import io.micrometer.core.instrument.Counter;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs the second stages that are too long for the loop, on one core. The shortest goes first. */
final class LongReranks {
  /** Hits times terms: about a third of a millisecond. */
  private static final long MOST_STEPS_ON_THE_LOOP = 5_000;

  record Reranked(List<RankedItem> hits, int waitedMicros, int workedMicros) {}

  private record Waiting(long steps, long arrivedNanos, Runnable task) {}

  private final Queue<Waiting> waiting =
      new PriorityBlockingQueue<>(
          1, Comparator.comparingLong(Waiting::steps).thenComparingLong(Waiting::arrivedNanos));
  private final Loop loop;
  private final Executor worker;
  private final Counter count;

  LongReranks(Environment environment) {
    loop = environment.loop();
    worker = environment.workers().serial("rerank");
    count = environment.meters().counter("freshet.query.long.reranks");
  }

  static boolean isLong(Search search) {
    return stepsOf(search) > MOST_STEPS_ON_THE_LOOP;
  }

  static long stepsOf(Search search) {
    return (long) search.getRerank().getTop() * search.getRerank().getTermsCount();
  }

  /** Work that has not begun is dropped if the future is cancelled. */
  CompletableFuture<Reranked> run(long steps, Supplier<List<RankedItem>> work) {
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
    Executor inItsTurn =
        task -> {
          waiting.add(new Waiting(steps, arrived, task));
          worker.execute(() -> waiting.remove().task().run());
        };
    Futures.forward(Futures.supply(loop, inItsTurn, timed), result);
    return result;
  }

  private static int micros(long nanos) {
    return (int) TimeUnit.NANOSECONDS.toMicros(nanos);
  }
}
