package io.freshet.server.routes;

import io.freshet.control.CollectionId;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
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
  private final Map<CollectionId, List<Route>> tables = new ConcurrentHashMap<>();

  /**
   * @param routesOf must give the same paths in the same order for every collection
   */
  CollectionRouter(Backends backends, Function<Backend, List<Route>> routesOf) {
    this.backends = backends;
    this.routesOf = routesOf;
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
    Route route = tableOf(backends.named(call.path("collection"), call.grant())).get(place);
    route.precondition().run();
    return route.endpoint().answer(call);
  }

  /** A request's path as it would be for {@code default}. */
  static String plainPath(String path) {
    return path.replaceFirst("^/v1/collections/[^/]+/", "/v1/");
  }
}
