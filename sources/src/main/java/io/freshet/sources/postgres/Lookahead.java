package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.sources.sql.Database;
import io.freshet.sources.stream.Sink;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands the log's rows to the sink, in their order. A row that the log gives only in part is first
 * sought in its table, and is whole if the table still has it as the change left it. Otherwise its
 * version is announced, and the group is owed until {@link RowFetcher} has read it, which cannot be
 * before the stream has caught up.
 */
final class Lookahead {
  private static final int MAX_ROWS = 1000;
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * What a table showed.
   *
   * @param open the transactions that it did not show yet
   */
  private record Look(TableReader.Found found, Set<ItemId> asked, Set<Long> open) {}

  private final Session session;
  private final Sink sink;
  private final Deque<LoggedRow> waiting = new ArrayDeque<>();
  private final Map<Integer, Look> looks = new HashMap<>();
  private @Nullable Connection connection;
  private long weight;
  private long restsUntil = System.nanoTime();

  Lookahead(Session session, Sink sink) {
    this.session = session;
    this.sink = sink;
  }

  void add(LoggedRow row) throws InterruptedException {
    waiting.add(row);
    weight += row.row().weight();
    if (!waiting.element().mustBeRead()
        || waiting.size() >= MAX_ROWS
        || weight > TableReader.RESULT_BYTES) {
      drain();
    }
  }

  /** Hands over every row that waits. */
  void drain() throws InterruptedException {
    for (; !waiting.isEmpty(); waiting.remove()) {
      stage(waiting.element());
    }
    looks.clear();
    weight = 0;
  }

  private void stage(LoggedRow logged) throws InterruptedException {
    Table.Tuple row = logged.row();
    Version toRead = logged.versionToRead();
    if (!logged.mustBeRead()) {
      row.stage(sink, row.place(), toRead);
      return;
    }
    Table.Tuple whole = session.epoch.inherits(row.place().part(1)) ? null : complete(logged);
    int group = row.table().group().id();
    if (whole != null) {
      whole.stage(sink, toRead, toRead);
    } else if (row.isCreation()) {
      sink.add(new Change.AnnounceCreation(row.id(), group, toRead, null), row.abridged());
    } else {
      sink.add(new Change.Announce(row.id(), group, toRead), row.abridged());
    }
  }

  /**
   * A value that the log left out is taken from a row of the change's own transaction. A generated
   * one may also be taken from a later row that agrees with the log, since the log never gives an
   * older one afterwards. That serves for savepoints, whose rows do not name their transaction.
   */
  private Table.@Nullable Tuple complete(LoggedRow logged) {
    Table.Tuple row = logged.row();
    Look look = lookFor(row);
    Table.Tuple read = look == null ? null : look.found().rows().get(row.id());
    if (look == null || read == null || look.open().contains(logged.xid())) {
      return null;
    }
    boolean isOwn = requireNonNull(look.found().writers().get(row.id().toString())) == logged.xid();
    for (int i = 0; i < read.values().length; i++) {
      boolean agrees =
          Table.UNCHANGED.equals(row.values()[i])
              ? isOwn || row.table().columns().get(i).attribute().isGenerated()
              : Objects.equals(row.values()[i], read.values()[i]);
      if (!agrees) {
        return null;
      }
    }
    return new Table.Tuple(row.table(), row.place(), read.values(), row.isCreation());
  }

  /** Null if the table cannot be read at once, as under a lock, for which no stream may wait. */
  private @Nullable Look lookFor(Table.Tuple row) {
    Table table = row.table();
    Look last = looks.get(table.group().id());
    if (last != null && last.asked().contains(row.id())) {
      return last;
    }
    if (System.nanoTime() - restsUntil < 0) {
      return null;
    }
    List<ItemId> ids =
        waiting.stream()
            .filter(
                each -> each.mustBeRead() && each.row().table().group().id() == table.group().id())
            .map(each -> each.row().id())
            .distinct()
            .toList();
    try {
      if (connection == null || connection.isClosed()) {
        connection = session.connect();
        Database.column(connection, "select set_config('lock_timeout', '100ms', false)");
      }
      Set<Long> open = table.openWriters(connection);
      TableReader.Found found = new TableReader(connection, table, row.place()).firstAsSpelled(ids);
      Look look = new Look(found, new HashSet<>(found.asked()), open);
      looks.put(table.group().id(), look);
      return look;
    } catch (SQLException e) {
      // The fetcher meets the same trouble, and reports it.
      restsUntil = System.nanoTime() + REST_NANOS;
      return null;
    }
  }
}
