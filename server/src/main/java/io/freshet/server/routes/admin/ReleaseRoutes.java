package io.freshet.server.routes.admin;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChangeReader;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.staging.Origin;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Releases an item from the times, links and debts that it has inherited in one group. */
public final class ReleaseRoutes {
  private static final Origin ORIGIN = Origin.live("release");

  private final Backend backend;

  public ReleaseRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(Route.post("/v1/release/{id}", this::release).taking("id", "group"));
  }

  private CompletableFuture<Reply> release(Call call) {
    ItemId id = ItemId.of(call.parameterOrPath("id"));
    Configuration configuration = backend.configuration();
    GroupSpec group = ChangeReader.group(configuration, Call.groupName(call.parameter("group")));
    if (!group.inputs().isEmpty()) {
      throw new InvalidInputException(
          "%s follows from other groups, and inherits nothing; \"freshet explain\" names the group to release"
              .formatted(group.name()));
    }
    if (!backend.map().isSince07()) {
      throw new InvalidInputException(
          "an item can be released only after \"freshet upgrade finish\"; until then, write the group for it");
    }
    Change release = new Change.Release(id, group.id(), Cell.EARLIER_ITEMS);
    return backend
        .staging()
        .write(configuration, ORIGIN, List.of(release))
        .thenApply(results -> reply(results.getFirst()));
  }

  private static Reply reply(WriteResult result) {
    if (result.outcome().asksForResend()) {
      throw new UnavailableException(String.valueOf(result.reason()));
    }
    if (result.outcome().isFailure()) {
      throw new InvalidInputException(String.valueOf(result.reason()));
    }
    return Reply.object(out -> {
      out.writeBooleanProperty("released", result.outcome() == Outcome.APPLIED);
      out.writeStringProperty("token", result.token().toString());
    });
  }
}
