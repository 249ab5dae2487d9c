package io.freshet.cli.bulk;

import io.freshet.cli.CommandException;
import io.freshet.cli.files.Row;
import io.freshet.client.FreshetClient;
import io.freshet.client.WriteResult;
import io.freshet.model.InvalidInputException;
import io.freshet.storage.Location;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Sends a job's rows, and settles their answers in the order of the input. */
final class Importer {
  private static final int BATCH_ROWS = 4000;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int LEAST_BATCHES_UNDER_WAY = 6;

  /**
   * A batch waits for the slowest of its shards, for up to a second on a fleet. So many keep a
   * shard at thousands of rows a second even then.
   */
  private static final int BATCHES_FOR_EACH_SHARD = 2;

  /** A batch is held as rows, as lines, as a request and as its answers. */
  private static final long HEAP_BYTES_A_BATCH = 12 * BATCH_BYTES;

  private static final int MAX_REPORTED_ROWS = 1000;
  private static final Duration REPORT_PERIOD = Duration.ofMillis(500);
  private static final Duration LONG_WAIT = Duration.ofSeconds(15);

  /** Where a row stands in the input. */
  private record Place(Location file, long line) {}

  /**
   * @param answers one for each row
   */
  private record Batch(
      List<Place> places, double progress, CompletableFuture<List<WriteResult>> answers) {}

  private final FreshetClient client;
  private final Input input;
  private final Target target;
  private final @Nullable Correction correction;
  private final @Nullable Completion completion;
  private final JobRecord job;
  private final ProgressBar bar;
  private final Deque<Batch> underWay = new ArrayDeque<>();
  private final long resumedAt;
  private long reportedAt = System.nanoTime();
  private int reportedRows;
  private double progress;
  private boolean cancelled;
  private @Nullable InvalidInputException unreadable;

  Importer(
      FreshetClient client,
      Input input,
      Target target,
      @Nullable Correction correction,
      @Nullable Completion completion,
      JobRecord job,
      ProgressBar bar) {
    this.correction = correction;
    this.completion = completion;
    this.client = client;
    this.input = input;
    this.target = target;
    this.job = job;
    this.bar = bar;
    resumedAt = job.rows();
  }

  /**
   * Returns the finished job, once all of it is searchable.
   *
   * @param mayBeSwept is asked once every row has its outcome
   */
  JsonNode run(BooleanSupplier mayBeSwept) {
    if (resumedAt > 0) {
      bar.note("Resuming job %s after %,d rows.".formatted(job.name(), resumedAt));
    }
    Row first = input.next();
    for (long skipped = 0; skipped < resumedAt; skipped++) {
      first = input.next();
    }
    job.reportStart();
    boolean finished;
    try {
      finished = sendFrom(first);
      if (finished && !cancelled && completion != null && mayBeSwept.getAsBoolean()) {
        await(CompletableFuture.runAsync(completion::sweep, Thread::startVirtualThread));
      }
    } catch (RuntimeException e) {
      job.reportFailure(progress, e);
      throw e;
    }
    if (!finished) {
      job.reportProgress(progress);
      throw stopped("the job was cancelled");
    }
    return job.reportDone();
  }

  /** Says whether it came to the end. A cancelled job still settles what it has sent. */
  private boolean sendFrom(@Nullable Row first) {
    Row row = first;
    while (row != null && !cancelled) {
      row = sendBatch(row);
      while (underWay.size() >= mostUnderWay()
          || (!underWay.isEmpty() && underWay.element().answers().isDone())) {
        settle(underWay.remove());
      }
    }
    while (!underWay.isEmpty()) {
      settle(underWay.remove());
    }
    if (unreadable != null) {
      throw new InvalidInputException(
          "%s. The %,d rows before that were sent.".formatted(unreadable.getMessage(), job.rows()));
    }
    String token = job.token();
    if (row == null && token != null) {
      await(
          CompletableFuture.runAsync(
              () -> client.awaitSearchable(token), Thread::startVirtualThread));
    }
    return row == null;
  }

  private long mostUnderWay() {
    long fitting = Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_BATCH;
    return Math.max(
        LEAST_BATCHES_UNDER_WAY, Math.min(fitting, (long) BATCHES_FOR_EACH_SHARD * job.shards()));
  }

  /** Sends a batch that begins with this row, and gives the row after it. */
  private @Nullable Row sendBatch(Row first) {
    List<Place> places = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    Row row = first;
    for (long bytes = 0;
        row != null && rows.size() < BATCH_ROWS && bytes < BATCH_BYTES;
        row = nextRow()) {
      rows.add(row);
      bytes += target.bytesOf(row);
      places.add(new Place(input.file(), row.line()));
    }
    underWay.add(
        new Batch(
            places,
            input.progress(),
            CompletableFuture.supplyAsync(
                () -> new RowLines(target, rows).send(this::write), Thread::startVirtualThread)));
    return row;
  }

  private List<WriteResult> write(List<byte[]> lines) {
    Map<String, @Nullable String> parameters = new HashMap<>();
    parameters.put("as_of", target.asOf());
    parameters.put("correct", correction == null ? null : correction.fence());
    parameters.put("replaces", correction == null ? null : correction.replaces());
    parameters.put("reload", completion == null ? null : completion.reload());
    return client.writeBulkWith(job.name(), parameters, lines);
  }

  /** A file that breaks off ends the input, so that the rows before it are settled first. */
  private @Nullable Row nextRow() {
    try {
      return input.next();
    } catch (InvalidInputException e) {
      unreadable = e;
      return null;
    }
  }

  private void settle(Batch batch) {
    List<WriteResult> answers = await(batch.answers());
    for (WriteResult answer : answers) {
      if (answer.outcome().asksForResend()) {
        throw stopped("the cluster takes no rows (" + answer.reason() + ")");
      }
    }
    Iterator<WriteResult> answer = answers.iterator();
    for (Place place : batch.places()) {
      WriteResult result = answer.next();
      job.settle(result);
      if (result.outcome().isFailure()) {
        reportBadRow(place, result);
      }
    }
    progress = batch.progress();
    bar.show(progress, job.rows(), job.rows() - resumedAt);
    if (System.nanoTime() - reportedAt > REPORT_PERIOD.toNanos()) {
      report();
    }
  }

  private void report() {
    cancelled |= !job.reportProgress(progress);
    reportedAt = System.nanoTime();
  }

  /** Goes on reporting meanwhile, since a job that is silent counts as failed. */
  private <T> T await(CompletableFuture<T> work) {
    for (int waits = 0; !endsWithin(work, LONG_WAIT); waits++) {
      if (waits == 0) {
        bar.note(
            "The cluster is holding rows back, and the import waits. `freshet status` says why.");
      }
      report();
    }
    try {
      return work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static boolean endsWithin(CompletableFuture<?> work, Duration limit) {
    return work.handle((_, _) -> true)
        .completeOnTimeout(false, limit.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  private void reportBadRow(Place place, WriteResult result) {
    if (++reportedRows <= MAX_REPORTED_ROWS) {
      bar.note(
          place.file()
              + ": line "
              + place.line()
              + ": "
              + Objects.requireNonNullElse(result.reason(), result.outcome()));
    } else if (reportedRows == MAX_REPORTED_ROWS + 1) {
      bar.note("Further bad rows are only counted.");
    }
  }

  private CommandException stopped(String why) {
    return new CommandException(
        "%s after %,d rows; the same command goes on from there".formatted(why, job.rows()));
  }
}
