package io.freshet.sources.rows;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.Gap;
import io.freshet.model.LogEvent;
import io.freshet.model.Proof;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.stream.Reading;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.rules.LogOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A group without {@code many} takes one row for each id, but a table whose key is not just the id
 * may have several. An insert that finds its id living shows that, unless the first row's delete is
 * merely late. So the insert is watched, and if no such delete comes, the topic {@linkplain
 * RowHistory decides}. Meanwhile the events of a hidden item wait.
 *
 * <p>Once the table is known to have two rows for an id, its source has a gap. No row then speaks
 * for its whole item, so an event that would lift a takedown is a dead letter.
 */
public final class SecondRows implements AutoCloseable {
  /** The first row's delete has so long to reach its partition. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  /** One proven second row is enough, so further inserts need no watching. */
  private static final int MOST_SUSPECTS = 10_000;

  private static final String REMEDY =
      "Map the table to a new group with `many: true`. Or give the id a unique index, update the"
          + " rows that are left, and run `freshet sources resume %s`";

  /** An event of a row, while the id's stored value is that of a row which has not ended. */
  static final class Suspect {
    final Target target;
    final Change.Place first;
    final RowEvent second;
    private final long sinceNanos = System.nanoTime();
    private final List<Reading> waiting = new ArrayList<>();

    Suspect(Target target, Change.Place first, RowEvent second) {
      this.target = target;
      this.first = first;
      this.second = second;
    }

    boolean isOfSecond(String key) {
      return !key.isEmpty() && key.equals(second.row().key());
    }
  }

  /**
   * What an id's last event has left.
   *
   * @param place null unless that is a living row of a database's
   * @param snapshot the position of the last snapshot that had the row
   */
  private record Last(
      Change.@Nullable Place place, long snapshot, long aheadUntil, boolean hides) {}

  private final Context context;
  private final String source;
  private final GroupSpec group;
  private final RowHistory.Topics topics;
  private final long maxBytes;
  private final Map<Target, Suspect> suspects = new LinkedHashMap<>();
  private List<Suspect> judged = List.of();
  private @Nullable Future<List<Suspect>> verdict;
  private long bytes;

  /** Null until it is first needed. */
  private @Nullable Boolean isProven;

  public SecondRows(
      Context context, String source, GroupSpec group, RowHistory.Topics topics, long maxBytes) {
    this.context = context;
    this.source = source;
    this.group = group;
    this.topics = topics;
    this.maxBytes = maxBytes;
  }

  /**
   * Takes an operator's word that each id has one row again, and says whether that was in doubt.
   */
  public static boolean vouch(Context context, String source) throws InterruptedException {
    List<Gap> open = context.gaps().of(source, Doubt.SECOND_ROWS);
    for (Gap gap : open) {
      context.gaps().end(Proof.OPERATORS_WORD, gap.group(), open);
    }
    return open.stream().anyMatch(gap -> gap.isInForce(context.configuration()));
  }

  /** Whether the event must pass here, and so cannot be staged by any other reader. */
  public static boolean concerns(Context context, Reading reading) {
    return RowEvent.factsOf(reading).key() != null && context.isSince07();
  }

  /** Those whose rows {@link #passed} needs. Staging must have all that has passed before. */
  public List<Target> toRead(List<Reading> readings) throws InterruptedException {
    if (readings.isEmpty() || !context.isSince07() || group.isOfChildRows()) {
      return List.of();
    }
    if (isProven == null || isProven) {
      isProven =
          context.gaps().of(source, Doubt.SECOND_ROWS).stream()
              .anyMatch(gap -> gap.group() == group.id());
    }
    return readings.stream()
        .filter(each -> each.change() != null && each.event().log() != null)
        .filter(each -> isProven() || mayBeASecondRow(each) || suspects.containsKey(each.target()))
        .map(each -> requireNonNull(each.target()))
        .toList();
  }

