package io.freshet.server.recovery;

import io.freshet.control.layout.Layout;
import io.freshet.control.recovery.Prospect;
import io.freshet.control.recovery.Recovery;
import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Futures;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Backends;
import io.freshet.server.security.Keys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Looking at a recovery of the control group, and running one. Both work without that group. */
public final class RecoveryRoutes {
  /**
   * @param needed whether the control group is lost
   * @param obstacles why a recovery would be refused
   */
  private record Plan(boolean needed, List<String> obstacles, List<String> risks) {}

  private record Done(long recovery, List<String> members, List<String> nextSteps) {}

  private final Backend backend;
  private final Backends backends;
  private final @Nullable Keys keys;

  public RecoveryRoutes(Backends backends, @Nullable Keys keys) {
    this.backends = backends;
    backend = backends.first();
    this.keys = keys;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/recovery", this::plan).forRecovery(),
        Route.post("/v1/recovery", this::run).taking("yes").forRecovery());
  }

  private CompletableFuture<Reply> plan(Call call) {
    requireMayRecover(call);
    return backend
        .recovery()
        .prospect()
        .thenApply(prospect ->
            Reply.value(
                new Plan(
                    prospect.isLost(),
                    prospect.obstacles(),
                    prospect.isRemedy() ? consequences(prospect, call).risks() : List.of())));
  }

  private CompletableFuture<Reply> run(Call call) {
    requireMayRecover(call);
    if (!call.flag("yes")) {
      throw new InvalidInputException(
          "a recovery may lose something. Read GET /v1/recovery, and then add yes=true");
    }
    Recovery.Repair repair =
        (collection, metadata, layout, millis) -> {
          new MetadataRepair().apply(collection, metadata, layout, millis);
          if (keys != null && collection.isDefault()) {
            keys.suspendAllBut(call.grant(), metadata);
          }
        };
    return backend
        .recovery()
        .run(repair)
        .handle((outcome, failure) -> {
          if (failure == null) {
            return Reply.value(describe(outcome, call));
          }
          throw Futures.cause(failure) instanceof InvalidInputException refusal
              ? new Refusal(ErrorCode.CONFLICT, "nothing was done, because " + refusal.getMessage())
              : new CompletionException(Futures.cause(failure));
        });
  }

  private void requireMayRecover(Call call) {
    if (keys != null) {
      keys.requireMayRecover(call.grant());
    }
  }

  private Done describe(Recovery.Outcome outcome, Call call) {
    Layout layout = outcome.layout();
    List<String> members = layout.controllers().getWantedList();
    return new Done(
        layout.recovery(),
        members,
        consequences(outcome.before(), call).nextSteps(outcome.isSettled(), members.size()));
  }

  private Consequences consequences(Prospect prospect, Call call) {
    return new Consequences(
        prospect,
        backends.all().stream()
            .anyMatch(each -> each.isConfigured() && !each.configuration().sources().isEmpty()),
        keys == null ? null : call.grant().name());
  }
}
