package io.freshet.server.routes;

import io.freshet.control.Role;
import io.freshet.server.http.Route;
import io.freshet.server.recovery.RecoveryRoutes;
import io.freshet.server.routes.admin.AuditRoutes;
import io.freshet.server.routes.admin.BackupRoutes;
import io.freshet.server.routes.admin.ClusterRoutes;
import io.freshet.server.routes.admin.ConfigRoutes;
import io.freshet.server.routes.admin.ErasureRoutes;
import io.freshet.server.routes.admin.KeyRoutes;
import io.freshet.server.routes.admin.ReleaseRoutes;
import io.freshet.server.routes.admin.RestoreRoutes;
import io.freshet.server.routes.admin.SourceRoutes;
import io.freshet.server.routes.admin.UpgradeRoutes;
import io.freshet.server.routes.read.ExplainRoutes;
import io.freshet.server.routes.read.FeedRoutes;
import io.freshet.server.routes.read.QueryRoutes;
import io.freshet.server.routes.read.ReadTurns;
import io.freshet.server.routes.read.SearchRoutes;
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
      Backend backend,
      WarmUp warmUp,
      @Nullable Keys keys,
      PrometheusMeterRegistry meters,
      Set<Role> roles) {
    Commands commands = new Commands(backend);
    List<Route> routes = new ArrayList<>();
    routes.addAll(new NodeRoutes(backend, warmUp, meters).routes());
    routes.addAll(new StatusRoutes(backend, warmUp).routes());
    routes.addAll(new RecoveryRoutes(backend, keys).routes());
    if (roles.contains(Role.GATEWAY)) {
      List<Route> gateway = new ArrayList<>();
      ReadTurns reads = new ReadTurns(backend.environment().loop());
      gateway.addAll(new ChangeRoutes(backend, new OutcomeCounters(meters)).routes());
      gateway.addAll(new SearchRoutes(backend, keys == null ? null : keys.cursorSeal()).routes());
      gateway.addAll(new QueryRoutes(backend).routes());
      gateway.addAll(new StagingRoutes(backend, reads).routes());
      gateway.addAll(new ExplainRoutes(backend, reads).routes());
      new FeedRoutes(backend, reads)
          .routes()
          .forEach(route -> gateway.add(route.provided(backend::requireOpen)));
      gateway.addAll(new JobRoutes(backend).routes());
      gateway.addAll(new ConfigRoutes(backend).routes());
      gateway.addAll(new AuditRoutes(backend).routes());
      gateway.addAll(new ErasureRoutes(backend).routes());
      gateway.addAll(new ReleaseRoutes(backend).routes());
      gateway.addAll(new ReloadRoutes(backend).routes());
      gateway.addAll(new ClusterRoutes(backend.admin()).routes());
      gateway.addAll(new UpgradeRoutes(backend.admin(), backend.sources()).routes());
      gateway.addAll(new SourceRoutes(backend).routes());
      gateway.addAll(new BackupRoutes(backend).routes());
      gateway.addAll(new RestoreRoutes(backend, keys).routes());
      gateway.addAll(new KeyRoutes(backend, keys).routes());
      gateway.add(commands.revisions());
      gateway.forEach(route -> routes.add(route.provided(warmUp::admit)));
      routes.addAll(BundledFiles.routes());
    }
    return routes.stream().map(commands::guarded).toList();
  }
}
