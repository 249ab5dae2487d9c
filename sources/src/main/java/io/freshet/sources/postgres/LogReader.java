package io.freshet.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.stream.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Takes a slot's changes to staging, in bounded batches, and each item's in commit order.
 *
 * <p>A change that does not carry its whole row may leave the group owed. Its version then has the
 * transaction's id as a fourth part, so that {@link RowFetcher} can wait until the row shows it.
 */
final class LogReader implements AutoCloseable {
  private static final Duration BATCH = Duration.ofMillis(20);
  private static final Duration LOOK_PERIOD = Duration.ofMillis(3);

  /**
   * What was read up to a commit's end.
   *
   * @param proven whether the log was known to be the true one by then
   */
  private record Sent(Future<?> staged, long through, boolean proven) {}

  private final Deque<Sent> sent = new ArrayDeque<>();
  private final Session session;
  private final Epoch epoch;
  private final Continuity continuity;
  private final Sink sink;
  private final HeldDeletes deletes;
  private final Map<Long, List<Layout>> layouts = new HashMap<>();
  private final Map<Integer, Epoch.Truncation> truncations = new HashMap<>();

  private PgOutput.Begin transaction = new PgOutput.Begin(0, 0, 0);
  private long ordinal;
  private long committed;

  LogReader(Session session, Continuity continuity) {
    this.session = session;
    this.continuity = continuity;
    epoch = session.epoch;
    sink = new Sink(session.context, Origin.live(session.activity.name()), session.activity);
    deletes = new HeldDeletes(session);
  }

  /** Reads until something fails. It reads on while earlier changes are being staged. */
  void run(PGReplicationStream stream) throws SQLException, IOException, InterruptedException {
    while (true) {
      ByteBuffer message = sent.isEmpty() ? stream.read() : stream.readPending();
      if (message == null && sent.isEmpty()) {
        throw new SQLException("the server ended the stream");
      }
      boolean idle = message == null;
      long began = System.nanoTime();
      while (message != null) {
        apply(PgOutput.read(message));
        message = System.nanoTime() - began < BATCH.toNanos() ? stream.readPending() : null;
      }
      Future<?> staged = sink.send();
      if (!idle) {
        sent.add(new Sent(staged, committed, continuity.isProven()));
      } else if (!sent.element().staged().isDone()) {
        Thread.sleep(LOOK_PERIOD);
      }
      acknowledge(stream);
    }
  }

  private void acknowledge(PGReplicationStream stream) throws InterruptedException {
    while (!sent.isEmpty() && sent.element().staged().isDone()) {
      Sent oldest = sent.remove();
      Task.await(oldest.staged());
      session.outbid(sink);
      if (oldest.proven()) {
        session.advance(oldest.through());
        stream.setFlushedLSN(LogSequenceNumber.valueOf(oldest.through()));
        stream.setAppliedLSN(LogSequenceNumber.valueOf(oldest.through()));
      }
    }
  }

  private void apply(PgOutput.Message message) throws IOException, InterruptedException {
    boolean isStaged = transaction.commit() < epoch.acknowledged();
    switch (message) {
      case PgOutput.Begin begin -> {
        if (!continuity.admits(begin)) {
          session.update(Epoch::voided);
          throw new UnavailableException(
              "the log lacks a commit that was read, so the server was put back in time");
        }
        transaction = begin;
        ordinal = 0;
      }
      case PgOutput.Commit commit -> commit(commit);
      case PgOutput.Relation relation ->
          layouts.put(relation.oid(), Layout.of(relation, session.tables));
      case PgOutput.RowChange change when !isStaged -> {
        Version version = epoch.versionOf(transaction, ++ordinal);
        for (Layout layout : requireNonNull(layouts.get(change.oid()))) {
          apply(layout, change, version);
        }
      }
      case PgOutput.Truncate truncate when !isStaged && !epoch.inherits(transaction.commit()) -> {
        for (Table table : session.tables) {
          if (truncate.oids().contains(table.oid())) {
            int group = table.group().id();
            truncations.put(group, new Epoch.Truncation(group, transaction.commit(), ++ordinal));
          }
        }
      }
      case PgOutput.RowChange _, PgOutput.Truncate _, PgOutput.Other _ -> {}
    }
  }

  /** A truncated table is swept only now, so that rows which the transaction put back stay. */
  private void commit(PgOutput.Commit commit) throws IOException, InterruptedException {
    deletes.release(sink, held -> epoch.versionOf(transaction, held));
    if (!truncations.isEmpty()) {
      sink.flush();
      for (Epoch.Truncation truncation : truncations.values()) {
        session.update(now -> now.truncated(truncation));
      }
      truncations.clear();
    }
    committed = commit.end();
  }

  private void apply(Layout layout, PgOutput.RowChange change, Version version)
      throws IOException, InterruptedException {
    boolean inherited = epoch.inherits(transaction.commit());
    if (layout.flaw() != null && !inherited) {
      // An absent column is not a NULL. The next epoch inherits the change, and reads the row.
      session.update(Epoch::voided);
      throw new InvalidInputException(layout.flaw());
    }
    if (!layout.namesRows()) {
      return;
    }
    Table.Tuple before = layout.tuple(change.before(), null, version);
    Table.Tuple after = layout.tuple(change.after(), before, version);
    boolean moved =
        before != null && (after == null || !Objects.equals(before.idText(), after.idText()));
    Target gone = before != null && moved ? targetOf(before) : null;
    if (gone != null) {
      deletes.hold(gone, ordinal);
    }
    if (after == null) {
      return;
    }
    Table.Tuple row = moved || change.inserts() ? after.asCreation() : after;
    Version withTransaction = version.withPart(RowFetcher.XID_PART, transaction.xid());
    // What is stored under a new id, or from an earlier epoch, is not this row's unchanged value.
    boolean lacksBase = moved || inherited || !layout.isWhole() || !session.holdsOnlyThisEpoch();
    boolean mustBeRead = row.isPartial() ? lacksBase : inherited && !row.isUsable();
    Target target = mustBeRead || !deletes.isEmpty() ? targetOf(row) : null;
    if (target != null) {
      deletes.cancel(target);
    }
    if (!mustBeRead) {
      row.stage(sink, version, withTransaction);
    } else if (target != null) {
      sink.add(
          row.isCreation()
              ? new Change.AnnounceCreation(target.id(), target.group(), withTransaction, null)
              : new Change.Announce(target.id(), target.group(), withTransaction),
          row);
    }
  }

  /** Null, and a dead letter, if no item can have the row's id. */
  private @Nullable Target targetOf(Table.Tuple row) throws InterruptedException {
    int group = row.table().group().id();
    ItemId id;
    try {
      id = row.id();
    } catch (InvalidInputException e) {
      sink.reject(row, new Rejection(null, group, null, String.valueOf(e.getMessage())));
      return null;
    }
    return new Target(id, group);
  }

  @Override
  public void close() throws IOException {
    sink.close();
    deletes.close();
  }
}
