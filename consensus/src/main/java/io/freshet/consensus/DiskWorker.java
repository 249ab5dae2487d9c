package io.freshet.consensus;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs blocking disk work in order, off the loop. Its futures complete on the loop. */
record DiskWorker(Loop loop, Executor thread) {
  DiskWorker(Environment env, String name) {
    this(env.loop(), env.workers().serial(name));
  }

  <T> CompletableFuture<T> call(Supplier<T> work) {
    return Futures.supply(loop, thread, work);
  }

  CompletableFuture<Void> run(Runnable work) {
    return Futures.run(loop, thread, work);
  }
}
