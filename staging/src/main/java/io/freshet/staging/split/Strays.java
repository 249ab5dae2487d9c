package io.freshet.staging.split;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.RowKeys;
import io.freshet.staging.leader.ShardLeader;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.SplitStep;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Looks once for rows above a child's range, on its leader. In release 0.2.0 a second child could
 * copy those that its parent had handed to the first and not yet dropped. No write reaches them, so
 * they are disowned, and {@link Leftovers} then drops them.
 */
final class Strays {
  private final ShardLeader leader;
  private boolean hasNone;

  Strays(ShardLeader leader) {
    this.leader = leader;
  }

  boolean hasNone() {
    return hasNone;
  }

  /** Says whether any were disowned. */
  CompletableFuture<Boolean> disownAbove(int lastHash) {
    Shard shard = leader.shard();
    return shard
        .writeBack()
        .thenCompose(_ -> {
          AtomicBoolean found = new AtomicBoolean();
          shard
              .store()
              .scan(
                  RowKeys.firstWithHash(RowKeys.firstRow(), lastHash + 1),
                  RowKeys.pastLastRow(),
                  (_, _) -> found.getAndSet(true));
          hasNone = !found.get();
          return hasNone
              ? completedFuture(false)
              : Splits.propose(leader, SplitStep.newBuilder().setDisown(lastHash + 1), 0);
        })
        // The store's own check deals with its failure, and the next step tries again.
        .exceptionally(_ -> false);
  }
}
