package io.freshet.consensus;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Page;
import io.freshet.consensus.wire.PageRequest;
import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a peer's store into a fresh one, a page at a time and at a bounded rate. A node runs one
 * copy at a time, so that each ends while its leader still has the entries that came since.
 */
final class CopyTarget {
  /** A whole, fsynced store. The receiver must use it or discard it. */
  record Copy(Stores.Open store, Checkpoint checkpoint) {}

  private static final Logger LOG = LoggerFactory.getLogger(CopyTarget.class);
  private static final long BYTES_PER_SECOND = 48 << 20;
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(3);
  private static final int ATTEMPTS_FOR_A_PAGE = 4;
  private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(300);

  private final Environment env;
  private final Stores stores;
  private final Counter copies;
  private @Nullable String copying;

  CopyTarget(Environment env, Stores stores) {
    this.env = env;
    this.stores = stores;
    this.copies = env.meters().counter("freshet.raft.copies");
  }

  boolean isBusy() {
    return copying != null;
  }

  boolean isCopying(String group) {
    return group.equals(copying);
  }

  /**
   * Starts a copy, which hands over its result or, on any failure, leaves nothing behind.
   *
   * @param wanted asked before each page, and before the handover
   * @param arrived sees each page before it is written
   */
  void start(
      NodeId source,
      PageRequest request,
      BooleanSupplier wanted,
      Consumer<Page> arrived,
      Consumer<Copy> receiver) {
    copying = request.getGroup();
    Outcomes.handle(
        env.loop(),
        stores.open(request.getGroup(), request.getCopy(), 0),
        store -> new Transfer(source, store, wanted, arrived, receiver).fetch(request, 1),
        failure -> giveUp(request.getGroup(), failure));
  }

  private void giveUp(String group, Throwable failure) {
    LOG.warn("A copy of {} was abandoned: {}", group, failure.getMessage());
    env.loop().schedule(REST_AFTER_FAILURE, () -> copying = null);
  }

  private final class Transfer {
    private final NodeId source;
    private final Stores.Open store;
    private final BooleanSupplier wanted;
    private final Consumer<Page> arrived;
    private final Consumer<Copy> receiver;

    /** The last page is written while the source reads the next. */
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

    Transfer(
        NodeId source,
        Stores.Open store,
        BooleanSupplier wanted,
        Consumer<Page> arrived,
        Consumer<Copy> receiver) {
      this.arrived = arrived;
      this.source = source;
      this.store = store;
      this.wanted = wanted;
      this.receiver = receiver;
    }

    void fetch(PageRequest request, int attempt) {
      if (!isWanted()) {
        return;
      }
      long began = env.loop().nanoTime();
      Outcomes.handle(
          env.loop(),
          env.rpc().call(source, CopySource.PAGE, request, PAGE_TIMEOUT),
          page -> {
            arrived.accept(page);
            Outcomes.handle(
                env.loop(),
                written.thenCompose(_ -> stores.worker().call(() -> decode(page))),
                pairs -> proceed(request, page, pairs, began),
                this::abandon);
          },
          failure -> {
            if (attempt == ATTEMPTS_FOR_A_PAGE) {
              abandon(failure);
            } else {
              env.loop().schedule(Limits.TICK, () -> fetch(request, attempt + 1));
            }
          });
    }

    private Pairs decode(Page page) {
      try {
        if (CopySource.checksum(page.getPairs()) != page.getChecksum()) {
          throw new IOException("a page from " + source + " fails its checksum");
        }
        return Pairs.parseFrom(page.getPairs());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void write(Pairs pairs) {
      List<KeyValueStore.Write> batch = new ArrayList<>();
      for (int i = 0; i < pairs.getKeysCount(); i++) {
        batch.add(
            new KeyValueStore.Write(
                pairs.getKeys(i).toByteArray(), pairs.getValues(i).toByteArray()));
      }
      store.data().write(batch);
    }

    private void proceed(PageRequest request, Page page, Pairs pairs, long began) {
      written = stores.worker().run(() -> write(pairs));
      if (page.getLast()) {
        Checkpoint checkpoint = page.getCheckpoint();
        Outcomes.handle(
            env.loop(),
            written.thenCompose(_ -> stores.sync(store, checkpoint)),
            _ -> finish(checkpoint),
            this::abandon);
        return;
      }
      ByteString from = pairs.getKeysList().getLast().concat(ByteString.copyFrom(new byte[1]));
      PageRequest next = request.toBuilder().setFrom(from).build();
      long due = began + page.getPairs().size() * 1_000_000_000L / BYTES_PER_SECOND;
      Duration rest = Duration.ofNanos(Math.max(0, due - env.loop().nanoTime()));
      env.loop().schedule(rest, () -> fetch(next, 1));
    }

    private void finish(Checkpoint checkpoint) {
      if (isWanted()) {
        copying = null;
        copies.increment();
        receiver.accept(new Copy(store, checkpoint));
      }
    }

    private boolean isWanted() {
      boolean still = wanted.getAsBoolean();
      if (!still) {
        abandon(new UnavailableException("the replica has changed, or the disk is full"));
      }
      return still;
    }

    private void abandon(Throwable failure) {
      stores.discard(store);
      giveUp(store.group(), failure);
    }
  }
}
