package io.freshet.search.replica;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.Placement;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexFiles;
import io.freshet.search.ShardIndex;
import io.freshet.search.replica.wire.Publication;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spares a replica the indexing of a first load. While publications name another node as the
 * <em>builder</em>, the replica's index is closed, and rounds of copying replace it by the
 * builder's. Each round leaves what a crash of the builder would have, so whenever and however the
 * rest ends, the replica opens and catches up as after a restart. On the loop only. See
 * journal/building-once.md.
 */
final class Rest {
  private static final Logger LOG = LoggerFactory.getLogger(Rest.class);

  /** Searches have left the replica's views by then, since the cut has moved on. */
  private static final Duration BEFORE_CLOSING = Duration.ofSeconds(3);

  /** Files that live shorter are seldom sent. So much of the load is lost with the builder. */
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(15);

  /** A load whose cut stands for so long may have ended, so the next round does not wait. */
  private static final Duration STANDSTILL = Duration.ofSeconds(2);

  private static final Duration AFTER_DECLINING = Duration.ofMinutes(1);

  /** An assembler that has been replaced names no builder, so its word alone ends no rest. */
  private static final Duration UNNAMED = Duration.ofSeconds(1);

  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** The last round must be short, so that staging's notices reach back to its checkpoint. */
  private static final long BYTES_OF_A_SHORT_ROUND = 32 << 20;

  private static final int MOST_LAST_ROUNDS = 3;

  /** In a load, against that of a follower. */
  private static final double WORK_OF_A_LEADER = 1.3;

  private final Environment env;
  private final Loop loop;
  private final int shard;
  private final ShardIndex.Factory indexes;
  private final SearchReplica replica;
  private final Executor worker;
  private final BooleanSupplier wanted;
  private Configuration configuration;

  /** Null unless it rests. */
  private @Nullable NodeId builder;

  /** It remembers the last rest's files, so the next one with that builder starts from them. */
  private IndexFiles.@Nullable Target files;

  /** The replica that passes the builder's files on to this one, if there is one. */
  private @Nullable NodeId relay;

  /** How many other replicas are reading this one's files. */
  private final AtomicInteger readers = new AtomicInteger();

  private CompletableFuture<?> work = CompletableFuture.completedFuture(true);
  private @Nullable FileFetch lastFetch;
  private @Nullable NodeId builderOfFiles;
  private boolean isClosed;
  private boolean isBusy;
  private int lastRounds;
  private long bytes;

  private long cut;
  private long cutOfLastRound;
  private long cutMovedAtNanos;
  private long namedAtNanos;
  private long heardAtNanos;
  private long dueAtNanos;

  /**
   * @param worker the replica's own
   * @param wanted whether the replica is still this node's
   */
  Rest(
      Environment env,
      int shard,
      Configuration configuration,
      ShardIndex.Factory indexes,
      SearchReplica replica,
      Executor worker,
      BooleanSupplier wanted) {
    this.env = env;
    this.loop = env.loop();
    this.shard = shard;
    this.configuration = configuration;
    this.indexes = indexes;
    this.replica = replica;
    this.worker = worker;
    this.wanted = wanted;
    this.dueAtNanos = loop.nanoTime();
  }

  /** Gives the builder if the replica rests, and so must not get the publication. */
  @Nullable NodeId hear(Publication publication, Configuration present, ClusterMap map) {
    configuration = present;
    heardAtNanos = loop.nanoTime();
    if (publication.getCut() > cut) {
      cut = publication.getCut();
      cutMovedAtNanos = heardAtNanos;
    }
    String address = publication.getBuilder();
    if (!address.isEmpty() && !address.equals(env.self().address())) {
      namedAtNanos = heardAtNanos;
      lastRounds = 0;
      relay = relayOf(new NodeId(address), map);
      if (builder != null) {
        builder = new NodeId(address);
      } else if (!isBusy && heardAtNanos - dueAtNanos >= 0) {
        consider(new NodeId(address));
      }
    }
    if (lastFetch != null) {
      lastFetch.giveUpIfDead(map);
    }
    step();
    return builder;
  }

  /** The builder sets the load's pace, so it sends its files only to the least busy of the rest. */
  private @Nullable NodeId relayOf(NodeId named, ClusterMap map) {
    Placement placement = map.placement(shard);
    return placement.search().stream()
        .filter(node -> !node.equals(named) && map.isAlive(node))
        .min(
            Comparator.comparingDouble(node ->
                (placement.staging().indexOf(node) == 0 ? WORK_OF_A_LEADER : 1)
                    / Math.max(1, requireNonNull(map.nodes().get(node)).speed())))
        .filter(node -> !node.equals(env.self()))
        .orElse(null);
  }

  /** The files of the last round, or of the one under way, for another replica that rests. */
  CompletableFuture<IndexFiles.Source> passOn(long origin) {
    return work.thenCompose(_ -> {
      IndexFiles.Target held = isClosed ? files : null;
      return Futures.supply(
          loop,
          worker,
          () -> {
            IndexFiles.Source source = held == null ? null : held.passOn(origin);
            if (source == null) {
              throw new UnavailableException("it has no such files to pass on");
            }
            return new Reading(source);
          });
    });
  }

