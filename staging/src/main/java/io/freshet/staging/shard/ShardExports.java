package io.freshet.staging.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.Loop;
import io.freshet.staging.wire.ExportCursor;
import io.freshet.staging.wire.ExportPage;
import io.freshet.staging.wire.ExportQuestion;
import io.freshet.staging.wire.RowPage;
import io.freshet.staging.wire.ShardState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard out for a backup: its rows, and then its writers' windows, all from one snapshot of
 * the store. Only so does a window name exactly the adds that the rows hold. On the loop only.
 */
public final class ShardExports {
  private static final Duration MAX_IDLE = Duration.ofMinutes(1);
  private static final int MAX_SNAPSHOTS = 32;
  private static final int PAGE_ROWS = 5000;

  private record Key(int shard, long sequence) {}

  /** A snapshot that outlives the pages read from it. */
  private static final class Pinned implements KeyValueStore.Snapshot {
    final Shard shard;
    final KeyValueStore.Snapshot snapshot;
    long usedAtNanos;

    Pinned(Shard shard) {
      this.shard = shard;
      this.snapshot = shard.store.snapshot();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return snapshot.get(key);
    }

    @Override
    public void scan(byte[] from, byte @Nullable [] to, KeyValueStore.Visitor visitor) {
      snapshot.scan(from, to, visitor);
    }

    @Override
    public void close() {}
  }

  private final Loop loop;
  private final Executor worker;
  private final RowFetcher fetcher;

  /** The least recently used first. */
  private final LinkedHashMap<Key, Pinned> snapshots = new LinkedHashMap<>();

  public ShardExports(Environment env, RowFetcher fetcher) {
    this.loop = env.loop();
    this.worker = env.workers().serial("staging-export");
    this.fetcher = fetcher;
    loop.repeat(MAX_IDLE.dividedBy(4), this::releaseUnused);
  }

  /** The reply is {@code too_old} if this replica does not have the cursor's snapshot. */
  public CompletableFuture<ExportPage> page(int number, Shard shard, ExportQuestion request) {
    return request.hasCursor()
        ? read(number, shard, request, request.getCursor())
        : shard.writeBack().thenCompose(_ -> begin(number, shard, request));
  }

  private CompletableFuture<ExportPage> begin(int number, Shard shard, ExportQuestion request) {
    Pinned pinned = new Pinned(shard);
    ShardState state = ShardFormat.stateOf(pinned.get(ShardFormat.STATE_KEY));
    if (request.hasBuildsOn() && !leadsThrough(state, request.getBuildsOn())) {
      release(pinned);
      return completedFuture(ExportPage.newBuilder().setDiverged(true).build());
    }
    long sequence = state.getSequence();
    keep(new Key(number, sequence), pinned);
    long mark = LogHash.markAt(state.getLogHash(), sequence);
    return read(
        number,
        shard,
        request,
        ExportCursor.newBuilder().setSequence(sequence).setMark(mark).build());
  }

  /** A folder that was put back from an older copy uses the same sequences for other writes. */
  private static boolean leadsThrough(ShardState state, ExportCursor earlier) {
    return earlier.getSequence() <= state.getSequence()
        && earlier.getMark() == LogHash.markAt(state.getLogHash(), earlier.getSequence());
  }

  private void keep(Key key, Pinned pinned) {
    release(snapshots.put(key, pinned));
    if (snapshots.size() > MAX_SNAPSHOTS) {
      release(snapshots.pollFirstEntry().getValue());
    }
  }

  private CompletableFuture<ExportPage> read(
      int number, Shard shard, ExportQuestion request, ExportCursor at) {
    Key key = new Key(number, at.getSequence());
    Pinned pinned = snapshots.get(key);
    if (pinned == null || !pinned.shard.equals(shard)) {
      return completedFuture(ExportPage.newBuilder().setTooOld(true).build());
    }
    pinned.usedAtNanos = loop.nanoTime();
    snapshots.putLast(key, pinned);
    return at.getInWriters()
        ? Futures.supply(loop, worker, () -> writers(pinned, at))
        : rows(pinned, request.getChangedAfter(), at);
  }

  private CompletableFuture<ExportPage> rows(Pinned pinned, long after, ExportCursor at) {
    return fetcher
        .scan(
            pinned.shard,
            pinned,
            after,
            at.getFrom(),
            PAGE_ROWS,
            RowFetcher.Extent.WHOLE_ROWS_AND_PARENTS)
        .thenApply(page ->
            ExportPage.newBuilder()
                .setRows(RowPage.newBuilder().setAsOf(at.getSequence()).setRows(page.getRows()))
                .setCursor(
                    at.toBuilder().setFrom(page.getNext()).setInWriters(page.getNext().isEmpty()))
                .build());
  }

  private static ExportPage writers(Pinned pinned, ExportCursor at) {
    ExportPage.Builder reply =
        ExportPage.newBuilder().setRows(RowPage.newBuilder().setAsOf(at.getSequence()));
    ByteString next = WriterWindows.export(pinned, at.getFrom(), reply::addWriters);
    if (next != null) {
      reply.setCursor(at.toBuilder().setFrom(next));
    }
    return reply.build();
  }

  /** A snapshot keeps the store from dropping overwritten rows. */
  private void releaseUnused() {
    while (!snapshots.isEmpty()
        && loop.nanoTime() - snapshots.firstEntry().getValue().usedAtNanos > MAX_IDLE.toNanos()) {
      release(snapshots.pollFirstEntry().getValue());
    }
  }

  private void release(@Nullable Pinned pinned) {
    if (pinned != null) {
      worker.execute(pinned.snapshot::close);
    }
  }
}
