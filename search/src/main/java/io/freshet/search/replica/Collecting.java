package io.freshet.search.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexFiles;
import io.freshet.search.ShardIndex;
import io.freshet.search.replica.wire.Publication;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A resting replica's copy of the files that its shard's builder makes. Each round brings the files
 * that are new, so little is left when the load ends, and little is lost with the builder. The copy
 * is what a crash of the builder would have left at the last round. On the loop only. See
 * journal/files-in-rounds.md.
 */
final class Collecting {
  private static final Logger LOG = LoggerFactory.getLogger(Collecting.class);

  /** Shorter pauses would send more files that a merge is about to replace. */
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(20);

  /** Staging's notices cover so many changes, and more could take a scan of the whole shard. */
  private static final long CLOSE_BEHIND = 100_000;

  /** The first may get a checkpoint that the builder had begun by itself, some seconds ago. */
  private static final int MOST_LAST_ROUNDS = 2;

  private final Environment env;
  private final int shard;
  private final long index;
  private final Executor worker;
  private final BooleanSupplier wanted;
  private IndexFiles.@Nullable Target target;

  /** Making the target, and then each round in turn. It never fails. */
  private CompletableFuture<Boolean> step;

  private @Nullable NodeId builder;
  private long dueNanos;
  private long bytes;
  private boolean closed;

  /**
   * @param worker the replica's own
   * @param wanted whether the replica is still this node's
   */
  Collecting(
      Environment env,
      int shard,
      long index,
      ShardIndex.Factory indexes,
      Executor worker,
      BooleanSupplier wanted) {
    this.env = env;
    this.shard = shard;
    this.index = index;
    this.worker = worker;
    this.wanted = () -> !closed && wanted.getAsBoolean();
    dueNanos = env.loop().nanoTime();
    step =
        Futures.supply(env.loop(), worker, () -> indexes.receiveFiles(shard, index))
            .handle((made, _) -> {
              target = made;
              return false;
            });
  }

  long sequence() {
    return target == null ? 0 : target.sequence();
  }

  /** Begins a round if one is due. An idle builder still merges, so they go on. */
  void follow(Publication rest) {
    builder = new NodeId(rest.getBuilder());
    if (step.isDone()
        && !rest.getCollectsFrom().isEmpty()
        && env.loop().nanoTime() - dueNanos >= 0) {
      step = round(new NodeId(rest.getCollectsFrom()));
    }
  }

  CompletableFuture<IndexFiles.Source> offer() {
    IndexFiles.Target files = target;
    return Futures.supply(
        env.loop(),
        worker,
        () -> {
          if (files == null || files.sequence() == 0) {
            throw new UnavailableException("it has no whole round yet");
          }
          return files.offer();
        });
  }

  private CompletableFuture<Boolean> round(NodeId from) {
    if (target == null || !wanted.getAsBoolean()) {
      return completedFuture(false);
    }
    return new FileFetch(env, from, worker, target, wanted)
        .run(
            FileFetch.request(shard, index).setCollected(!from.equals(builder)),
            /* reserves= */ false)
        .handle((sent, failure) -> {
          dueNanos = env.loop().nanoTime() + BETWEEN_ROUNDS.toNanos() / (failure == null ? 1 : 4);
          if (failure == null) {
            bytes += sent;
            LOG.debug("Shard {} has {} MiB more of the files of {}", shard, sent >> 20, from);
          } else {
            LOG.info(
                "A round of shard {}'s files from {} broke off: {}",
                shard,
                from,
                Futures.cause(failure).getMessage());
          }
          return failure == null;
        });
  }

  /**
   * Takes the rest of the files if their builder still gives them, and puts what it has in the
   * place of the replica's index. It gives false if it has no whole round.
   */
  CompletableFuture<Boolean> install(SearchReplica replica, List<NodeId> livePeers, long cut) {
    long bytesBefore = bytes;
    CompletableFuture<Boolean> rounds = step.thenApply(_ -> true);
    NodeId from = builder;
    if (from != null && livePeers.contains(from)) {
      for (int round = 0; round < MOST_LAST_ROUNDS; round++) {
        long tolerated = round == 0 ? 0 : CLOSE_BEHIND;
        rounds =
            rounds.thenCompose(mayGoOn ->
                mayGoOn && cut - sequence() > tolerated ? round(from) : completedFuture(false));
      }
    }
    step = rounds;
    return rounds.thenCompose(_ -> {
      long reached = sequence();
      if (target == null || reached == 0 || !wanted.getAsBoolean()) {
        return completedFuture(false);
      }
      return replica
          .replaceWith(target)
          .thenApply(_ -> {
            LOG.info(
                "The search replica of shard {} starts from the files of {} at sequence {}. It took {} MiB while it rested, and {} MiB since",
                shard,
                from,
                reached,
                bytesBefore >> 20,
                (bytes - bytesBefore) >> 20);
            return true;
          });
    });
  }

  /** The files are gone before anything that is given to the worker afterwards runs. */
  void close() {
    closed = true;
    if (target != null) {
      var _ = Futures.run(env.loop(), worker, target::close);
    }
  }
}