  private boolean isProven() {
    return Boolean.TRUE.equals(isProven);
  }

  private static boolean mayBeASecondRow(Reading reading) {
    LogEvent log = reading.event().log();
    return RowEvent.factsOf(reading).key() != null
        && log != null
        && (log.isOfSnapshot() || reading.event().isCreation());
  }

  /**
   * The readings to stage now, of these and of earlier ones.
   *
   * @param isEnding whether a row's delete has passed here, and is not staged yet
   */
  public List<Reading> passed(
      List<Reading> readings, Map<Target, Row> stored, Predicate<Target> isEnding) {
    if (stored.isEmpty() && suspects.isEmpty()) {
      return readings;
    }
    Map<Target, Last> lasts = new HashMap<>();
    stored.forEach((target, row) -> lasts.put(target, lastIn(row, isEnding.test(target))));
    List<Reading> passed = new ArrayList<>(readings.size());
    for (Reading reading : readings) {
      Target target = reading.target();
      Last last = lasts.get(target);
      if (target == null || last == null || !(reading.event() instanceof RowEvent event)) {
        passed.add(reading);
        continue;
      }
      Suspect suspect = suspects.get(target);
      if (suspect != null && endsFirstRow(reading, suspect)) {
        passed.add(reading);
        lasts.put(target, after(reading, last));
        for (Reading later : remove(suspect)) {
          passed.add(later);
          lasts.put(target, after(later, last));
        }
        continue;
      }
      if (suspect == null && !isProven() && suspects.size() < MOST_SUSPECTS) {
        if (mayBeASecondRow(reading) && findsARow(event, last)) {
          suspect = new Suspect(target, requireNonNull(last.place()), event);
          suspects.put(target, suspect);
        }
      }
      if (suspect != null && (last.hides() || !suspect.waiting.isEmpty())) {
        suspect.waiting.add(reading);
        bytes += event.bytes();
      } else if (isProven() && last.hides() && mayLift(reading)) {
        passed.add(refused(reading));
      } else {
        passed.add(reading);
        lasts.put(target, after(reading, last));
      }
    }
    return passed;
  }

  private Last lastIn(Row row, boolean isEnding) {
    Cell cell = row.cell(group.id());
    return new Last(
        cell.hasRow() && !row.isDeleted() && !isEnding ? cell.marks().valueAt() : null,
        cell.marks().lineage().logged().snapshot(),
        LogOrder.aheadUntil(cell),
        cell.version() != null && mayHide(cell.valueOrEmpty(_ -> Fields.EMPTY)));
  }

  private Last after(Reading reading, Last before) {
    LogEvent log = reading.event().log();
    if (reading.change() == null || log == null) {
      return before;
    }
    boolean lives = log.kind() != LogEvent.Kind.DELETE;
    return new Last(
        lives ? reading.event().inStream() : null,
        log.isOfSnapshot() ? log.position() : before.snapshot(),
        log.aheadUntil(),
        lives && reading.change() instanceof Change.Valued value && mayHide(value.fields()));
  }

  /** Whether it does, or would at another time. */
  private boolean mayHide(Fields value) {
    Configuration configuration = context.configuration();
    return configuration.valueCanHide(group) && configuration.hidesEver(group, value);
  }

  private boolean mayLift(Reading reading) {
    return reading.change() instanceof Change.Valued value && !mayHide(value.fields());
  }

  private static boolean findsARow(RowEvent event, Last last) {
    Change.Place first = last.place();
    Change.Place place = event.inStream();
    LogEvent log = requireNonNull(event.log());
    if (first == null || first.table() != place.table() || place.isAtOrBefore(first)) {
      return false;
    }
    return log.isOfSnapshot()
        ? log.kind() == LogEvent.Kind.INITIAL_ROW
            && log.position() != 0
            && log.position() == last.snapshot()
            && first.sourcePosition() == 0
        : place.wasMadeAfter(first) && place.sourceMillis() >= last.aheadUntil();
  }

