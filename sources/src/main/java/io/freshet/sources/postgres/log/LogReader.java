package io.freshet.sources.postgres.log;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Change;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.postgres.catalog.ServerText;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.refetch.HarmlessDebts;
import io.freshet.sources.postgres.session.EarlyReleases;
import io.freshet.sources.postgres.session.ReusedIds;
import io.freshet.sources.postgres.session.Session;
import io.freshet.sources.postgres.slot.Continuity;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.postgres.wire.LogStream;
import io.freshet.sources.postgres.wire.PgOutput;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.wire.Atomicity;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a slot's changes to staging, in bounded batches, and each item's in commit order. A
 * transaction's changes are {@linkplain HeldChanges held} until its commit, and those of one item
 * are staged in one atomic write.
 *
 * <p>A change that does not carry its whole row may leave the group owed. Its version then has the
 * transaction's id as a fourth part, so that {@code RowFetcher} can wait until the row shows it.
 */
public final class LogReader implements AutoCloseable {
  private static final Duration BATCH = Duration.ofMillis(20);

  /** A round that waits for staging is longer, if the log has so much, to share that wait. */
  private static final Duration ROUND = Duration.ofMillis(100);

  private static final Duration LOOK_PERIOD = Duration.ofMillis(3);

  /** One of no more rows mostly fits one batch, and is not worth a wait for staging. */
  private static final int SMALL_TRANSACTION = 100;

  private static final int MOST_GROUPS = 64;
  private static final long MAX_HELD_WEIGHT = 8 << 20;

  /**
   * What was handed to the sink: every commit before a position.
   *
   * @param proven whether the log was known to be the true one by then
   */
  private record Sent(Future<?> staged, long through, boolean proven) {}

  private final Deque<Sent> sent = new ArrayDeque<>();
  private final Session session;
  private final Scout scout;
  private final Epoch epoch;
  private final Continuity continuity;
  private final Sink sink;
  private final HotItems hot;
  private final Lookahead rows;
  private final KeylessLists lists;
  private final HeldChanges items;
  private final HeldChanges parents;
  private final Relations relations;
  private final ChildHomes homes;
  private final LoggedChildren children;
  private final LastVerdicts verdicts = new LastVerdicts();
  private final TableNames names;
  private final Map<Integer, Epoch.Truncation> truncations = new HashMap<>();

  private PgOutput.Begin transaction = new PgOutput.Begin(0, 0, 0);
  private PgOutput.Message previous = new PgOutput.Other();
  private long ordinal;
  private long rowChanges;

  /** The ordinal of the transaction's first change of an item, other than a creation. */
  private long firstEdit;

  private long committed;

  public LogReader(Session session, Continuity continuity, Scout scout) {
    this.session = session;
    this.scout = scout;
    this.continuity = continuity;
    epoch = session.epoch;
    Context context =
        ReusedIds.watch(
            HarmlessDebts.watch(
                EarlyReleases.watch(
                    session.newItems.watch(session.rivals.before(session.context)), session),
                session.tables),
            session.tables,
            change -> change instanceof Change.Create || change instanceof Change.AnnounceCreation);
    sink =
        new Sink(
            context,
            Origin.live(session.activity.name()).with(Atomicity.OWING_FAILURES),
            session.activity);
    scout.lookAheadWhile(() -> sink.isThrottled() && continuity.isProven());
    relations = new Relations(session.tables);
    names = new TableNames(session);
    homes = new ChildHomes(session);
    children = new LoggedChildren(session, homes);
    hot = new HotItems(sink);
    Glances glances = new Glances(session);
    rows = new Lookahead(session, glances, hot);
    lists = new KeylessLists(session, glances, rows);
    HeldChanges.Rules rules =
        new HeldChanges.Rules(context::isLinked, context.scratch(), MAX_HELD_WEIGHT);
    items = new HeldChanges(rules);
    parents = new HeldChanges(rules);
  }

