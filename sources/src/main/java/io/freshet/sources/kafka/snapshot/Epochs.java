package io.freshet.sources.kafka.snapshot;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Lineage;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.kafka.decode.SnapshotTime;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.LogOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Tells staging with each event when its database's log last started again, and starts the next
 * epoch when staging asks for one. The gap is durable before the epoch, and the epoch before any of
 * its events, so no crash can hide a move.
 */
public final class Epochs implements WriteStep {
  /** The cause of an epoch's gap is this, and the database's time at its first event. */
  static final String GAP = "moved:";

  private static final long NOT_LOADED = -1;

  private final Context context;
  private final String source;
  private final boolean hasOneTable;
  private final boolean mayBegin;
  private final Map<String, Integer> ofItsDatabase;
  private volatile long beganAt = NOT_LOADED;

  private Epochs(Context context, KafkaSettings source, boolean mayBegin) {
    this.mayBegin = mayBegin;
    ofItsDatabase = source.ofItsDatabase;
    this.context = context;
    this.source = source.name;
    hasOneTable = source.topics.size() == 1 && source.tables.size() <= 1;
  }

  /** The connector's own. */
  public static Epochs watch(Context context, KafkaSettings source) {
    return new Epochs(context, source, true);
  }

  /** The context of another reader than the connector. A write that needs a new epoch fails. */
  public static Context follow(Context context, KafkaSettings source) {
    return new Epochs(context, source, false).before(context);
  }

  /** The database's time at the first event of the source's epoch; absent in the first. */
  public static Stored<Long> of(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/log-epoch/" + source, Long.class);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    long epoch = beganAt();
    List<Change> dated = changes.stream().map(change -> dated(change, epoch)).toList();
    List<WriteResult> results = new ArrayList<>(Task.await(WriteStep.send(context, origin, dated)));
    for (int i = 0; i < results.size(); i++) {
      if (LogOrder.NEW_EPOCH.equals(results.get(i).reason())
          && isFromAnotherTable(changes.get(i))) {
        Change alone = dated(changes.get(i), millisOf(changes.get(i)));
        results.set(i, Task.await(WriteStep.send(context, origin, List.of(alone))).getFirst());
      }
    }
    passUnordered(changes, results);
    List<Integer> moved =
        IntStream.range(0, results.size())
            .filter(i -> LogOrder.NEW_EPOCH.equals(results.get(i).reason()))
            .boxed()
            .toList();
    if (!moved.isEmpty()) {
      List<? extends Change> again = moved.stream().map(changes::get).toList();
      Optional<SnapshotTime> copy = copyAfterMove(again.getFirst(), epoch);
      if (copy.isPresent()) {
        beginAt(copy.get().millis());
      } else {
        begin(
            again.getFirst().group(),
            again.stream().mapToLong(Epochs::millisOf).min().orElseThrow(),
            epoch);
      }
      Iterator<WriteResult> answers = write(origin, again).iterator();
      moved.forEach(i -> results.set(i, answers.next()));
    }
    return results;
  }

  /** An event that staging cannot order is left out, and so is a gap. */
  private void passUnordered(List<? extends Change> changes, List<WriteResult> results)
      throws InterruptedException {
    String reason = LogOrder.UNORDERED + ". Have Debezium take a snapshot";
    boolean isOpen = false;
    for (int i = 0; i < results.size(); i++) {
      WriteResult doubt = results.get(i);
      if (LogOrder.UNORDERED.equals(doubt.reason())) {
        if (!isOpen) {
          context
              .gaps()
              .open(
                  Doubt.LOSS,
                  source,
                  changes.get(i).group(),
                  "unordered:" + UUID.randomUUID(),
                  reason);
          isOpen = true;
        }
        results.set(
            i,
            new WriteResult(
                Outcome.SUPERSEDED, doubt.version(), doubt.shard(), doubt.sequence(), null, null));
      }
    }
  }

  public static Change dated(Change change, long epoch) {
    return epoch != 0 && change.lifeless() instanceof Change.Placed placed && placed.log() != null
        ? change.placedAt(placed.place(), placed.log().inEpoch(epoch))
        : change;
  }

  /** A row that moves to another of the source's tables may move to another server's log. */
  private boolean isFromAnotherTable(Change change) throws InterruptedException {
    if (hasOneTable) {
      return false;
    }
    Marks marks =
        Task.await(context.read(change.id(), change.group())).cell(change.group()).marks();
    Change.Place last = marks.valueAt() != null ? marks.valueAt() : marks.lastDelete();
    return last != null && last.table() != placeOf(change).table();
  }

  private static long millisOf(Change change) {
    return placeOf(change).sourceMillis();
  }

  private static Change.Place placeOf(Change change) {
    return ((Change.Placed) change.lifeless()).place();
  }

  public long beganAt() throws InterruptedException {
    return beganAt != NOT_LOADED ? beganAt : load();
  }

  /** The last whole snapshot that was swept: the source's own, or else one of its database. */
  Optional<SnapshotTime> lastCopy() throws InterruptedException {
    SnapshotTime last = SnapshotTime.UNKNOWN;
    for (Map.Entry<String, Integer> each : ofItsDatabase.entrySet()) {
      for (SnapshotLog.Table table :
          SnapshotLog.tablesUnder(
                  context.metadata(), SnapshotLog.prefixOf(each.getKey(), each.getValue()))
              .values()) {
        Snapshot swept = table.swept();
        boolean isDone =
            swept != null
                && table.rows() == null
                && (table.start() == null || !swept.last().isBefore(table.start()));
        if (!isDone && each.getKey().equals(source)) {
          return Optional.empty();
        }
        last =
            swept == null
                ? last
                : SnapshotTime.later(
                    last, new SnapshotTime(swept.taken().millis(), swept.last().position()));
      }
    }
    return Optional.of(last).filter(taken -> taken.position() != 0);
  }

  /**
   * The snapshot that has made up for the move already, if only this row has yet to hear of that.
   */
  private Optional<SnapshotTime> copyAfterMove(Change change, long epoch)
      throws InterruptedException {
    Cell cell = Task.await(context.read(change.id(), change.group())).cell(change.group());
    Lineage.Logged last = cell.marks().lineage().logged();
    return lastCopy()
        .filter(copy ->
            !cell.hasRow()
                && copy.millis() > Math.max(last.millis(), epoch)
                && copy.millis() <= millisOf(change)
                && copy.position() < last.position()
                && copy.position() <= placeOf(change).sourcePosition());
  }

  synchronized void beginAt(long millis) throws InterruptedException {
    beganAt = of(context, source).update(old -> old == null ? millis : Math.max(old, millis));
  }

  private synchronized long load() throws InterruptedException {
    if (beganAt == NOT_LOADED) {
      beganAt = Objects.requireNonNullElse(of(context, source).get(), 0L);
    }
    return beganAt;
  }

  /** Batches that are in flight together may all find one move. */
  private synchronized void begin(int group, long millis, long known) throws InterruptedException {
    if (!mayBegin) {
      throw new UnavailableException("the database's log has started again");
    }
    if (beganAt != known) {
      return;
    }
    context
        .gaps()
        .open(
            Doubt.LOSS,
            source,
            group,
            GAP + millis,
            "the database's log has started again, as after a move or a restore, so changes may"
                + " have been missed. Have Debezium take a snapshot");
    beginAt(millis);
  }
}
