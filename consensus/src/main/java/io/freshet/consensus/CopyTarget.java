package io.freshet.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Page;
import io.freshet.consensus.wire.PageRequest;
import io.freshet.consensus.wire.Pairs;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a peer's store into a fresh one, a page at a time and at a bounded rate. A node runs one
 * copy at a time, so that each ends while its leader still has the entries that came since.
 *
 * <p>However slow this disk is, the source keeps the copy for as long as it hears of it.
 */
final class CopyTarget {
  /** A whole, fsynced store. The receiver must use it or discard it. */
  record Copy(Stores.Open store, Checkpoint checkpoint) {}

  private static final Logger LOG = LoggerFactory.getLogger(CopyTarget.class);
  private static final long BYTES_PER_SECOND = 48 << 20;
  private static final long BYTES_PER_SECOND_WHEN_ONLY_BEHIND = 192 << 20;
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(3);

  /** A source forgets a copy after 30 s without a request. */
  private static final Duration BETWEEN_REMINDERS = Duration.ofSeconds(5);

  private static final int SEGMENTS_A_TABLE = 4;

  /** A source that has sent pages, and is still heard from, may be waiting for its disk. */
  private static final int ATTEMPTS_WHILE_IT_LIVES = 12;

  private static final int ATTEMPTS_FOR_A_PAGE = 4;
  private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(300);

  private final Environment env;
  private final Stores stores;
  private final Counter copies;
  private final long tableBytes;
  private final DiskWorker tables;
  private @Nullable String copying;
  private long bytesPerSecond;

  CopyTarget(Environment env, Stores stores, Limits limits) {
    this.tableBytes = SEGMENTS_A_TABLE * limits.segmentBytes();
    this.env = env;
    this.stores = stores;
    this.tables = new DiskWorker(env, "raft-copy");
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
   * @param isOnlyBehind whether the replica has all else, and so its disk takes no index meanwhile
   * @param wanted asked before each page, and before the handover
   * @param arrived sees each page before it is written
   */
  void start(
      NodeId source,
      PageRequest request,
      boolean isOnlyBehind,
      BooleanSupplier wanted,
      Consumer<Page> arrived,
      Consumer<Copy> receiver) {
    copying = request.getGroup();
    bytesPerSecond = isOnlyBehind ? BYTES_PER_SECOND_WHEN_ONLY_BEHIND : BYTES_PER_SECOND;
    new Transfer(source, request.getGroup(), wanted, arrived, receiver).fetch(request, 1);
  }

  private void giveUp(String group, Throwable failure) {
    LOG.warn("A copy of {} was abandoned: {}", group, failure.getMessage());
    env.loop().schedule(REST_AFTER_FAILURE, () -> copying = null);
  }

  private static PageRequest after(ByteString key, PageRequest request) {
    return request.toBuilder().setFrom(CopySource.justAfter(key)).build();
  }

  private final class Transfer {
    private final NodeId source;
    private final String group;
    private final BooleanSupplier wanted;
    private final Consumer<Page> arrived;
    private final Consumer<Copy> receiver;

    /** The last page is written while the source reads the next. */
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

    /** The first page says of which kind. */
    private @Nullable Intake intake;

    Transfer(
        NodeId source,
        String group,
        BooleanSupplier wanted,
        Consumer<Page> arrived,
        Consumer<Copy> receiver) {
      this.arrived = arrived;
      this.source = source;
      this.group = group;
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
            CompletableFuture<Pairs> decoded =
                written.thenCompose(_ -> stores.worker().call(() -> decode(page)));
            remindUntil(decoded, request);
            Outcomes.handle(
                env.loop(), decoded, pairs -> proceed(request, page, pairs, began), this::abandon);
          },
          failure -> {
            boolean isOnlySlow =
                !request.getFrom().isEmpty()
                    && env.loop().nanoTime() - began >= PAGE_TIMEOUT.toNanos()
                    && env.rpc().silence(source).compareTo(PAGE_TIMEOUT) < 0;
            if (attempt >= (isOnlySlow ? ATTEMPTS_WHILE_IT_LIVES : ATTEMPTS_FOR_A_PAGE)) {
              abandon(failure);
            } else {
              env.loop().schedule(Limits.TICK, () -> fetch(request, attempt + 1));
            }
          });
    }

    /** Asks for a page now and then, so that the source keeps its snapshot and its log. */
    private void remindUntil(CompletableFuture<?> done, PageRequest request) {
      Loop.Timer reminder =
          env.loop()
              .schedule(
                  BETWEEN_REMINDERS,
                  () -> {
                    // A request for the first page could begin a copy of a later snapshot.
                    PageRequest later = after(request.getFrom(), request);
                    var _ = env.rpc().call(source, CopySource.PAGE, later, PAGE_TIMEOUT);
                    remindUntil(done, request);
                  });
      var _ = done.whenComplete((_, _) -> reminder.cancel());
    }

    private Pairs decode(Page page) {
      try {
        if (CopySource.checksum(page.getPairs()) != page.getChecksum()) {
          throw new IOException("a page from " + source + " fails its checksum");
        }
        CodedInputStream in = page.getPairs().newCodedInput();
        in.enableAliasing(true);
        return Pairs.parseFrom(in);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private Intake intakeFor(Page page, long id) {
      if (intake == null) {
        intake =
            page.getOfFiles()
                ? new FileIntake(env.disk(), stores, tables, group, id)
                : new KeyIntake(stores, tables, tableBytes, group, id);
      }
      return intake;
    }

    private void proceed(PageRequest request, Page page, Pairs pairs, long began) {
      Intake taker = intakeFor(page, request.getCopy());
      written = taker.take(pairs, page.getLast());
      if (page.getLast()) {
        Checkpoint checkpoint = page.getCheckpoint();
        CompletableFuture<Stores.Open> synced =
            written
                .thenCompose(_ -> taker.finish())
                .thenCompose(store -> stores.sync(store, checkpoint).thenApply(_ -> store));
        remindUntil(synced, request);
        Outcomes.handle(
            env.loop(), synced, store -> finish(new Copy(store, checkpoint)), this::abandon);
        return;
      }
      PageRequest next = after(pairs.getKeysList().getLast(), request);
      long due = began + page.getPairs().size() * 1_000_000_000L / bytesPerSecond;
      Duration rest = Duration.ofNanos(Math.max(0, due - env.loop().nanoTime()));
      env.loop().schedule(rest, () -> fetch(next, 1));
    }

    private void finish(Copy copy) {
      if (isWanted()) {
        copying = null;
        copies.increment();
        LOG.info("The copy of {} from {} is whole", group, source);
        receiver.accept(copy);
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
      Intake begun = intake;
      Outcomes.handle(
          env.loop(),
          begun == null
              ? written
              : written.exceptionally(_ -> null).thenCompose(_ -> begun.discard()),
          _ -> giveUp(group, failure),
          _ -> giveUp(group, failure));
    }
  }
}
