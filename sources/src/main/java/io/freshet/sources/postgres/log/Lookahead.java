package io.freshet.sources.postgres.log;

import static java.util.Objects.requireNonNull;

import io.freshet.model.ItemId;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.query.ChildReader;
import io.freshet.sources.postgres.query.TableReader;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Visibility;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands the log's rows on, in their order. A row that the log gives only in part is first sought in
 * its table, and is whole if the table still has it as the change left it. If it has changed again,
 * it waits among the {@link HotItems}. Otherwise its version is announced, and the group is owed
 * until {@code RowFetcher} has read it, which cannot be before the stream has caught up.
 */
final class Lookahead {
  private static final int MAX_ROWS = 1000;
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a commit that is in the log may take to show, as behind a synchronous standby. */
  private static final long SHOW_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

  /** What a table showed. */
  private record Look(Map<ItemId, Sighting> found, Set<ItemId> asked, Visibility visibility) {}

  private final Session session;
  private final Glances glances;
  private final HotItems next;
  private final Deque<LoggedRow> waiting = new ArrayDeque<>();
  private final Map<Integer, Look> looks = new HashMap<>();
  private long weight;
  private long impatientUntil = System.nanoTime();

  Lookahead(Session session, Glances glances, HotItems next) {
    this.session = session;
    this.glances = glances;
    this.next = next;
  }

  /** Takes one transaction's changes of one item. */
  void add(List<LoggedRow> rows) throws InterruptedException {
    boolean needsNoLook = waiting.isEmpty();
    for (LoggedRow row : rows) {
      waiting.add(row);
      weight += row.row().weight();
      needsNoLook &= !row.mustBeRead();
    }
    if (needsNoLook || waiting.size() >= MAX_ROWS || weight > TableReader.RESULT_BYTES) {
      drain();
    }
  }

  /** Hands on every row that waits. */
  void drain() throws InterruptedException {
    for (; !waiting.isEmpty(); waiting.remove()) {
      LoggedRow logged = next.follow(waiting.element());
      if (logged != null) {
        handOn(logged);
      }
    }
    next.flush();
    looks.clear();
    weight = 0;
  }

  private void handOn(LoggedRow logged) throws InterruptedException {
    boolean mayBeSought =
        !session.epoch.inherits(logged.commit()) && !logged.row().table().isBroken();
    Sighting sighting = logged.mustBeRead() && mayBeSought ? sight(logged) : null;
    if (sighting != null && sighting.completes(logged)) {
      next.add(sighting.complete(logged), null);
    } else {
      next.add(logged, sighting);
    }
  }

  /** The row as this change or a later one left it; null if that is not to be had. */
  private @Nullable Sighting sight(LoggedRow logged) throws InterruptedException {
    Look look = lookFor(logged);
    return look == null || !look.visibility().shows(logged.xid())
        ? null
        : look.found().get(logged.row().id());
  }

  /** Null if the table cannot be read at once, as under a lock, for which no stream may wait. */
  private @Nullable Look lookFor(LoggedRow logged) throws InterruptedException {
    Look last = looks.get(logged.group());
    if (last != null
        && last.asked().contains(logged.row().id())
        && (last.visibility().shows(logged.xid()) || System.nanoTime() - impatientUntil < 0)) {
      return last;
    }
    List<ItemId> ids =
        waiting.stream()
            .filter(each -> each.mustBeRead() && each.group() == logged.group())
            .map(each -> each.row().id())
            .distinct()
            .toList();
    Look look = glances.take(connection -> look(connection, logged, ids));
    if (look != null) {
      looks.put(logged.group(), look);
    }
    return look;
  }

  /** Under repeatable read a rewritten table looks empty, but no missing row counts here. */
  private Look look(Connection connection, LoggedRow first, List<ItemId> ids)
      throws SQLException, InterruptedException {
    long began = System.nanoTime();
    Visibility visibility = Visibility.of(connection);
    while (!visibility.shows(first.xid()) && System.nanoTime() - impatientUntil >= 0) {
      connection.rollback();
      Thread.sleep(1);
      if (System.nanoTime() - began > SHOW_PATIENCE_NANOS) {
        impatientUntil = System.nanoTime() + REST_NANOS;
      }
      visibility = Visibility.of(connection);
    }
    Table.Tuple row = first.row();
    TableReader reader = new TableReader(connection, row.table(), row.place());
    Look look =
        row.table().group().many()
            ? atChildren(reader, ids, visibility)
            : atRows(reader, ids, visibility);
    connection.rollback();
    return look;
  }

  private Look atRows(TableReader reader, List<ItemId> ids, Visibility visibility)
      throws SQLException {
    TableReader.Found found = reader.firstAsSpelled(ids);
    Map<ItemId, Sighting> sightings = new HashMap<>();
    found
        .rows()
        .forEach((id, row) -> {
          long writer = requireNonNull(found.writers().get(id.toString()));
          sightings.put(id, new RowSighting(row, writer, visibility, session.tables.size() == 1));
        });
    return new Look(sightings, new HashSet<>(found.asked()), visibility);
  }

  private static Look atChildren(TableReader reader, List<ItemId> ids, Visibility visibility)
      throws SQLException {
    ChildReader.Families families = new ChildReader(reader).of(ids);
    Map<ItemId, Sighting> sightings = new HashMap<>();
    families
        .lines()
        .asMap()
        .forEach((id, lines) -> sightings.put(id, FamilySighting.of(lines, visibility)));
    return new Look(sightings, new HashSet<>(families.asked()), visibility);
  }
}