  /** Reads until something fails. It reads on while earlier changes are being staged. */
  public void run(LogStream stream, ServerText text)
      throws SQLException, IOException, InterruptedException {
    // A round that is read ahead is parsed before its relations have been applied.
    Relations parsed = new Relations(session.tables);
    PgOutput log = new PgOutput(stream, text, parsed::mappedColumns);
    boolean needsHomes = session.tables.stream().anyMatch(Table::needsChildHomes);
    boolean hasChildren = session.tables.stream().anyMatch(table -> table.childKey() != null);
    long handedOver = 0;
    while (true) {
      PgOutput.Message message = log.next(sent.isEmpty() && hot.isEmpty() && lists.isEmpty());
      boolean idle = message == null;
      boolean readsAhead = needsHomes || (hasChildren && epoch.inherits(committed));
      long began = System.nanoTime();
      long bytes = 0;
      List<PgOutput.Message> round = new ArrayList<>();
      while (message != null) {
        if (message instanceof PgOutput.Relation relation) {
          parsed.describe(relation);
        }
        if (readsAhead) {
          round.add(message);
          bytes += weightOf(message);
        } else {
          apply(message);
        }
        boolean isOver =
            bytes > MAX_HELD_WEIGHT
                || System.nanoTime() - began > (readsAhead ? ROUND : BATCH).toNanos();
        message = isOver ? null : log.next(false);
      }
      homes.readAhead(round);
      for (PgOutput.Message each : round) {
        apply(each);
      }
      lists.reached(committed);
      long handedOn = Math.min(committed, lists.firstCommit());
      rows.drain();
      hot.reached(handedOn);
      Future<?> staged = sink.send();
      long through = Math.min(handedOn, hot.firstCommit());
      if (!idle || through > handedOver) {
        sent.add(new Sent(staged, through, continuity.isProven()));
        handedOver = through;
      } else if (sent.isEmpty() || !sent.element().staged().isDone()) {
        Thread.sleep(LOOK_PERIOD);
      }
      acknowledge();
    }
  }

  private static long weightOf(PgOutput.Message message) {
    return message instanceof PgOutput.RowChange change
        ? Stream.concat(Stream.ofNullable(change.before()), Stream.ofNullable(change.after()))
            .mapToLong(Table::weightOf)
            .sum()
        : 0;
  }

  private void acknowledge() throws InterruptedException {
    while (!sent.isEmpty() && sent.element().staged().isDone()) {
      Sent oldest = sent.remove();
      Task.await(oldest.staged());
      session.outbid();
      if (oldest.proven()) {
        session.advance(oldest.through());
        homes.reached(oldest.through());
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
        rowChanges = 0;
        firstEdit = Long.MAX_VALUE;
      }
      case PgOutput.Commit commit -> commit(commit);
      case PgOutput.Relation relation -> relations.describe(relation);
      case PgOutput.RowChange change when !isStaged -> apply(change);
      case PgOutput.Truncate truncate when !isStaged && !epoch.inherits(transaction.commit()) -> {
        for (Table table : session.tables) {
          if (truncate.oids().contains(table.oid())) {
            int group = table.group().id();
            truncations.put(group, new Epoch.Truncation(group, transaction.commit(), ++ordinal));
          }
        }
      }
      case PgOutput.Truncate truncate -> {
        for (Table table : session.tables) {
          if (!isStaged && truncate.oids().contains(table.oid())) {
            session.update(now -> now.emptied(table.group().id()));
            if (epoch.keeps(table.group().id())) {
              throw session.outdated(table);
            }
          }
        }
        // What follows must not fall below the versions that an earlier mapping gave it.
        ordinal += MOST_GROUPS;
      }
      case PgOutput.RowChange _, PgOutput.Other _ -> {}
    }
    previous = message;
  }

  /**
   * A parent's ban comes before the items, and its pardon or its delete after them. A truncated
   * table is swept only now, so that rows which the transaction put back stay.
   */
  private void commit(PgOutput.Commit commit) throws IOException, InterruptedException {
    parents.releaseRows(this::precedesTheItems, this::handOn);
    items.release(this::handOn);
    if (firstEdit != Long.MAX_VALUE && rowChanges > SMALL_TRANSACTION && !parents.isEmpty()) {
      // Batches do not wait for each other, so a pardon could pass the takedowns before it.
      stageAll();
    }
    parents.release(this::handOn);
    if (!truncations.isEmpty()) {
      stageAll();
      for (Epoch.Truncation truncation : truncations.values()) {
        session.update(now -> now.truncated(truncation));
      }
      truncations.clear();
    }
    committed = commit.end();
  }

