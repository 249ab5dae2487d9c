package io.freshet.server.routes.admin;

import io.freshet.model.InvalidInputException;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.job.JobBoard;
import io.freshet.server.backup.job.StoredJob;
import io.freshet.server.backup.take.BackupOrder;
import io.freshet.server.backup.take.Export;
import io.freshet.server.backup.take.Exporter;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.sources.Sources;
import io.freshet.sources.support.Activity;
import io.freshet.storage.Location;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts a backup by the nodes, or gives a cluster's pages to the command. */
public final class BackupRoutes {
  private static final Map<String, String> NO_STORE = Map.of("Cache-Control", "no-store");
  private static final int MAX_URL_CHARS = 1400;

  /** An S3 server that cannot be reached is tried for much longer. */
  private static final Duration LOOK_TIME = Duration.ofSeconds(15);

  /**
   * @param id the caller's own, so that it can send this twice
   */
  private record Submission(@Nullable String id, @Nullable BackupOrder order) {}

  private final Backend backend;
  private final Exporter exporter;

  public BackupRoutes(Backend backend) {
    this.backend = backend;
    exporter = new Exporter(backend);
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/backup", _ -> blocking(exporter::start)),
        Route.get("/v1/backup/state", this::state).taking("from"),
        Route.get("/v1/backup/rows", this::rows)
            .taking(
                "shard",
                "after",
                "through",
                "builds_on",
                "from",
                "format",
                "configuration",
                "shards"),
        Route.get("/v1/backup/sight", BackupRoutes::look).taking("file"),
        Route.post(
            "/v1/backup/jobs",
            call ->
                call.body()
                    .thenCompose(
                        body -> blocking(() -> submit(Bodies.read(body, Submission.class))))),
        Route.get("/v1/backup/jobs/{name}", this::job).taking("id"));
  }

  static CompletableFuture<Reply> blocking(Callable<Object> answer) {
    return Sources.inBackground(() -> Reply.value(answer.call()).withHeaders(NO_STORE));
  }

  /** A path would be one of the node's own disk. */
  static Location inS3(@Nullable String url) {
    if (url == null || url.length() > MAX_URL_CHARS || Location.schemeOf(url) == null) {
      throw new InvalidInputException("nodes read and write only s3:// URLs");
    }
    return Location.parse(url);
  }

  private CompletableFuture<Reply> state(Call call) {
    String from = call.parameter("from");
    return blocking(() -> exporter.state(from));
  }

  /** An earlier release's command would find no lines in a page, and store a point without rows. */
  static void requirePresentFormat(Call call) {
    if (call.number("format", 1, 1, Integer.MAX_VALUE) < Manifest.FIRST_WITH_BLOCKS) {
      throw new InvalidInputException(
          "this cluster's backups are of format %1$d or later, which an earlier release cannot restore; upgrade the freshet command. Another program adds the parameter format=%1$d"
              .formatted(Manifest.FIRST_WITH_BLOCKS));
    }
  }

  private CompletableFuture<Reply> rows(Call call) {
    requirePresentFormat(call);
    int shards = call.number("shards", backend.map().shards().size(), 1, Integer.MAX_VALUE);
    int shard = call.number("shard", 0, 0, shards - 1);
    Export export =
        new Export(
            shard,
            call.fence("after").sequence(shard),
            call.fence("through").sequence(shard),
            call.parameter("builds_on"),
            call.parameter("from"),
            call.longNumber("configuration", 0, 0, Long.MAX_VALUE),
            shards);
    return blocking(() ->
        exporter
            .rows(export)
            .orElseThrow(() ->
                new Refusal(
                    ErrorCode.CONFLICT,
                    "shard " + shard + " no longer has this snapshot; begin it again")));
  }

  /**
   * Whether this node sees a file that the command sees. Its endpoint and its rights are its own.
   */
  private static CompletableFuture<Reply> look(Call call) {
    Location file = inS3(call.parameter("file"));
    return Sources.inBackground(
            () -> file.isFile() ? "" : "they see another bucket of that name, or none")
        .exceptionally(Activity::describe)
        .completeOnTimeout("S3 does not answer them", LOOK_TIME.toSeconds(), TimeUnit.SECONDS)
        .thenApply(problem -> Reply.value(Map.of("seen", problem.isEmpty(), "problem", problem)));
  }

  private StoredJob submit(Submission given) throws InterruptedException {
    BackupOrder order = given.order();
    if (order == null || order.keepDays() < 0) {
      throw new InvalidInputException("this takes an order, whose keep_days is not negative");
    }
    String input = inS3(order.folder()).toString();
    return new JobBoard(backend)
        .submit(
            order.jobName(),
            StoredJob.of(Call.name("submission", given.id()), input, order),
            _ -> false);
  }

  private CompletableFuture<Reply> job(Call call) {
    String name = Call.name("job", call.path("name"));
    return blocking(() ->
        Optional.ofNullable(new JobBoard(backend).get(name, call.parameter("id")))
            .orElseThrow(
                () -> new Refusal(ErrorCode.NOT_FOUND, "the cluster runs no job named " + name)));
  }
}
