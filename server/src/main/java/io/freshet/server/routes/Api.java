package io.freshet.server.routes;

import io.freshet.control.Role;
import io.freshet.server.http.Route;
import io.freshet.server.recovery.RecoveryRoutes;
import io.freshet.server.routes.admin.AuditRoutes;
import io.freshet.server.routes.admin.BackupRoutes;
import io.freshet.server.routes.admin.ClusterRoutes;
import io.freshet.server.routes.admin.CollectionRoutes;
import io.freshet.server.routes.admin.ConfigRoutes;
import io.freshet.server.routes.admin.ErasureRoutes;
import io.freshet.server.routes.admin.KeyRoutes;
import io.freshet.server.routes.admin.LoadRoutes;
import io.freshet.server.routes.admin.ReleaseRoutes;
import io.freshet.server.routes.admin.RestoreRoutes;
import io.freshet.server.routes.admin.SourceRoutes;
import io.freshet.server.routes.admin.UpgradeRoutes;
import io.freshet.server.routes.opensearch.OpenSearchRoutes;
import io.freshet.server.routes.read.ExplainRoutes;
import io.freshet.server.routes.read.FeedRoutes;
import io.freshet.server.routes.read.QueryRoutes;
import io.freshet.server.routes.read.ReadTurns;
import io.freshet.server.routes.read.SearchRoutes;
import io.freshet.server.routes.read.SeveralSearches;
import io.freshet.server.routes.read.StagingRoutes;
import io.freshet.server.routes.status.NodeRoutes;
import io.freshet.server.routes.status.StatusRoutes;
import io.freshet.server.routes.write.ChangeRoutes;
import io.freshet.server.routes.write.JobRoutes;
import io.freshet.server.routes.write.OutcomeCounters;
import io.freshet.server.routes.write.ReloadRoutes;
import io.freshet.server.security.Keys;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The table of routes. */
public final class Api {
  private Api() {}

  /**
   * Every node reports on itself and its cluster, and can recover it. Only a gateway serves the
   * rest.
   *
   * @param keys null on a node without credentials
   */
  public static List<Route> routes(
      Backends backends,
      WarmUp warmUp,
      @Nullable Keys keys,
      PrometheusMeterRegistry meters,
      Set<Role> roles) {
    Backend first = backends.first();
    Commands commands = new Commands(first);
    CollectionRouter status =
        new CollectionRouter(
            backends, backend -> new StatusRoutes(backend, backends, warmUp).routes(), List.of());
    List<Route> routes = new ArrayList<>();
    routes.addAll(new NodeRoutes(backends, warmUp, meters).routes());
    routes.addAll(new RecoveryRoutes(backends, keys).routes());
    routes.replaceAll(commands::guarded);
    routes.addAll(status.plain());
    if (roles.contains(Role.GATEWAY)) {
      List<Route> creating = new ArrayList<>(List.of(commands.revisions()));
      new CollectionRoutes(backends)
          .creating()
          .forEach(route -> creating.add(commands.guarded(route)));
      CollectionRouter router =
          new CollectionRouter(backends, backend -> ofCollection(backend, keys), creating);
      List<Route> gateway = new ArrayList<>(router.plain());
      ofCluster(backends, keys).forEach(route -> gateway.add(commands.guarded(route)));
      gateway.addAll(router.named());
      gateway.addAll(new OpenSearchRoutes(backends).routes());
      gateway.forEach(route -> routes.add(route.provided(warmUp::admit)));
      routes.addAll(BundledFiles.routes());
    }
    routes.addAll(status.named());
    return routes;
  }

  /** The routes that every collection has. */
  private static List<Route> ofCollection(Backend backend, @Nullable Keys keys) {
    Commands commands = new Commands(backend);
    ReadTurns reads = new ReadTurns(backend.environment().loop());
    List<Route> routes = new ArrayList<>();
    routes.addAll(
        new ChangeRoutes(backend, new OutcomeCounters(backend.environment().meters())).routes());
    routes.addAll(new SearchRoutes(backend, keys == null ? null : keys.cursorSeal()).routes());
    routes.addAll(new QueryRoutes(backend).routes());
    routes.addAll(new StagingRoutes(backend, reads).routes());
    routes.addAll(new ExplainRoutes(backend, reads).routes());
    new FeedRoutes(backend, reads)
        .routes()
        .forEach(route -> routes.add(route.provided(backend::requireOpen)));
    routes.addAll(new JobRoutes(backend).routes());
    routes.addAll(new ConfigRoutes(backend).routes());
    routes.addAll(new AuditRoutes(backend).routes());
    routes.addAll(new ErasureRoutes(backend).routes());
    routes.addAll(new ReleaseRoutes(backend).routes());
    routes.addAll(new ReloadRoutes(backend).routes());
    routes.addAll(new LoadRoutes(backend).routes());
    routes.add(new ClusterRoutes(backend.admin()).splits());
    routes.addAll(new SourceRoutes(backend).routes());
    routes.addAll(new BackupRoutes(backend).routes());
    routes.addAll(new RestoreRoutes(backend, keys).routes());
    routes.add(commands.revisions());
    return routes.stream().map(commands::guarded).toList();
  }

  /** A gateway's other routes. */
  private static List<Route> ofCluster(Backends backends, @Nullable Keys keys) {
    Backend first = backends.first();
    List<Route> routes = new ArrayList<>();
    routes.addAll(new ClusterRoutes(first.admin()).routes());
    routes.addAll(new UpgradeRoutes(first.admin(), first.sources()).routes());
    routes.addAll(new KeyRoutes(backends, keys).routes());
    routes.addAll(new CollectionRoutes(backends).routes());
    routes.addAll(new SeveralSearches(backends, keys == null ? null : keys.cursorSeal()).routes());
    return routes;
  }
}
