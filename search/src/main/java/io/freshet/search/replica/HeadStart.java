package io.freshet.search.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexFiles;
import io.freshet.search.ShardIndex;
import io.freshet.search.replica.wire.Publication;
import io.freshet.search.replica.wire.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an empty replica from other files, which is far cheaper than indexing every row again: a
 * second index from those of the first on this node, and any index from a peer's. The replica then
 * catches up as after a restart. If nobody gives them, staging fills it. A replica that has been
 * left far behind starts over in the same way. It is tried again only once the replica has come
 * further, so files that turn out to be damaged are not fetched again. On the loop only.
 */
final class HeadStart {
  private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);

  /** A shard with fewer changes than this is indexed in a few seconds. */
  static final long LEAST_CHANGES = 100_000;

  /** A copy takes about as long as indexing this part of a shard's first load. */
  private static final int PART_WORTH_A_COPY = 8;

  private static final long LEAST_LAG_WORTH_A_COPY = 1_000_000;
  private static final long LAG_ALWAYS_WORTH_A_COPY = 10_000_000;

  /** Fills a target, and completes with what to say of that in the log. */
  private interface Origin {
    CompletableFuture<String> fill(IndexFiles.Target target);
  }

  /** The replica that serves the shard on this node, while this one is being built. */
  record Sibling(SearchReplica replica, Configuration present, Configuration next) {}

  private final Environment env;
  private final int shard;
  private final long index;
  private final ShardIndex.Factory indexes;
  private final Executor worker;

  /** Null unless the replica rests, and has begun to collect its builder's files. */
  private @Nullable Collecting collecting;

  /** How far the replica had come at the last try. */
  private long triedAt = -1;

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

  boolean wouldHelp(ReplicaState state, long cut, boolean hasSibling) {
    return triedAt < 0
        && collecting == null
        && state.getNewest() == 0
        && cut >= (hasSibling ? 1 : LEAST_CHANGES);
  }

  /** Whether a replica that is being given a scan would be whole sooner if it started over. */
  boolean wouldBeatAScan(ReplicaState state, long cut) {
    return state.getOldest() > triedAt
        && cut - state.getOldest()
            >= Math.clamp(cut / PART_WORTH_A_COPY, LEAST_LAG_WORTH_A_COPY, LAG_ALWAYS_WORTH_A_COPY);
  }

  /** The replica rests, and so falls behind whatever was tried before. */
  void allowAgain() {
    triedAt = triedAt == Long.MAX_VALUE ? triedAt : -1;
  }

  /**
   * The replica rests while another builds the index alone. If it has an index of its own that is
   * far behind, that goes first, since a full machine has no room for both.
   */
  void collect(
      SearchReplica replica, ReplicaState state, Publication rest, BooleanSupplier wanted) {
    if (underWay || triedAt == Long.MAX_VALUE) {
      return;
    }
    if (state.getNewest() == 0) {
      collecting =
          collecting != null
              ? collecting
              : new Collecting(env, shard, index, indexes, worker, wanted);
      collecting.follow(rest);
    } else if (wouldBeatAScan(state, rest.getCut()) || isOutgrown(state, rest)) {
      underWay = true;
      var _ = replica.rebuild(/* keepFiles= */ false).whenComplete((_, _) -> underWay = false);
    }
  }

  private static boolean isOutgrown(ReplicaState own, Publication rest) {
    return rest.getCut() > own.getNewest()
        && (rest.getRestsForBytes() >> 20) >= 2 * own.getHeldMebibytes();
  }

  /** Fails unless it has collected a whole round. */
  CompletableFuture<IndexFiles.Source> offerCollected() {
    return collecting == null
        ? failedFuture(new UnavailableException("it collects no files"))
        : collecting.offer();
  }

  /** The sequence of the files that it has collected; 0 if it has none. */
  long collected() {
    return collecting == null ? 0 : collecting.sequence();
  }

  /**
   * The rest is over, so the replica starts from what it has collected, if it has begun to.
   *
   * @param peers those that are alive
   */
  void endCollecting(SearchReplica replica, List<NodeId> peers, long cut) {
    Collecting ended = collecting;
    if (ended != null && !underWay) {
      underWay = true;
      var _ =
          ended
              .install(replica, peers, cut)
              .whenComplete((isInstalled, _) -> {
                triedAt = Boolean.TRUE.equals(isInstalled) ? Math.max(triedAt, 0) : triedAt;
                close();
                underWay = false;
              });
    }
  }

  /** Removes the files that it has collected. */
  void close() {
    if (collecting != null) {
      collecting.close();
      collecting = null;
    }
  }

  /** Staging fills the replica, unless it is later left far behind. */
  void forgoWhileEmpty() {
    triedAt = Math.max(triedAt, 0);
  }

  /** From now on, only staging fills the replica. */
  void forgo() {
    triedAt = Long.MAX_VALUE;
    close();
  }

  /**
   * @param peers in the order in which to ask them
   * @param wanted whether the replica is still this node's
   */
  void begin(
      SearchReplica replica,
      ReplicaState state,
      @Nullable Sibling sibling,
      List<NodeId> peers,
      BooleanSupplier wanted) {
    triedAt = state.getOldest();
    underWay = true;
    List<Origin> origins = new ArrayList<>();
    if (sibling != null) {
      origins.add(target -> inherit(sibling, target));
    }
    peers.forEach(peer -> origins.add(target -> fetch(peer, target, wanted)));
    // A full machine has no room for its old files beside the new ones.
    CompletableFuture<Boolean> copied =
        state.getNewest() == 0
            ? completedFuture(false)
            : replica.rebuild(/* keepFiles= */ false).thenApply(_ -> false);
    for (Origin origin : origins) {
      copied =
          copied.thenCompose(done ->
              done || !wanted.getAsBoolean()
                  ? completedFuture(done)
                  : copy(replica, origin, wanted));
    }
    copied.whenComplete((_, _) -> underWay = false);
  }

  private CompletableFuture<String> inherit(Sibling sibling, IndexFiles.Target target) {
    return sibling
        .replica()
        .offerFiles()
        .thenCompose(offer ->
            Futures.supply(
                env.loop(),
                worker,
                () -> {
                  try (IndexFiles.Source files = offer) {
                    indexes.inherit(files, target, sibling.present(), sibling.next());
                  }
                  return "the files of the index that serves";
                }));
  }

  private CompletableFuture<String> fetch(
      NodeId peer, IndexFiles.Target target, BooleanSupplier wanted) {
    return new FileFetch(env, peer, worker, target, wanted)
        .run(FileFetch.request(shard, index), /* reserves= */ true)
        .thenApply(bytes -> "%d MiB of files of %s".formatted(bytes >> 20, peer));
  }

  private CompletableFuture<Boolean> copy(
      SearchReplica replica, Origin origin, BooleanSupplier wanted) {
    return Futures.supply(env.loop(), worker, () -> indexes.receiveFiles(shard, index))
        .thenCompose(target ->
            target == null ? completedFuture(false) : fill(target, replica, origin, wanted))
        .exceptionally(failure -> {
          LOG.info(
              "The search replica of shard {} got no files: {}",
              shard,
              Futures.cause(failure).getMessage());
          return false;
        });
  }

  private CompletableFuture<Boolean> fill(
      IndexFiles.Target target, SearchReplica replica, Origin origin, BooleanSupplier wanted) {
    return origin
        .fill(target)
        .thenCompose(files ->
            !wanted.getAsBoolean()
                ? completedFuture(false)
                : replica
                    .replaceWith(target)
                    .thenApply(_ -> {
                      LOG.info("The search replica of shard {} starts from {}", shard, files);
                      return true;
                    }))
        .whenComplete((_, _) -> Futures.run(env.loop(), worker, target::close));
  }
}
