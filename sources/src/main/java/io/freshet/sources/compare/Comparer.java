package io.freshet.sources.compare;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.config.Names;
import io.freshet.model.config.Restoring;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps comparing one source with its database, beside its connector. One thread compares ids and
 * hiding fields, and another all fields. An open gap or a request starts the first at once, and
 * then the second. The first reopens searches, and the second ends the gap.
 */
public final class Comparer implements Running {
  private static final Logger LOG = LoggerFactory.getLogger(Comparer.class);
  private static final Duration LOOK = Duration.ofMillis(500);
  private static final Duration QUERY_PATIENCE = Duration.ofMinutes(1);
  private static final Duration LONGEST_REST = Duration.ofMinutes(1);

  /** A pass that takes longer is logged. */
  private static final Duration LONG_PASS = Duration.ofSeconds(10);

  /** The rest of the limit is for the pass itself, and for Kafka Connect to commit an offset. */
  private static final int PASSES_IN_A_LIMIT = 3;

  /** A gap takes some seconds to reach every node, so it opens this share of the limit early. */
  private static final int EARLY_SHARE = 30;

  /** All fields are read in parts, so that a restart loses little, and a routine one is paced. */
  private static final long ROWS_OF_AN_URGENT_PART = 1_000_000;

  private static final int SECONDS_OF_A_ROUTINE_PART = 10;
  private static final int FEWEST_ROWS_A_SECOND = 1000;

  private interface Step<T extends @Nullable Object> {
    T on(Pass pass, @Nullable Contradictions contradictions)
        throws SQLException, IOException, InterruptedException;
  }

  private final Subject subject;
  private final Context context;
  private final Schedule schedule;
  private final String scope;
  private final String topics;
  private final boolean decides;
  private final Stored<Progress> stored;
  private final Set<ItemId> repeated = ConcurrentHashMap.newKeySet();
  private final CountDownLatch prepared = new CountDownLatch(1);
  private final List<Task> tasks;

  /** Starts its threads. They wait for {@link #prepare}. */
  public Comparer(Subject subject, Schedule schedule, List<String> topics) {
    this.subject = subject;
    this.schedule = schedule;
    this.topics = topics.toString();
    context = subject.cluster();
    scope = scopeOf(subject);
    decides = context.configuration().decidesWhatIsServed(subject.filled());
    stored = Progress.of(context, subject.source(), subject.group().id());
    Activity activity = subject.activity();
    tasks =
        List.of(
            Task.heavy(
                "compare-ids-" + subject.source(),
                activity,
                () -> repeat("ids", this::compareIdsIfDue)),
            Task.heavy(
                "compare-fields-" + subject.source(),
                activity,
                () -> repeat("fields", this::compareFieldsIfDue)),
            Task.light("compare-watch-" + subject.source(), activity, this::watch));
  }

  private static String scopeOf(Subject subject) {
    String all =
        subject.cluster().configuration().sources().get(subject.source())
            + " "
            + subject.group().fields().stream()
                .map(field -> field.id() + field.name() + field.type())
                .toList()
            + new TreeSet<>(subject.hidingFields());
    return Hashing.farmHashFingerprint64().hashUnencodedChars(all).toString();
  }

  /** Call it before the source can count as current. One that was never compared gets a gap. */
  public void prepare() throws InterruptedException {
    Progress earlier = stored.get();
    if (earlier == null || !earlier.topics().equals(topics)) {
      Comparisons.doubt(
          context,
          subject.source(),
          subject.group().id(),
          "first",
          "its topics may lack rows or changes");
      stored.update(_ -> Progress.fresh(scope, topics));
    } else {
      stored.update(now -> requireNonNull(now).under(scope));
      nameIfOverdue();
    }
    prepared.countDown();
  }

  /** Why ids and hiding fields are not known to be right since these gaps; null if they are. */
  public @Nullable String lackSince(List<Gap> gaps) throws InterruptedException {
    prepared.await();
    Progress progress = progress();
    Progress.Errand done = progress.ids().done();
    String problem = progress.findings().problem();
    return done != null && gaps.stream().allMatch(done::has)
        ? null
        : problem.isEmpty() ? "it has yet to be compared with its table" : problem;
  }

  private void repeat(String pass, Task.Work work) throws Exception {
    prepared.await();
    // A row may still lack the takedown that a repair would have to keep.
    while (context.configuration().restoring() == Restoring.NO) {
      Stopwatch watch = Stopwatch.createStarted();
      try {
        work.run();
        Thread.sleep(LOOK);
      } catch (SQLException | IOException | RuntimeException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        subject.activity().problem(Progress.Findings.STUCK + Activity.describe(e));
        noteStuck(pass, Activity.describe(e));
        // A failure at the end of each pass must not keep the database busy.
        Thread.sleep(Comparators.min(watch.elapsed(), LONGEST_REST).plusSeconds(2));
      }
    }
  }

