package io.freshet.staging;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.freshet.consensus.Replica;
import io.freshet.control.ShardReplicas;
import io.freshet.runtime.Defence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.shard.RowFetcher;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.FetchReply;
import io.freshet.staging.wire.FetchRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers assemblers' fetches from this node's replicas, leading or not, and never from before the
 * fence.
 */
final class FencedFetches {
  private static final Duration FENCE_POLL = Duration.ofMillis(2);
  private static final int FENCE_POLLS = 25;
  private static final int ROWS_PER_CATCH_UP_PAGE = 20_000;

  private final Environment env;
  private final ShardReplicas<Shard, List<ByteString>> replicas;
  private final RowFetcher fetcher;

  FencedFetches(
      Environment env, ShardReplicas<Shard, List<ByteString>> replicas, RowFetcher fetcher) {
    this.env = env;
    this.replicas = replicas;
    this.fetcher = fetcher;
  }

  /** For a generation that all replicas share, which must not wait for the disk. */
  CompletableFuture<FetchReply> answer(FetchRequest request) {
    return fetch(request, /* catchesUp= */ false, FENCE_POLLS);
  }

  CompletableFuture<FetchReply> answerCatchUp(FetchRequest request) {
    return fetch(request, /* catchesUp= */ true, FENCE_POLLS);
  }

  /** A replica behind the fence waits briefly, then says so, and the assembler asks another. */
  private CompletableFuture<FetchReply> fetch(
      FetchRequest request, boolean catchesUp, int pollsLeft) {
    Replica<Shard, List<ByteString>> replica = replicas.local().get(request.getShard());
    Shard shard = replica == null ? null : replica.machine();
    if (shard == null) {
      return failedFuture(
          new UnavailableException(
              env.self() + " has no current replica of shard " + request.getShard()));
    }
    long fence = Math.max(request.getFence(), request.getAfter());
    if (shard.sequence() < fence && !env.has(Defence.FETCH_FENCE) && !request.getScan()) {
      return completedFuture(
          fetcher.noticedAfter(shard, request.getAfter()).toBuilder()
              .setThrough(fence)
              .setAsOf(fence)
              .build());
    }
    if (shard.sequence() < fence) {
      return pollsLeft == 0
          ? failedFuture(
              new UnavailableException(
                  env.self() + " is behind the fence of shard " + request.getShard()))
          : Futures.delay(env.loop(), FENCE_POLL)
              .thenCompose(_ -> fetch(request, catchesUp, pollsLeft - 1));
    }
    return read(shard, request, catchesUp)
        .thenApply(reply ->
            reply.toBuilder().putAllMarks(shard.logHash().marksFrom(request.getAfter())).build());
  }

  private CompletableFuture<FetchReply> read(Shard shard, FetchRequest request, boolean catchesUp) {
    int limit = request.getLimit() == 0 ? Integer.MAX_VALUE : request.getLimit();
    return request.getScan()
        ? fetcher.scanChanges(
            shard,
            request.getAfter(),
            request.getFrom(),
            Math.min(limit, ROWS_PER_CATCH_UP_PAGE),
            Math.max(request.getFence(), request.getAfter()))
        : catchesUp
            ? fetcher.catchUp(shard, request.getAfter(), limit)
            : fetcher.fetch(shard, request.getAfter(), limit);
  }
}
