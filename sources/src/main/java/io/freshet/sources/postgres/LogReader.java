package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Takes a slot's changes to staging, in commit order and in bounded batches.
 *
 * <p>A change that does not carry its whole row may leave the group owed. Its version then has the
 * transaction's id as a fourth part, so that {@link RowFetcher} can wait until the row shows it.
 */
final class LogReader {
  private static final long SHORTEST_BATCH_NANOS = Duration.ofMillis(5).toNanos();
  private static final long LONGEST_BATCH_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MAX_HELD_DELETES = 20_000;

  /** A mapped table, and where the log has each of its columns. */
  private record Layout(Table table, int[] indexes) {}

  private record Key(int group, @Nullable String id) {}

  private final Session session;
  private final Sink sink;
  private final Map<Long, List<Layout>> layouts = new HashMap<>();

  /** Deletes wait for their commit, since the same transaction may insert the id again. */
  private final Map<Key, Table.Tuple> heldDeletes = new LinkedHashMap<>();

  private PgOutput.Begin transaction = new PgOutput.Begin(0, 0);
  private long ordinal;
  private long committed;

  LogReader(Session session) {
    this.session = session;
    sink = new Sink(session.context, Origin.live(session.activity.name()), session.activity);
  }

  /** Reads until a mapped table is truncated, and returns that table. */
  Table run(PGReplicationStream stream) throws SQLException, InterruptedException {
    long batchNanos = SHORTEST_BATCH_NANOS;
    while (true) {
      ByteBuffer message = stream.read();
      if (message == null) {
        throw new SQLException("the server ended the stream");
      }
      long began = System.nanoTime();
      while (message != null) {
        Table truncated = apply(PgOutput.read(message));
        if (truncated != null) {
          sink.flush();
          return truncated;
        }
        message = System.nanoTime() - began < batchNanos ? stream.readPending() : null;
      }
      long read = System.nanoTime();
      sink.flush();
      session.outbid(sink);
      // With a backlog, reading for as long as a flush takes keeps a slow staging from halving us.
      batchNanos = Math.clamp(System.nanoTime() - read, SHORTEST_BATCH_NANOS, LONGEST_BATCH_NANOS);
      stream.setFlushedLSN(LogSequenceNumber.valueOf(committed));
      stream.setAppliedLSN(LogSequenceNumber.valueOf(committed));
      session.watermark.advance(committed);
    }
  }

  /** Gives the mapped table that the message truncates, if it does. */
  private @Nullable Table apply(PgOutput.Message message) throws InterruptedException {
    switch (message) {
      case PgOutput.Begin begin -> {
        transaction = begin;
        ordinal = 0;
      }
      case PgOutput.Commit commit -> {
        releaseDeletes(true);
        committed = commit.end();
      }
      case PgOutput.Relation relation -> layouts.put(relation.oid(), layouts(relation));
      case PgOutput.RowChange change -> {
        Version version = Version.of(session.epoch.number(), transaction.commit(), ++ordinal);
        for (Layout layout : requireNonNull(layouts.get(change.oid()))) {
          apply(layout, change, version);
        }
      }
      case PgOutput.Truncate truncate -> {
        return session.tables.stream()
            .filter(table -> truncate.oids().contains(table.oid()))
            .findFirst()
            .orElse(null);
      }
      case PgOutput.Other _ -> {}
    }
    return null;
  }

  private void apply(Layout layout, PgOutput.RowChange change, Version version)
      throws InterruptedException {
    Table.Tuple before = tuple(layout, change.before(), version);
    Table.Tuple after = tuple(layout, change.after(), version);
    if (before != null && after != null) {
      for (int i = 0; i < after.values().length; i++) {
        if (Table.UNCHANGED.equals(after.values()[i]) && before.values()[i] != null) {
          after.values()[i] = before.values()[i];
        }
      }
    }
    int group = layout.table().group().id();
    boolean moved =
        before != null && (after == null || !Objects.equals(before.idText(), after.idText()));
    if (before != null && moved) {
      heldDeletes.put(new Key(group, before.idText()), before);
      if (heldDeletes.size() == MAX_HELD_DELETES) {
        releaseDeletes(false);
      }
    }
    if (after == null) {
      return;
    }
    if (!heldDeletes.isEmpty()) {
      heldDeletes.remove(new Key(group, after.idText()));
    }
    // What is stored under a new id, or from an earlier epoch, is not this row's unchanged value.
    if (after.isPartial() && (moved || !session.holdsOnlyThisEpoch())) {
      stage(after, id -> new Change.Announce(id, group, withTransaction(version)));
    } else {
      after.stage(sink, version, withTransaction(version));
    }
  }

  /** Deletes that cannot wait for their commit become debts, which the table itself settles. */
  private void releaseDeletes(boolean committing) throws InterruptedException {
    for (Table.Tuple row : heldDeletes.values()) {
      GroupSpec group = row.table().group();
      Configuration configuration = session.context.configuration();
      stage(
          row,
          id ->
              committing || group.id() != configuration.owner()
                  ? Context.removal(configuration, id, group.id(), row.place())
                  : new Change.Announce(id, group.id(), withTransaction(row.place())));
    }
    heldDeletes.clear();
  }

  private void stage(Table.Tuple row, Function<ItemId, Change> change) throws InterruptedException {
    ItemId id;
    try {
      id = row.id();
    } catch (InvalidInputException e) {
      sink.reject(
          row, new Rejection(null, row.table().group().id(), null, String.valueOf(e.getMessage())));
      return;
    }
    sink.add(change.apply(id), row);
  }

  private Version withTransaction(Version version) {
    return version.withPart(RowFetcher.XID_PART, transaction.xid());
  }

  private static Table.@Nullable Tuple tuple(
      Layout layout, @Nullable Object @Nullable [] columns, Version version) {
    if (columns == null) {
      return null;
    }
    @Nullable Object[] values = new Object[layout.indexes().length];
    for (int i = 0; i < values.length; i++) {
      values[i] = columns[layout.indexes()[i]];
    }
    return new Table.Tuple(layout.table(), version, values);
  }

  private List<Layout> layouts(PgOutput.Relation relation) throws InterruptedException {
    List<Layout> found = new ArrayList<>();
    for (Table table : session.tables) {
      if (table.oid() == relation.oid()) {
        int[] indexes =
            table.columns().stream()
                .map(Table.Column::name)
                .mapToInt(relation.columns()::indexOf)
                .toArray();
        int missing = Ints.indexOf(indexes, -1);
        if (missing >= 0) {
          // An absent column is not a NULL, and this slot would show the same at every try.
          session.update(Epoch::voided);
          throw new InvalidInputException(
              "the change log of %s lacks the column %s; is it dropped, or left out of the publication?"
                  .formatted(table.name(), table.columns().get(missing).quoted()));
        }
        found.add(new Layout(table, indexes));
      }
    }
    return found;
  }
}
