package io.freshet.server.routes.admin;

import static io.freshet.server.routes.admin.BackupRoutes.blocking;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.server.backup.job.JobBoard;
import io.freshet.server.backup.job.StoredJob;
import io.freshet.server.backup.restore.CatchUp;
import io.freshet.server.backup.restore.LoadedParts;
import io.freshet.server.backup.restore.Portion;
import io.freshet.server.backup.restore.PortionWriter;
import io.freshet.server.backup.restore.RestoreJob;
import io.freshet.server.backup.restore.RestoreOrder;
import io.freshet.server.backup.restore.RestoreState;
import io.freshet.server.backup.restore.SavedYaml;
import io.freshet.server.backup.take.BackupState;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts a restore, tells how far it is, and takes the parts that the command sends. */
public final class RestoreRoutes {
  /** A dead letter may have 3 MiB, and each of its bytes may take seven in a backup's JSON. */
  public static final int MAX_BODY_BYTES = 32 << 20;

  private static final int MAX_INPUT_CHARS = 500;

  /**
   * @param id the caller's own, so that it can send this twice
   * @param input the folder as the operator named it
   */
  private record Submission(
      @Nullable String id,
      @Nullable String input,
      @Nullable String yaml,
      @Nullable RestoreOrder order) {}

  private record State(@Nullable List<BackupState.Entry> state) {}

  private interface Handler<T> {
    Object handle(T body) throws InterruptedException;
  }

  private final Backend backend;
  private final @Nullable Keys keys;

  public RestoreRoutes(Backend backend, @Nullable Keys keys) {
    this.backend = backend;
    this.keys = keys;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/backup/restore", this::progress).taking("format"),
        Route.put("/v1/backup/restore", call -> withBody(call, Submission.class, this::submit)),
        Route.put("/v1/backup/restore/rows", this::rows).taking("configuration"),
        Route.put("/v1/backup/restore/parts", this::parts).taking("configuration"),
        Route.get("/v1/backup/restore/catch-up", this::catchUp).taking("age_ms"),
        Route.put("/v1/backup/state", call -> withBody(call, State.class, this::state)));
  }

  private static <T extends Record> CompletableFuture<Reply> withBody(
      Call call, Class<T> type, Handler<T> handler) {
    return call.body(MAX_BODY_BYTES)
        .thenCompose(body -> blocking(() -> handler.handle(Bodies.read(body, type))));
  }

  private CompletableFuture<Reply> progress(Call call) {
    BackupRoutes.requirePresentFormat(call);
    return blocking(() -> RestoreState.read(backend));
  }

  private StoredJob submit(Submission given) throws InterruptedException {
    RestoreOrder order = given.order();
    String yaml = given.yaml();
    if (order == null || yaml == null || !RestoreOrder.digest(yaml).equals(order.yaml())) {
      throw new InvalidInputException("this takes an order, and the yaml whose digest that names");
    }
    if (order.folder() != null) {
      var _ = BackupRoutes.inS3(order.folder());
    }
    var _ = Configuration.parse(yaml);
    String input = Ascii.truncate(Strings.nullToEmpty(given.input()), MAX_INPUT_CHARS, "...");
    StoredJob job = StoredJob.of(Call.name("submission", given.id()), input, order);
    if (!order.point().equals(RestoreState.read(backend).point())) {
      RestoreState.requireEmpty(backend);
    }
    new SavedYaml(backend.metadata()).write(yaml);
    // A command that sends the parts needs the cluster's groups to be the backup's once more.
    return new JobBoard(backend)
        .submit(
            RestoreJob.NAME,
            job,
            running -> order.folder() == null || !running.order().equals(job.order()));
  }

  private CompletableFuture<Reply> rows(Call call) {
    return withBody(call, Portion.class, new PortionWriter(backend, configurationOf(call))::write);
  }

  private CompletableFuture<Reply> parts(Call call) {
    long configuration = configurationOf(call);
    return withBody(
        call,
        LoadedParts.class,
        loaded -> {
          if (configuration != RestoreState.read(backend).configuration()) {
            throw new Refusal(
                ErrorCode.CONFLICT,
                "the cluster no longer loads under this configuration; run the restore again");
          }
          return loaded.addTo(backend.metadata(), configuration);
        });
  }

  private static long configurationOf(Call call) {
    return call.longNumber("configuration", 0, 0, Long.MAX_VALUE);
  }

  private Object state(State given) throws InterruptedException {
    List<String> taken =
        new BackupState(backend)
            .restore(given.state(), digest -> keys != null && keys.isFirstAdmin(digest));
    return Map.of(
        "restored", requireNonNull(given.state()).size() - taken.size(), "names_taken", taken);
  }

  private CompletableFuture<Reply> catchUp(Call call) {
    Duration age = Duration.ofMillis(call.number("age_ms", 0, 0, Integer.MAX_VALUE));
    return blocking(() -> {
      CatchUp catchUp = new CatchUp(backend);
      CatchUp.Waits waits = catchUp.waits(age);
      Map<String, Long> hidden = new TreeMap<>();
      waits.hidden().forEach((group, items) -> hidden.put("group " + group, items));
      return Map.of(
          "waits",
          waits.describe(),
          "hidden",
          hidden,
          "token",
          catchUp.token(),
          "configuration",
          waits.configuration());
    });
  }
}
