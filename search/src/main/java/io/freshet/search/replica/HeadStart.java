package io.freshet.search.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.search.IndexFiles;
import io.freshet.search.ShardIndex;
import io.freshet.search.replica.wire.ReplicaState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an empty replica from a peer's files, which is far cheaper than indexing every row again.
 * The replica then catches up as after a restart. If no peer gives them, staging fills it. It is
 * tried once, so files that turn out to be damaged are not fetched again. On the loop only.
 */
final class HeadStart {
  private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);

  /** A shard with fewer changes than this is indexed in a few seconds. */
  static final long LEAST_CHANGES = 100_000;

  private final Environment env;
  private final int shard;
  private final long index;
  private final ShardIndex.Factory indexes;
  private final Executor worker;
  private boolean spent;
  private boolean underWay;

  /**
   * @param worker the replica's own
   */
  HeadStart(Environment env, int shard, long index, ShardIndex.Factory indexes, Executor worker) {
    this.env = env;
    this.shard = shard;
    this.index = index;
    this.indexes = indexes;
    this.worker = worker;
  }

  /** The replica must take nothing meanwhile. */
  boolean isUnderWay() {
    return underWay;
  }

  boolean wouldHelp(ReplicaState state, long cut) {
    return !spent && state.getNewest() == 0 && cut >= LEAST_CHANGES;
  }

  /** From now on, only staging fills the replica. */
  void forgo() {
    spent = true;
  }

  /**
   * @param peers in the order in which to ask them
   * @param wanted whether the replica is still this node's
   */
  void begin(SearchReplica replica, List<NodeId> peers, BooleanSupplier wanted) {
    spent = true;
    underWay = true;
    CompletableFuture<Boolean> copied = completedFuture(false);
    for (NodeId peer : peers) {
      copied =
          copied.thenCompose(done ->
              done || !wanted.getAsBoolean() ? completedFuture(done) : copy(replica, peer, wanted));
    }
    copied.whenComplete((_, _) -> underWay = false);
  }

  private CompletableFuture<Boolean> copy(
      SearchReplica replica, NodeId peer, BooleanSupplier wanted) {
    return Futures.supply(env.loop(), worker, () -> indexes.receiveFiles(shard, index))
        .thenCompose(
            target -> target == null ? completedFuture(false) : fill(target, replica, peer, wanted))
        .exceptionally(failure -> {
          LOG.info(
              "The search replica of shard {} got no files from {}: {}",
              shard,
              peer,
              Futures.cause(failure).getMessage());
          return false;
        });
  }

  private CompletableFuture<Boolean> fill(
      IndexFiles.Target target, SearchReplica replica, NodeId peer, BooleanSupplier wanted) {
    return new FileFetch(env, peer, worker, target, wanted)
        .run(shard, index)
        .thenCompose(bytes ->
            replica
                .replaceWith(target)
                .thenApply(_ -> {
                  LOG.info(
                      "The search replica of shard {} starts from {} MiB of files of {}",
                      shard,
                      bytes >> 20,
                      peer);
                  return true;
                }))
        .whenComplete((_, _) -> Futures.run(env.loop(), worker, target::close));
  }
}
