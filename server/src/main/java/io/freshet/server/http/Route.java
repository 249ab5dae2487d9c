package io.freshet.server.http;

import io.freshet.runtime.UnavailableException;
import io.freshet.server.security.Permission;
import io.vertx.core.http.HttpMethod;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the API. A new route is for admins only, and takes no query parameters.
 *
 * @param path as in OpenAPI, such as {@code /v1/items/{id}}
 * @param permissions a caller needs one of them; if there are none, the route is public
 * @param parameters the query parameters that it takes; any other is refused
 * @param servesRecovery whether it takes a node's last keys however long the control group is away
 * @param precondition may throw, as an endpoint does, before the key is checked
 */
public record Route(
    HttpMethod method,
    String path,
    Set<Permission> permissions,
    List<String> parameters,
    boolean servesRecovery,
    Runnable precondition,
    Endpoint endpoint) {

  /**
   * Answers a request. It may throw, or fail with, a {@link Refusal}, an {@link
   * InvalidInputException} or an {@link UnavailableException}. It must not block.
   */
  public interface Endpoint {
    CompletableFuture<Reply> answer(Call call);
  }

  public static Route get(String path, Endpoint endpoint) {
    return of(HttpMethod.GET, path, endpoint);
  }

  public static Route post(String path, Endpoint endpoint) {
    return of(HttpMethod.POST, path, endpoint);
  }

  public static Route put(String path, Endpoint endpoint) {
    return of(HttpMethod.PUT, path, endpoint);
  }

  public static Route delete(String path, Endpoint endpoint) {
    return of(HttpMethod.DELETE, path, endpoint);
  }

  public Route allow(Permission first, Permission... others) {
    return new Route(
        method,
        path,
        EnumSet.of(first, others),
        parameters,
        servesRecovery,
        precondition,
        endpoint);
  }

  public Route allowAnyKey() {
    return new Route(
        method,
        path,
        EnumSet.allOf(Permission.class),
        parameters,
        servesRecovery,
        precondition,
        endpoint);
  }

  public Route allowEveryone() {
    return new Route(method, path, Set.of(), parameters, servesRecovery, precondition, endpoint);
  }

  public Route taking(String... names) {
    return new Route(
        method, path, permissions, List.of(names), servesRecovery, precondition, endpoint);
  }

  /** Only for what neither shows nor changes an item. */
  public Route forRecovery() {
    return new Route(method, path, permissions, parameters, true, precondition, endpoint);
  }

  public Route answeredBy(Endpoint other) {
    return new Route(method, path, permissions, parameters, servesRecovery, precondition, other);
  }

  /** The same operation at another path, where it has another endpoint and no precondition. */
  public Route movedTo(String otherPath, Endpoint other) {
    return new Route(method, otherPath, permissions, parameters, servesRecovery, () -> {}, other);
  }

  /** Every {@code GET} also answers {@code HEAD}. */
  List<HttpMethod> methods() {
    return method.equals(HttpMethod.GET) ? List.of(method, HttpMethod.HEAD) : List.of(method);
  }

  /** The check comes before any that the route has already. */
  public Route provided(Runnable check) {
    Runnable both =
        () -> {
          check.run();
          precondition.run();
        };
    return new Route(method, path, permissions, parameters, servesRecovery, both, endpoint);
  }

  private static Route of(HttpMethod method, String path, Endpoint endpoint) {
    return new Route(method, path, Set.of(Permission.ADMIN), List.of(), false, () -> {}, endpoint);
  }
}