  private void compareIdsIfDue() throws SQLException, IOException, InterruptedException {
    Progress.Ids last = progress().ids();
    long call = requireNonNullElse(Comparisons.lastCall(context, subject.source()).get(), 0L);
    List<Gap> gaps = new ArrayList<>(gaps(gap -> isEndedHere(gap) || gap.kind().isFirstRead()));
    Duration period = decides ? schedule.hiding().dividedBy(PASSES_IN_A_LIMIT) : schedule.all();
    long beganAt = System.currentTimeMillis();
    if (last.done() != null
        && last.done().covers(Progress.Errand.of(gaps, call))
        && beganAt - last.beganAt() < period.toMillis()) {
      return;
    }
    boolean isNew = last.done() == null || !last.done().covers(Progress.Errand.of(gaps, 0));
    long rows =
        soundly(
            "ids",
            gaps,
            isNew,
            (pass, contradictions) -> {
              pass.compareIds();
              requireNonNull(contradictions).publish();
              return pass.tally.compared;
            });
    List<Gap> closing =
        gaps.stream()
            .filter(gap -> isEndedHere(gap) && gap.closes(context.configuration()))
            .toList();
    if (!gaps.isEmpty()) {
      context.awaitSearchable(subject.group().id());
    }
    if (!closing.isEmpty()) {
      Gap rest =
          Comparisons.gapOf(
              subject.source(),
              subject.group().id(),
              "fields " + beganAt,
              "changes were lost. Ids and takedowns are right again, but other fields may not be");
      context.gaps().supersede(closing, List.of(rest));
      gaps.add(rest);
    }
    update(now -> now.with(new Progress.Ids(beganAt, rows, Progress.Errand.of(gaps, call))));
  }

  private void compareFieldsIfDue() throws SQLException, IOException, InterruptedException {
    for (Progress.AllFields run = dueRun(); run != null; run = dueRun()) {
      Progress.AllFields before = run;
      List<Gap> gaps = new ArrayList<>(gaps(gap -> isEndedHere(gap) && before.errand().has(gap)));
      boolean isUrgent = run.isUrgent();
      // Half of the period leaves room for outages.
      long perSecond =
          Math.max(FEWEST_ROWS_A_SECOND, 2 * progress().ids().rows() / schedule.all().toSeconds());
      long rows = isUrgent ? ROWS_OF_AN_URGENT_PART : SECONDS_OF_A_ROUTINE_PART * perSecond;
      Stopwatch part = Stopwatch.createStarted();
      Pass.Cursor next =
          this.<Pass.@Nullable Cursor>soundly(
              "fields",
              gaps,
              !gaps.isEmpty(),
              (pass, _) -> pass.compareFields(requireNonNull(before.next()), rows));
      if (next == null && !gaps.isEmpty()) {
        context.awaitSearchable(subject.group().id());
        context
            .gaps()
            .end(
                Proof.RELOAD,
                subject.group().id(),
                gaps.stream().filter(before.errand()::has).toList());
      }
      Progress.AllFields after =
          next == null
              ? new Progress.AllFields(
                  null,
                  run.beganAt(),
                  run.errand(),
                  run.passes() + 1,
                  System.currentTimeMillis(),
                  false)
              : new Progress.AllFields(
                  next, run.beganAt(), run.errand(), run.passes(), run.endedAt(), isUrgent);
      update(now -> now.with(after));
      if (next != null && !isUrgent) {
        Thread.sleep(
            Comparators.max(
                Duration.ZERO,
                Duration.ofSeconds(SECONDS_OF_A_ROUTINE_PART).minus(part.elapsed())));
      }
    }
  }

  /** The comparison of all fields to begin or to go on with; null if none is due. */
  private Progress.@Nullable AllFields dueRun() throws InterruptedException {
    Progress progress = progress();
    Progress.AllFields last = progress.fields();
    Progress.Errand ids = progress.ids().done();
    if (ids == null || (last.next() != null && last.isUrgent())) {
      return ids == null ? null : last;
    }
    Progress.Errand errand =
        Progress.Errand.of(gaps(gap -> isEndedHere(gap) && ids.has(gap)), ids.call());
    boolean isUrgent = !errand.gaps().isEmpty() || errand.call() > last.errand().call();
    long now = System.currentTimeMillis();
    if (isUrgent || (last.next() == null && now - last.beganAt() >= schedule.all().toMillis())) {
      return new Progress.AllFields(
          Pass.Cursor.START, now, errand, last.passes(), last.endedAt(), isUrgent);
    }
    return last.next() == null ? null : last;
  }

