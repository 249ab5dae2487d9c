package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.config.Restoring;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps comparing one source with its database, beside its connector. One thread compares ids and
 * hiding fields, and another all fields. An open gap or a request starts the first at once, and
 * then the second. The first reopens searches, and the second ends the gap.
 */
public final class Comparer implements Running {
  private static final Duration LOOK = Duration.ofMillis(500);
  private static final Duration LONGEST_REST = Duration.ofMinutes(1);

  /** The rest of the limit is for the pass itself, and for Kafka Connect to commit an offset. */
  private static final int PASSES_IN_A_LIMIT = 3;

  /** All fields are read in parts, so that a restart loses little, and a routine pass is paced. */
  private static final long ROWS_OF_AN_URGENT_PART = 1_000_000;

  private static final Duration ROUTINE_PART = Duration.ofSeconds(10);
  private static final int FEWEST_ROWS_A_SECOND = 1000;

  private final Subject subject;
  private final Context context;
  private final Schedule schedule;
  private final List<String> topics;
  private final ProgressStore progress;
  private final Deadline deadline;
  private final Passes ofIds;
  private final Passes ofFields;
  private final CountDownLatch prepared = new CountDownLatch(1);
  private final List<Task> tasks;

  /** Starts its threads. They wait for {@link #prepare}. */
  public Comparer(Subject subject, Schedule schedule, List<String> topics) {
    this.subject = subject;
    this.schedule = schedule;
    this.topics = topics;
    context = subject.cluster();
    progress = new ProgressStore(subject);
    deadline = new Deadline(subject, progress, schedule.hiding());
    Migrations migrations = new Migrations(subject);
    Set<ItemId> repeated = ConcurrentHashMap.newKeySet();
    ofIds = new Passes("ids", subject, progress, migrations, repeated);
    ofFields = new Passes("fields", subject, progress, migrations, repeated);
    Activity activity = subject.activity();
    String name = subject.source();
    tasks =
        List.of(
            Task.heavy("compare-ids-" + name, activity, () -> repeat(ofIds, this::compareIdsIfDue)),
            Task.heavy(
                "compare-fields-" + name,
                activity,
                () -> repeat(ofFields, this::compareFieldsIfDue)),
            Task.light("compare-deadline-" + name, activity, this::watchDeadline),
            Task.light("compare-catalog-" + name, activity, migrations::watch));
  }

  /** Call it before the source can count as current. One that was never compared gets a gap. */
  public void prepare() throws InterruptedException {
    progress.begin(topics);
    deadline.review();
    prepared.countDown();
  }

  /** Why ids and hiding fields are not known to be right since these gaps; null if they are. */
  public @Nullable String lackSince(List<Gap> gaps) throws InterruptedException {
    prepared.await();
    Progress now = progress.get();
    Progress.Errand done = now.ids().done();
    if (done != null && gaps.stream().allMatch(done::has)) {
      return null;
    }
    return now.findings().isStuck()
        ? now.findings().problem()
        : "it has yet to be compared with its table";
  }

  private void watchDeadline() throws InterruptedException {
    prepared.await();
    for (; ; Thread.sleep(LOOK.multipliedBy(2))) {
      deadline.review();
    }
  }

  private void repeat(Passes passes, Task.Work work) throws Exception {
    prepared.await();
    // A backup's rows may still be missing. Later on, the restore waits for the gaps that this
    // ends.
    while (context.configuration().restoring() != Restoring.LOADING) {
      Stopwatch watch = Stopwatch.createStarted();
      try {
        work.run();
        Thread.sleep(LOOK);
      } catch (SQLException | IOException | RuntimeException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        subject.activity().problem(Progress.Findings.STUCK + Activity.describe(e));
        progress.noteStuck(passes.kind, Activity.describe(e));
        // A failure at the end of each pass must not keep the database busy.
        Thread.sleep(Comparators.min(watch.elapsed(), LONGEST_REST).plusSeconds(2));
      }
    }
  }

