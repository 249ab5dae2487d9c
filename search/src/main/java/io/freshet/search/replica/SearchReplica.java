package io.freshet.search.replica;

import io.freshet.model.ItemRecord;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's search replica on this node. Its methods are called on the loop. */
final class SearchReplica {
  private static final Logger LOG = LoggerFactory.getLogger(SearchReplica.class);
  private static final Duration REOPEN_PAUSE = Duration.ofSeconds(1);

  final ViewShelf views = new ViewShelf();

  private final Loop loop;
  private final int shard;
  private final long indexNumber;
  private final ShardIndex.Factory indexes;
  private final Executor worker;
  private final AtomicInteger waitingGenerations = new AtomicInteger();

  // Only the worker touches these.
  private @Nullable ShardIndex index;
  private long incarnation;
  private boolean forked;
  private long closedUntilNanos;

  /** The index forgets deleted items, so rows read before this sequence could bring one back. */
  private long lastDelete;

  SearchReplica(
      Loop loop, int shard, long indexNumber, ShardIndex.Factory indexes, Executor worker) {
    this.loop = loop;
    this.shard = shard;
    this.indexNumber = indexNumber;
    this.indexes = indexes;
    this.worker = worker;
    this.incarnation = loop.random().nextLong(1, Long.MAX_VALUE / 2);
    this.closedUntilNanos = loop.nanoTime();
  }

  CompletableFuture<ReplicaState> receive(Publication publication, Configuration configuration) {
    views.moveCut(publication.getCut(), loop.nanoTime());
    if (publication.hasGeneration()) {
      waitingGenerations.incrementAndGet();
    }
    return Futures.supply(loop, worker, () -> process(publication, configuration));
  }

  /** Keeps the index on disk. */
  CompletableFuture<Void> close() {
    return Futures.run(loop, worker, this::closeIndex);
  }

  /** Drops the index, which the assembler then fills again. */
  CompletableFuture<Void> rebuild() {
    return Futures.run(loop, worker, this::dropIndex);
  }

  void delete() {
    worker.execute(this::dropIndex);
  }

  private ReplicaState process(Publication publication, Configuration configuration) {
    if (publication.hasGeneration()) {
      waitingGenerations.decrementAndGet();
    }
    if (loop.nanoTime() - closedUntilNanos < 0) {
      throw new UnavailableException("the search replica of shard " + shard + " is being rebuilt");
    }
    try {
      ShardIndex open = index != null ? index : openIndex(configuration);
      boolean accepted =
          publication.hasGeneration() && apply(open, publication.getGeneration(), configuration);
      boolean gotFaster = !publication.hasGeneration() && open.tidy();
      Progress progress = open.progress();
      // With a generation waiting, the cut has moved on without this replica, and a view would be
      // wasted.
      if (progress.isExact()
          && !forked
          && waitingGenerations.get() == 0
          && progress.oldest() >= publication.getCut()
          && (gotFaster || !views.holds(progress.oldest()))) {
        views.add(open.openView());
      }
      return ReplicaState.newBuilder()
          .setAccepted(accepted)
          .setOldest(progress.oldest())
          .setNewest(progress.newest())
          .addAllViews(views.current())
          .setIncarnation(incarnation)
          .build();
    } catch (RuntimeException e) {
      LOG.error(
          "The search replica of shard {} failed, and will be rebuilt from staging", shard, e);
      dropIndex();
      throw new UnavailableException("the search replica of shard " + shard + " failed");
    }
  }

  private ShardIndex openIndex(Configuration configuration) {
    ShardIndex open = indexes.open(shard, configuration);
    index = open;
    lastDelete = open.progress().newest();
    return open;
  }

  /** Records for (after, through] may be applied only on top of everything up to {@code after}. */
  private boolean apply(ShardIndex open, Generation generation, Configuration configuration) {
    Progress held = open.progress();
    boolean scanPage = generation.getIncarnation() != 0;
    if (generation.getAfter() > held.oldest()
        || generation.getConfiguration() > configuration.version()
        || (scanPage && generation.getIncarnation() != incarnation)) {
      return false;
    }
    long shared = Math.min(held.newest(), generation.getAsOf());
    long theirs = logHashAt(generation, shared);
    if (held.logHash() != Progress.UNKNOWN
        && theirs != Progress.UNKNOWN
        && theirs != held.logHash()) {
      // An older generation may just be from before the last change of leader.
      if (shared == held.newest()) {
        stopOnFork(shared);
      }
      return false;
    }
    if (scanPage || generation.getThrough() > held.oldest()) {
      if (generation.getAsOf() < lastDelete) {
        return false;
      }
      List<ItemRecord> records = RecordBatch.decode(generation.getRecords());
      for (ItemRecord record : records) {
        if (record.visibility() == ItemRecord.Visibility.DELETED) {
          lastDelete = Math.max(lastDelete, record.row().sequence());
        }
      }
      open.apply(
          configuration,
          records,
          new Progress(
              Math.max(held.oldest(), generation.getThrough()),
              Math.max(held.newest(), generation.getAsOf()),
              generation.getAsOf() < held.newest()
                  ? held.logHash()
                  : logHashAt(generation, generation.getAsOf())));
    }
    return true;
  }

  private static long logHashAt(Generation generation, long sequence) {
    return generation.getMarksMap().entrySet().stream()
        .filter(mark -> mark.getKey() <= sequence)
        .max(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .orElse(Progress.UNKNOWN);
  }

  /** The index stays on disk, so that a restart does not quietly take the other history. */
  private void stopOnFork(long sequence) {
    forked = true;
    views.clear();
    loop.fail(
        new IllegalStateException(
            "the log of shard %d has forked: staging reached sequence %d by other writes than this node has indexed. See 'A fork' in docs/replication.md"
                .formatted(shard, sequence)));
  }

  private void closeIndex() {
    ShardIndex open = index;
    index = null;
    incarnation++;
    closedUntilNanos = loop.nanoTime() + REOPEN_PAUSE.toNanos();
    views.clear();
    if (open != null) {
      open.close();
    }
  }

  private void dropIndex() {
    for (Runnable step :
        List.<Runnable>of(this::closeIndex, () -> indexes.delete(shard, indexNumber))) {
      try {
        step.run();
      } catch (RuntimeException e) {
        LOG.warn("The search index of shard {} was not cleanly removed: {}", shard, e.toString());
      }
    }
  }
}
