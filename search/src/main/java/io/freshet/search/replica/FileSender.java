package io.freshet.search.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.UnsafeByteOperations;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.Workers;
import io.freshet.search.IndexFiles;
import io.freshet.search.replica.wire.FilePiece;
import io.freshet.search.replica.wire.FilesRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a replica's files to other nodes, which take turns. On the loop only. */
final class FileSender {
  /**
   * The files take room for as long as they are offered, so a receiver that has left is given up.
   */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

  /** With more of its cores busy, a faster copy would lengthen the searches that it answers. */
  private static final double MOST_BUSY_WITH_TIME = 0.75;

  private final Loop loop;
  private final Workers workers;
  private final Executor reader;
  private final BooleanSupplier isUnserved;
  private final Function<FilesRequest, CompletableFuture<IndexFiles.Source>> offers;
  private final Map<Long, Transfer> transfers = new HashMap<>();

  /**
   * @param isUnserved whether the cluster waits for these files, and serves nobody meanwhile
   */
  FileSender(
      Environment env,
      Function<FilesRequest, CompletableFuture<IndexFiles.Source>> offers,
      BooleanSupplier isUnserved) {
    this.isUnserved = isUnserved;
    this.loop = env.loop();
    this.workers = env.workers();
    this.reader = env.workers().serial("index-sender");
    this.offers = offers;
  }

  CompletableFuture<FilePiece> answer(FilesRequest request) {
    if (request.getPiece() == 0 && !transfers.containsKey(request.getCopy())) {
      // Two that read the same files at once share the disk's work.
      if (transfers.size() >= (isUnserved.getAsBoolean() ? 2 : 1)) {
        return completedFuture(FilePiece.newBuilder().setBusy(true).build());
      }
      transfers.put(request.getCopy(), new Transfer(request));
    }
    Transfer transfer = transfers.get(request.getCopy());
    return transfer != null && transfer.pieces == request.getPiece()
        ? transfer.answer(request)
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

    CompletableFuture<FilePiece> answer(FilesRequest request) {
      pieces++;
      if (silence != null) {
        silence.cancel();
      }
      silence = loop.schedule(LONGEST_SILENCE, this::end);
      return source
          .thenCompose(files -> Futures.supply(loop, reader, () -> read(files, request)))
          .handle((piece, failure) -> {
            if (failure != null || (request.getPiece() > 0 && piece.getPath().isEmpty())) {
              end();
            }
            if (failure != null) {
              throw new UnavailableException(String.valueOf(Futures.cause(failure).getMessage()));
            }
            return piece;
          });
    }

    private void end() {
      if (transfers.remove(copy, this)) {
        source.thenAcceptAsync(IndexFiles.Source::close, reader);
      }
    }
  }

  private FilePiece read(IndexFiles.Source files, FilesRequest request) {
    if (request.getPiece() == 0) {
      IndexFiles.Round round =
          files.begin(new IndexFiles.Holding(request.getOrigin(), request.getHoldsMap()));
      return FilePiece.newBuilder()
          .setOrigin(round.origin())
          .setHeldBytes(round.heldBytes())
          .setSequence(round.sequence())
          .addAllKept(round.kept())
          .build();
    }
    IndexFiles.Piece piece = files.next();
    return piece == null
        ? FilePiece.getDefaultInstance()
        : FilePiece.newBuilder()
            .setPath(piece.path())
            .setOffset(piece.offset())
            .setHasTime(isUnserved.getAsBoolean() || workers.busyShare() <= MOST_BUSY_WITH_TIME)
            .setContent(UnsafeByteOperations.unsafeWrap(piece.bytes()))
            .build();
  }
}
