package io.freshet.server.routes.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.control.ClusterMap;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.SavedCells;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.sources.Sources;
import io.freshet.staging.ShardBackups;
import io.freshet.staging.Staging;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads staging out as the lines of {@code /v1/changes} that would build it again. Those of several
 * runs are sent newest first, and may be sent more than once.
 */
public final class BackupRoutes {
  /** The bulk job that loads a backup. */
  public static final String RESTORE_JOB = ShardBackups.RESTORE_JOB;

  /** That of the lines, and so of a backup that holds them. */
  public static final int FORMAT = 4;

  private static final Map<String, String> NO_STORE = Map.of("Cache-Control", "no-store");

  /** A dead letter may have 3 MiB, and each of its bytes may take seven in a backup's JSON. */
  private static final int MAX_STATE_BYTES = 32 << 20;

  /**
   * PostgreSQL connectors sweep only the rows of earlier epochs, so a restored cluster has to count
   * on from here.
   */
  static final String LAST_EPOCH = "sources/last-epoch";

  /**
   * @param fence a backup that begins now holds every write up to here
   * @param epoch the value under {@link #LAST_EPOCH}, in hex; empty if there is none
   * @param shards the hashes of each, by its number
   */
  private record Start(
      String cluster,
      long configuration,
      String yaml,
      String fence,
      String epoch,
      List<BackupState.Range> shards,
      int format) {}

  private record Page(
      List<String> lines, List<BackupState.Entry> state, @Nullable String next, boolean diverged) {}

  private record State(@Nullable List<BackupState.Entry> state) {}

  private final Backend backend;
  private final BackupState state;

  public BackupRoutes(Backend backend) {
    this.backend = backend;
    state = new BackupState(backend);
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/backup", _ -> start()),
        Route.get(
                "/v1/backup/state",
                call -> {
                  requireWhole();
                  String from = call.parameter("from");
                  return Sources.inBackground(
                      () -> Reply.value(state.read(from)).withHeaders(NO_STORE));
                })
            .taking("from"),
        Route.put(
            "/v1/backup/state",
            call ->
                call.body(MAX_STATE_BYTES)
                    .thenCompose(body ->
                        Sources.inBackground(() -> restore(Bodies.read(body, State.class))))),
        Route.get("/v1/backup/rows", this::rows)
            .taking("shard", "after", "through", "builds_on", "from", "format"));
  }

  private CompletableFuture<Reply> start() {
    return backend
        .staging()
        .fence()
        .thenCombine(
            backend.metadata().get(LAST_EPOCH),
            (fence, epoch) -> {
              Configuration configuration = backend.configuration();
              ClusterMap map = backend.map();
              return Reply.value(
                      new Start(
                          map.clusterId(),
                          configuration.version(),
                          configuration.servedYaml(),
                          fence.toString(),
                          epoch
                              .map(entry -> HexFormat.of().formatHex(entry.value().toByteArray()))
                              .orElse(""),
                          map.shards().stream()
                              .map(shard -> BackupState.Range.of(map, shard.shard()))
                              .toList(),
                          FORMAT))
                  .withHeaders(NO_STORE);
            });
  }

  private Reply restore(State given) throws InterruptedException {
    if (given.state() == null || !given.state().stream().allMatch(BackupState.Entry::isWhole)) {
      throw new InvalidInputException("each entry of state needs a kind, a name and a value");
    }
    state.restore(given.state());
    return Reply.value(Map.of("restored", given.state().size()));
  }

  /** A cluster that is being restored may hold an item without its takedown. */
  private void requireWhole() {
    if (backend.isClosed()) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "the cluster is closed for a restore; back it up once that has ended");
    }
  }

  /**
   * An earlier release's command would put these lines under its own manifest, which that release
   * then cannot restore. It names no format, and is known only by its HTTP client.
   */
  private static void requirePresentFormat(Call call) {
    int unnamed = call.userAgent().startsWith("Java-http-client") ? 1 : FORMAT;
    if (call.number("format", unnamed, 1, Integer.MAX_VALUE) < FORMAT) {
      throw new InvalidInputException(
          "this cluster's backups are of format "
              + FORMAT
              + ", which an earlier release cannot restore; upgrade the freshet command. Another program adds the parameter format="
              + FORMAT);
    }
  }

  private CompletableFuture<Reply> rows(Call call) {
    requirePresentFormat(call);
    requireWhole();
    int shard = call.number("shard", 0, 0, backend.map().shards().size() - 1);
    long after = call.fence("after").sequence(shard);
    long through = call.fence("through").sequence(shard);
    BackupState.Range hashes = BackupState.Range.of(backend.map(), shard);
    return backend
        .backups()
        .export(shard, after, call.parameter("builds_on"), call.parameter("from"))
        .thenApplyAsync(
            found -> {
              requireWhole();
              ShardBackups.Page page =
                  found.orElseThrow(() ->
                      new Refusal(
                          ErrorCode.CONFLICT,
                          "shard " + shard + " no longer has this snapshot; begin it again"));
              if (!page.diverged() && page.sequence() < through) {
                throw new UnavailableException(
                    "shard " + shard + " has not reached the backup's fence");
              }
              Configuration configuration = backend.configuration();
              List<String> lines = new ArrayList<>();
              page.items().forEach(item -> addLines(configuration, item, after, lines));
              return Reply.value(
                  new Page(
                      lines,
                      page.windows().stream()
                          .map(window -> BackupState.entry(hashes, window))
                          .toList(),
                      page.next(),
                      page.diverged()));
            },
            backend.environment().workers().queries());
  }

  /** Derived groups, and an item's copy of its parent, are left out: a restore makes them anew. */
  private static void addLines(
      Configuration configuration, Staging.Item item, long after, List<String> lines) {
    ItemId parent = item.parentName();
    ItemId id = parent != null ? parent : item.id();
    Version deletedAt = item.row().deletedAt();
    List<Cell> cells = new ArrayList<>(item.row().cellsChangedAfter(after));
    if (deletedAt != null
        && cells.stream().noneMatch(cell -> cell.group() == configuration.owner())) {
      cells.add(item.row().cell(configuration.owner()));
    }
    for (Cell cell : cells) {
      GroupSpec group = configuration.group(cell.group());
      if (group != null && group.derive() == null && (group.link() == null || parent != null)) {
        Change.RestoreCell saved =
            new Change.RestoreCell(group.many() ? item.id() : id, cell, deletedAt);
        lines.add(new String(SavedCells.write(configuration, group, saved), UTF_8));
      }
    }
  }
}
