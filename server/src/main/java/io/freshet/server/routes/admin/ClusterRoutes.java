package io.freshet.server.routes.admin;

import io.freshet.control.Admin;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.NodeId;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Changing where replicas live. */
public final class ClusterRoutes {
  private record Copies(@Nullable Integer staging, @Nullable Integer search) {}

  private record Shards(@Nullable Integer shards, @Nullable Boolean automatic) {}

  private final Admin admin;

  public ClusterRoutes(Admin admin) {
    this.admin = admin;
  }

  public List<Route> routes() {
    return List.of(
        Route.put(
            "/v1/nodes/{node}/drain",
            call -> admin.drain(new NodeId(call.path("node"))).thenApply(_ -> draining(true))),
        Route.delete(
            "/v1/nodes/{node}/drain",
            call -> admin.undrain(new NodeId(call.path("node"))).thenApply(_ -> draining(false))),
        Route.put(
            "/v1/copies",
            call -> call.body().thenCompose(body -> setCopies(Bodies.read(body, Copies.class)))));
  }

  /** It concerns the admin's collection alone. */
  public Route splits() {
    return Route.put(
        "/v1/shards",
        call -> call.body().thenCompose(body -> split(Bodies.read(body, Shards.class))));
  }

  private static Reply draining(boolean draining) {
    return Reply.value(Map.of("draining", draining));
  }

  private CompletableFuture<Reply> setCopies(Copies copies) {
    if (copies.staging() != null && copies.search() == null) {
      return admin.setStagingCopies(copies.staging()).thenApply(_ -> Reply.value(copies));
    }
    if (copies.search() != null && copies.staging() == null) {
      return admin.setSearchCopies(copies.search()).thenApply(_ -> Reply.value(copies));
    }
    throw new InvalidInputException(
        "give the number of copies for one of \"staging\" and \"search\"");
  }

  private CompletableFuture<Reply> split(Shards wanted) {
    if (wanted.shards() != null && wanted.automatic() == null) {
      return admin.splitInto(wanted.shards()).thenApply(_ -> Reply.value(wanted));
    }
    if (wanted.automatic() != null && wanted.shards() == null) {
      return admin.setAutomaticSplits(wanted.automatic()).thenApply(_ -> Reply.value(wanted));
    }
    throw new InvalidInputException("give one of \"shards\" and \"automatic\"");
  }
}
