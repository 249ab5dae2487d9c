package io.freshet.search.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.search.IndexFiles;
import io.freshet.search.replica.wire.FilePiece;
import io.freshet.search.replica.wire.FilesRequest;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** One try at copying a peer's files of an index, piece by piece. On the loop only. */
final class FileFetch {
  private static final double BYTES_A_SECOND = 64 << 20;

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
  private long bytes;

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
  }

  /** Completes with the number of bytes, once all have been written to the target. */
  CompletableFuture<Long> run(int shard, long index) {
    fetch(
        FilesRequest.newBuilder()
            .setShard(shard)
            .setIndex(index)
            .setCopy(loop.random().nextLong())
            .build());
    return result;
  }

  private void fetch(FilesRequest request) {
    long began = loop.nanoTime();
    env.rpc()
        .call(peer, ReplicaMethods.FILES, request, PIECE_TIMEOUT)
        .thenCompose(this::write)
        .whenComplete((piece, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (piece.getBusy()) {
            loop.schedule(WAIT_FOR_A_TURN, () -> fetch(request));
          } else if (piece.getPath().isEmpty()) {
            result.complete(bytes);
          } else {
            long due = began + (long) (piece.getContent().size() * 1e9 / BYTES_A_SECOND);
            loop.schedule(
                Duration.ofNanos(Math.max(0, due - loop.nanoTime())),
                () -> fetch(request.toBuilder().setPiece(request.getPiece() + 1).build()));
          }
        });
  }

  private CompletableFuture<FilePiece> write(FilePiece piece) {
    if (!wanted.getAsBoolean()) {
      throw new CancellationException("the copy is no longer wanted");
    }
    if (piece.getPath().isEmpty()) {
      return completedFuture(piece);
    }
    bytes += piece.getContent().size();
    return Futures.run(
            loop,
            writer,
            () ->
                target.write(
                    new IndexFiles.Piece(
                        piece.getPath(), piece.getOffset(), piece.getContent().toByteArray())))
        .thenApply(_ -> piece);
  }
}