  private static boolean endsFirstRow(Reading reading, Suspect suspect) {
    LogEvent log = reading.event().log();
    String key = RowEvent.factsOf(reading).key();
    return log != null
        && log.kind() == LogEvent.Kind.DELETE
        && key != null
        && !suspect.isOfSecond(key)
        && !requireNonNull(reading.event().inStream()).wasMadeAfter(suspect.second.inStream());
  }

  private Reading refused(Reading reading) {
    Change.Valued value = (Change.Valued) requireNonNull(reading.change());
    String reason =
        "it would lift a takedown, but the table has several rows for some ids, and another may"
            + " still hide this one. If none does, replay this letter. "
            + REMEDY.formatted(source);
    return Reading.refused(
        reading.event(), new Rejection(value.id(), value.group(), value.version(), reason));
  }

  private List<Reading> remove(Suspect suspect) {
    if (!suspects.remove(suspect.target, suspect)) {
      return List.of();
    }
    bytes -= suspect.waiting.stream().mapToLong(each -> each.event().bytes()).sum();
    return suspect.waiting;
  }

  /**
   * Has the topic judge the inserts whose time is over. Once it has, this gives the events that
   * have waited, which must then be given to {@link #passed} if {@link #mustPassAgain}.
   *
   * @param readUpToNanos all that the topics held at this time has been given to {@link #passed}
   */
  public List<Reading> overdue(long readUpToNanos) throws InterruptedException {
    boolean isFull = bytes > maxBytes;
    if (verdict == null) {
      List<Suspect> due =
          suspects.values().stream()
              .filter(each -> isFull || readUpToNanos - each.sinceNanos >= GRACE.toNanos())
              .toList();
      if (!due.isEmpty()) {
        FutureTask<List<Suspect>> scan =
            new FutureTask<>(() -> RowHistory.provenAmong(due, topics));
        Thread.ofPlatform().daemon().name("kafka-rows-" + source).start(scan);
        judged = due;
        verdict = scan;
      }
    }
    if (verdict == null || !(verdict.isDone() || isFull)) {
      return List.of();
    }
    List<Suspect> proven =
        Task.await(verdict).stream()
            .filter(each -> each.equals(suspects.get(each.target)))
            .toList();
    verdict = null;
    if (!proven.isEmpty() && !mayHaveLostDeletes()) {
      report(proven.getFirst());
      judged = List.copyOf(suspects.values());
    }
    return judged.stream().flatMap(each -> remove(each).stream()).toList();
  }

  /** Whether {@link #overdue} has given events that may lift another row's takedown. */
  public boolean mustPassAgain() {
    return isProven();
  }

  /** The first row may then be gone, and a reload will show that. */
  private boolean mayHaveLostDeletes() throws InterruptedException {
    return context.gaps().ofSource(source).stream()
        .anyMatch(gap -> gap.kind().isEndedBy(Proof.RELOAD));
  }

  private void report(Suspect suspect) throws InterruptedException {
    String reason =
        "the table has two rows with the id %s, but the group %s takes one for each. Until that is mended, no event lifts a takedown. %s"
            .formatted(
                Names.quote(suspect.target.id().toString()),
                group.name(),
                REMEDY.formatted(source));
    context.gaps().open(Doubt.SECOND_ROWS, source, group.id(), "", reason);
    isProven = true;
  }

  public boolean isEmpty() {
    return suspects.isEmpty() && verdict == null;
  }

  public boolean hasWaiting(Target row) {
    Suspect suspect = suspects.get(row);
    return suspect != null && !suspect.waiting.isEmpty();
  }

  public List<Reading> waiting() {
    return suspects.values().stream().flatMap(each -> each.waiting.stream()).toList();
  }

  @Override
  public void close() {
    if (verdict != null) {
      verdict.cancel(true);
    }
  }
}