  /**
   * Runs a pass. If it is to end a gap, it must not have excused a difference for the sake of an
   * event that may be older than the loss. So it may run once more.
   *
   * @param gaps those that name the source meanwhile. It adds one if there is none, and it finds a
   *     difference
   */
  private <T extends @Nullable Object> T soundly(
      String name, List<Gap> gaps, boolean endsAGap, Step<T> step)
      throws SQLException, IOException, InterruptedException {
    for (boolean isSecond = false; ; isSecond = true) {
      try (Connection connection =
              subject.login().connect(subject.activity().secrets(), QUERY_PATIENCE);
          Feed feed = subject.feeds().get()) {
        Contradictions contradictions = name.equals("ids") ? new Contradictions(subject) : null;
        Pass pass =
            new Pass(
                subject,
                connection,
                feed,
                what -> noteStuck(name, what),
                first -> alarm(first, gaps),
                contradictions,
                repeated);
        boolean isPassed = pass.begin(endsAGap, isSecond);
        Stopwatch watch = Stopwatch.createStarted();
        T result = step.on(pass, contradictions);
        if (watch.elapsed().compareTo(LONG_PASS) > 0) {
          LOG.info("source {} has compared the {} of {} rows in {}", subject.source(), name, pass.tally.compared, watch);
        }
        report(name, pass.tally);
        if (!endsAGap || isPassed || pass.tally.excused == 0) {
          return result;
        }
      }
    }
  }

  /** One difference makes others likely, so the source is named until all fields were compared. */
  private void alarm(ItemId first, List<Gap> gaps) throws InterruptedException {
    if (gaps.stream().noneMatch(Comparer::isEndedHere)) {
      Gap gap =
          Comparisons.gapOf(
              subject.source(),
              subject.group().id(),
              "differs " + System.currentTimeMillis(),
              "its table has changes that Debezium never sent, such as that of "
                  + Names.quote(first.toString()));
      context.gaps().add(gap);
      gaps.add(gap);
    }
  }

  private void report(String pass, Tally tally) throws InterruptedException {
    if (tally.repaired > 0) {
      LOG.warn(
          "source {} lacked {} changes of its table, such as that of {}; the comparison has written them",
          subject.source(),
          tally.repaired,
          Names.quote(tally.firstRepaired.getFirst().id()));
    }
    update(now -> now.with(now.findings().after(tally).withProblem(pass, shown(tally.problem))));
  }

  /** With an empty text, it notes that the pass goes on. */
  private void noteStuck(String pass, String why) throws InterruptedException {
    String problem = why.isEmpty() ? "" : Progress.Findings.STUCK + why;
    update(now -> now.with(now.findings().withProblem(pass, shown(problem))));
  }

  private String shown(String problem) {
    return Ascii.truncate(subject.activity().secrets().redact(problem), 300, "...");
  }

  private void watch() throws InterruptedException {
    prepared.await();
    while (true) {
      nameIfOverdue();
      Thread.sleep(2 * LOOK.toMillis());
    }
  }

  /** A pass shows only that no takedown from before its start is missing. */
  private void nameIfOverdue() throws InterruptedException {
    Progress progress = progress();
    Duration limit = schedule.hiding();
    List<Gap> open = context.gaps().of(subject.source(), Doubt.OVERDUE);
    long age = System.currentTimeMillis() - progress.ids().beganAt();
    if (!decides || age < limit.minus(limit.dividedBy(EARLY_SHARE)).toMillis()) {
      context.gaps().end(Proof.CLEAN_SCAN, subject.group().id(), open);
      return;
    }
    String problem = progress.findings().problem();
    String reason =
        "its takedowns and deletes were last compared with its table over %d s ago. %s"
            .formatted(
                limit.minus(limit.dividedBy(EARLY_SHARE)).toSeconds(),
                problem.isEmpty()
                    ? "If the table takes that long to read, raise compare_hiding_seconds"
                    : "Now " + problem);
    if (open.isEmpty()) {
      context.gaps().open(Doubt.OVERDUE, subject.source(), subject.group().id(), "", reason);
    } else {
      context.gaps().explain(open.getFirst(), reason);
    }
  }

  /** A value that has no life may be right for the table, and yet be an earlier item's. */
  private static boolean isEndedHere(Gap gap) {
    return gap.kind().isEndedBy(Proof.RELOAD) && gap.kind() != Doubt.LIFELESS_VALUES;
  }

  private List<Gap> gaps(Predicate<Gap> which) throws InterruptedException {
    return context.gapsInForce(subject.source()).stream()
        .filter(gap -> gap.group() == subject.group().id() && which.test(gap))
        .toList();
  }

  private Progress progress() throws InterruptedException {
    return requireNonNull(stored.get());
  }

  /** A runner under former settings must not take its successor back. */
  private void update(UnaryOperator<Progress> change) throws InterruptedException {
    stored.update(now -> requireNonNull(now).scope().equals(scope) ? change.apply(now) : now);
  }

  @Override
  public void close() {
    tasks.forEach(Task::interrupt);
    tasks.forEach(Task::close);
  }
}
