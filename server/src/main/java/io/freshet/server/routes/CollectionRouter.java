package io.freshet.server.routes;

import io.freshet.control.CollectionId;
import io.freshet.runtime.Loop;
import io.freshet.runtime.Pauses;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.security.Permission;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Serves each route {@code /v1/X} of a collection at {@code /v1/collections/NAME/X} too. Every
 * collection has routes of its own, so they share no queue and no window.
 */
final class CollectionRouter {
  private static final String PLAIN = "/v1";
  private static final String NAMED = "/v1/collections/{collection}";

  private final Backends backends;
  private final Function<Backend, List<Route>> routesOf;
  private final List<Route> whileAbsent;
  private final CompletableFuture<Pauses> pauses;
  private final Map<CollectionId, List<Route>> tables = new ConcurrentHashMap<>();

  /**
   * @param routesOf must give the same paths in the same order for every collection
   * @param whileAbsent what answers an admin at some of those paths while no collection has the
   *     name
   */
  CollectionRouter(
      Backends backends, Function<Backend, List<Route>> routesOf, List<Route> whileAbsent) {
    this.backends = backends;
    this.routesOf = routesOf;
    this.whileAbsent = whileAbsent;
    Loop loop = backends.first().environment().loop();
    pauses = CompletableFuture.supplyAsync(() -> new Pauses(loop), loop);
    backends.watchDrops(dropped -> tables.remove(dropped.collection()));
  }

  private List<Route> tableOf(Backend backend) {
    return tables.computeIfAbsent(backend.collection(), _ -> routesOf.apply(backend));
  }

  /** Those of {@code default}. */
  List<Route> plain() {
    return tableOf(backends.first()).stream()
        .map(route ->
            route.answeredBy(call -> {
              var _ = backends.named(CollectionId.DEFAULT.name(), call.grant());
              return route.endpoint().answer(call);
            }))
        .toList();
  }

  List<Route> named() {
    List<Route> table = tableOf(backends.first());
    return IntStream.range(0, table.size())
        .mapToObj(place ->
            table
                .get(place)
                .movedTo(
                    NAMED + table.get(place).path().substring(PLAIN.length()),
                    call -> answer(call, place)))
        .toList();
  }

  /** The precondition comes after the key here, since it would tell what collections there are. */
  private CompletableFuture<Reply> answer(Call call, int place) {
    String name = call.path("collection");
    if (backends.find(name) == null) {
      return answerWhileAbsent(call, name, tableOf(backends.first()).get(place));
    }
    Backend backend = backends.named(name, call.grant());
    Route route = tableOf(backend).get(place);
    if (!route.method().equals(HttpMethod.GET)
        && !route.permissions().contains(Permission.SEARCH)) {
      requireMeant(backend, call.arrivedNanos());
    }
    route.precondition().run();
    return route.endpoint().answer(call);
  }

  /**
   * A request that waited through a pause of this node may be meant for a dropped collection of the
   * same name.
   */
  private void requireMeant(Backend backend, long arrivedNanos) {
    if (!backends.wasServedAt(backend, arrivedNanos)
        && pauses.isDone()
        && pauses.join().happenedSince(arrivedNanos)) {
      throw new UnavailableException(
          "nothing was done, because this node paused and has heard of the collection only since; send the request again if it is still wanted");
    }
  }

  private CompletableFuture<Reply> answerWhileAbsent(Call call, String name, Route asked) {
    for (Route route : whileAbsent) {
      if (call.grant().isAdmin()
          && route.method().equals(asked.method())
          && route.path().equals(asked.path())) {
        return route.endpoint().answer(call);
      }
    }
    return backends
        .requireAbsent(name)
        .thenApply(_ -> {
          throw backends.refusal(name, call.grant());
        });
  }

  /** A request's path as it would be for {@code default}. */
  static String plainPath(String path) {
    return path.replaceFirst("^/v1/collections/[^/]+/", "/v1/");
  }
}
