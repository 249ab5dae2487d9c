package io.freshet.sources.postgres.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.sources.audit.Check;
import io.freshet.sources.audit.Place;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.MarkedRead;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.PostgresSettings;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.Origin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;

/**
 * Finds the rows of a table that changed, came or went with no event. Staging's items are sought in
 * the table, and then the table's rows in staging.
 *
 * <p>A difference may be a change on its way, so it is confirmed by a {@link MarkedRead}. If the
 * cell is still from before the mark after that, no event lies between the two.
 */
public final class TableCheck implements Check {
  private static final int MANY_ROWS = 50;

  private final PostgresSettings source;
  private final Context context;
  private final GroupSpec group;
  private final Activity activity;
  private final Slots slots;
  private final AuditRate rate;

  public TableCheck(PostgresSettings source, Context context, GroupSpec group, Activity activity) {
    this.source = source;
    this.context = context;
    this.group = group;
    this.activity = activity;
    rate = new AuditRate(source, context);
    slots = new Slots(context, activity.name());
  }

  @Override
  public int perSecond() {
    return rate.perSecond();
  }

  @Override
  public Page page(Place place, int rows, Mode mode) throws InterruptedException, SQLException {
    Epoch epoch = slots.streaming(group.id());
    try (Connection connection =
        source.database.connect(activity.secrets(), Catalog.QUERY_PATIENCE)) {
      Table table = source.table(connection, epoch, group.id());
      rate.follow(connection, table);
      TableReader reader = new TableReader(connection, table, epoch.snapshotVersion());
      List<ItemId> suspects = new ArrayList<>();
      Map<ItemId, Cell> cells;
      int unfit = 0;
      Place next;
      if (place.inSource()) {
        TableReader.Page read = reader.after(place.sourceRow(), rows);
        Map<ItemId, Table.Tuple> found = Table.byId(read.rows());
        cells = cells(found.keySet());
        suspects.addAll(differing(cells, found));
        unfit = unfit(cells, found);
        next = read.mayHaveMore() ? Place.afterSourceRow(requireNonNull(read.cursor())) : null;
      } else {
        Place.Cells scanned = place.scan(context, group, rows);
        cells = Maps.filterValues(scanned.byId(), this::cameFromRow);
        for (List<ItemId> rest = List.copyOf(cells.keySet()); !rest.isEmpty(); ) {
          TableReader.Found found = reader.first(rest);
          suspects.addAll(
              differing(
                  Maps.toMap(found.asked(), id -> requireNonNull(cells.get(id))), found.rows()));
          rest = rest.subList(found.asked().size(), rest.size());
        }
        next = Objects.requireNonNullElse(scanned.next(), Place.afterSourceRow(""));
      }
      try {
        List<Missed> missed = new ArrayList<>();
        for (List<ItemId> rest = suspects; !rest.isEmpty(); ) {
          MarkedRead read =
              MarkedRead.of(
                  connection,
                  slots,
                  epoch,
                  () -> source.table(connection, epoch, group.id()),
                  rest);
          missed.addAll(repair(epoch, table, read));
          rest = rest.subList(read.asked().size(), rest.size());
        }
        if (missed.size() >= MANY_ROWS && 2 * missed.size() > cells.size()) {
          // The rest of the table is likely as wrong, and a snapshot is much faster than this.
          slots.update(epoch, Epoch::voided);
        }
        String problem =
            unfit == 0
                ? ""
                : "rows of " + table.name() + " do not fit their fields; see the dead letters";
        return new Page(cells.size() - unfit, unfit, problem, missed, next);
      } catch (TimeoutException e) {
        return new Page(0, cells.size(), describe(e), List.of(), next);
      }
    }
  }

  private List<Missed> repair(Epoch epoch, Table table, MarkedRead read)
      throws InterruptedException {
    Version mark = read.mark();
    Map<ItemId, Cell> cells = cells(read.asked());
    cells.values().removeIf(cell -> !mark.isAfter(cell.latest()));
    List<ItemId> wrong = differing(cells, read.rows());

    Origin origin = Origin.live("audit");
    Sink sink = new Sink(context, origin, activity);
    List<Change> withdrawals = new ArrayList<>();
    boolean takedownLostItsRow = false;
    for (ItemId id : wrong) {
      Table.Tuple row = read.rows().get(id);
      Cell cell = requireNonNull(cells.get(id));
      if (row != null) {
        row.stage(sink, mark, mark);
      } else {
        withdrawals.add(new Change.Withdraw(id, group.id(), cell.version(), mark));
        takedownLostItsRow |= !isOwner() && (table.hides(cell) || feedsAHidingGroup());
      }
    }
    sink.flush();
    context.deliver(origin, withdrawals, activity);
    if (takedownLostItsRow) {
      slots.update(epoch, now -> now.unswept(group.id()));
    }
    return wrong.stream()
        .map(id -> new Missed(id.toString(), group.name(), mark.toString()))
        .toList();
  }

  private boolean feedsAHidingGroup() {
    return context.configuration().groups().stream()
        .anyMatch(other ->
            context.configuration().isJudged(other)
                && context.configuration().follows(other, group.id()));
  }

  private boolean isOwner() {
    return group.id() == context.configuration().owner();
  }

  /** How many groups have no value to compare, and will get none until their rows are corrected. */
  private static int unfit(Map<ItemId, Cell> cells, Map<ItemId, Table.Tuple> found) {
    return Maps.filterEntries(
            cells,
            cell ->
                cell.getValue().owed() != null
                    && !requireNonNull(found.get(cell.getKey())).isUsable())
        .size();
  }

  /** An owed cell is left to its resolver. */
  private List<ItemId> differing(Map<ItemId, Cell> cells, Map<ItemId, Table.Tuple> found) {
    List<ItemId> ids = new ArrayList<>();
    cells.forEach((id, cell) -> {
      Table.Tuple row = found.get(id);
      if (cell.owed() == null && (row == null ? cameFromRow(cell) : !holds(cell, row))) {
        ids.add(id);
      }
    });
    return ids;
  }

  /** Whether the cell says that the table has a row. A value that came from elsewhere does not. */
  private boolean cameFromRow(Cell cell) {
    Version version = cell.sourceVersion();
    return version != null
        && version.size() >= Epoch.PARTS_OF_A_VERSION
        && Context.claimsRow(group, isOwner(), cell);
  }

  private boolean holds(Cell cell, Table.Tuple row) {
    Fields stored = cell.version() == null || cell.isWithdrawn() ? null : cell.fields();
    try {
      return stored != null && Conversions.convert(group, stored).equals(row.fields());
    } catch (InvalidInputException unusable) {
      return false;
    }
  }

  /** A deleted item is left out: it stays deleted whatever the table holds. */
  private Map<ItemId, Cell> cells(Collection<ItemId> ids) throws InterruptedException {
    List<Target> targets = ids.stream().map(id -> new Target(id, group.id())).toList();
    Map<Target, Row> rows =
        Target.read(
            context, targets, cell -> cell.group() == group.id() ? cell : cell.withFields(null));
    Map<ItemId, Cell> cells = new LinkedHashMap<>();
    for (Target target : targets) {
      Row row = requireNonNull(rows.get(target));
      if (!row.isDeleted()) {
        cells.put(target.id(), row.cell(group.id()));
      }
    }
    return cells;
  }

  @Override
  public String describe(Throwable failure) {
    return activity.secrets().redact(Activity.describe(failure));
  }

  @Override
  public void close() {}
}
