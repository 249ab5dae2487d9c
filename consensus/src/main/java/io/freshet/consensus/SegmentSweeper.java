package io.freshet.consensus;

import io.freshet.consensus.SegmentFiles.Segment;
import io.freshet.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the log's obsolete segments, away from the fsyncs that writers wait for. The oldest goes
 * first, and one that will not go holds up the rest, since recovery takes a gap for damage.
 */
final class SegmentSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentSweeper.class);

  private final Environment env;
  private final SegmentFiles files;
  private final Receipts receipts;
  private final DiskWorker worker;

  /** Only the worker touches it. */
  private final Deque<Segment> left = new ArrayDeque<>();

  private volatile long sweptThrough;

  SegmentSweeper(Environment env, SegmentFiles files, Receipts receipts) {
    this.env = env;
    this.files = files;
    this.receipts = receipts;
    this.worker = new DiskWorker(env, "raft-sweeper");
  }

  /** Call it once the records that made these segments obsolete are durable. */
  void remove(List<Segment> obsolete) {
    if (!obsolete.isEmpty()) {
      Outcomes.handle(
          env.loop(),
          worker.run(() -> sweep(obsolete)),
          _ -> {},
          failure -> LOG.warn("Cannot delete an old part of the log: {}", failure.getMessage()));
    }
  }

  /** The number of the last segment that this process has deleted. */
  long sweptThrough() {
    return sweptThrough;
  }

  CompletableFuture<Void> finished() {
    return worker.run(() -> {});
  }

  private void sweep(List<Segment> obsolete) {
    left.addAll(obsolete);
    while (!left.isEmpty()) {
      receipts.delete(left.element());
      files.delete(left.element());
      sweptThrough = left.remove().number();
    }
  }
}
