package io.freshet.server.routes.write;

import io.freshet.runtime.Workers;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * The workers that parse and encode large writes. An event loop also reads searches, and its thread
 * goes before the index's, so a flood that it parsed would hold up both. Live writes and bulk rows
 * have workers of their own. Any thread may call.
 */
final class Readers {
  /** Up to this size, a live write takes its event loop less than a millisecond. */
  private static final int SMALL_BYTES = 96 << 10;

  private static final int CORES_A_WORKER = 2;

  private final List<Executor> live;
  private final List<Executor> bulk;
  private final AtomicInteger liveTurn = new AtomicInteger();
  private final AtomicInteger bulkTurn = new AtomicInteger();

  Readers(Workers workers) {
    int count = Math.max(1, workers.cores() / CORES_A_WORKER);
    live = Stream.generate(() -> workers.serial("read-changes")).limit(count).toList();
    bulk = Stream.generate(() -> workers.serial("read-bulk-rows")).limit(count).toList();
  }

  Executor ofLive(int bytes, Executor eventLoop) {
    return bytes <= SMALL_BYTES ? eventLoop : next(live, liveTurn);
  }

  Executor ofBulk() {
    return next(bulk, bulkTurn);
  }

  private static Executor next(List<Executor> workers, AtomicInteger turn) {
    return workers.get(Math.floorMod(turn.getAndIncrement(), workers.size()));
  }
}
