package io.freshet.sources.rows;

import io.freshet.model.LogEvent;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.support.Target;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Debezium sends each table through a topic of its own, so a new item could overtake a takedown
 * that was committed with it, or before it. So the insert of an item waits until the tables that
 * can hide it are staged up to its transaction. Its own later events wait behind it, and those of
 * all other items go on.
 */
public final class NewItems {
  /** The inserts of one transaction that were read together. */
  private record Wait(Commit commit, long readAtNanos, List<Reading> readings) {}

  private final Deque<Wait> waits = new ArrayDeque<>();

  /** The last wait that has an event of each item. */
  private final Map<Target, Wait> items = new HashMap<>();

  private long bytes;

  public static boolean isInsert(Reading reading) {
    LogEvent log = reading.event().log();
    return log != null
        && log.kind() == LogEvent.Kind.INSERT
        && RowEvent.factsOf(reading).commit() != null;
  }

  /**
   * The readings that need not wait.
   *
   * @param isNew whether an insert may be that of a new item
   */
  public List<Reading> passed(List<Reading> readings, Predicate<Reading> isNew, long nowNanos) {
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      Target target = reading.target();
      Commit commit = RowEvent.factsOf(reading).commit();
      Wait wait = items.get(target);
      if (target != null && commit != null && isInsert(reading) && isNew.test(reading)) {
        Wait last = waits.peekLast();
        if (last == null || last.readAtNanos() != nowNanos || !last.commit().isOf(commit)) {
          waits.add(new Wait(commit, nowNanos, new ArrayList<>()));
        }
        wait = waits.getLast();
      }
      if (target == null || wait == null) {
        passed.add(reading);
      } else {
        wait.readings().add(reading);
        items.put(target, wait);
        bytes += reading.event().bytes();
      }
    }
    return passed;
  }

  /**
   * Ends the waits that are over, in their order.
   *
   * @param staged null until all that the tables which can hide had at some moment is staged
   */
  @SuppressWarnings("ReferenceEquality") // Two waits may be equal.
  public List<Reading> released(@Nullable StagedTails staged) {
    List<Reading> released = new ArrayList<>();
    while (staged != null
        && !waits.isEmpty()
        && staged.havePassed(waits.getFirst().commit(), waits.getFirst().readAtNanos())) {
      Wait over = waits.removeFirst();
      for (Reading reading : over.readings()) {
        released.add(reading);
        items.computeIfPresent(reading.target(), (_, last) -> last == over ? null : last);
        bytes -= reading.event().bytes();
      }
    }
    return released;
  }

  public boolean isEmpty() {
    return waits.isEmpty();
  }

  public long bytes() {
    return bytes;
  }

  public List<Reading> waiting() {
    return waits.stream().flatMap(wait -> wait.readings().stream()).toList();
  }
}
