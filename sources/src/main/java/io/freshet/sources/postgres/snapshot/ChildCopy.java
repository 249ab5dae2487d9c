package io.freshet.sources.postgres.snapshot;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.ChildReader;
import io.freshet.sources.postgres.query.ReadChildren;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.EarlyReleases;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies one child table for a snapshot, page by page, on the connector's node. */
final class ChildCopy {
  private final Session session;
  private final Table table;
  private final Connection connection;
  private final Version version;
  private final ChildReader reader;
  private final Origin origin;
  private final ReadChildren children;

  ChildCopy(Session session, Connection connection, Table table) {
    this.session = session;
    this.table = table;
    this.connection = connection;
    version = session.epoch.snapshotVersion();
    reader = new ChildReader(new TableReader(connection, table, version));
    origin = Origin.bulk(session.activity.name());
    children = new ReadChildren(session.plainContext(), session.activity, origin, table);
  }

  /**
   * @param from the cursor to start from; null for the table's start
   */
  void run(@Nullable String from, TableCopy.Checkpoint checkpoint)
      throws SQLException, InterruptedException {
    Context watched =
        EarlyReleases.ofSnapshot(
            session.rivals.before(session.context), session.epoch, session.tables);
    String after = from;
    int limit = TableCopy.FIRST_PAGE;
    long savedAt = System.nanoTime();
    try (Sink sink = new Sink(watched, origin, session.activity)) {
      while (true) {
        session.activity.enter(
            "snapshot", "copying " + table.name() + (after == null ? "" : ", past " + after));
        TableReader.Page page = reader.after(after, limit);
        // Also after the last query: a row that it missed may have been deleted or moved.
        session.watermark.catchUp(connection);
        if (page.rows().isEmpty()) {
          return;
        }
        stage(page.rows(), sink);
        sink.flush();
        session.outbid();
        after = requireNonNull(page.cursor());
        limit = RangeCopy.nextLimit(page.rows());
        if (System.nanoTime() - savedAt > TableCopy.CHECKPOINT_GAP_NANOS) {
          checkpoint.save(after);
          savedAt = System.nanoTime();
        }
      }
    }
  }

  private void stage(List<Table.Tuple> page, Sink sink) throws SQLException, InterruptedException {
    if (!requireNonNull(table.childKey()).isMissing()) {
      children.stagePage(page, version, sink);
      return;
    }
    children.refuseUnusableIds(page, version, sink);
    for (List<ItemId> rest = ChildReader.itemsOf(page); !rest.isEmpty(); ) {
      ChildReader.Families families = reader.of(rest);
      session.watermark.catchUp(connection);
      var lodged = children.lodgeAll(families, families.asked(), version);
      children.stageAll(families, families.asked(), lodged, version, sink);
      rest = rest.subList(families.asked().size(), rest.size());
    }
  }
}
