package io.freshet.sources.compare;

import com.google.common.base.Stopwatch;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.config.Names;
import io.freshet.sources.capture.SameDatabase;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the passes of one kind, and reports what they find. One thread uses it. */
final class Passes implements Pass.Listener {
  static final Duration QUERY_PATIENCE = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(Passes.class);

  /** A pass that takes longer shows its counts on the way, and is logged. */
  private static final Duration LONG = Duration.ofSeconds(10);

  interface Step<T extends @Nullable Object> {
    T on(Pass pass) throws SQLException, IOException, InterruptedException;
  }

  /** What they compare: ids or fields. */
  final String kind;

  private final Subject subject;
  private final ProgressStore progress;
  private final Migrations migrations;
  private final Set<ItemId> repeated;
  private final Stopwatch unreported = Stopwatch.createStarted();
  private List<Gap> gaps = List.of();

  /**
   * @param repeated as {@link Pass} takes them. Both kinds share the set
   */
  Passes(
      String kind,
      Subject subject,
      ProgressStore progress,
      Migrations migrations,
      Set<ItemId> repeated) {
    this.kind = kind;
    this.subject = subject;
    this.progress = progress;
    this.migrations = migrations;
    this.repeated = repeated;
  }

  /**
   * Runs a pass. If it is to end a gap, it must not have excused a difference for the sake of an
   * event that may be older than the loss. So it may run once more.
   *
   * @param open the gaps that name the source meanwhile. It adds one if there is none, and it finds
   *     a difference
   */
  <T extends @Nullable Object> T run(List<Gap> open, boolean endsAGap, Step<T> step)
      throws SQLException, IOException, InterruptedException {
    gaps = open;
    for (boolean isSecond = false; ; isSecond = true) {
      try (Connection connection =
              subject.login().connect(subject.activity().secrets(), QUERY_PATIENCE);
          Feed feed = subject.feeds().get()) {
        List<Feed.Captured> tables = feed.tables(connection);
        new SameDatabase(subject.login(), subject.activity().secrets(), connection)
            .require(tables.stream().map(Feed.Captured::connector).distinct().toList());
        migrations.look(
            connection, tables.stream().map(Feed.Captured::table).toList(), feed.columns());
        Pass pass = new Pass(subject, connection, feed, tables, this, repeated);
        boolean isPassed = pass.begin(endsAGap, isSecond);
        Stopwatch watch = Stopwatch.createStarted();
        unreported.reset().start();
        T result = step.on(pass);
        report(pass.tally, watch);
        if (!endsAGap || isPassed || pass.tally.excused == 0) {
          return result;
        }
      }
    }
  }

  private void report(Tally tally, Stopwatch watch) throws InterruptedException {
    if (watch.elapsed().compareTo(LONG) > 0) {
      LOG.info(
          "source {} has compared the {} of {} rows in {}",
          subject.source(),
          kind,
          tally.compared,
          watch);
    }
    if (tally.repaired > 0) {
      LOG.warn(
          "source {} lacked {} changes of its table, such as that of {}; the comparison has written them",
          subject.source(),
          tally.repaired,
          Names.quote(tally.lastRepaired));
    }
    progress.add(kind, tally);
  }

  @Override
  public void goesOn(Tally tally) throws InterruptedException {
    if (unreported.elapsed().compareTo(LONG) > 0) {
      progress.add(kind, tally);
      unreported.reset().start();
    }
  }

  @Override
  public void waitsFor(String what) throws InterruptedException {
    progress.noteStuck(kind, what);
  }

  /** One difference makes others likely, so the source is named until all fields were compared. */
  @Override
  public void raise(ItemId first) throws InterruptedException {
    if (gaps.stream().noneMatch(Comparisons::ends)) {
      Gap gap =
          Comparisons.gapOf(
              subject.source(),
              subject.group().id(),
              "differs " + System.currentTimeMillis(),
              "its table has changes that Debezium never sent, such as that of "
                  + Names.quote(first.toString()));
      subject.cluster().gaps().add(gap);
      gaps.add(gap);
    }
  }
}
