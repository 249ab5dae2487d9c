package io.freshet.server.routes.admin;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.runtime.Futures;
import io.freshet.server.erasure.Erasure;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hurries the erasure of what was deleted, and says what is left of it. */
public final class ErasureRoutes {
  private final Backend backend;

  public ErasureRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.post(
            "/v1/erasure/{id}",
            call ->
                backend.erasure().erase(ItemId.of(call.path("id"))).handle(ErasureRoutes::reply)),
        Route.post(
            "/v1/erasure",
            _ -> backend.erasure().askForPass().thenApply(_ -> Reply.value(Map.of("round", 0)))),
        Route.get(
                "/v1/erasure",
                call ->
                    backend
                        .erasure()
                        .left(call.number("round", 0, 0, Integer.MAX_VALUE))
                        .thenApply(
                            left -> Reply.value(Map.of("done", left.isEmpty(), "left", left))))
            .taking("round"));
  }

  private static Reply reply(Erasure.@Nullable Begun begun, @Nullable Throwable failure) {
    if (failure == null) {
      return Reply.value(requireNonNull(begun));
    }

    return Refusal.replyTo(
        Futures.cause(failure) instanceof Erasure.NotDeletedException refused
            ? new Refusal(
                refused.exists ? ErrorCode.CONFLICT : ErrorCode.NOT_FOUND,
                String.valueOf(refused.getMessage()))
            : failure);
  }
}
