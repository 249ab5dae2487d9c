package io.freshet.sources.postgres.log;

import com.google.common.collect.ListMultimap;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.json.FieldsReader;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.ChildReader;
import io.freshet.sources.postgres.query.ReadChildren;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.sql.Database;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.ChildRules;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a table without a key showed of some items, under repeatable read.
 *
 * @param whole the items that have only these rows, and lost all others by changes in the log
 */
record KeylessReading(
    ReadChildren children, ListMultimap<ItemId, Table.Tuple> rows, Set<ItemId> whole) {

  static KeylessReading of(Session session, Connection connection, Table table, List<ItemId> items)
      throws SQLException, InterruptedException {
    ChildReader.Families families =
        new ChildReader(new TableReader(connection, table, session.epoch.snapshotVersion()))
            .of(items);
    // A table that was truncated or rewritten since the transaction began looks empty.
    boolean isSure =
        !families.isTooMany()
            && !(families.lines().isEmpty()
                && Database.column(connection, "select 1 from " + table.name() + " limit 1")
                    .isEmpty());
    Set<ItemId> whole = new HashSet<>(isSure ? families.asked() : List.of());
    if (!whole.isEmpty() && table.mapping().valueCanHide()) {
      boolean isSameTable = session.requireSameTables();
      int group = table.group().id();
      Version floor = session.update(same -> same).floor(group);
      Task.await(session.context.staging().rows(families.asked(), row -> row))
          .forEach((item, row) -> {
            Version oldest = ChildRules.oldestIn(row.cell(group));
            if (!isSameTable || (oldest != null && floor.isAfter(oldest))) {
              whole.remove(item);
            }
          });
    }
    Origin origin = Origin.live(session.activity.name());
    return new KeylessReading(
        new ReadChildren(session.plainContext(), session.activity, origin, table),
        families.rows(),
        whole);
  }

  /** What to stage in place of a debt; null if the item's list is not whole, or does not fit. */
  Change.@Nullable Children replacing(Change.Announce debt) {
    Change.Children list =
        new Change.Children(
            debt.id(),
            debt.group(),
            debt.version(),
            children.childrenOf(rows.get(debt.id()), debt.version()),
            Extent.ALL,
            null);
    return whole.contains(debt.id())
            && !LoggedChildren.owesAChild(list)
            && list.valueBytes() <= FieldsReader.MAX_GROUP_BYTES / 2
        ? list
        : null;
  }
}
