package io.freshet.server.routes.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import io.freshet.control.Admin;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.level.Release;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.security.Permission;
import io.freshet.sources.Sources;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Following and finishing a rolling upgrade. */
public final class UpgradeRoutes {
  private final Admin admin;
  private final Sources sources;

  public UpgradeRoutes(Admin admin, Sources sources) {
    this.admin = admin;
    this.sources = sources;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/upgrade", _ -> status()).allow(Permission.MONITOR),
        Route.post("/v1/upgrade/finish", _ -> finish()));
  }

  private CompletableFuture<Reply> status() {
    return newlyClosing().thenApply(obstacles -> Reply.value(admin.upgrade().with(obstacles)));
  }

  private CompletableFuture<Reply> finish() {
    return newlyClosing()
        .thenCompose(obstacles -> {
          if (!obstacles.isEmpty()) {
            // The nodes come first, since one that is upgraded may remove a source's obstacle.
            String nodes =
                admin.upgrade().obstacles().stream()
                    .map(node -> node + "; and ")
                    .collect(joining());
            throw new InvalidInputException(
                "the upgrade was not finished, because "
                    + nodes
                    + "under its new defaults "
                    + String.join("; and ", obstacles));
          }
          return admin.finishUpgrade();
        })
        .thenApply(_ -> Reply.value(admin.upgrade()));
  }

  private CompletableFuture<List<String>> newlyClosing() {
    return admin
        .catchUp()
        .thenCompose(_ ->
            admin.upgrade().isUnfinished() && admin.upgrade().level() < Release.LEVEL_06
                ? sources.obstaclesToNewDefaults()
                : completedFuture(List.of()));
  }
}
