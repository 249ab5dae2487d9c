package io.freshet.server.routes.read;

import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.RecordWriter;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.server.security.Grant;
import io.freshet.server.security.Permission;
import io.freshet.staging.rules.Parents;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writers' view: acknowledged rows and fences, read linearizably. */
public final class StagingRoutes {
  private record Head(String fence, String dated, String token) {}

  private final Backend backend;
  private final ReadTurns turns;

  public StagingRoutes(Backend backend, ReadTurns turns) {
    this.turns = turns;
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/staging/{id}", this::row).allow(Permission.WRITE).taking("group", "id"),
        Route.get("/v1/fence", _ -> fence()).allow(Permission.WRITE, Permission.FEED));
  }

  private CompletableFuture<Reply> row(Call call) {
    ItemId id = ItemId.of(call.parameterOrPath("id"));
    return turns
        .row(backend, rowId(id, call.parameter("group")), call.memory())
        .thenApply(row -> {
          if (row.sequence() == 0) {
            throw new Refusal(
                ErrorCode.NOT_FOUND, "nothing was ever written to " + Names.quote(id.toString()));
          }

          Configuration configuration = backend.configuration();
          return Reply.json(out ->
              RecordWriter.writeStagingRow(
                  out, configuration, id, visiblePart(row, configuration, call.grant())));
        });
  }

  /** A linked group's parents have names of their own, apart from the items'. */
  private ItemId rowId(ItemId id, @Nullable String linkedGroup) {
    if (linkedGroup == null) {
      return id;
    }
    GroupSpec group = ChangeReader.group(backend.configuration(), linkedGroup);
    if (group.link() == null) {
      throw new InvalidInputException(
          "group " + group.name() + " is not linked, so it has no parents");
    }
    return Parents.id(group.id(), id.utf8());
  }

  /** A writer sees only the groups that it may write. */
  private static Row visiblePart(Row row, Configuration configuration, Grant grant) {
    if (grant.isAdmin() || row.isDeleted()) {
      return row;
    }
    Row visible = Row.EMPTY;
    for (GroupSpec group : configuration.groups()) {
      if (grant.mayWrite(group.name())) {
        visible = visible.with(row.cell(group.id()));
      }
    }
    return visible;
  }

  private CompletableFuture<Reply> fence() {
    String date = Fence.DATE_MARK + System.currentTimeMillis();
    return backend
        .staging()
        .fence()
        .thenApply(fence ->
            Reply.value(
                new Head(
                    Fences.write(backend.map(), fence),
                    Fences.write(backend.map(), fence) + date,
                    Fences.tokenThrough(backend.map().configuration(), fence))));
  }
}
