package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps reads from going back if a connector that seemed idle was only held up. A repair that rests
 * on its silence may be ahead of the stream, so its place says when the table was read. An event
 * from before that is not staged over it. It may be newer all the same, as when its transaction was
 * open then, so the source is named until it has been compared again.
 *
 * <p>A source has one instance on each node. Any thread may call.
 */
public final class LateEvents {
  private static final WriteResult PASSED =
      new WriteResult(Outcome.SUPERSEDED, TableRow.UNVERSIONED, 0, 0, null, null);

  private final String source;
  private final long stream;

  /** No such repair may come between the look at an event's cell and the event's write. */
  private final ReadWriteLock turns = new ReentrantReadWriteLock(true);

  /** The database's time of the latest such repair. Only earlier events need their cells read. */
  private final AtomicLong latest = new AtomicLong();

  public LateEvents(String source) {
    this.source = source;
    stream = streamOf(source);
  }

  /** Stands for a partition in the places of such repairs. Its offsets are the database's times. */
  static long streamOf(String source) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars("ahead of " + source).asLong() >>> 1;
  }

  /** The context whose events and repairs take this step. */
  public Context guarding(Context context) {
    Stored<Long> stored =
        new Stored<>(context.metadata(), "sources/comparison-ahead/" + source, Long.class);
    AtomicBoolean isLoaded = new AtomicBoolean();
    WriteStep step =
        (origin, changes) -> {
          if (!isLoaded.get()) {
            latest.accumulateAndGet(requireNonNullElse(stored.get(), 0L), Math::max);
            isLoaded.set(true);
          }
          long repairedAt =
              changes.stream().mapToLong(change -> timeOf(placeOf(change))).max().orElse(0);
          if (repairedAt > latest.get()) {
            latest.accumulateAndGet(
                stored.update(last -> Math.max(repairedAt, requireNonNullElse(last, 0L))),
                Math::max);
          }
          Lock turn = repairedAt == 0 ? turns.readLock() : turns.writeLock();
          turn.lockInterruptibly();
          try {
            return write(context, origin, changes);
          } finally {
            turn.unlock();
          }
        };
    return step.before(context);
  }

  private List<WriteResult> write(Context context, Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    List<Target> targets = changes.stream().filter(this::mayBeLate).map(Target::of).toList();
    if (targets.isEmpty()) {
      return Task.await(WriteStep.send(context, origin, changes));
    }
    Map<Target, Row> rows = Target.read(context, targets);
    Predicate<Change> isLate =
        change ->
            mayBeLate(change)
                && requireNonNull(placeOf(change)).sourceMillis()
                    <= repairedAt(requireNonNull(rows.get(Target.of(change))).cell(change.group()));
    BitSet late = new BitSet();
    List<Change> others = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      if (isLate.test(changes.get(i))) {
        late.set(i);
      } else {
        others.add(changes.get(i));
      }
    }
    if (!late.isEmpty()) {
      Comparisons.doubt(
          context,
          source,
          changes.getFirst().group(),
          "late " + UUID.randomUUID(),
          "Debezium has sent changes from before their rows were read from the table");
    }
    Iterator<WriteResult> answers = Task.await(WriteStep.send(context, origin, others)).iterator();
    return IntStream.range(0, changes.size())
        .mapToObj(i -> late.get(i) ? PASSED : answers.next())
        .toList();
  }

  /** An item's delete is final whenever it was made, and a hold serves nothing. */
  private boolean mayBeLate(Change change) {
    return change.lifeless() instanceof Change.Placed placed
        && placed.log() != null
        && placed.place().sourceMillis() != 0
        && placed.place().sourceMillis() <= latest.get()
        && change.stated() instanceof Change.Versioned stated
        && !stated.deletes()
        && !(stated instanceof Change.Withhold);
  }

  /** 0 unless such a repair is the cell's last word. */
  private long repairedAt(Cell cell) {
    return Math.max(
        timeOf(cell.marks().valueAt()), cell.isWithdrawn() ? timeOf(cell.marks().lastDelete()) : 0);
  }

  private long timeOf(Change.@Nullable Place place) {
    return place != null && place.stream() == stream ? place.offset() : 0;
  }

  private static Change.@Nullable Place placeOf(Change change) {
    return change.lifeless() instanceof Change.Placed placed ? placed.place() : null;
  }
}
