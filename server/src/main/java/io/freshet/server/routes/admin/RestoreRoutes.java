package io.freshet.server.routes.admin;

import com.google.protobuf.ByteString;
import io.freshet.control.Placement;
import io.freshet.model.Fence;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Restoring;
import io.freshet.runtime.Futures;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.sources.Sources;
import io.freshet.sources.support.SourceGaps;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The steps of a restore. The cluster is closed from the first to the last, and remembers how far
 * it has come, so that an interrupted restore can go on.
 */
public final class RestoreRoutes {
  private static final String HEX = "(?:[0-9a-f]{2}){1,1024}";
  private static final String POINT = "restore/point";
  private static final int MAX_POINT_CHARS = 200;

  /**
   * @param epoch that of the backup's connectors
   * @param point names the backup and its time
   */
  private record Beginning(@Nullable String epoch, @Nullable String point) {}

  /**
   * @param point the one that this cluster is restored from; null if none
   * @param loaded whether all its rows and state are in
   * @param empty whether nothing was ever written here, not even a delete
   */
  private record Progress(@Nullable String point, boolean loaded, boolean closed, boolean empty) {}

  /**
   * @param waits by the name of a source or a group, why it is not up to date
   * @param hidden for the groups among those that keep only a minority of the items hidden, if any,
   *     and serve nothing that may have been taken down: how many items are owed them
   * @param token covers every write so far, with its fan-out
   * @param configuration the version whose sources and groups these are
   */
  private record CatchUp(
      Map<String, String> waits, Map<String, Long> hidden, String token, long configuration) {}

  private final Backend backend;

