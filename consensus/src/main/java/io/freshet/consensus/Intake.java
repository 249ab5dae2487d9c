package io.freshet.consensus;

import io.freshet.consensus.wire.Pairs;
import java.util.concurrent.CompletableFuture;

/** Makes a fresh store of the pages of a {@link StoreImage}. On the loop only. */
interface Intake {
  /** Completes once it has room for the next page, which must not come sooner. */
  CompletableFuture<Void> take(Pairs page, boolean isLast);

  /** Gives the store, once the last page was taken. It is not yet synced. */
  CompletableFuture<Stores.Open> finish();

  /** Leaves nothing behind, also after {@link #finish}. No page may be under way. */
  CompletableFuture<Void> discard();
}
