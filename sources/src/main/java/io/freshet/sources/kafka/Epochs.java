package io.freshet.sources.kafka;

import io.freshet.model.Change;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.LogOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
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
  private volatile long beganAt = NOT_LOADED;

  private Epochs(Context context, String source) {
    this.context = context;
    this.source = source;
  }

  /** The context whose writes do so. */
  static Context watch(Context context, String source) {
    return new Epochs(context, source).before(context);
  }

  /** The database's time at the first event of the source's epoch; absent in the first. */
  public static Stored<Long> of(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/log-epoch/" + source, Long.class);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    long epoch = beganAt != NOT_LOADED ? beganAt : load();
    List<Change> dated = changes.stream().map(change -> dated(change, epoch)).toList();
    List<WriteResult> results = new ArrayList<>(Task.await(WriteStep.send(context, origin, dated)));
    List<Integer> moved =
        IntStream.range(0, results.size())
            .filter(i -> LogOrder.NEW_EPOCH.equals(results.get(i).reason()))
            .boxed()
            .toList();
    if (!moved.isEmpty()) {
      List<? extends Change> again = moved.stream().map(changes::get).toList();
      begin(
          again.getFirst().group(),
          again.stream().mapToLong(each -> placed(each).place().sourceMillis()).min().orElseThrow(),
          epoch);
      Iterator<WriteResult> answers = write(origin, again).iterator();
      moved.forEach(i -> results.set(i, answers.next()));
    }
    return results;
  }

  static Change dated(Change change, long epoch) {
    return epoch != 0 && change.lifeless() instanceof Change.Placed placed && placed.log() != null
        ? new Change.Placed(placed.change(), placed.place(), placed.log().inEpoch(epoch))
            .in(change.life())
        : change;
  }

  private static Change.Placed placed(Change change) {
    return (Change.Placed) change.lifeless();
  }

  private synchronized long load() throws InterruptedException {
    if (beganAt == NOT_LOADED) {
      beganAt = Objects.requireNonNullElse(of(context, source).get(), 0L);
    }
    return beganAt;
  }

  /** Batches that are in flight together may all find one move. */
  private synchronized void begin(int group, long millis, long known) throws InterruptedException {
    if (beganAt != known) {
      return;
    }
    context
        .gaps()
        .open(
            source,
            group,
            GAP + millis,
            "the database's log has started again, as after a move or a restore, so changes may"
                + " have been missed. Have Debezium take a snapshot");
    beganAt = of(context, source).update(old -> old == null ? millis : Math.max(old, millis));
  }
}
