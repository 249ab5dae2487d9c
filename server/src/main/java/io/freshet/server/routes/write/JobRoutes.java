package io.freshet.server.routes.write;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.control.Metadata;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Outcome;
import io.freshet.model.config.Names;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Permission;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of bulk jobs. An importer reads its own files and reports here, so that anyone can
 * watch or cancel it, and a later run can resume it.
 */
public final class JobRoutes {
  private static final int MAX_JOBS = 500;

  /** Only the tokens of a cluster with hundreds of shards come to this. */
  private static final long MAX_BYTES = 8 << 20;

  private static final int BYTES_BETWEEN_COUNTS = 4 << 10;
  private static final int MAX_TEXT_CHARS = 500;
  private static final int MAX_ATTEMPTS = 5;
  private static final String PREFIX = "jobs/v1/";

  /**
   * What an importer sends.
   *
   * @param start set on a run's first report, which alone may take up a cancelled job again
   * @param error set on the last report of a run that failed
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
      @Nullable String error) {}

  private final Backend backend;
  private final Metadata metadata;
  private CompletableFuture<Void> lastRound = CompletableFuture.allOf();

  /** The round of {@link #forgetSurplus} that has not begun yet. */
  private @Nullable CompletableFuture<Void> nextRound;

  public JobRoutes(Backend backend) {
    this.backend = backend;
    metadata = backend.metadata();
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
    return readAll()
        .thenApply(jobs ->
            Reply.value(Map.of("jobs", jobs.stream().filter(job -> maySee(grant, job)).toList())));
  }

  private CompletableFuture<Reply> get(Call call) {
    String name = Call.name("job", call.path("name"));
    return metadata
        .get(PREFIX + name)
        .thenApply(entry ->
            Reply.value(
                entry
                    .map(JobRoutes::decode)
                    .filter(job -> maySee(call.grant(), job))
                    .orElseThrow(() -> absent(name))));
  }

  private CompletableFuture<Reply> report(Call call) {
    String name = Call.name("job", call.path("name"));
    return call.body()
        .thenCompose(body -> {
          Report report = Bodies.read(body, Report.class);
          Job reported = toJob(name, report);
          boolean starts = Boolean.TRUE.equals(report.start());
          return update(
              call.grant(),
              name,
              MAX_ATTEMPTS,
              stored ->
                  !starts
                          && reported.state().equals(Job.RUNNING)
                          && stored.filter(job -> job.state().equals(Job.CANCELLED)).isPresent()
                      ? reported.cancelled()
                      : reported);
        });
  }

  private CompletableFuture<Reply> cancel(Call call) {
    String name = Call.name("job", call.path("name"));
    return update(
        call.grant(),
        name,
        MAX_ATTEMPTS,
        stored -> {
          Job job = stored.orElseThrow(() -> absent(name));
          if (job.state().equals(Job.DONE)) {
            throw new Refusal(ErrorCode.CONFLICT, "the job " + name + " is already done");
          }
          return job.cancelled();
        });
  }

  private CompletableFuture<Reply> update(
      Grant grant, String name, int attempts, Function<Optional<Job>, Job> change) {
    if (attempts == 0) {
      throw new UnavailableException(
          "the job " + name + " keeps changing; are two importers running it?");
    }
    return metadata
        .get(PREFIX + name)
        .thenCompose(entry -> {
          Optional<Job> stored = entry.map(JobRoutes::decode);
          stored.ifPresent(job -> requireWriter(grant, job));
          Job next = change.apply(stored);
          requireWriter(grant, next);
          return metadata
              .compareAndSet(
                  PREFIX + name,
                  entry.map(Metadata.Entry::revision).orElse(0L),
                  ByteString.copyFrom(Bodies.MAPPER.writeValueAsBytes(next)))
              .thenCompose(written -> {
                if (!written) {
                  return update(grant, name, attempts - 1, change);
                }
                boolean grew =
                    stored
                        .map(job ->
                            bytesOf(next) / BYTES_BETWEEN_COUNTS
                                > bytesOf(job) / BYTES_BETWEEN_COUNTS)
                        .orElse(true);
                return (grew ? forgetSurplus() : CompletableFuture.allOf())
                    .thenApply(_ -> Reply.value(next));
              });
        });
  }

  /** One round at a time, so that a flood of new names does not list the jobs for each. */
  private synchronized CompletableFuture<Void> forgetSurplus() {
    if (nextRound == null) {
      CompletableFuture<Void> round = new CompletableFuture<>();
      CompletableFuture<Void> before = lastRound;
      nextRound = round;
      lastRound = round;
      before.whenComplete((_, _) -> Futures.forward(beginRound(), round));
    }
    return lastRound;
  }

  private synchronized CompletableFuture<Void> beginRound() {
    nextRound = null;
    return readAll()
        .thenCompose(jobs ->
            CompletableFuture.allOf(
                surplus(jobs).stream()
                    .map(job -> metadata.delete(PREFIX + job.name()))
                    .toArray(CompletableFuture[]::new)));
  }

  /**
   * The jobs that are past the limits: the oldest of the group that has most, so that one group's
   * writer cannot push out another's.
   */
  private static List<Job> surplus(List<Job> newestFirst) {
    Map<String, Deque<Job>> byGroup = new TreeMap<>();
    newestFirst.forEach(
        job -> byGroup.computeIfAbsent(job.group(), _ -> new ArrayDeque<>()).add(job));
    long bytes = newestFirst.stream().mapToLong(JobRoutes::bytesOf).sum();
    List<Job> surplus = new ArrayList<>();
    while (newestFirst.size() - surplus.size() > MAX_JOBS || bytes > MAX_BYTES) {
      surplus.add(
          Collections.max(byGroup.values(), Comparator.comparingInt(Deque::size)).removeLast());
      bytes -= bytesOf(surplus.getLast());
    }
    return surplus;
  }

  private static long bytesOf(Job job) {
    return Bodies.MAPPER.writeValueAsBytes(job).length;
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

  /** The newest first. */
  private CompletableFuture<List<Job>> readAll() {
    return metadata
        .list(PREFIX, "", 2 * MAX_JOBS)
        .thenApplyAsync(entries ->
            entries.stream()
                .map(JobRoutes::decode)
                .sorted(Comparator.comparing(Job::updatedAt).reversed())
                .toList());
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
        Call.groupName(report.group()),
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
        report.error() == null ? null : Ascii.truncate(report.error(), MAX_TEXT_CHARS, "..."));
  }

  private static boolean maySee(Grant grant, Job job) {
    return grant.allows(Permission.MONITOR) || grant.mayWrite(job.group());
  }

  private static void requireWriter(Grant grant, Job job) {
    if (!grant.mayWrite(job.group())) {
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "the key " + Names.quote(grant.name()) + " may not write the group of job " + job.name());
    }
  }

  private static Job decode(Metadata.Entry entry) {
    return Bodies.MAPPER.readValue(entry.value().toByteArray(), Job.class).asSeenAt(Instant.now());
  }

  private static Refusal absent(String name) {
    return new Refusal(ErrorCode.NOT_FOUND, "there is no job named " + name);
  }
}
