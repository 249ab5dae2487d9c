package io.freshet.cli.backup;

import com.google.common.base.Stopwatch;
import io.freshet.cli.CommandException;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.take.BackupOrder;
import io.freshet.server.backup.take.BackupRun;
import io.freshet.server.backup.take.Copying;
import io.freshet.server.backup.take.Export;
import io.freshet.server.backup.take.Page;
import io.freshet.server.backup.take.Piece;
import io.freshet.server.backup.take.Start;
import io.freshet.server.jobs.InParallel;
import io.freshet.server.jobs.Job;
import io.freshet.server.jobs.Tally;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A run whose bytes pass through the command. It reports to the table of jobs, as an import does.
 */
final class CarriedBackup implements Copying {
  private static final Duration REPORT_GAP = Duration.ofSeconds(1);

  private final FreshetClient client;
  private final BackupOrder order;
  private final Semaphore turns = new Semaphore(Manifest.FILES_AT_ONCE);
  private final Tally tally = new Tally();
  private final Stopwatch sinceReport = Stopwatch.createStarted();
  private boolean hasReported;

  /** That of the rows of the present try. */
  private volatile int format;

  CarriedBackup(FreshetClient client, BackupOrder order) {
    this.client = client;
    this.order = order;
  }

  /**
   * @param hasty a client that soon gives up, for the reports
   */
  BackupRun.Result run(Location folder, FreshetClient hasty, Narrator narrator)
      throws IOException, InterruptedException {
    BackupRun run = new BackupRun(this, order, folder, tally);
    try {
      BackupRun.Result result =
          InParallel.watched(run::run, () -> tick(hasty, narrator)).orElseThrow(run::busy);
      report(hasty, Map.of("done", true));
      return result;
    } catch (IOException | BackupException | FreshetException e) {
      report(hasty, Map.of("error", "its command says why"));
      throw e;
    } finally {
      narrator.tell(tally.notes());
    }
  }

  private void tick(FreshetClient hasty, Narrator narrator) {
    narrator.tell(tally.notes());
    narrator.show(tally.read());
    if (sinceReport.elapsed().compareTo(REPORT_GAP) > 0) {
      if (report(hasty, Map.of()).equals(Job.CANCELLED)) {
        throw new CommandException("the job " + order.jobName() + " was cancelled");
      }
      sinceReport.reset().start();
    }
  }

  /** Gives the job's state. A backup does not fail for want of a report. */
  private String report(FreshetClient hasty, Map<String, Object> ending) {
    // Earlier releases know only imports, and a run that lacks the lock must not speak for another.
    if (format < Manifest.FIRST_WITH_BLOCKS) {
      return "";
    }
    Tally.Reading now = tally.read();
    Map<String, Object> report = new HashMap<>(ending);
    report.putAll(
        Map.of(
            "input",
            order.folder(),
            "start",
            !hasReported,
            "step",
            now.step(),
            "rows",
            now.rows(),
            "progress",
            now.progress()));
    try {
      JsonNode job =
          hasty.command(Request.of("PUT", "/v1/jobs/%s", order.jobName()).withJson(report));
      hasReported = true;
      return job.path("state").asString();
    } catch (FreshetException e) {
      return "";
    }
  }

  @Override
  public Start start() {
    Start start = Calls.read(client, Request.of("GET", "/v1/backup"), Start.class);
    if (start.formatOfRows() > Manifest.FORMAT) {
      throw new InvalidInputException(
          "this cluster is of a later release; upgrade the freshet command");
    }
    return start;
  }

  @Override
  public @Nullable Long items() {
    JsonNode status = client.call(Request.of("GET", "/v1/status"));
    return status.get("partial").asBoolean() ? null : status.get("items").asLong();
  }

  @Override
  public Piece copyState(Location folder, Start start) throws IOException, InterruptedException {
    format = start.formatOfRows();
    Request pages = Request.of("GET", "/v1/backup/state");
    return Piece.write(
        folder,
        null,
        from -> Optional.of(Calls.read(client, pages.with("from", from), Page.class)));
  }

  @Override
  public Piece copyRows(Location folder, Export export) throws IOException, InterruptedException {
    return Piece.write(folder, export.from(), from -> rows(export.at(from)));
  }

  private Optional<Page> rows(Export export) {
    // A cluster of an earlier release would refuse the parameters that came after it.
    Request request =
        Request.of("GET", "/v1/backup/rows")
            .with("format", format > 3 ? format : null)
            .with("configuration", format > 4 ? export.configuration() : null)
            .with("shards", format > 4 ? export.shards() : null)
            .with("shard", export.shard())
            .with("after", Fence.of(export.shard(), export.after()))
            .with("builds_on", export.buildsOn())
            .with("through", Fence.of(export.shard(), export.through()))
            .with("from", export.from());
    try {
      return Optional.of(Calls.read(client, request, Page.class));
    } catch (FreshetException e) {
      if (e.code().equals("conflict")) {
        return Optional.empty();
      }
      throw e.code().equals("invalid") && start().formatOfRows() != format
          ? new BackupRun.UpgradedException()
          : e;
    }
  }

  @Override
  public Semaphore turnsOf(int shard) {
    return turns;
  }
}
