package io.freshet.server.routes;

import io.freshet.control.Role;
import io.freshet.server.http.Route;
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
   * Every node reports on itself and its cluster. Only a gateway serves the rest.
   *
   * @param keys null on a node without credentials
   */
  public static List<Route> routes(
      Backend backend, @Nullable Keys keys, PrometheusMeterRegistry meters, Set<Role> roles) {
    List<Route> routes = new ArrayList<>();
    routes.addAll(new NodeRoutes(backend, meters).routes());
    routes.addAll(new StatusRoutes(backend).routes());
    if (roles.contains(Role.GATEWAY)) {
      routes.addAll(new ChangeRoutes(backend, new OutcomeCounters(meters)).routes());
      routes.addAll(new QueryRoutes(backend).routes());
      routes.addAll(new StagingRoutes(backend).routes());
      routes.addAll(new ExplainRoutes(backend).routes());
      routes.addAll(new FeedRoutes(backend).routes());
      routes.addAll(new JobRoutes(backend.metadata()).routes());
      routes.addAll(new ConfigRoutes(backend).routes());
      routes.addAll(new AuditRoutes(backend).routes());
      routes.addAll(new ClusterRoutes(backend.admin()).routes());
      routes.addAll(new SourceRoutes(backend.sources()).routes());
      routes.addAll(new BackupRoutes(backend).routes());
      routes.addAll(new KeyRoutes(keys).routes());
      routes.addAll(BundledFiles.routes());
    }
    return routes;
  }
}
