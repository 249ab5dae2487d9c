package io.freshet.staging.links;

import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.LinkBatch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The shard that a leader works on, with its ways to read parents and to change items. */
record LinkedShard(Loop loop, Shard shard, int number, StagingClient staging, ParentReads parents) {
  /** Says whether the shard has applied the batch. */
  CompletableFuture<Boolean> apply(LinkBatch.Builder batch, int pacedRows) {
    return staging.link(number, batch.build(), pacedRows).thenApply(Optional::isPresent);
  }
}
