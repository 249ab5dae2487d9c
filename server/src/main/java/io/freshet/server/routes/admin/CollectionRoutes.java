package io.freshet.server.routes.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.CollectionId;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.ChildGroups;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.Plan;
import io.freshet.runtime.Futures;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Permission;
import io.freshet.sources.Sources;
import io.freshet.sources.postgres.slot.LeftSlots;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Listing, making and dropping collections. */
public final class CollectionRoutes {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration WAIT_FOR_SLOTS = Duration.ofSeconds(20);

  /**
   * @param id unlike the name, it is never used again
   * @param configuration the version in force; 0 if there is none
   * @param items null if a shard did not answer
   */
  private record Listed(
      String name, String id, long configuration, int shards, @Nullable Long items) {}

  private final Backends backends;
  private final Backend first;

  public CollectionRoutes(Backends backends) {
    this.backends = backends;
    first = backends.first();
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/collections", this::list).allowAnyKey(),
        Route.delete("/v1/collections/{collection}", this::drop).taking("yes"));
  }

  /** What the routes of the configuration do for a name that no collection has. */
  public List<Route> creating() {
    return List.of(
        Route.post("/v1/config/plan", call -> plan(call).thenApply(ConfigRoutes::previewOfFirst)),
        Route.put(
            "/v1/config",
            call -> plan(call).thenCompose(plan -> create(call.path("collection"), plan))));
  }

  /** A backup goes by this list, so it is never that of an old map. */
  private CompletableFuture<Reply> list(Call call) {
    return first
        .admin()
        .catchUp()
        .thenCompose(_ ->
            Futures.all(
                backends.all().stream()
                    .filter(backend -> backend.isReachedBy(call.grant()))
                    .map(backend -> describe(backend, call.grant().allows(Permission.MONITOR)))
                    .toList()))
        .thenApply(all -> Reply.value(Map.of("collections", all)));
  }

  /** A key with a filter must not learn how many items there are. */
  private CompletableFuture<Listed> describe(Backend backend, boolean mayCount) {
    ClusterMap map = backend.view().map();
    String name = backend.collection().name();
    if (map == null) {
      return completedFuture(
          new Listed(name, backend.collection().idIn(first.map().clusterId()), 0, 0, null));
    }
    long version = map.configuration() == null ? 0 : map.configuration().version();
    CompletableFuture<List<Optional<Staging.ShardStatus>>> shards =
        mayCount ? backend.shardStatuses(map) : completedFuture(List.of(Optional.empty()));
    return shards.thenApply(all ->
        new Listed(
            name,
            map.clusterId(),
            version,
            map.shards().size(),
            all.contains(Optional.empty())
                ? null
                : all.stream().mapToLong(shard -> shard.orElseThrow().items()).sum()));
  }

  private CompletableFuture<Plan> plan(Call call) {
    String name = CollectionId.checkName(call.path("collection"));
    return ConfigRoutes.yaml(call)
        .thenCompose(yaml ->
            backends
                .requireAbsent(name)
                .thenCompose(_ -> first.admin().planCollection(name, yaml)));
  }

  private CompletableFuture<Reply> create(String name, Plan plan) {
    Configuration given = plan.next();
    return Sources.admit(null, given)
        .thenCompose(
            _ -> Sources.inBackground(() -> Sources.refusalAsFirst(given, /* mayAsk= */ true)))
        .thenAccept(refusal ->
            refusal.ifPresent(found -> {
              throw found;
            }))
        .thenCompose(_ -> Sources.requireZones(null, given))
        .thenCompose(_ -> first.admin().create(name, given))
        .thenCompose(_ -> new ConfigRoutes(backends.named(name, Grant.LOOPBACK)).applied(plan));
  }

  private CompletableFuture<Reply> drop(Call call) {
    String name = call.path("collection");
    if (name.equals(CollectionId.DEFAULT.name())) {
      throw new InvalidInputException("the collection default cannot be dropped");
    }
    return first
        .admin()
        .catchUp()
        .thenCompose(_ -> {
          Backend backend = backends.named(name, call.grant());
          if (!call.flag("yes")) {
            throw new Refusal(
                ErrorCode.CONFLICT,
                "nothing was done, because dropping "
                    + name
                    + " removes all its items for good. If that is meant, confirm it with --yes, or with ?yes=true");
          }
          return Sources.inBackground(() -> dropWithSlots(backend))
              .thenApply(_ -> Reply.value(Map.of("dropped", name)));
        });
  }

  /**
   * A slot that is left makes PostgreSQL keep its log for ever, and only the collection knows its
   * slots.
   */
  private static boolean dropWithSlots(Backend backend) throws InterruptedException {
    long deadline = System.nanoTime() + WAIT_FOR_SLOTS.toNanos();
    while (!hasLeftPostgres(backend)) {
      if (System.nanoTime() - deadline > 0) {
        throw new Refusal(
            ErrorCode.CONFLICT,
            "the collection %1$s is not dropped yet, because a replication slot of it is left in PostgreSQL. Its sources are being removed. See `freshet sources list --collection %1$s`, and then drop it again"
                .formatted(backend.collection().name()));
      }
      Thread.sleep(POLL);
    }
    Task.await(backend.admin().drop());
    return true;
  }

  /** Takes the next step towards that, if one is needed. */
  private static boolean hasLeftPostgres(Backend backend) throws InterruptedException {
    Configuration present = Task.await(backend.admin().configuration());
    if (present.indexes().stream().noneMatch(LeftSlots::mayMakeSlots)) {
      return !Task.await(LeftSlots.areLeft(backend.metadata()));
    }
    if (present.building() != null) {
      Task.await(backend.rebuilds().cancel());
    } else if (present.transition().second() == null) {
      Task.await(backend.admin().apply(ChildGroups.withoutSources(present.servedYaml())));
    }
    return false;
  }
}