  private void compareIdsIfDue() throws SQLException, IOException, InterruptedException {
    Progress.Ids last = progress.get().ids();
    long call = requireNonNullElse(Comparisons.lastCall(context, subject.source()).get(), 0L);
    List<Gap> gaps = gaps(gap -> Comparisons.ends(gap) || gap.kind().isFirstRead());
    Duration period =
        subject.decides() ? schedule.hiding().dividedBy(PASSES_IN_A_LIMIT) : schedule.all();
    long beganAt = System.currentTimeMillis();
    Progress.Errand done = last.done();
    boolean endsAGap = done == null || !gaps.stream().allMatch(done::has);
    if (!endsAGap
        && call <= requireNonNull(done).call()
        && beganAt - last.beganAt() < period.toMillis()) {
      return;
    }
    long rows = ofIds.run(gaps, endsAGap, Pass::compareIds);
    if (!gaps.isEmpty()) {
      context.awaitSearchable(subject.group().id());
    }
    List<Gap> closing =
        gaps.stream()
            .filter(gap -> Comparisons.ends(gap) && gap.closes(context.configuration()))
            .toList();
    if (!closing.isEmpty()) {
      Gap rest =
          Comparisons.gapOf(
              subject.source(),
              subject.group().id(),
              "fields " + beganAt,
              "changes may have been lost. Ids and takedowns are right again, but other fields may not be");
      context.gaps().supersede(closing, List.of(rest));
      gaps.add(rest);
    }
    progress.update(
        now -> now.with(new Progress.Ids(beganAt, rows, Progress.Errand.of(gaps, call))));
  }

  private void compareFieldsIfDue() throws SQLException, IOException, InterruptedException {
    for (Progress.AllFields run = dueRun(); run != null; run = dueRun()) {
      Stopwatch part = Stopwatch.createStarted();
      Progress.AllFields after = compareAPart(run);
      progress.update(now -> now.with(after));
      if (after.next() != null && !after.isUrgent()) {
        Thread.sleep(Comparators.max(Duration.ZERO, ROUTINE_PART.minus(part.elapsed())));
      }
    }
  }

  /** The comparison of all fields to begin or to go on with; null if none is due. */
  private Progress.@Nullable AllFields dueRun() throws InterruptedException {
    Progress known = progress.get();
    Progress.AllFields last = known.fields();
    Progress.Errand ids = known.ids().done();
    if (ids == null) {
      return null;
    }
    if (last.next() != null && last.isUrgent()) {
      return last;
    }
    Progress.Errand errand =
        Progress.Errand.of(gaps(gap -> Comparisons.ends(gap) && ids.has(gap)), ids.call());
    boolean isUrgent = !errand.gaps().isEmpty() || errand.call() > last.errand().call();
    long now = System.currentTimeMillis();
    if (isUrgent || (last.next() == null && now - last.beganAt() >= schedule.all().toMillis())) {
      return new Progress.AllFields(
          Pass.Cursor.START, now, errand, last.passes(), last.endedAt(), isUrgent);
    }
    return last.next() == null ? null : last;
  }

  private Progress.AllFields compareAPart(Progress.AllFields run)
      throws SQLException, IOException, InterruptedException {
    List<Gap> ending = gaps(gap -> Comparisons.ends(gap) && run.errand().has(gap));
    // A routine pass takes half of its period, which leaves room for outages.
    long perSecond =
        Math.max(
            FEWEST_ROWS_A_SECOND, 2 * progress.get().ids().rows() / schedule.all().toSeconds());
    long rows = run.isUrgent() ? ROWS_OF_AN_URGENT_PART : ROUTINE_PART.toSeconds() * perSecond;
    Pass.Cursor next =
        ofFields.<Pass.@Nullable Cursor>run(
            new ArrayList<>(ending),
            !ending.isEmpty(),
            pass -> pass.compareFields(requireNonNull(run.next()), rows));
    if (next != null) {
      return new Progress.AllFields(
          next, run.beganAt(), run.errand(), run.passes(), run.endedAt(), run.isUrgent());
    }
    if (!ending.isEmpty()) {
      context.awaitSearchable(subject.group().id());
      context.gaps().end(Proof.RELOAD, subject.group().id(), ending);
    }
    return new Progress.AllFields(
        null, run.beganAt(), run.errand(), run.passes() + 1, System.currentTimeMillis(), false);
  }

  private List<Gap> gaps(Predicate<Gap> which) throws InterruptedException {
    return context.gapsInForce(subject.source()).stream()
        .filter(gap -> gap.group() == subject.group().id() && which.test(gap))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  @Override
  public void close() {
    tasks.forEach(Task::interrupt);
    tasks.forEach(Task::close);
  }
}
