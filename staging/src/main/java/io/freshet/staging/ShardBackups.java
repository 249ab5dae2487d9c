package io.freshet.staging;

import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.client.ReadReplies;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.ExportCursor;
import io.freshet.staging.wire.ExportPage;
import io.freshet.staging.wire.ExportQuestion;
import io.freshet.staging.wire.HashRange;
import io.freshet.staging.wire.WriterWindow;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Staging's part in a backup and a restore, from any node and any thread. */
public final class ShardBackups {
  /** The bulk job that loads a backup. */
  public static final String RESTORE_JOB = "restore";

  /**
   * Some of the seqs that a shard has applied for a writer.
   *
   * @param floor whether a lower seq was applied is no longer known
   * @param fingerprints of each seq's write; empty in a backup from before they were kept
   * @param range of the items that it speaks of; null for all of the shard's
   */
  public record Window(
      String writer,
      long floor,
      List<Long> seqs,
      List<Integer> fingerprints,
      @Nullable HashRange range) {
    public Window(String writer, long floor, List<Long> seqs, List<Integer> fingerprints) {
      this(writer, floor, seqs, fingerprints, null);
    }

    public Window onlyFor(long firstHash, long lastHash) {
      return new Window(
          writer,
          floor,
          seqs,
          fingerprints,
          HashRange.newBuilder().setFirst(firstHash).setLast(lastHash).build());
    }

    public Window {
      if (writer == null
          || seqs == null
          || floor < 0
          || fingerprints.stream().anyMatch(print -> print == null || print < 0)
          || seqs.stream().anyMatch(seq -> seq == null || seq < floor)) {
        throw new InvalidInputException(
            "a window needs a writer, a floor, and seqs at or above it");
      }
    }
  }

  /**
   * Part of a shard. All pages of one export show it at the same sequence.
   *
   * @param next where the next page starts, or null after the last
   * @param diverged the export that this one was to build on is of another history, so it is empty
   */
  public record Page(
      long sequence,
      List<Staging.Item> items,
      List<Window> windows,
      @Nullable String next,
      boolean diverged) {}

  private final StagingClient client;

  ShardBackups(StagingClient client) {
    this.client = client;
  }

  /**
   * The rows changed after a sequence, parents among them, and then every window.
   *
   * @param buildsOn any page's {@code next} of the export that holds the earlier changes, or null
   * @param from null to begin an export
   * @return empty if the export has to begin again, as after a change of leader
   */
  public CompletableFuture<Optional<Page>> export(
      int shard, long changedAfter, @Nullable String buildsOn, @Nullable String from) {
    ExportQuestion.Builder request = ExportQuestion.newBuilder().setChangedAfter(changedAfter);
    if (from != null) {
      request.setCursor(parse(from));
    } else if (buildsOn != null) {
      request.setBuildsOn(parse(buildsOn));
    }
    return client
        .ask(shard, Question.EXPORT, request.build())
        .thenApply(reply -> reply.getTooOld() ? Optional.empty() : Optional.of(toPage(reply)));
  }

  /** Adds to what a shard knows of its writers. Doing so twice, or in any order, is harmless. */
  public CompletableFuture<Void> restore(int shard, List<Window> windows) {
    Batch.Builder batch = Batch.newBuilder().setBulk(true).setCount(1);
    for (Window window : windows) {
      WriterWindow.Builder piece =
          batch
              .addWritersBuilder()
              .setWriter(window.writer())
              .setFloor(window.floor())
              .addAllSeqs(window.seqs())
              .addAllFingerprints(window.fingerprints());
      Optional.ofNullable(window.range()).ifPresent(piece::setRange);
    }
    return client
        .submit(shard, RESTORE_JOB, batch)
        .thenAccept(answer -> {
          if (answer.isEmpty()) {
            throw new UnavailableException("shard " + shard + " is busy or has no leader");
          }
        });
  }

  private static Page toPage(ExportPage reply) {
    return new Page(
        reply.getRows().getAsOf(),
        ReadReplies.toPage(reply.getRows()).items(),
        reply.getWritersList().stream()
            .map(window ->
                new Window(
                    window.getWriter(),
                    window.getFloor(),
                    window.getSeqsList(),
                    window.getFingerprintsList(),
                    window.hasRange() ? window.getRange() : null))
            .toList(),
        reply.hasCursor() ? HexFormat.of().formatHex(reply.getCursor().toByteArray()) : null,
        reply.getDiverged());
  }

  private static ExportCursor parse(String cursor) {
    try {
      return ExportCursor.parseFrom(HexFormat.of().parseHex(cursor));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new InvalidInputException("from must be the next of an earlier page");
    }
  }
}
