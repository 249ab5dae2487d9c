package io.freshet.server.routes.admin;

import io.freshet.control.Admin;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.security.Permission;
import java.util.List;

/** Following and finishing a rolling upgrade. */
public final class UpgradeRoutes {
  private final Admin admin;

  public UpgradeRoutes(Admin admin) {
    this.admin = admin;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/upgrade", _ -> admin.catchUp().thenApply(_ -> Reply.value(admin.upgrade())))
            .allow(Permission.MONITOR),
        Route.post(
            "/v1/upgrade/finish",
            _ -> admin.finishUpgrade().thenApply(_ -> Reply.value(admin.upgrade()))));
  }
}
