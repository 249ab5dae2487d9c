package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.audit.Check;
import io.freshet.sources.audit.Place;
import io.freshet.sources.sql.Database;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Finds the rows of a table that changed, came or went with no event. Staging's items are sought in
 * the table, and then the table's rows in staging.
 *
 * <p>A difference may be a change on its way, so it is confirmed at a mark in the log. Once staging
 * and the table both have every commit before the mark, the row is read. Once staging has every
 * commit that this read could see, its cell is read. If the cell is still from before the mark, no
 * event lies between the two. The repair takes the mark as its version, so any later commit wins.
 */
final class TableCheck implements Check {
  private final PostgresSource source;
  private final Context context;
  private final GroupSpec group;
  private final Activity activity;
  private final Slots slots;

  TableCheck(PostgresSource source, Context context, GroupSpec group, Activity activity) {
    this.source = source;
    this.context = context;
    this.group = group;
    this.activity = activity;
    slots = new Slots(context, activity.name());
  }

  @Override
  public int perSecond() {
    return source.auditPerSecond;
  }

  @Override
  public Page page(Place place, int rows, Mode mode) throws InterruptedException, SQLException {
    Epoch epoch = streaming();
    try (Connection connection =
        source.database.connect(activity.secrets(), Connector.QUERY_PATIENCE)) {
      Table table = table(connection, epoch);
      Map<ItemId, Table.Tuple> found;
      Map<ItemId, Cell> cells;
      Place next;
      if (place.inSource()) {
        List<Table.Tuple> read =
            table.readAfter(connection, place.sourceRow(), rows, epoch.snapshotVersion());
        found = byId(read);
        cells = cells(found.keySet());
        next =
            read.size() < rows
                ? null
                : Place.afterSourceRow(requireNonNull(read.getLast().idText()));
      } else {
        Place.Cells scanned = place.scan(context, group, rows);
        cells = Maps.filterValues(scanned.byId(), cell -> cameFromRow(cell, epoch));
        found = byId(table.read(connection, cells.keySet(), epoch.snapshotVersion()));
        next = Objects.requireNonNullElse(scanned.next(), Place.afterSourceRow(""));
      }
      List<ItemId> suspects = differing(cells, found, epoch);
      boolean mayRemove = mode == Mode.ASKED || !isOwner() || !isPartitioned(connection, table);
      List<ItemId> repairable =
          suspects.stream().filter(id -> mayRemove || found.containsKey(id)).toList();
      int spared = suspects.size() - repairable.size();
      String problem =
          spared == 0
              ? ""
              : "rows are gone from "
                  + table.name()
                  + ". If no partition is detached for now, `freshet audit --sources` deletes their items";
      try {
        List<Missed> missed =
            repairable.isEmpty()
                ? List.of()
                : repair(connection, epoch, repairable, cells.size(), mayRemove);
        return new Page(cells.size() - spared, spared, problem, missed, next);
      } catch (TimeoutException e) {
        return new Page(0, cells.size(), describe(e), List.of(), next);
      }
    }
  }

  private List<Missed> repair(
      Connection connection, Epoch epoch, List<ItemId> suspects, int sampled, boolean mayRemove)
      throws InterruptedException, SQLException, TimeoutException {
    SlotFence fence = new SlotFence(connection, slots.name(epoch));
    Version mark = Version.of(epoch.number(), fence.awaitStaging(), 0);
    fence.awaitTable();
    Table table = table(connection, epoch);
    Map<ItemId, Table.Tuple> found = byId(table.read(connection, suspects, mark));
    fence.awaitStaging();
    Map<ItemId, Cell> cells = cells(suspects);
    cells.values().removeIf(cell -> !mark.isAfter(cell.latest()));
    List<ItemId> wrong = differing(cells, found, epoch);
    wrong.removeIf(id -> !mayRemove && !found.containsKey(id));

    long gone = wrong.stream().filter(id -> !found.containsKey(id)).count();
    if (isOwner() && 2 * gone > sampled) {
      // Deletes are final, so this is for a sweep, which counts them all and asks for approval.
      slots.update(epoch, now -> now.moved(Epoch.Phase.STREAM, Epoch.Phase.VOID, ""));
      throw new UnavailableException(
          "most items of a sample are gone from " + table.name() + ", so a new snapshot is taken");
    }
    Sink sink = new Sink(context, Origin.live("audit"), activity);
    List<Missed> missed = new ArrayList<>();
    for (ItemId id : wrong) {
      Table.Tuple row = found.get(id);
      if (row != null) {
        row.stage(sink, mark, mark);
      } else {
        Object[] onlyId = {id.toString()};
        sink.add(
            Context.removal(context.configuration(), id, group.id(), mark),
            new Table.Tuple(table, mark, onlyId));
      }
      missed.add(new Missed(id.toString(), group.name(), mark.toString()));
    }
    sink.flush();
    return missed;
  }

