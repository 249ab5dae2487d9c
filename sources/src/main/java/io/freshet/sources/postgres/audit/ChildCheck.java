package io.freshet.sources.postgres.audit;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.audit.Check;
import io.freshet.sources.audit.Place;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.ChildReader;
import io.freshet.sources.postgres.query.ReadChildren;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.PostgresSettings;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.slot.SlotFence;
import io.freshet.sources.postgres.slot.Slots;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.ChildRules;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;

/**
 * As {@link TableCheck}, for a child table. It compares all the children of an item at once: first
 * of the items that have some in staging, and then of those that have some in the table.
 */
public record ChildCheck(
    PostgresSettings source, Context context, GroupSpec group, Activity activity, AuditRate rate)
    implements Check {
  @Override
  public int perSecond() {
    return rate.perSecond();
  }

  @Override
  public Page page(Place place, int rows, Mode mode) throws InterruptedException, SQLException {
    Slots slots = new Slots(context, activity.name());
    Epoch epoch = slots.streaming(group.id());
    try (Connection connection =
        source.database.connect(activity.secrets(), Catalog.QUERY_PATIENCE)) {
      Table table = source.table(connection, epoch, group.id());
      rate.follow(connection, table);
      if (!requireNonNull(table.childKey()).findsChildren()) {
        return new Page(0, 1, "no index finds an item's rows in " + table.name(), List.of(), null);
      }
      ChildReader reader =
          new ChildReader(new TableReader(connection, table, epoch.snapshotVersion()));
      List<ItemId> items;
      Place next;
      if (place.inSource()) {
        TableReader.Page read = reader.after(place.sourceRow(), rows);
        items = ChildReader.itemsOf(read.rows());
        next = read.mayHaveMore() ? Place.afterSourceRow(requireNonNull(read.cursor())) : null;
      } else {
        Place.Cells scanned = place.scan(context, group, rows);
        items =
            scanned.byId().entrySet().stream()
                .filter(item -> ChildRules.oldestIn(item.getValue()) != null)
                .map(Map.Entry::getKey)
                .toList();
        next = Objects.requireNonNullElse(scanned.next(), Place.afterSourceRow(""));
      }
      List<Missed> missed = new ArrayList<>();
      for (List<ItemId> rest = items; !rest.isEmpty(); ) {
        ChildReader.Families families = reader.of(rest);
        try {
          for (List<ItemId> suspects = differing(table, families, cells(families.asked()));
              !suspects.isEmpty(); ) {
            int examined = repair(slots, epoch, reader, suspects, missed);
            suspects = suspects.subList(examined, suspects.size());
          }
        } catch (TimeoutException e) {
          return new Page(0, items.size(), describe(e), missed, next);
        }
        rest = rest.subList(families.asked().size(), rest.size());
      }
      return new Page(items.size(), 0, "", missed, next);
    }
  }

  /** Reads the first suspects again, as a {@code MarkedRead} does, and gives their number. */
  private int repair(
      Slots slots, Epoch epoch, ChildReader reader, List<ItemId> suspects, List<Missed> missed)
      throws SQLException, InterruptedException, TimeoutException {
    Connection connection = reader.reader().connection();
    SlotFence fence = new SlotFence(connection, slots.name(epoch));
    Version mark = Version.of(epoch.number(), fence.awaitStaging(), 0);
    Table table = source.table(connection, epoch, group.id());
    fence.awaitTable(table);
    ChildReader.Families families = reader.of(suspects);
    fence.awaitStaging();
    // The children of a table that was truncated meanwhile are left to its sweep.
    var _ = slots.streaming(group.id());
    Map<ItemId, Cell> cells = cells(families.asked());
    cells.values().removeIf(cell -> !mark.isAfter(cell.sourceVersion()));
    List<ItemId> wrong = differing(table, families, cells);
    var lodged = childrenIn(table).lodgeAll(families, wrong, mark);
    if (!wrong.isEmpty()) {
      fence.awaitStaging();
      var _ = slots.streaming(group.id());
    }
    try (Sink sink = new Sink(context, origin(), activity)) {
      childrenIn(table).stageAll(families, wrong, lodged, mark, sink);
      sink.flush();
    }
    wrong.forEach(id -> missed.add(new Missed(id.toString(), group.name(), mark.toString())));
    for (Cell cell : cells(wrong).values()) {
      Version oldest = ChildRules.oldestIn(cell);
      if (oldest != null && mark.isAfter(oldest)) {
        // A takedown has lost its row. Only the sweep after a snapshot can ask about it.
        slots.update(epoch, Epoch::voided);
      }
    }
    return families.asked().size();
  }

  private static Origin origin() {
    return Origin.live("audit");
  }

  private ReadChildren childrenIn(Table table) {
    return new ReadChildren(context, activity, origin(), table);
  }

  private Map<ItemId, Cell> cells(List<ItemId> items) throws InterruptedException {
    Map<ItemId, Cell> cells = new HashMap<>();
    Map<ItemId, Row> rows =
        items.isEmpty() ? Map.of() : Task.await(context.staging().rows(items, row -> row));
    rows.forEach((id, row) -> cells.put(id, row.cell(group.id())));
    return cells;
  }

  /** An owed cell is left to its resolver. */
  private List<ItemId> differing(
      Table table, ChildReader.Families families, Map<ItemId, Cell> cells) {
    List<ItemId> items = new ArrayList<>();
    cells.forEach((id, cell) -> {
      Fields value = cell.valueOrEmpty(_ -> Fields.EMPTY);
      List<Child> staged = ChildList.read(value);
      boolean isOutOfOrder = !ChildList.isInOrder(value);
      List<Child> found = childrenIn(table).childrenOf(families.rows().get(id), Version.of(0));
      if (cell.owed() == null
          && (families.isTooMany() || isOutOfOrder || !byKey(staged).equals(byKey(found)))) {
        items.add(id);
      }
    });
    return items;
  }

  private static Map<String, List<Object>> byKey(List<Child> children) {
    Map<String, List<Object>> byKey = new HashMap<>();
    children.stream()
        .filter(child -> child.state() != Child.State.REMOVED)
        .forEach(child -> byKey.put(child.key(), List.of(child.state(), child.fields())));
    return byKey;
  }

  @Override
  public String describe(Throwable failure) {
    return activity.secrets().redact(Activity.describe(failure));
  }

  @Override
  public void close() {}
}
