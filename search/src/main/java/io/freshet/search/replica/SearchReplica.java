package io.freshet.search.replica;

import com.google.common.base.Throwables;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.Workers;
import io.freshet.runtime.memory.ItemRoom;
import io.freshet.search.IndexFiles;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.replica.wire.Generation;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's search replica on this node. Its methods are called on the loop. */
final class SearchReplica {
  private static final Logger LOG = LoggerFactory.getLogger(SearchReplica.class);
  private static final Duration REOPEN_PAUSE = Duration.ofSeconds(1);

  /** A replica with more generations than this still to apply has fallen behind the cut. */
  private static final int CLOSE_BEHIND = 2;

  /** Of the room for items. A clean copy gives way before any live write would be refused. */
  private static final double SHARE_WITH_A_CLEAN_COPY = 0.80;

  private static final double SHARE_THAT_ENDS_A_CLEAN_COPY = 0.84;
  private static final long LEAST_DISK_BESIDE_A_CLEAN_COPY = 256 << 20;

  /** A generation from its arrival until it has been applied. */
  private static final class Arrival {
    final long through;
    final CompletableFuture<Void> applied = new CompletableFuture<>();
    volatile boolean awaited;

    Arrival(long through) {
      this.through = through;
    }
  }

  final ViewShelf views = new ViewShelf();

  private volatile long mutedUntilNanos;

  private final Environment env;
  private final Loop loop;
  private final int shard;
  private final long indexNumber;
  private final ShardIndex.Factory indexes;
  private final Executor worker;
  private final Workers workers;
  private final Shortage shortage;
  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

  // Only the worker touches these.
  private @Nullable ShardIndex index;
  private ShardIndex.@Nullable CleanCopy cleanCopy;
  private long incarnation;
  private boolean forked;
  private boolean rests;

  /** Until the index that it found on the disk has reached the cut, or needs a scan. */
  private boolean isStarting = true;

  /** The index could not write. It takes nothing more, but its views and its files are sound. */
  private boolean stalled;

  /** Whether the index's files are to replace some that were set aside. */
  private boolean isReplacement;

  /** While it is {@linkplain #refill filled anew}, the sequence that it had reached; else 0. */
  private long refillsPast;

  private long closedUntilNanos;

  /** The index forgets deleted items, so rows read before this sequence could bring one back. */
  private long lastDelete;

  SearchReplica(
      Environment env, int shard, long indexNumber, ShardIndex.Factory indexes, Executor worker) {
    this.env = env;
    this.loop = env.loop();
    this.shortage = new Shortage(loop, env.disk()::freeBytes);
    this.shard = shard;
    this.indexNumber = indexNumber;
    this.indexes = indexes;
    this.worker = worker;
    this.workers = env.workers();
    this.incarnation = loop.random().nextLong(1, Long.MAX_VALUE / 2);
    this.closedUntilNanos = loop.nanoTime();
    this.mutedUntilNanos = closedUntilNanos;
  }

  CompletableFuture<ReplicaState> receive(Publication publication, Configuration configuration) {
    views.moveCut(publication.getCut(), loop.nanoTime());
    if (!publication.hasGeneration()) {
      return Futures.supply(loop, worker, () -> take(publication, configuration, null));
    }
    Arrival arrival = new Arrival(publication.getGeneration().getThrough());
    arrivals.add(arrival);
    return Futures.supply(loop, worker, () -> take(publication, configuration, arrival))
        .whenComplete((_, _) -> {
          arrivals.remove(arrival);
          arrival.applied.complete(null);
        });
  }

  /** See {@link io.freshet.search.Views#opening}. */
  @Nullable CompletableFuture<Void> opening(long sequence) {
    if (views.holds(sequence)) {
      return null;
    }
    Arrival arrival =
        arrivals.stream()
            .limit(CLOSE_BEHIND)
            .filter(next -> next.through == sequence)
            .findFirst()
            .orElse(null);
    if (arrival == null) {
      return null;
    }
    arrival.awaited = true;
    return arrival.applied;
  }

