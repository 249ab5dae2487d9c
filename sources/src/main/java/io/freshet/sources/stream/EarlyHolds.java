package io.freshet.sources.stream;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.Holds;
import io.freshet.staging.rules.LogOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hides items ahead of their takedowns and deletes, which wait further back in a stream. A hold
 * lies just above its row's version, so it changes the outcome of no event. An edit from before the
 * takedown would lift it, so each such edit is written together with a new hold.
 */
public final class EarlyHolds {
  /** Past so many, an item is still hidden, but an earlier edit shows it until its takedown. */
  private static final int MOST_REMEMBERED = 100_000;

  private record Takedown(Change.Place place, @Nullable Version version) {}

  private final Context context;
  private final Activity activity;
  private final Map<Target, Takedown> waiting = new ConcurrentHashMap<>();

  public EarlyHolds(Context context, Activity activity) {
    this.context = context;
    this.activity = activity;
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Hides the items of these takedowns and deletes, unless staging has come past them. */
  public void place(List<Reading> hiding) throws InterruptedException {
    for (List<Reading> open = hiding; !open.isEmpty(); ) {
      Map<Target, Row> rows =
          Target.read(context, open.stream().map(EarlyHolds::targetOf).toList());
      List<Reading> due = new ArrayList<>();
      List<Change> holds = new ArrayList<>();
      for (Reading reading : open) {
        Target target = targetOf(reading);
        Row row = requireNonNull(rows.get(target));
        Cell cell = row.cell(target.group());
        if (!row.isDeleted() && cell.latest() != null && isAhead(reading, cell)) {
          due.add(reading);
          holds.add(holdAt(target, requireNonNull(cell.latest())));
        }
      }
      // Once for the edits that come meanwhile, and again for a reader that has passed meanwhile.
      due.forEach(this::remember);
      List<WriteResult> results = context.deliver(Origin.live(activity.name()), holds, activity);
      due.forEach(this::remember);
      open = new ArrayList<>();
      for (int i = 0; i < due.size(); i++) {
        if (wasPassed((Change.Withhold) holds.get(i), results.get(i))) {
          open.add(due.get(i));
        }
      }
    }
  }

  /** Whether the row has got a higher version since it was read. */
  private static boolean wasPassed(Change.Withhold hold, WriteResult result) {
    Version stored = result.version();
    return result.outcome() == Outcome.SUPERSEDED
        && stored != null
        && stored.isAfter(Holds.stamped(hold.version(), Long.MAX_VALUE));
  }

  private void remember(Reading reading) {
    Target target = targetOf(reading);
    if (waiting.size() < MOST_REMEMBERED || waiting.containsKey(target)) {
      Version byColumn = reading.event().log() == null ? versionOf(reading) : null;
      waiting.put(target, new Takedown(requireNonNull(reading.event().inStream()), byColumn));
    }
  }

  private static boolean isAhead(Reading reading, Cell cell) {
    LogOrder order = reading.event().orderIn(cell);
    Version version = versionOf(reading);
    if (order != null) {
      return mayReplace(order, version, cell);
    }
    return version != null
        ? version.isAfter(cell.sourceVersion())
        : !requireNonNull(reading.event().inStream()).liesBefore(cell.marks().valueAt());
  }

  /** Whether an event of a database's log, at this version or none, may take a cell's place. */
  public static boolean mayReplace(LogOrder order, @Nullable Version version, Cell cell) {
    return !order.isOvertaken(version)
        && (version == null
            || order.versionFor(version).isAfter(cell.sourceVersion())
            || order.startsAgain(version));
  }

  /** The context for the stream's own writes. */
  public Context keptIn(Context stream) {
    return stream.with((configuration, origin, changes) -> {
      if (waiting.isEmpty()) {
        return stream.writer().write(configuration, origin, changes);
      }
      List<Change> all = new ArrayList<>();
      List<Integer> places = new ArrayList<>();
      for (Change change : changes) {
        places.add(all.size());
        all.add(change);
        if (change.unplaced() instanceof Change.Valued edit && precedesATakedown(change, edit)) {
          all.add(holdAt(Target.of(change), edit.version()).in(change.life()));
        }
      }
      return stream
          .writer()
          .write(configuration, origin, all)
          .thenApply(results -> places.stream().map(results::get).toList());
    });
  }

  private boolean precedesATakedown(Change change, Change.Valued edit) {
    Takedown takedown = waiting.get(Target.of(change));
    if (takedown == null || change.deletes()) {
      return false;
    }
    return takedown.version() != null
        ? takedown.version().isAfter(edit.version())
        : change.lifeless() instanceof Change.Placed placed
            && placed.place().liesBefore(takedown.place());
  }

  /**
   * Forgets the rows whose takedowns the stream has passed, and returns them. One that the stream
   * had reason to skip has left its hold, which the caller must release.
   *
   * @param staged by stream, the offset before which every event is staged
   */
  public List<Target> takePassed(Map<Long, Long> staged) {
    List<Target> passed = new ArrayList<>();
    waiting.forEach((target, takedown) -> {
      Change.Place place = takedown.place();
      if (place.offset() < staged.getOrDefault(place.stream(), 0L)
          && waiting.remove(target, takedown)) {
        passed.add(target);
      }
    });
    return passed;
  }

  private static Change.Withhold holdAt(Target target, Version version) {
    return new Change.Withhold(target.id(), target.group(), version, Cell.HIDING_IN_DOUBT);
  }

  private static Target targetOf(Reading reading) {
    return requireNonNull(reading.target());
  }

  private static @Nullable Version versionOf(Reading reading) {
    return reading.change() instanceof Change.Versioned named ? named.version() : null;
  }
}
