package io.freshet.staging.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The writes whose rows are being read ahead, in front of {@link Admission}. Those of one source
 * and kind keep their order, and wait for no others.
 */
final class UnreadWrites {
  private record Kind(String source, boolean bulk, boolean urgent) {}

  private static final class Line {
    CompletableFuture<?> last = completedFuture(true);
    long bytes;
  }

  private final Shard shard;
  private final LongSupplier mostBytes;
  private final Map<Kind, Line> lines = new HashMap<>();

  UnreadWrites(Shard shard, LongSupplier mostBytes) {
    this.shard = shard;
    this.mostBytes = mostBytes;
  }

  /** Goes on with a write once its rows are in memory, or have failed to be read. */
  CompletableFuture<WriteReply> afterReading(
      WriteRequest request, Function<List<Change>, CompletableFuture<WriteReply>> next) {
    Batch batch = request.getBatch();
    int bytes = batch.getSerializedSize();
    Kind kind = new Kind(request.getSource(), batch.getBulk(), Admission.isAllUrgent(request));
    Line waiting = lines.get(kind);
    if (waiting != null && waiting.bytes + bytes > mostBytes.getAsLong() / lines.size()) {
      return completedFuture(Admission.throttled("its disk is catching up"));
    }
    List<Change> changes = ChangeCodec.readAll(batch.getChanges());
    CompletableFuture<?> read = shard.readAhead(batch, changes);
    if (waiting == null && read.isDone()) {
      return next.apply(changes);
    }
    Line line = lines.computeIfAbsent(kind, _ -> new Line());
    line.bytes += bytes;
    CompletableFuture<CompletableFuture<WriteReply>> passed =
        CompletableFuture.allOf(line.last, read)
            .handle((_, _) -> {
              line.bytes -= bytes;
              if (line.bytes == 0) {
                lines.remove(kind, line);
              }
              // Decoded changes are not kept meanwhile, since only their bytes are bounded.
              return next.apply(ChangeCodec.readAll(batch.getChanges()));
            });
    line.last = passed;
    return passed.thenCompose(reply -> reply);
  }
}