  /** For so long it answers no query and gives no files, though it goes on indexing. */
  void mute(Duration time) {
    mutedUntilNanos = loop.nanoTime() + time.toNanos();
  }

  /** Any thread may call. */
  boolean isMuted() {
    return loop.nanoTime() - mutedUntilNanos < 0;
  }

  /** Keeps the index on disk. */
  CompletableFuture<Void> close() {
    return Futures.run(loop, worker, this::closeIndex);
  }

  /**
   * Empties the index, which the assembler then fills again.
   *
   * @param keepFiles whether the old files stay until the new ones are whole
   */
  CompletableFuture<Void> rebuild(boolean keepFiles) {
    return Futures.run(loop, worker, keepFiles ? this::setIndexAside : this::dropIndex)
        .thenRun(() -> mute(Duration.ZERO));
  }

  /** Fails unless the replica holds the cut's view, as a copy of it should soon. */
  CompletableFuture<IndexFiles.Source> offerFiles() {
    return Futures.supply(
        loop,
        worker,
        () -> {
          IndexFiles.Source files =
              index == null
                      || stalled
                      || isMuted()
                      || index.progress().oldest() == 0
                      || views.current().isEmpty()
                  ? null
                  : index.offerFiles();
          if (files == null) {
            throw new UnavailableException("its replica is not current");
          }
          return files;
        });
  }

  CompletableFuture<Void> replaceWith(IndexFiles.Target files) {
    return Futures.run(
        loop,
        worker,
        () -> {
          closeIndex();
          files.install();
        });
  }

  /**
   * Takes one short step towards an index that holds nothing which was replaced or deleted up to a
   * sequence. At the last, the replica closes and opens as in a restart.
   */
  CompletableFuture<Cleaning> clean(long sequence, Configuration configuration, int lastHash) {
    return Futures.supply(
        loop,
        worker,
        () -> {
          if (indexes.cleanThrough(shard, indexNumber) >= sequence) {
            return Cleaning.DONE;
          }
          ShardIndex open = index;
          Cleaning lack = open == null ? null : lackOfRoomForCopy(open);
          if (lack != null) {
            dropCleanCopy();
          }
          if (open == null || !hasReached(open, sequence)) {
            return Cleaning.BEHIND;
          }
          if (lack != null) {
            return lack;
          }
          try {
            cleanCopy =
                cleanCopy != null
                    ? cleanCopy
                    : indexes.beginCleanCopy(shard, configuration, open, lastHash);
          } catch (UncheckedIOException e) {
            LOG.warn("No copy of the search index of shard {} was begun: {}", shard, e.toString());
            return Cleaning.FAILED;
          }
          if (cleanCopy == null) {
            return Cleaning.NO_DISK;
          }
          withCleanCopy(copy -> {
            if (copy.copySome(configuration)) {
              switchTo(copy, configuration);
            }
          });
          return cleanCopy != null || !open.equals(index) ? Cleaning.UNDER_WAY : Cleaning.FAILED;
        });
  }

  private boolean hasReached(ShardIndex open, long sequence) {
    return !stalled
        && !forked
        && !isReplacement
        && refillsPast == 0
        && open.progress().isExact()
        && open.progress().oldest() >= sequence;
  }

  private @Nullable Cleaning lackOfRoomForCopy(ShardIndex open) {
    long room = ItemRoom.bytes(env.heapBytes());
    boolean fits =
        cleanCopy == null
            ? indexes.heldBytes() + open.heldBytes() <= SHARE_WITH_A_CLEAN_COPY * room
            : indexes.heldBytes() <= SHARE_THAT_ENDS_A_CLEAN_COPY * room;
    if (!fits) {
      return Cleaning.NO_MEMORY;
    }
    return env.disk().freeBytes() < LEAST_DISK_BESIDE_A_CLEAN_COPY ? Cleaning.NO_DISK : null;
  }

