package io.freshet.sources.kafka.read;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.stream.EarlyHolds;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.LogOrder;
import io.freshet.staging.rules.Overtaking;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Withholds the rows whose changes a reader keeps back, so that no value is served which one of
 * those may have replaced. A takedown or a delete hides its whole item.
 *
 * <p>No offset is committed past such a change. So after a crash it is read again, with its row,
 * which shows the hold. The consumer's thread uses it.
 */
final class WithheldRows {
  private final Context context;
  private final Activity activity;
  private final Sink sink;

  /** The stamp of each row's hold. */
  private final Map<Target, Long> held = new HashMap<>();

  /** An earlier reader's holds. Their changes may be unread until this one has caught up. */
  private final Map<Target, Long> adopted = new HashMap<>();

  private long adoptedAtNanos;

  WithheldRows(Context context, Activity activity, Sink sink) {
    this.context = context;
    this.activity = activity;
    this.sink = sink;
  }

  /** The rows with all that the sink has taken. It adopts the holds that an earlier reader left. */
  Map<Target, Row> read(List<Target> targets) throws InterruptedException {
    if (targets.isEmpty()) {
      return Map.of();
    }
    sink.flush();
    Map<Target, Row> rows = Target.read(context, targets, cell -> cell);
    rows.forEach((target, row) -> {
      Cell cell = row.cell(target.group());
      if (cell.isInDoubt() && !held.containsKey(target)) {
        adoptedAtNanos = adopted.isEmpty() ? System.nanoTime() : adoptedAtNanos;
        adopted.put(target, Holds.stampOf(cell));
      }
    });
    return rows;
  }

  /**
   * Call it before they are staged. If a row's first one hides, that replaces the hold, so nothing
   * shows between.
   */
  void releaseFor(List<Reading> readings, Predicate<Target> stillWaits)
      throws InterruptedException {
    if (!held.isEmpty()) {
      Set<Target> seen = new HashSet<>();
      release(
          readings.stream()
              .filter(reading ->
                  seen.add(reading.target()) && reading.change() != null && !mayHide(reading))
              .map(reading -> requireNonNull(reading.target()))
              .filter(stillWaits.negate())
              .toList());
    }
  }

  /** Withholds the rows of these changes, and no others. It returns once that is durable. */
  void holdOnly(List<Reading> waiting) throws InterruptedException {
    Set<Target> needless = new HashSet<>(held.keySet());
    List<Reading> unheld = new ArrayList<>();
    for (Reading reading : waiting) {
      Target target = requireNonNull(reading.target());
      needless.remove(target);
      if (held.getOrDefault(target, 0L) < stampFor(reading)) {
        held.put(target, stampFor(reading));
        unheld.add(reading);
      }
    }
    hold(unheld);
    if (!needless.isEmpty()) {
      sink.flush();
      release(needless);
    }
  }

  /** Withholds the rows that these changes would replace, until a newer value is staged. */
  void holdForGood(List<Reading> readings) throws InterruptedException {
    readings.forEach(reading -> held.remove(reading.target()));
    readings.forEach(reading -> adopted.remove(reading.target()));
    hold(readings);
  }

  private void hold(List<Reading> readings) throws InterruptedException {
    if (readings.isEmpty()) {
      return;
    }
    sink.flush();
    Map<Target, Row> rows =
        Target.read(context, readings.stream().map(each -> requireNonNull(each.target())).toList());
    List<Change> holds = new ArrayList<>();
    for (Reading reading : readings) {
      Target target = requireNonNull(reading.target());
      Cell cell = requireNonNull(rows.get(target)).cell(target.group());
      Version latest = cell.latest();
      if (latest != null && mayReplace(reading, cell)) {
        holds.add(new Change.Withhold(target.id(), target.group(), latest, stampFor(reading)));
      }
    }
    context.deliver(Origin.live(activity.name()), holds, activity);
  }

  /**
   * Once all that the topics held at their adoption has been read, holds count as this reader's.
   */
  void noteReadUpTo(LongSupplier nanos) {
    if (!adopted.isEmpty() && nanos.getAsLong() - adoptedAtNanos >= 0) {
      adopted.forEach((target, stamp) -> held.merge(target, stamp, Math::max));
      adopted.clear();
    }
  }

  boolean holds(Reading reading) {
    return held.containsKey(reading.target());
  }

  boolean mayHide(Reading reading) {
    Change change = reading.change();
    if (change == null) {
      return false;
    }
    Configuration configuration = context.configuration();
    GroupSpec group = requireNonNull(configuration.group(change.group()));
    return Overtaking.isUrgent(configuration, change, System.currentTimeMillis())
        || (change instanceof Change.Remove && configuration.absenceHides(group));
  }

  private long stampFor(Reading reading) {
    return mayHide(reading) ? Cell.HIDING_IN_DOUBT : Cell.CHANGE_IN_DOUBT;
  }

  private static boolean mayReplace(Reading reading, Cell cell) {
    LogOrder order = reading.event().orderIn(cell);
    Version version = reading.change() instanceof Change.Versioned named ? named.version() : null;
    return order != null && EarlyHolds.mayReplace(order, version, cell);
  }

  private void release(Collection<Target> targets) throws InterruptedException {
    List<Change> releases = new ArrayList<>();
    for (Target target : targets) {
      Long stamp = held.remove(target);
      if (stamp != null
          && adopted.computeIfPresent(target, (_, old) -> Math.max(old, stamp)) == null) {
        releases.add(new Change.Release(target.id(), target.group(), stamp));
      }
    }
    context.deliver(Origin.live(activity.name()), releases, activity);
  }
}
