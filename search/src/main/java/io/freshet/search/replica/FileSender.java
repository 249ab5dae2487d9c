package io.freshet.search.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.UnsafeByteOperations;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.IndexFiles;
import io.freshet.search.replica.wire.FilePiece;
import io.freshet.search.replica.wire.FilesRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a replica's files to a node that starts a copy, to one at a time. On the loop only. */
final class FileSender {
  /**
   * The files take room for as long as they are offered, so a receiver that has left is given up.
   */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

  private final Loop loop;
  private final Executor reader;
  private final Function<FilesRequest, CompletableFuture<IndexFiles.Source>> offers;
  private @Nullable Transfer transfer;

  FileSender(Environment env, Function<FilesRequest, CompletableFuture<IndexFiles.Source>> offers) {
    this.loop = env.loop();
    this.reader = env.workers().serial("index-sender");
    this.offers = offers;
  }

  CompletableFuture<FilePiece> answer(FilesRequest request) {
    if (transfer == null && request.getPiece() == 0) {
      transfer = new Transfer(request);
    } else if (request.getPiece() == 0) {
      return completedFuture(FilePiece.newBuilder().setBusy(true).build());
    }
    return transfer != null && transfer.expects(request)
        ? transfer.next()
        : failedFuture(new UnavailableException("it is not sending this copy"));
  }

  private final class Transfer {
    private final long copy;
    private final CompletableFuture<IndexFiles.Source> source;
    private long pieces;
    private Loop.@Nullable Timer silence;

    Transfer(FilesRequest first) {
      copy = first.getCopy();
      source = offers.apply(first);
    }

    boolean expects(FilesRequest request) {
      return request.getCopy() == copy && request.getPiece() == pieces;
    }

    CompletableFuture<FilePiece> next() {
      pieces++;
      if (silence != null) {
        silence.cancel();
      }
      silence = loop.schedule(LONGEST_SILENCE, this::end);
      return source
          .thenCompose(files -> Futures.supply(loop, reader, () -> toWire(files.next())))
          .handle((piece, failure) -> {
            if (failure != null || piece.getPath().isEmpty()) {
              end();
            }
            if (failure != null) {
              throw new UnavailableException(String.valueOf(Futures.cause(failure).getMessage()));
            }
            return piece;
          });
    }

    private void end() {
      if (equals(transfer)) {
        transfer = null;
        source.thenAcceptAsync(IndexFiles.Source::close, reader);
      }
    }
  }

  private static FilePiece toWire(IndexFiles.@Nullable Piece piece) {
    return piece == null
        ? FilePiece.getDefaultInstance()
        : FilePiece.newBuilder()
            .setPath(piece.path())
            .setOffset(piece.offset())
            .setContent(UnsafeByteOperations.unsafeWrap(piece.bytes()))
            .build();
  }
}
