package io.freshet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Permission;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Takes a request through the door to its endpoint, and writes the reply or the error. */
final class Dispatcher {
  private static final String PATH_PARAMETER = "\\{(\\w+)}";

  private final List<Route> routes;
  private final Door door;
  private final MemoryBudget budget;
  private final MeterRegistry meters;
  private final SocketQueue searches = new SocketQueue(System.nanoTime());
  private final RefusalPace refusals = new RefusalPace(System.nanoTime());

  Dispatcher(List<Route> routes, Door door, MemoryBudget budget, MeterRegistry meters) {
    this.routes = routes;
    this.door = door;
    this.budget = budget;
    this.meters = meters;
  }

  void expectAFlood() {
    searches.expectAFlood(System.nanoTime());
  }

  Router newRouter(Vertx vertx) {
    Router router = Router.router(vertx);
    for (Route route : routes) {
      Map<Integer, Timer> timers = new ConcurrentHashMap<>();
      var routed = router.route(route.path().replaceAll(PATH_PARAMETER, ":$1"));
      route.methods().forEach(routed::method);
      routed
          // An id is data: "." and ".." must not be resolved as they are in a file's path.
          .useNormalizedPath(false)
          .handler(routing ->
              handle(
                  route,
                  routing,
                  status -> timers.computeIfAbsent(status, _ -> timer(route, status))));
    }
    List<String> paths = routes.stream().map(Route::path).distinct().toList();
    router.errorHandler(
        400,
        routing -> refuse(routing, ErrorCode.INVALID, "the URL or the Host header is malformed"));
    router.errorHandler(
        404,
        routing -> {
          if (OpenSearchErrors.areFor(routing.request())) {
            send(routing.request(), OpenSearchErrors.unsupported(routing.request()));
          } else {
            refuse(
                routing,
                ErrorCode.NOT_FOUND,
                Names.unknown("path", String.valueOf(routing.request().path()), paths));
          }
        });
    router.errorHandler(405, routing -> refuseMethod(routing.request()));
    router.errorHandler(
        500,
        routing ->
            send(routing.request(), Refusal.replyTo(Objects.requireNonNull(routing.failure()))));
    return router;
  }

  private void handle(Route route, RoutingContext routing, IntFunction<Timer> timers) {
    HttpServerRequest request = routing.request();
    Trace trace = Trace.of(request);
    Context context = routing.vertx().getOrCreateContext();
    Executor eventLoop = task -> context.runOnContext(_ -> task.run());
    CompletableFuture<Grant> admitted = admit(route, request);
    if (!admitted.isDone()) {
      request.pause();
      admitted = admitted.whenCompleteAsync((_, _) -> request.resume(), eventLoop);
    }
    admitted.whenComplete((grant, refused) -> {
      Reservation memory = budget.open();
      Call call =
          new Call(
              routing,
              context,
              memory,
              trace,
              refused == null ? grant : Grant.NOTHING,
              () -> checkKey(route, request),
              searches);
      CompletableFuture<Reply> answered =
          refused == null ? answer(route, routing, call) : failedFuture(refused);
      answered.whenCompleteAsync(
          (reply, failure) -> {
            Reply given = failure == null ? reply : errorFor(request, failure);
            Consumer<Reservation> sender =
                held -> {
                  trace.sign(request);
                  timers
                      .apply(send(request, held, given))
                      .record(System.nanoTime() - trace.beganNanos(), TimeUnit.NANOSECONDS);
                };
            long millis =
                isRefusedSearch(route, given) ? refusals.next(System.nanoTime()).toMillis() : 0;
            if (millis == 0) {
              sender.accept(memory);
            } else {
              memory.close();
              routing.vertx().setTimer(millis, _ -> sender.accept(budget.open()));
            }
          },
          eventLoop);
    });
  }

  private static boolean isRefusedSearch(Route route, Reply reply) {
    return reply.status() == ErrorCode.THROTTLED.status()
        && route.permissions().contains(Permission.SEARCH);
  }