  /** Frees the room of a clean copy that would have to wait. */
  CompletableFuture<Void> endCleaning() {
    return Futures.run(loop, worker, this::dropCleanCopy);
  }

  /**
   * Does the work of {@link #clean} in no more room: it empties the index, which staging then fills
   * with rows that it reads past that sequence. It gives false if the replica is not that far.
   */
  CompletableFuture<Boolean> refill(long sequence) {
    return Futures.supply(
        loop,
        worker,
        () -> {
          if (index == null || !hasReached(index, sequence)) {
            return false;
          }
          long reached = index.progress().oldest();
          LOG.info(
              "The search index of shard {} has no room for a clean copy, so staging fills it anew",
              shard);
          dropIndex();
          refillsPast = reached;
          return true;
        });
  }

  private void switchTo(ShardIndex.CleanCopy copy, Configuration configuration) {
    copy.finish();
    cleanCopy = null;
    try (copy) {
      quietly(this::closeIndex);
      copy.install();
    }
    closedUntilNanos = loop.nanoTime();
    process(Publication.getDefaultInstance(), configuration, null);
  }

  /** A copy that fails is given up, and costs the index nothing. */
  private void withCleanCopy(Consumer<ShardIndex.CleanCopy> step) {
    try {
      if (cleanCopy != null) {
        step.accept(cleanCopy);
      }
    } catch (RuntimeException | InternalError e) {
      LOG.warn("The search index of shard {} could not be written anew: {}", shard, e.toString());
      dropCleanCopy();
    }
  }

  private void dropCleanCopy() {
    if (cleanCopy != null) {
      cleanCopy.close();
      cleanCopy = null;
    }
  }

  void delete() {
    worker.execute(() -> {
      dropIndex();
      quietly(() -> indexes.deleteSetAside(shard, indexNumber));
    });
  }

  /** A start waits for this one thread, while the compiler and a rehearsal want the cores too. */
  private ReplicaState take(
      Publication publication, Configuration configuration, @Nullable Arrival arrival) {
    isStarting &= publication.getGeneration().getIncarnation() == 0;
    Supplier<ReplicaState> work = () -> process(publication, configuration, arrival);
    ReplicaState state = isStarting ? workers.hurry(work) : work.get();
    isStarting &=
        state.getOldest() > 0 && (publication.getCut() == 0 || state.getViewsCount() == 0);
    return state;
  }

  private ReplicaState process(
      Publication publication, Configuration configuration, @Nullable Arrival arrival) {
    if (loop.nanoTime() - closedUntilNanos < 0) {
      throw new UnavailableException("the search replica of shard " + shard + " is being rebuilt");
    }
    if (stalled) {
      if (!shortage.mayBeOver()) {
        throw new UnavailableException(
            "the search replica of shard " + shard + " cannot write its files");
      }
      quietly(this::closeIndex);
      closedUntilNanos = loop.nanoTime();
    }
    try {
      ShardIndex open = index != null ? index : openIndex(configuration);
      if (publication.hasRestsForBytes() || publication.hasGeneration()) {
        rests = publication.hasRestsForBytes();
        open.reserve(publication.getRestsForBytes(), publication.getRestsForDiskBytes());
      }
      boolean accepted =
          publication.hasGeneration() && apply(open, publication.getGeneration(), configuration);
      boolean wantsNewView = !publication.hasGeneration() && open.tidy();
      Progress progress = open.progress();
      if (progress.isExact()
          && !forked
          && isWorthAView(progress.oldest(), arrival)
          && progress.oldest() >= publication.getCut()
          && (wantsNewView || !views.holds(progress.oldest()))) {
        views.add(open.openView());
      }
      if (isReplacement && publication.getCut() > 0 && !views.current().isEmpty()) {
        open.save();
        quietly(() -> indexes.deleteSetAside(shard, indexNumber));
        isReplacement = false;
      }
      if (refillsPast > 0 && publication.getCut() > 0 && !views.current().isEmpty()) {
        open.save();
        indexes.markClean(shard, indexNumber, refillsPast);
        refillsPast = 0;
      }
      return ReplicaState.newBuilder()
          .setAccepted(accepted)
          .setOldest(progress.oldest())
          .setNewest(progress.newest())
          .addAllViews(views.current())
          .setIncarnation(incarnation)
          .setRested(rests)
          .setDiskMebibytes(publication.getWantsDiskSize() ? open.diskBytes() >> 20 : 0)
          .setHeldMebibytes(open.heldBytes() >> 20)
          .build();
    } catch (RuntimeException | InternalError e) {
      // The JVM reports a failed read of a mapped file as an InternalError.
      if (shortage.explains(e)) {
        LOG.warn(
            "The search replica of shard {} cannot write its files. It answers from what it has, and goes on once it can: {}",
            shard,
            Throwables.getRootCause(e).toString());
        stalled = true;
      } else {
        LOG.error(
            "The search replica of shard {} failed, and will be rebuilt from staging", shard, e);
        dropIndex();
      }
      throw new UnavailableException("the search replica of shard " + shard + " failed");
    }
  }

