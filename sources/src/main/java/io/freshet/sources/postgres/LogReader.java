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
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
   * What was handed to the sink: every commit before a position.
   *
   * @param proven whether the log was known to be the true one by then
   */
  private record Sent(Future<?> staged, long through, boolean proven) {}

  private final Deque<Sent> sent = new ArrayDeque<>();
  private final Session session;
  private final Epoch epoch;
  private final Continuity continuity;
  private final Sink sink;
  private final HotItems hot;
  private final Lookahead rows;
  private final HeldCreations creations;
  private final HeldDeletes deletes;
  private final HeldDeletes removals;
  private final boolean hasOtherGroups;
  private final Map<Long, List<Layout>> layouts = new HashMap<>();
  private final Map<Long, BitSet> mappedColumns = new HashMap<>();
  private final Map<Integer, Epoch.Truncation> truncations = new HashMap<>();

  private PgOutput.Begin transaction = new PgOutput.Begin(0, 0, 0);
  private PgOutput.Message previous = new PgOutput.Other();
  private long ordinal;
  private long committed;

  LogReader(Session session, Continuity continuity) {
    this.session = session;
    this.continuity = continuity;
    epoch = session.epoch;
    Context context =
        ReusedIds.watch(
            session.rivals.before(session.context),
            session.tables,
            change -> change instanceof Change.Create || change instanceof Change.AnnounceCreation);
    sink = new Sink(context, Origin.live(session.activity.name()), session.activity);
    hot = new HotItems(sink);
    rows = new Lookahead(session, hot);
    creations = new HeldCreations(context);
    deletes = new HeldDeletes(session, hot);
    removals = new HeldDeletes(session, hot);
    hasOtherGroups = session.tables.size() > 1;
  }

  /** Reads until something fails. It reads on while earlier changes are being staged. */
  void run(LogStream stream, ServerText text)
      throws SQLException, IOException, InterruptedException {
    PgOutput log = new PgOutput(stream, text, oid -> requireNonNull(mappedColumns.get(oid)));
    long handedOver = 0;
    while (true) {
      PgOutput.Message message = log.next(sent.isEmpty() && hot.isEmpty());
      boolean idle = message == null;
      long began = System.nanoTime();
      while (message != null) {
        apply(message);
        previous = message;
        message = System.nanoTime() - began < BATCH.toNanos() ? log.next(false) : null;
      }
      rows.drain();
      hot.reached(committed);
      Future<?> staged = sink.send();
      long through = Math.min(committed, hot.firstCommit());
      if (!idle || through > handedOver) {
        sent.add(new Sent(staged, through, continuity.isProven()));
        handedOver = through;
      } else if (sent.isEmpty() || !sent.element().staged().isDone()) {
        Thread.sleep(LOOK_PERIOD);
      }
      acknowledge();
    }
  }

  private void acknowledge() throws InterruptedException {
    while (!sent.isEmpty() && sent.element().staged().isDone()) {
      Sent oldest = sent.remove();
      Task.await(oldest.staged());
      session.outbid();
      if (oldest.proven()) {
        session.advance(oldest.through());
      }
    }
  }

  private void apply(PgOutput.Message message)
      throws SQLException, IOException, InterruptedException {
    boolean isStaged = transaction.commit() < epoch.acknowledged();
    switch (message) {
      case PgOutput.Begin begin -> {
        if (!continuity.admits(begin)) {
          session.update(now -> now.endedAt(epoch.trail().time()));
          throw new UnavailableException(
              "the log lacks a commit that was read, so the server was put back in time");
        }
        session.recentCommits.note(begin);
        transaction = begin;
        ordinal = 0;
      }
      case PgOutput.Commit commit -> commit(commit);
      case PgOutput.Relation relation -> describe(relation);
      case PgOutput.RowChange change when !isStaged -> apply(change);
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

  private void describe(PgOutput.Relation relation) {
    List<Layout> found = Layout.of(relation, session.tables);
    BitSet columns = new BitSet();
    for (Layout layout : found) {
      IntStream.of(layout.indexes()).filter(index -> index >= 0).forEach(columns::set);
    }
    layouts.put(relation.oid(), found);
    mappedColumns.put(relation.oid(), columns);
  }

  /**
   * An item appears after its other groups' rows, and goes before them. A truncated table is swept
   * only now, so that rows which the transaction put back stay.
   */
  private void commit(PgOutput.Commit commit) throws IOException, InterruptedException {
    LongFunction<Version> versions = held -> epoch.versionOf(transaction, held);
    creations.release(rows, versions);
    if (!deletes.isEmpty() || !removals.isEmpty() || !truncations.isEmpty()) {
      rows.drain();
    }
    deletes.release(sink, versions);
    removals.release(sink, versions);
    if (!truncations.isEmpty()) {
      hot.releaseAll();
      sink.flush();
      for (Epoch.Truncation truncation : truncations.values()) {
        session.update(now -> now.truncated(truncation));
      }
      truncations.clear();
    }
    committed = commit.end();
  }

  private void apply(PgOutput.RowChange change)
      throws SQLException, IOException, InterruptedException {
    Version version = epoch.versionOf(transaction, ++ordinal);
    boolean inherited = epoch.inherits(transaction.commit());
    for (Layout layout : requireNonNull(layouts.get(change.oid()))) {
      if (!inherited) {
        requireAsMapped(layout);
      }
      if (layout.namesRows()
          && (!inherited || layout.wasMappedIn(epoch.spanOf(transaction.commit())))) {
        apply(layout, change, version, inherited);
      }
    }
  }

  /** Gives the epoch up over a change that it would misread. The next one inherits the change. */
  private void requireAsMapped(Layout layout) throws SQLException, InterruptedException {
    // A partition is described just before its first change, which comes under the root's oid.
    boolean inNewPartition =
        previous instanceof PgOutput.Relation partition
            && partition.oid() != layout.relation().oid()
            && !session.catalog.partitions().contains(partition.oid());
    if (inNewPartition || !layout.isAsMapped()) {
      throw session.outdated();
    }
    if (layout.flaw() != null) {
      // An absent column is not a NULL.
      session.update(Epoch::voided);
      throw new InvalidInputException(layout.flaw());
    }
  }

  private void apply(Layout layout, PgOutput.RowChange change, Version version, boolean inherited)
      throws IOException, InterruptedException {
    boolean owns = layout.table().mapping().owns();
    HeldDeletes held = owns ? deletes : removals;
    Table.Tuple before = layout.tuple(change.before(), null, version);
    Table.Tuple after = layout.tuple(change.after(), before, version);
    boolean moved =
        before != null && (after == null || !Objects.equals(before.idText(), after.idText()));
    Target gone = before != null && moved ? targetOf(before) : null;
    if (gone != null) {
      held.hold(gone, ordinal);
    }
    if (after == null) {
      return;
    }
    Table.Tuple row = moved || change.inserts() ? after.asCreation() : after;

    // What is stored under a new id, or from an earlier epoch, is not this row's unchanged value.
    boolean lacksBase = moved || inherited || !layout.isWhole() || !session.holdsOnlyThisEpoch();
    boolean mustBeRead =
        row.isPartial() ? lacksBase || session.owedRows.has(row) : inherited && !row.isUsable();
    if (mustBeRead || !held.isEmpty()) {
      Target target = targetOf(row);
      if (target == null) {
        return;
      }
      held.cancel(target);
    }
    LoggedRow logged = new LoggedRow(row, transaction.xid(), mustBeRead);
    if (owns && hasOtherGroups && (row.isCreation() || !creations.isEmpty())) {
      creations.hold(logged);
    } else {
      rows.add(logged);
    }
  }

  /** Null, and a dead letter, if no item can have the row's id. */
  private @Nullable Target targetOf(Table.Tuple row) throws InterruptedException {
    int group = row.table().group().id();
    ItemId id;
    try {
      id = row.id();
    } catch (InvalidInputException e) {
      sink.reject(row.abridged(), new Rejection(null, group, null, String.valueOf(e.getMessage())));
      return null;
    }
    return new Target(id, group);
  }

  @Override
  public void close() throws IOException {
    sink.close();
    creations.close();
    deletes.close();
    removals.close();
  }
}