  private CompletableFuture<Grant> admit(Route route, HttpServerRequest request) {
    try {
      route.precondition().run();
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
    return checkKey(route, request);
  }

  private CompletableFuture<Grant> checkKey(Route route, HttpServerRequest request) {
    return route.permissions().isEmpty()
        ? completedFuture(Grant.NOTHING)
        : door.admit(route, request);
  }

  private static CompletableFuture<Reply> answer(Route route, RoutingContext routing, Call call) {
    try {
      authorize(route, call.grant());
      checkParameters(route, routing);
      CompletableFuture<Reply> answer = route.endpoint().answer(call);
      // A read may wait for what is written after its key was revoked. A change that was made is
      // reported.
      boolean reads =
          route.method().equals(HttpMethod.GET) || route.permissions().contains(Permission.SEARCH);
      return reads
          ? answer.thenCompose(reply -> call.checkKeyAgain().thenApply(_ -> reply))
          : answer;
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  private static void authorize(Route route, Grant grant) {
    for (Permission enough : route.permissions()) {
      if (grant.allows(enough)) {
        return;
      }
    }
    if (!route.permissions().isEmpty()) {
      String needed =
          route.permissions().stream().map(Permission::label).collect(Collectors.joining(" or "));
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "the key " + Names.quote(grant.name()) + " lacks the role " + needed);
    }
  }

  private static void checkParameters(Route route, RoutingContext routing) {
    if (routing.request().query() == null) {
      return;
    }
    for (String name : routing.queryParams().names()) {
      if (!route.parameters().contains(name)) {
        throw new InvalidInputException(Names.unknown("parameter", name, route.parameters()));
      }
      if (routing.queryParams().getAll(name).size() > 1) {
        throw new InvalidInputException("the parameter " + name + " is given twice");
      }
    }
  }

  private static Reply errorFor(HttpServerRequest request, Throwable failure) {
    return OpenSearchErrors.areFor(request)
        ? OpenSearchErrors.reply(Refusal.of(failure))
        : Refusal.replyTo(failure);
  }

  private void refuseMethod(HttpServerRequest request) {
    if (OpenSearchErrors.areFor(request)) {
      send(request, OpenSearchErrors.unsupported(request));
      return;
    }
    String path = String.valueOf(request.path());
    String allowed =
        routes.stream()
            .filter(route -> path.matches(route.path().replaceAll(PATH_PARAMETER, "[^/]+") + "/?"))
            .flatMap(route -> route.methods().stream())
            .map(HttpMethod::name)
            .collect(Collectors.joining(", "));
    Refusal refusal =
        new Refusal(ErrorCode.METHOD_NOT_ALLOWED, "this path does not take " + request.method());
    send(request, refusal.toReply().withHeaders(Map.of("Allow", allowed)));
  }

  private void refuse(RoutingContext routing, ErrorCode code, String message) {
    send(routing.request(), new Refusal(code, message).toReply());
  }

  void send(HttpServerRequest request, Reply reply) {
    Trace.of(request).sign(request);
    send(request, budget.open(), reply);
  }

  /** Renders and writes a reply, and gives the status that was sent. */
  private static int send(HttpServerRequest request, Reservation memory, Reply reply) {
    try {
      new ReplySender(request, memory).send(reply);
      return reply.status();
    } catch (RuntimeException e) {
      Reply error = errorFor(request, e);
      new ReplySender(request, memory).send(error);
      return error.status();
    }
  }

  private Timer timer(Route route, int status) {
    List<Integer> bounds =
        SearchTimers.isSearch(route.path())
            ? SearchTimers.BOUNDS_MILLIS
            : List.of(5, 25, 100, 250, 1000, 5000);
    return Timer.builder(SearchTimers.REQUESTS)
        .description("Time from a request's first line to its reply")
        .tags("route", route.method() + " " + route.path(), "status", Integer.toString(status))
        .serviceLevelObjectives(bounds.stream().map(Duration::ofMillis).toArray(Duration[]::new))
        .register(meters);
  }
}
