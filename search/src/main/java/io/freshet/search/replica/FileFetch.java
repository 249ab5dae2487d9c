package io.freshet.search.replica;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.search.IndexFiles;
import io.freshet.search.replica.wire.FilePiece;
import io.freshet.search.replica.wire.FilesRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One round of copying a peer's files of an index, piece by piece. On the loop only. */
final class FileFetch {
  /** The peer is serving meanwhile. */
  private static final double BYTES_A_SECOND = 64 << 20;

  /** Beside a copy of staging's store, this leaves a fifth of a usual disk for the log's fsyncs. */
  private static final double BYTES_A_SECOND_WHILE_IT_HAS_TIME = 144 << 20;

  /**
   * A piece that waits for an fsync takes longer than its turn, and the next ones make up for it.
   */
  private static final Duration MOST_MADE_UP = Duration.ofMillis(100);

  /** Reading, sending and writing then overlap. */
  private static final int PIECES_IN_FLIGHT = 4;

  /** The first piece waits for a checkpoint. */
  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(15);

  /** Waiting for the peer takes far less than building a large index from staging would. */
  private static final Duration WAIT_FOR_A_TURN = Duration.ofSeconds(1);

  private final Environment env;
  private final Loop loop;
  private final NodeId peer;
  private final Executor writer;
  private final IndexFiles.Target target;
  private final BooleanSupplier wanted;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final FilesRequest.Builder request = FilesRequest.newBuilder();
  private final Queue<CompletableFuture<FilePiece>> inFlight = new ArrayDeque<>();
  private long bytes;
  private long dueNanos;

  FileFetch(
      Environment env,
      NodeId peer,
      Executor writer,
      IndexFiles.Target target,
      BooleanSupplier wanted) {
    this.env = env;
    this.loop = env.loop();
    this.peer = peer;
    this.writer = writer;
    this.target = target;
    this.wanted = wanted;
    dueNanos = loop.nanoTime();
  }

  static FilesRequest.Builder request(int shard, long index) {
    return FilesRequest.newBuilder().setShard(shard).setIndex(index);
  }

  /**
   * Completes with the number of bytes that were sent, once the target has them all.
   *
   * @param reserves false if the replica keeps the index's memory free already
   */
  CompletableFuture<Long> run(FilesRequest.Builder files, boolean reserves) {
    request.mergeFrom(files.build()).setCopy(loop.random().nextLong());
    then(
        Futures.supply(loop, writer, target::holding),
        held ->
            begin(request.clone().setOrigin(held.origin()).putAllHolds(held.sizes()), reserves));
    return result;
  }

  private void begin(FilesRequest.Builder opening, boolean reserves) {
    then(
        call(opening),
        first -> {
          if (first.getBusy()) {
            loop.schedule(WAIT_FOR_A_TURN, () -> begin(opening, reserves));
            return;
          }
          IndexFiles.Round round =
              new IndexFiles.Round(
                  first.getOrigin(),
                  first.getHeldBytes(),
                  first.getSequence(),
                  first.getKeptList());
          then(
              onWriter(() -> {
                target.reserve(reserves ? round.heldBytes() : 0);
                target.begin(round);
              }),
              _ -> takeNext());
        });
  }

  private void takeNext() {
    long began = loop.nanoTime();
    while (inFlight.size() < PIECES_IN_FLIGHT) {
      inFlight.add(call(request.setPiece(request.getPiece() + 1)));
    }
    then(
        inFlight.remove(),
        piece -> {
          if (piece.getPath().isEmpty()) {
            then(onWriter(target::end), _ -> result.complete(bytes));
          } else {
            write(piece, began);
          }
        });
  }

  private void write(FilePiece piece, long beganNanos) {
    int size = piece.getContent().size();
    bytes += size;
    double pace = piece.getHasTime() ? BYTES_A_SECOND_WHILE_IT_HAS_TIME : BYTES_A_SECOND;
    dueNanos = Math.max(dueNanos, beganNanos - MOST_MADE_UP.toNanos()) + (long) (size * 1e9 / pace);
    then(
        onWriter(() ->
            target.write(
                new IndexFiles.Piece(
                    piece.getPath(), piece.getOffset(), piece.getContent().toByteArray()))),
        _ ->
            loop.schedule(
                Duration.ofNanos(Math.max(0, dueNanos - loop.nanoTime())), this::takeNext));
  }

  private CompletableFuture<FilePiece> call(FilesRequest.Builder next) {
    return env.rpc().call(peer, ReplicaMethods.FILES, next.build(), PIECE_TIMEOUT);
  }

  private CompletableFuture<Boolean> onWriter(Runnable step) {
    return Futures.run(loop, writer, step).thenApply(_ -> true);
  }

  private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
    var _ =
        step.thenAccept(
                value -> {
                  if (result.isDone() || !wanted.getAsBoolean()) {
                    throw new CancellationException("the copy is no longer wanted");
                  }
                  next.accept(value);
                })
            .whenComplete((_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
            });
  }
}