  private void stageAll() throws InterruptedException {
    lists.releaseAll();
    rows.drain();
    hot.releaseAll();
    sink.flush();
  }

  private void apply(PgOutput.RowChange change)
      throws SQLException, IOException, InterruptedException {
    Version version = epoch.versionOf(transaction, ++ordinal);
    if (++rowChanges == Scout.ROWS_OF_A_LARGE_TRANSACTION && continuity.isProven()) {
      scout.lookPast(transaction.commit());
    }
    boolean inherited = epoch.inherits(transaction.commit());
    for (Layout layout : relations.layouts(change.oid())) {
      if (!inherited || epoch.keeps(layout.table().group().id())) {
        requireAsMapped(layout);
      }
      TableNames.Standing standing =
          inherited ? names.standingOf(layout, transaction) : TableNames.Standing.LIVE;
      if (standing == TableNames.Standing.IDLE) {
        continue;
      }
      if (layout.table().childKey() != null) {
        applyToChild(layout, change, version, standing);
      } else if (layout.names(change)) {
        apply(layout, change, version, standing);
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
      throw session.outdated(layout.table());
    }
    if (layout.flaw() != null) {
      // An absent column is not a NULL.
      session.update(now -> now.outdatedIn(List.of(layout.table().group().id())));
      throw new InvalidInputException(layout.flaw());
    }
  }

  private void apply(
      Layout layout, PgOutput.RowChange change, Version version, TableNames.Standing standing)
      throws IOException, InterruptedException {
    boolean inherited = epoch.inherits(transaction.commit());
    int group = layout.table().group().id();
    HeldChanges held = layout.table().group().link() == null ? items : parents;
    if (layout.table().group().link() == null
        && !(change.inserts() && layout.table().mapping().owns())) {
      firstEdit = Math.min(firstEdit, ordinal);
    }
    Table.Tuple before = layout.tuple(change.before(), null, version);
    Table.Tuple after = layout.tuple(change.after(), before, version);
    boolean moved =
        before != null && (after == null || !Objects.equals(before.idText(), after.idText()));
    ItemId gone = before != null && moved ? idOf(before) : null;
    if (gone != null && standing == TableNames.Standing.LIVE) {
      held.add(HeldChange.deletion(gone, group, ordinal));
    }
    ItemId id = after == null ? null : idOf(after);
    boolean inDoubt = standing == TableNames.Standing.PERHAPS_IDLE;
    if (after != null && inDoubt && !after.hides()) {
      after = TableNames.inDoubt(after);
    }
    if (after != null && id != null) {
      // What is stored under a new id, or from an earlier epoch, is not this row's unchanged value.
      boolean lacksBase = moved || inherited || !layout.isWhole();
      boolean isNew = moved || change.inserts();
      held.add(new HeldChange(id, group, ordinal, after.values(), isNew, lacksBase));
    }
    makeRoomIn(held);
  }

  /** No change is left to the snapshot: what the log does not tell of it is owed. */
  private void applyToChild(
      Layout layout, PgOutput.RowChange change, Version version, TableNames.Standing standing)
      throws IOException, InterruptedException {
    firstEdit = Math.min(firstEdit, ordinal);
    Table.Tuple before = layout.tuple(change.before(), null, version);
    Table.Tuple after = layout.tuple(change.after(), before, version);
    if (after != null && layout.indexes()[0] >= 0 && after.values()[0] != null) {
      var _ = idOf(after);
    }
    boolean lacksBase =
        !layout.isWhole() || epoch.inherits(transaction.commit()) || !session.holdsOnlyThisEpoch();
    try {
      for (HeldChange held :
          standing != TableNames.Standing.LIVE
              ? LoggedChildren.toReadAgain(before, after)
              : layout.namesChild(change)
                  ? children.of(layout, before, after, change.inserts(), lacksBase)
                  : children.withoutKey(before, after)) {
        items.add(held);
      }
    } catch (InvalidInputException e) {
      Table.Tuple row = requireNonNull(after != null ? after : before);
      String reason = layout.table().mapping().table() + ": " + e.getMessage();
      sink.reject(
          row.abridged(),
          new Rejection(
              row.item(),
              layout.table().group().id(),
              row.item() == null ? null : version,
              reason));
    }
    makeRoomIn(items);
  }

  private void makeRoomIn(HeldChanges held) throws IOException, InterruptedException {
    if (held.crowdsTheDisk()) {
      parents.releaseRows(
          parents.crowdsTheDisk() ? _ -> true : this::precedesTheItems, this::handOn);
      items.releaseRows(_ -> true, this::handOn);
    }
  }

  /** Null, and a dead letter, if no item can have the row's id. */
  private @Nullable ItemId idOf(Table.Tuple row) throws InterruptedException {
    try {
      return row.id();
    } catch (InvalidInputException e) {
      row.stage(sink, row.place(), row.place());
      return null;
    }
  }

  /** A parent that may be pardoned waits for the changes of items that came before it. */
  private boolean precedesTheItems(HeldChange parent) {
    Table.Tuple row = toStage(parent).row();
    return parent.ordinal() < firstEdit
        || !session.context.configuration().decidesWhatIsServed(row.table().group())
        || row.hides();
  }

  private void handOn(List<HeldChange> ofOneId) throws InterruptedException {
    List<LoggedRow> changes = new ArrayList<>();
    Map<Integer, List<HeldChange>> ofChildren = new TreeMap<>();
    for (HeldChange held : ofOneId) {
      if (held.child() == null) {
        changes.add(toStage(held));
      } else {
        ofChildren.computeIfAbsent(held.group(), _ -> new ArrayList<>()).add(held);
      }
    }
    changes.removeIf(this::isTruncatedAway);
    ofChildren.forEach((group, held) ->
        changes.addAll(children.toStage(held, transaction, truncations.get(group))));
    // The other rows are for the item that the owner's row leaves.
    changes.sort(Comparator.comparing(change -> !change.row().table().mapping().owns()));
    List<LoggedRow> all = new ArrayList<>();
    for (LoggedRow change : changes) {
      LoggedRow verdict = verdicts.before(change);
      if (verdict != null) {
        all.add(verdict);
      }
      all.add(change);
    }
    lists.add(all);
  }

  /** A verdict is staged all the same, since the sweep goes by it. */
  private boolean isTruncatedAway(LoggedRow change) {
    Epoch.Truncation truncation = truncations.get(change.group());
    Table.Tuple row = change.row();
    return truncation != null
        && change.given() == null
        && row.place().part(Epoch.ORDINAL_PART) < truncation.ordinal()
        && (row.table().mapping().owns() ? !row.hides() : !row.table().mapping().isJudged());
  }

  private LoggedRow toStage(HeldChange held) {
    Table table = session.tableOf(held.group());
    Version version = epoch.versionOf(transaction, held.ordinal());
    @Nullable Object[] values = held.values();
    if (values == null) {
      Change removal =
          Context.removal(session.context.configuration(), held.id(), held.group(), version);
      Table.Tuple row = table.naming(held.id(), version);
      return new LoggedRow(row, transaction.xid(), false, removal);
    }
    boolean creates = held.isNew() && table.mapping().owns();
    Table.Tuple row = new Table.Tuple(table, version, values, creates);
    boolean mustBeRead =
        row.isPartial()
            ? held.lacksBase() || !session.holdsOnlyThisEpoch() || session.owedRows.has(row)
            : epoch.inherits(transaction.commit()) && !row.isUsable();
    return new LoggedRow(row, transaction.xid(), mustBeRead);
  }

  @Override
  public void close() throws IOException {
    sink.close();
    items.close();
    parents.close();
  }
}