  /** Holds the next round back until it is closed, since that would replace its files. */
  private final class Reading implements IndexFiles.Source {
    private final IndexFiles.Source source;

    Reading(IndexFiles.Source source) {
      this.source = source;
      readers.incrementAndGet();
    }

    @Override
    public IndexFiles.Start begin(IndexFiles.Holdings held) {
      return source.begin(held);
    }

    @Override
    public IndexFiles.@Nullable Piece next() {
      return source.next();
    }

    @Override
    public void close() {
      readers.decrementAndGet();
      source.close();
    }
  }

  /** A {@link HeadStart} must not begin meanwhile, since both gather files in one place. */
  boolean isUnderWay() {
    return builder != null || isBusy;
  }

  private void consider(NodeId named) {
    whileBusy(
        replica
            .mayRest(/* needsRoom= */ !named.equals(builderOfFiles))
            .thenAccept(may -> {
              builder = may ? named : null;
              cutOfLastRound = Long.MAX_VALUE;
              dueAtNanos = loop.nanoTime() + (may ? BEFORE_CLOSING : AFTER_DECLINING).toNanos();
            }));
  }

  /** Call it now and then, since publications may stop. */
  void step() {
    NodeId from = builder;
    if (from == null || isBusy || !wanted.getAsBoolean()) {
      return;
    }
    long now = loop.nanoTime();
    boolean isOver =
        heardAtNanos - namedAtNanos > UNNAMED.toNanos() || now - namedAtNanos > SILENCE.toNanos();
    boolean stands = cut > cutOfLastRound && now - cutMovedAtNanos > STANDSTILL.toNanos();
    boolean isDue = now - dueAtNanos >= 0 && readers.get() == 0;
    if (isOver && !isClosed) {
      builder = null;
    } else if (isOver && lastRounds >= MOST_LAST_ROUNDS) {
      whileBusy(open());
    } else if (isOver || stands || isDue) {
      whileBusy(isClosed ? copy(from, isOver || stands ? null : relay, isOver) : close(from));
    }
  }

  private CompletableFuture<?> close(NodeId from) {
    return replica
        .rest()
        .thenAccept(rests -> {
          isClosed = rests;
          if (rests) {
            LOG.info("The search replica of shard {} leaves the load to {}", shard, from);
          } else {
            builder = null;
          }
        });
  }

  private CompletableFuture<?> copy(NodeId from, @Nullable NodeId through, boolean isLast) {
    // Without a later cut, the builder's last files are the newest that there are.
    CompletableFuture<Long> round =
        through == null || cut <= cutOfLastRound
            ? fetch(from, /* isPassedOn= */ false)
            : fetch(through, /* isPassedOn= */ true)
                .exceptionallyCompose(_ -> fetch(from, /* isPassedOn= */ false));
    return round.whenComplete((sent, failure) -> {
      dueAtNanos = loop.nanoTime() + BETWEEN_ROUNDS.toNanos();
      if (failure != null) {
        LOG.info(
            "The search replica of shard {} got no files of {}: {}",
            shard,
            from,
            Futures.cause(failure).getMessage());
      } else {
        builderOfFiles = from;
        bytes += sent;
      }
      if (isLast) {
        boolean isEnough = failure != null || sent < BYTES_OF_A_SHORT_ROUND;
        lastRounds = isEnough ? MOST_LAST_ROUNDS : lastRounds + 1;
      }
    });
  }

  private CompletableFuture<Long> fetch(NodeId from, boolean isPassedOn) {
    // What is passed on may be a round old, so a standstill still calls for the builder's own.
    cutOfLastRound = isPassedOn ? 0 : cut;
    long index = configuration.index();
    return target(index)
        .thenCompose(target -> {
          files = target;
          lastFetch =
              new FileFetch(env, from, worker, target, wanted).whileResting().passedOn(isPassedOn);
          return lastFetch
              .run(shard, index)
              .thenCompose(sent -> Futures.run(loop, worker, target::install).thenApply(_ -> sent))
              .exceptionallyCompose(failure ->
                  Futures.run(loop, worker, target::discard)
                      .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
        });
  }

  private CompletableFuture<IndexFiles.Target> target(long index) {
    IndexFiles.Target known = files;
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    return Futures.supply(loop, worker, () -> newTarget(index));
  }

  private IndexFiles.Target newTarget(long index) {
    return requireNonNull(indexes.receiveFiles(shard, index));
  }

  private CompletableFuture<?> open() {
    LOG.info(
        "The search replica of shard {} goes on from {} MiB of files of {}",
        shard,
        bytes >> 20,
        builder);
    bytes = 0;
    release();
    return replica
        .receive(Publication.getDefaultInstance(), configuration)
        .whenComplete((_, _) -> {
          builder = null;
          isClosed = false;
          dueAtNanos = loop.nanoTime();
        });
  }

  /** Gives up an unfinished round's files, and the memory that was counted for the index. */
  void release() {
    if (files != null && isClosed) {
      var _ = Futures.run(loop, worker, files::close);
    }
  }

  private void whileBusy(CompletableFuture<?> begun) {
    isBusy = true;
    work =
        begun.handle((_, _) -> {
          isBusy = false;
          loop.execute(this::step);
          return true;
        });
    Futures.guard(loop, work);
  }
}