  /** Far behind, the cut has moved on without this replica, and a view would be wasted. */
  private boolean isWorthAView(long sequence, @Nullable Arrival arrival) {
    return (arrival != null && arrival.awaited)
        || arrivals.stream().filter(next -> next.through > sequence).count() < CLOSE_BEHIND;
  }

  private ShardIndex openIndex(Configuration configuration) {
    long began = loop.nanoTime();
    ShardIndex open = indexes.open(shard, configuration);
    long millis = Duration.ofNanos(loop.nanoTime() - began).toMillis();
    if (millis >= 1000) {
      LOG.info(
          "The search index of shard {} opened in {} ms, at sequence {}",
          shard,
          millis,
          open.progress().oldest());
    }
    index = open;
    isReplacement = indexes.hasSetAside(shard, indexNumber);
    // Files that could not be removed are no fresh start.
    refillsPast = open.progress().newest() == 0 ? refillsPast : 0;
    lastDelete = Math.max(open.progress().newest(), refillsPast);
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
      RecordBatch.Decoded records = RecordBatch.decode(generation.getRecords());
      lastDelete = Math.max(lastDelete, records.lastDelete());
      open.apply(
          configuration,
          records,
          BitSet.valueOf(generation.getAsServed().toByteArray()),
          new Progress(
              Math.max(held.oldest(), generation.getThrough()),
              Math.max(held.newest(), generation.getAsOf()),
              generation.getAsOf() < held.newest()
                  ? held.logHash()
                  : logHashAt(generation, generation.getAsOf())));
      withCleanCopy(copy -> copy.follow(configuration, records));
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
            "the log of shard %d has forked: staging reached sequence %d by other writes than this node has indexed. See 'A fork' in docs/internals/replication.md"
                .formatted(shard, sequence)));
  }

  private void closeIndex() {
    dropCleanCopy();
    ShardIndex open = index;
    index = null;
    stalled = false;
    rests = false;
    refillsPast = 0;
    incarnation++;
    closedUntilNanos = loop.nanoTime() + REOPEN_PAUSE.toNanos();
    views.clear();
    if (open != null) {
      open.close();
    }
  }

  private void setIndexAside() {
    quietly(this::closeIndex);
    try {
      indexes.setAside(shard, indexNumber);
    } catch (UncheckedIOException e) {
      throw new UnavailableException(
          "the search index of shard " + shard + " cannot be set aside: " + e);
    }
  }

  private void dropIndex() {
    quietly(this::closeIndex);
    quietly(() -> indexes.delete(shard, indexNumber));
  }

  private void quietly(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | InternalError e) {
      LOG.warn("The search index of shard {} was not cleanly closed: {}", shard, e.toString());
    }
  }
}
