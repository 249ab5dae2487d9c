package io.freshet.server.routes.write;

import com.google.common.base.Ascii;
import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Outcome;
import io.freshet.model.config.Names;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.jobs.Job;
import io.freshet.server.jobs.JobTable;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Permission;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of bulk jobs. An importer reads its own files and reports here, so that anyone can
 * watch or cancel it, and a later run can resume it.
 */
public final class JobRoutes {
  private static final int MAX_TEXT_CHARS = 500;

  /**
   * What an importer sends.
   *
   * @param start set on a run's first report, which alone may take up a cancelled job again
   * @param error set on the last report of a run that failed
   * @param step set by a backup, which names no group
   */
  private record Report(
      @Nullable String group,
      @Nullable String input,
      @Nullable Boolean start,
      @Nullable Boolean done,
      @Nullable Long rows,
      @Nullable Double progress,
      @Nullable SortedMap<String, Long> outcomes,
      @Nullable String token,
      @Nullable String reload,
      @Nullable String error,
      @Nullable String step) {}

  private final Backend backend;
  private final JobTable table;

  public JobRoutes(Backend backend) {
    this.backend = backend;
    table = new JobTable(backend.metadata());
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/jobs", call -> list(call.grant()))
            .allow(Permission.WRITE, Permission.MONITOR),
        Route.get("/v1/jobs/{name}", this::get).allow(Permission.WRITE, Permission.MONITOR),
        Route.put("/v1/jobs/{name}", this::report).allow(Permission.WRITE),
        Route.post("/v1/jobs/{name}/cancel", this::cancel).allow(Permission.WRITE));
  }

  private CompletableFuture<Reply> list(Grant grant) {
    return table
        .readAll()
        .thenApply(jobs ->
            Reply.value(Map.of("jobs", jobs.stream().filter(job -> maySee(grant, job)).toList())));
  }

  private CompletableFuture<Reply> get(Call call) {
    String name = Call.name("job", call.path("name"));
    return table
        .get(name)
        .thenApply(entry ->
            Reply.value(
                entry.filter(job -> maySee(call.grant(), job)).orElseThrow(() -> absent(name))));
  }

  private CompletableFuture<Reply> report(Call call) {
    String name = Call.name("job", call.path("name"));
    return call.body()
        .thenCompose(body -> {
          Report report = Bodies.read(body, Report.class);
          return table
              .report(
                  toJob(name, report),
                  Boolean.TRUE.equals(report.start()),
                  job -> requireWriter(call.grant(), job),
                  call.revision())
              .thenApply(Reply::value);
        });
  }

  private CompletableFuture<Reply> cancel(Call call) {
    String name = Call.name("job", call.path("name"));
    return table
        .update(
            name,
            job -> requireWriter(call.grant(), job),
            call.revision(),
            stored -> {
              Job job = stored.orElseThrow(() -> absent(name));
              if (job.state().equals(Job.DONE)) {
                throw new Refusal(ErrorCode.CONFLICT, "the job " + name + " is already done");
              }
              return job.cancelled();
            })
        .thenApply(Reply::value);
  }

  private String token(String text) {
    ClusterMap map = backend.map();
    Fence token = Fences.read(map, text);
    // A write to a linked group names its shard by a second number.
    if (token.sequences().size() > 2 * map.placements().size()) {
      throw new InvalidInputException("the token names more shards than this cluster has");
    }
    return Fences.write(map, token);
  }

  private Job toJob(String name, Report report) {
    SortedMap<String, Long> outcomes =
        Objects.requireNonNullElse(report.outcomes(), new TreeMap<>());
    List<String> known = Stream.of(Outcome.values()).map(Outcome::label).toList();
    for (String outcome : outcomes.keySet()) {
      if (!known.contains(outcome)) {
        throw new InvalidInputException(Names.unknown("outcome", outcome, known));
      }
    }
    return new Job(
        name,
        report.group() == null && report.step() != null ? "" : Call.groupName(report.group()),
        Ascii.truncate(Objects.requireNonNullElse(report.input(), ""), MAX_TEXT_CHARS, "..."),
        Boolean.TRUE.equals(report.done())
            ? Job.DONE
            : report.error() != null ? Job.FAILED : Job.RUNNING,
        Math.max(0, Objects.requireNonNullElse(report.rows(), 0L)),
        Math.clamp(Objects.requireNonNullElse(report.progress(), 0.0), 0, 1),
        outcomes,
        report.token() == null ? null : token(report.token()),
        report.reload() == null
            ? null
            : ReloadToken.read(backend.map(), report.reload()).write(backend.map()),
        Instant.now(),
        report.error() == null ? null : Ascii.truncate(report.error(), MAX_TEXT_CHARS, "..."),
        report.step() == null || Boolean.TRUE.equals(report.done())
            ? null
            : Ascii.truncate(report.step(), MAX_TEXT_CHARS, "..."),
        null);
  }

  private static boolean maySee(Grant grant, Job job) {
    return grant.allows(Permission.MONITOR) || mayWrite(grant, job);
  }

  private static boolean mayWrite(Grant grant, Job job) {
    return job.group().isEmpty() ? grant.isAdmin() : grant.mayWrite(job.group());
  }

  private static void requireWriter(Grant grant, Job job) {
    if (!mayWrite(grant, job)) {
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "the key " + Names.quote(grant.name()) + " may not write the group of job " + job.name());
    }
  }

  private static Refusal absent(String name) {
    return new Refusal(ErrorCode.NOT_FOUND, "there is no job named " + name);
  }
}
