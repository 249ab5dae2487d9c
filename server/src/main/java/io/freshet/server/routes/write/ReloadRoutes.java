package io.freshet.server.routes.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.config.Restoring;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.Json;
import io.freshet.model.json.VersionJson;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.jobs.Job;
import io.freshet.server.jobs.JobTable;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.security.Permission;
import io.freshet.sources.reload.ImportSweep;
import io.freshet.sources.reload.Sweep;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The start of a complete import, and its sweep, a page for each call. */
public final class ReloadRoutes {
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,6})\\.((?:[0-9a-f]{2})*+)");

  private record Page(
      long kept,
      long missingImported,
      long missingOther,
      long keptOfItems,
      long missingOfItems,
      int takedowns,
      int endedGaps,
      int openGaps,
      @Nullable String cursor) {}

  private final Backend backend;

  public ReloadRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/reloads", this::begin).allow(Permission.WRITE).taking("fence", "age_ms"),
        Route.post("/v1/sweep", this::sweep)
            .allow(Permission.WRITE)
            .taking("group", "reload", "version", "withdraw", "cursor"));
  }

  private CompletableFuture<Reply> begin(Call call) {
    String given = call.parameter("fence");
    ClusterMap map = backend.map();
    Fence ofExport =
        given == null ? Fence.NONE : Fences.whole(map, "fence", Fences.read(map, given));
    long began = exportedAtMillis(call, given);
    return backend
        .staging()
        .fence()
        .thenApply(head -> {
          Fences.requireReached(head, ofExport);
          ReloadToken token =
              new ReloadToken(given == null ? head : ofExport, began, given != null);
          return Reply.value(Map.of("reload", token.write(map)));
        });
  }

  /** An export counts as the oldest that its fence or its files say. */
  private long exportedAtMillis(Call call, @Nullable String fence) {
    long written =
        Math.max(0, System.currentTimeMillis() - call.longNumber("age_ms", 0, 0, Long.MAX_VALUE));
    long fenced = fence == null ? written : Fence.takenAtMillis(fence);
    Configuration configuration = backend.configuration();
    if (fenced == 0
        && configuration.groups().stream()
            .anyMatch(group -> "kafka".equals(configuration.connectorOf(group)))) {
      throw new InvalidInputException(
          "the fence has no date, so the export cannot be ordered against Kafka's gaps and dead"
              + " letters. Take one with `freshet fence`, or use `dated` from GET /v1/fence");
    }
    return Math.min(written, fenced);
  }

  private CompletableFuture<Reply> sweep(Call call) {
    ReloadToken reload = ReloadToken.read(backend.map(), call.parameter("reload"));
    GroupSpec group = group(call);
    Version version = version(call.parameter("version"));
    Sweep.Cursor cursor = cursor(call.parameter("cursor"));
    Sweep.Scope scope = scope(call.parameter("withdraw"));
    return backend
        .staging()
        .fence()
        .thenCompose(head -> {
          Fences.requireReached(head, reload.fence());
          return scope != Sweep.Scope.NOTHING
              ? importsSince(reload, group)
              : completedFuture(List.<Job>of());
        })
        .thenCompose(others -> {
          ImportSweep sweep =
              new ImportSweep(
                  group,
                  reload.fence(),
                  oldestExport(reload, others),
                  version,
                  reload.precedesExport());
          Optional<Job> later =
              others.stream()
                  .filter(job -> !reload.precedesExport() && version == null && mayHaveWritten(job))
                  .findFirst();
          return later
              .map(job -> requireNoneGone(sweep, cursor, job))
              .orElseGet(CompletableFuture::allOf)
              .thenCompose(_ -> backend.sources().sweep(sweep, cursor, scope));
        })
        .thenCompose(page ->
            page.endedGaps() == 0
                ? completedFuture(page)
                : backend.admin().catchUp().thenApply(_ -> page))
        .thenApply(ReloadRoutes::reply);
  }

  /** The group's other imports that have run since this one's export. */
  private CompletableFuture<List<Job>> importsSince(ReloadToken reload, GroupSpec group) {
    String own = reload.write(backend.map());
    return new JobTable(backend.metadata())
        .readAll()
        .thenApply(jobs ->
            jobs.stream()
                .filter(job -> job.group().equals(group.name()) && !own.equals(job.reload()))
                .filter(job -> job.updatedAt().toEpochMilli() > reload.beganAtMillis())
                .toList());
  }

  /** The sweep spares their rows, so it makes up for no gap that one of their exports precedes. */
  private long oldestExport(ReloadToken reload, List<Job> others) {
    return others.stream()
        .filter(job -> job.reload() != null)
        .mapToLong(job -> ReloadToken.read(backend.map(), job.reload()).beganAtMillis())
        .reduce(reload.beganAtMillis(), Math::min);
  }

  private static boolean mayHaveWritten(Job job) {
    return job.state().equals(Job.RUNNING) || job.outcomes().containsKey(Outcome.APPLIED.label());
  }

  /** An unfenced export is no newer than its files, so it may lack the rows of any import since. */
  private CompletableFuture<Void> requireNoneGone(
      ImportSweep sweep, Sweep.Cursor cursor, Job later) {
    return backend
        .sources()
        .sweep(sweep, cursor, Sweep.Scope.NOTHING)
        .thenAccept(page -> {
          if (page.swept().tally().gone() > 0) {
            throw new Refusal(
                ErrorCode.CONFLICT,
                ("nothing was withdrawn, since the rows of the job %s may be newer than this export."
                        + " Run `freshet fence`, export again, and give --fence")
                    .formatted(later.name()));
          }
        });
  }

  private GroupSpec group(Call call) {
    Configuration configuration = backend.configuration();
    GroupSpec group = ChangeReader.group(configuration, Call.groupName(call.parameter("group")));
    if (!call.grant().isAdmin() && !call.grant().mayWrite(group.name())) {
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "the key " + Names.quote(call.grant().name()) + " may not write group " + group.name());
    }
    if (group.derive() != null || "postgres".equals(configuration.connectorOf(group))) {
      throw new InvalidInputException(
          "group "
              + group.name()
              + " is derived or filled from PostgreSQL, so no import holds its rows");
    }
    if (configuration.restoring() == Restoring.LOADING) {
      throw new UnavailableException("the cluster takes no sweep while a backup is loaded into it");
    }
    return group;
  }

  private static @Nullable Version version(@Nullable String text) {
    return text == null ? null : VersionJson.read(Json.readTree(text.getBytes(UTF_8)));
  }

  private static Sweep.Scope scope(@Nullable String withdraw) {
    return switch (withdraw == null ? "none" : withdraw) {
      case "none" -> Sweep.Scope.NOTHING;
      case "imported" -> Sweep.Scope.GONE;
      case "all" -> Sweep.Scope.GONE_AND_UNSURE;
      default -> throw new InvalidInputException("withdraw must be none, imported or all");
    };
  }

  private static Sweep.Cursor cursor(@Nullable String text) {
    Matcher parts = CURSOR.matcher(text == null ? "0." : text);
    if (!parts.matches()) {
      throw new InvalidInputException("the cursor is not one that /v1/sweep gave");
    }
    byte[] id = HexFormat.of().parseHex(parts.group(2));
    return new Sweep.Cursor(
        Integer.parseInt(parts.group(1)), id.length == 0 ? null : ItemId.fromUtf8(id));
  }

  private static Reply reply(ImportSweep.Page page) {
    Sweep.Tally tally = page.swept().tally();
    Sweep.Cursor next = page.swept().next();
    String cursor =
        next == null
            ? null
            : next.shard()
                + "."
                + (next.from() == null ? "" : HexFormat.of().formatHex(next.from().utf8()));
    return Reply.value(
        new Page(
            tally.kept(),
            tally.gone(),
            tally.unsure(),
            page.ofItems().kept(),
            page.ofItems().missing(),
            page.takedowns(),
            page.endedGaps(),
            page.openGaps(),
            cursor));
  }
}