  private boolean isOwner() {
    return group.id() == context.configuration().owner();
  }

  /**
   * The rows of a detached partition leave with no event, and may come back; a deleted item cannot.
   */
  private static boolean isPartitioned(Connection connection, Table table) throws SQLException {
    return Database.column(
            connection, "select relkind from pg_class where oid = ?", Long.toString(table.oid()))
        .contains("p");
  }

  private Epoch streaming() throws InterruptedException {
    Epoch epoch = slots.current();
    if (epoch == null || epoch.phase() != Epoch.Phase.STREAM) {
      throw new UnavailableException("the source is taking a snapshot, or is paused");
    }
    return epoch;
  }

  /** Fails unless a query of the table shows what the epoch's log should have brought. */
  private Table table(Connection connection, Epoch epoch) throws SQLException {
    Catalog catalog = source.catalog(connection);
    if (!catalog.problems().isEmpty()) {
      throw new UnavailableException(catalog.problems().getFirst().what());
    }
    if (!epoch.origin().endsWith("/" + catalog.fingerprint())) {
      throw new UnavailableException("the tables have changed, and a new snapshot is due");
    }
    return catalog.tables().stream()
        .filter(table -> table.group().id() == group.id())
        .findFirst()
        .orElseThrow();
  }

  /** An owed cell is left to its resolver. */
  private List<ItemId> differing(
      Map<ItemId, Cell> cells, Map<ItemId, Table.Tuple> found, Epoch epoch) {
    List<ItemId> ids = new ArrayList<>();
    cells.forEach((id, cell) -> {
      Table.Tuple row = found.get(id);
      if (cell.owed() == null && (row == null ? cameFromRow(cell, epoch) : !holds(cell, row))) {
        ids.add(id);
      }
    });
    return ids;
  }

  /** Whether the cell says that the table has a row. A value that came from elsewhere does not. */
  private boolean cameFromRow(Cell cell, Epoch epoch) {
    Version version = cell.version();
    return version != null
        && version.part(0) == epoch.number()
        && !epoch.snapshotVersion().isAfter(version)
        && (isOwner() || !Fields.EMPTY.equals(cell.fields()));
  }

  private boolean holds(Cell cell, Table.Tuple row) {
    Fields stored = cell.version() == null ? null : cell.fields();
    try {
      return stored != null && Conversions.convert(group, stored).equals(row.fields());
    } catch (InvalidInputException unusable) {
      return false;
    }
  }

  /** A deleted item is left out: it stays deleted whatever the table holds. */
  private Map<ItemId, Cell> cells(Collection<ItemId> ids) throws InterruptedException {
    Map<ItemId, CompletableFuture<Row>> reads = new LinkedHashMap<>();
    ids.forEach(id -> reads.put(id, context.read(id, group.id())));
    Map<ItemId, Cell> cells = new LinkedHashMap<>();
    for (Map.Entry<ItemId, CompletableFuture<Row>> read : reads.entrySet()) {
      Row row = Task.await(read.getValue());
      if (!row.isDeleted()) {
        cells.put(read.getKey(), row.cell(group.id()));
      }
    }
    return cells;
  }

  private static Map<ItemId, Table.Tuple> byId(List<Table.Tuple> rows) {
    Map<ItemId, Table.Tuple> byId = new LinkedHashMap<>();
    for (Table.Tuple row : rows) {
      try {
        byId.put(row.id(), row);
      } catch (InvalidInputException unusable) {
        // No item can have this id, so staging holds nothing stale under it.
      }
    }
    return byId;
  }

  @Override
  public String describe(Throwable failure) {
    return activity.secrets().redact(Activity.describe(failure));
  }

  @Override
  public void close() {}
}