  public RestoreRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.put("/v1/backup/epoch", this::begin),
        Route.get("/v1/backup/restore", _ -> Sources.inBackground(this::progress)),
        Route.put(
            "/v1/backup/restore/loaded",
            _ -> Sources.inBackground(() -> advance(Restoring.LOADING, Restoring.CATCHING_UP))),
        Route.get(
                "/v1/backup/restore/catch-up",
                call -> {
                  Duration age = Duration.ofMillis(call.number("age_ms", 0, 0, Integer.MAX_VALUE));
                  return Sources.inBackground(() -> catchUp(age));
                })
            .taking("age_ms"),
        Route.put(
            "/v1/backup/restore/open",
            _ -> Sources.inBackground(() -> advance(Restoring.CATCHING_UP, Restoring.NO))));
  }

  private CompletableFuture<Reply> begin(Call call) {
    return call.body()
        .thenCompose(body -> Sources.inBackground(() -> begin(Bodies.read(body, Beginning.class))));
  }

  /** Closes the cluster, starts an epoch of sequences, and takes over that of the connectors. */
  private Reply begin(Beginning given) throws InterruptedException {
    String connectors = given.epoch();
    String point = given.point();
    Configuration present = Task.await(backend.admin().configuration());
    if (connectors == null
        || !(connectors.isEmpty() || connectors.matches(HEX))
        || point == null
        || point.length() > MAX_POINT_CHARS
        || !present.sources().isEmpty()) {
      throw new InvalidInputException(
          "this takes a backup's epoch and point, on a cluster that has no sources yet");
    }
    if (!point.equals(point()) && !isEmpty()) {
      throw new InvalidInputException("this cluster has been written to; restore into a new one");
    }
    // It is random, so that two clusters restored from one backup differ too.
    long epoch = ThreadLocalRandom.current().nextLong(1L << 28, 1L << 32);
    Task.await(backend.admin().install(present.inEpoch(epoch)));
    if (!connectors.isEmpty()) {
      Task.await(backend.metadata().put(BackupRoutes.LAST_EPOCH, ByteString.fromHex(connectors)));
    }
    Task.await(backend.metadata().put(POINT, ByteString.copyFromUtf8(point)));
    return Reply.value(given);
  }

  private Reply progress() throws InterruptedException {
    String point = point();
    Restoring step = Task.await(backend.admin().configuration()).restoring();
    return Reply.value(
        new Progress(
            point, point != null && step != Restoring.LOADING, step != Restoring.NO, isEmpty()));
  }

  private Reply advance(Restoring from, Restoring to) throws InterruptedException {
    Configuration present = Task.await(backend.admin().configuration());
    if (present.restoring() == from) {
      Task.await(backend.admin().install(present.restoring(to)));
    }
    return progress();
  }

  private @Nullable String point() throws InterruptedException {
    return Task.await(backend.metadata().get(POINT))
        .map(entry -> entry.value().toStringUtf8())
        .orElse(null);
  }

  /** Whatever is here would keep a backup's cell out. */
  private boolean isEmpty() throws InterruptedException {
    for (Placement at : backend.map().shards()) {
      Staging.Page page = Task.await(backend.staging().scanWithParents(at.shard(), 0, null, 1));
      if (!page.items().isEmpty() || page.next() != null) {
        return false;
      }
    }
    return true;
  }

  /** In this order, since a source makes debts, and a paid debt makes writes. */
  private Reply catchUp(Duration age) throws InterruptedException {
    Configuration configuration = Task.await(backend.admin().configuration());
    Map<String, String> waits = new TreeMap<>();
    Task.await(backend.sources().catchingUp(backend.map(), configuration))
        .forEach((source, why) -> waits.put("source " + source, why));
    waits.putAll(doubts(configuration, waits.keySet()));
    List<Staging.ShardStatus> shards =
        Task.await(
            Futures.all(
                backend.map().shards().stream()
                    .map(at -> backend.staging().status(at.shard()))
                    .toList()));
    long items = shards.stream().mapToLong(Staging.ShardStatus::items).sum();
    Map<String, Long> hidden = new TreeMap<>();
    for (GroupSpec group : configuration.groups()) {
      // An item is judged by its stored link or inputs while newer ones are owed.
      boolean holdsInputs =
          group.lookup() != null
              && (group.serveStale() || !group.canHide())
              && configuration.groups().stream()
                  .anyMatch(other -> other.canHide() && configuration.follows(other, group.id()));
      boolean servesUnjudged =
          holdsInputs
              || (group.canHide()
                  && group.serveStale()
                  && (group.derive() != null || group.lookup() != null));
      // A backup has no derived or linked values, so such a group hides items until it is remade.
      boolean hidesUntilRemade = (group.canHide() || group.required()) && !group.inputs().isEmpty();
      boolean hidesUntilLookedUp =
          group.lookup() != null
              && !group.serveStale()
              && (group.canHide() || group.required() || group.id() == configuration.owner());
      if ((servesUnjudged || hidesUntilRemade || hidesUntilLookedUp)
          && isOwedFromBefore(age, group, shards)) {
        long owed =
            shards.stream().mapToLong(shard -> shard.owed().getOrDefault(group.id(), 0L)).sum();
        waits.put("group " + group.name(), "it can hide items, and " + owed + " are still owed it");
        // Such an item is served once it has read its parent, and the token covers that read.
        boolean needsOnlyACopy = group.link() != null && !group.canHide();
        if (needsOnlyACopy
            || (owed <= items / 2
                && (!servesUnjudged || isOwedOnlyByUnwritten(configuration, group)))) {
          hidden.put("group " + group.name(), owed);
        }
      }
    }
    Fence fence = Task.await(backend.staging().fence());
    return Reply.value(
        new CatchUp(
            waits, hidden, Fences.tokenThrough(configuration, fence), configuration.version()));
  }

  /** The sources, other than those waited for, that may have missed a takedown or a delete. */
  private Map<String, String> doubts(Configuration configuration, Set<String> waits)
      throws InterruptedException {
    Map<String, String> doubts = new TreeMap<>();
    for (Map.Entry<String, JsonNode> source : configuration.sources().entrySet()) {
      String name = "source " + source.getKey();
      GroupSpec group = configuration.group(source.getValue().path("group").asString(""));
      if (!waits.contains(name) && group != null && configuration.decidesWhatIsServed(group)) {
        String doubt = backend.sources().backups().doubt(source.getKey());
        if (doubt != null) {
          doubts.put(name, "it may have missed a takedown or a delete; " + doubt);
        }
      }
    }
    for (Gap gap : new SourceGaps(backend.metadata()).all()) {
      if (gap.closes(configuration) && !waits.contains("source " + gap.source())) {
        doubts.put(
            "source " + gap.source(),
            "it may have missed a takedown or a delete; %s. Reload it, or run `freshet sources accept-gap %s`"
                .formatted(gap.reason(), gap.source()));
      }
    }
    return doubts;
  }

  /** An item is not served before its owner has a value, so its debts can expose nothing. */
  private boolean isOwedOnlyByUnwritten(Configuration configuration, GroupSpec group)
      throws InterruptedException {
    if (group.lookup() == null) {
      return false;
    }
    for (Placement at : backend.map().shards()) {
      for (boolean bulk : List.of(false, true)) {
        List<ItemId> ids = owing(at, group, bulk, null);
        for (; !ids.isEmpty(); ids = owing(at, group, bulk, ids.getLast())) {
          if (Task.await(backend.staging().rows(ids)).values().stream()
              .anyMatch(row -> row.cell(configuration.owner()).version() != null)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private List<ItemId> owing(Placement at, GroupSpec group, boolean bulk, @Nullable ItemId after)
      throws InterruptedException {
    return Task.await(backend.staging().debts(at.shard(), group.id(), bulk, after, 100)).stream()
        .map(Staging.Debt::id)
        .toList();
  }

  private boolean isOwedFromBefore(Duration age, GroupSpec group, List<Staging.ShardStatus> shards)
      throws InterruptedException {
    for (int shard = 0; shard < shards.size(); shard++) {
      Staging.ShardStatus status = shards.get(shard);
      if (status.owed().getOrDefault(group.id(), 0L) > 0
          && (status.owedFor().getOrDefault(group.id(), Duration.ZERO).compareTo(age) >= 0
              || !Task.await(backend.staging().debts(shard, group.id(), true, null, 1))
                  .isEmpty())) {
        return true;
      }
    }
    return false;
  }
}
