package io.freshet.server.routes.read;

import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.runtime.Futures;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.ItemLookup;
import io.freshet.server.http.Call;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.routes.Backend;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Why an item looks as it does: its staged row beside its served record. */
public final class ExplainRoutes {
  private final Backend backend;
  private final ReadTurns turns;

  /** Apart from {@link #turns}, so that a search that is down holds up no read of staging. */
  private final ReadTurns explanations;

  public ExplainRoutes(Backend backend, ReadTurns turns) {
    this.turns = turns;
    this.backend = backend;
    explanations = new ReadTurns(backend.environment().loop());
  }

  public List<Route> routes() {
    return List.of(Route.get("/v1/explain/{id}", this::explain).taking("id"));
  }

  /** Both reads share a turn, or a burst's first reads would leave no memory for any second. */
  private CompletableFuture<Reply> explain(Call call) {
    ItemId id = ItemId.of(call.parameterOrPath("id"));
    return explanations.take(backend.map().shardOf(id), () -> explain(id, call.memory()));
  }

  /** Staging is read last, so that it is never behind what is shown as served. */
  private CompletableFuture<Reply> explain(ItemId id, Reservation memory) {
    return backend
        .queries()
        .inspect(id)
        .thenCompose(served -> {
          ItemRecord record = served.record();
          long servedBytes = record == null ? 0 : record.row().bytes().length;
          memory.holdForReply(servedBytes);
          return turns
              .row(backend, id, memory)
              .thenCompose(row -> {
                memory.holdForReply(servedBytes + row.bytes().length);
                return explain(id, row, served);
              });
        });
  }

  /** Such a cell has the sequence of the delete, and no longer that of its own write. */
  private boolean wasEmptiedByDelete(Row row, Cell cell) {
    int owner = backend.configuration().owner();
    return row.isDeleted()
        && cell.group() != owner
        && cell.changedAt() == row.cell(owner).changedAt();
  }

  private CompletableFuture<Reply> explain(ItemId id, Row row, ItemLookup found) {
    // A search replica keeps nothing of a deleted item.
    ItemLookup served =
        row.isDeleted() && found.record() == null
            ? new ItemLookup(
                new ItemRecord(id, ItemRecord.Visibility.DELETED, Row.EMPTY),
                found.shard(),
                found.sequence())
            : found;
    List<Cell> cells = row.cells().stream().filter(cell -> !wasEmptiedByDelete(row, cell)).toList();
    return Futures.all(
            cells.stream()
                .map(cell -> backend.staging().age(served.shard(), cell.changedAt()))
                .toList())
        .thenCombine(
            backend.queries().due(backend.configuration()),
            (ages, due) -> {
              Instant now = Instant.ofEpochMilli(backend.environment().loop().wallMillis());
              Map<Integer, Instant> times = new HashMap<>();
              for (int i = 0; i < cells.size(); i++) {
                int group = cells.get(i).group();
                ages.get(i).ifPresent(age -> times.put(group, now.minusMillis(age.toMillis())));
              }
              return Reply.object(
                  new Explanation(backend.configuration(), id, row, served, times, due)::write);
            });
  }
}
