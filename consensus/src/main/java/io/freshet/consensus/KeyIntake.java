package io.freshet.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keys come in their order, so they are stored as sorted tables that need no compaction. */
final class KeyIntake implements Intake {
  private final Stores stores;
  private final DiskWorker tables;
  private final long tableBytes;
  private final CompletableFuture<Stores.Open> store;

  /** The last full table is stored while the next is gathered. */
  private CompletableFuture<Void> stored = completedFuture(null);

  // Only the stores' worker touches these.
  private KeyValueStore.@Nullable Batch table;
  private long gatheredBytes;

  KeyIntake(Stores stores, DiskWorker tables, long tableBytes, String group, long id) {
    this.stores = stores;
    this.tables = tables;
    this.tableBytes = tableBytes;
    store = stores.open(group, id, 0);
  }

  @Override
  public CompletableFuture<Void> take(Pairs page, boolean isLast) {
    return store
        .thenCompose(open -> stores.worker().call(() -> gather(open.data(), page, isLast)))
        .thenCompose(full -> full.map(this::store).orElse(completedFuture(null)));
  }

  /** Gives the table that this page has filled, if any. The caller must close it. */
  private Optional<KeyValueStore.Batch> gather(KeyValueStore data, Pairs page, boolean isLast) {
    List<KeyValueStore.Write> batch = new ArrayList<>();
    for (int i = 0; i < page.getKeysCount(); i++) {
      batch.add(
          new KeyValueStore.Write(page.getKeys(i).toByteArray(), page.getValues(i).toByteArray()));
    }
    gatheredBytes += page.getSerializedSize();
    if (table == null) {
      table = data.newBatchOfNewKeys(isLast ? gatheredBytes : tableBytes);
    }
    table.add(batch);
    if (!isLast && gatheredBytes < tableBytes) {
      return Optional.empty();
    }
    KeyValueStore.Batch full = table;
    table = null;
    gatheredBytes = 0;
    return Optional.of(full);
  }

  /** Completes once the table before this one is stored, and fails if that one was not. */
  private CompletableFuture<Void> store(KeyValueStore.Batch full) {
    CompletableFuture<Void> before = stored;
    stored =
        tables.run(() -> {
          try (full) {
            full.write();
          }
        });
    return before;
  }

  @Override
  public CompletableFuture<Stores.Open> finish() {
    return stored.thenCompose(_ -> store);
  }

  /** The store may be closed only once no table is on its way into it. */
  @Override
  public CompletableFuture<Void> discard() {
    return stored
        .exceptionally(_ -> null)
        .thenCompose(_ -> stores.worker().run(this::dropTable))
        .thenCompose(_ -> store)
        .thenCompose(stores::discard);
  }

  private void dropTable() {
    if (table != null) {
      table.close();
    }
    table = null;
  }
}
