package io.freshet.sources.audit;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.freshet.control.Metadata;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Running;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a group's check over and over at its rate, from where the last runner stopped. */
final class BackgroundAudit implements Running {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundAudit.class);
  private static final int SMALLEST_PAGE = 100;
  private static final int LARGEST_PAGE = 5000;
  private static final int SECONDS_A_PAGE = 5;

  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

  /** So an outage of the source skips few pages, and a page that it always refuses is passed. */
  private static final int TRIES_A_PAGE = 12;

  private final GroupSpec group;
  private final Check check;
  private final Stored<AuditProgress> stored;
  private final Task task;
  private int tries;
  private boolean isStuck;

  BackgroundAudit(GroupSpec group, Check check, Metadata metadata, Activity activity) {
    this.group = group;
    this.check = check;
    stored = AuditProgress.of(metadata, group);
    task = Task.light("source-audit", activity, this::run);
  }

  private void run() throws InterruptedException {
    for (Stopwatch page = Stopwatch.createStarted(); ; ) {
      int perSecond = check.perSecond();
      int rows = Math.clamp((long) SECONDS_A_PAGE * perSecond, SMALLEST_PAGE, LARGEST_PAGE);
      Duration rest = Duration.ofSeconds(rows).dividedBy(perSecond).minus(page.elapsed());
      Thread.sleep(Comparators.max(rest, isStuck ? AFTER_A_FAILURE : Duration.ZERO));
      page.reset().start();
      AuditProgress before = Objects.requireNonNullElseGet(stored.get(), AuditProgress::fresh);
      AuditProgress after = step(before, rows);
      isStuck = after.place().equals(before.place()) && after.passes() == before.passes();
      // A runner that has been replaced must not take its successor back.
      stored.update(now -> now == null || now.equals(before) ? after : now);
    }
  }

  private AuditProgress step(AuditProgress before, int rows) throws InterruptedException {
    Check.Page page;
    try {
      page = check.page(Place.parse(before.place()), rows, Check.Mode.BACKGROUND);
    } catch (SQLException | RuntimeException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      return before.stuck(check.describe(e));
    }
    if (page.compared() == 0 && page.unchecked() > 0 && ++tries < TRIES_A_PAGE) {
      return before.stuck(page.problem());
    }
    tries = 0;
    if (!page.missed().isEmpty()) {
      LOG.warn(
          "the source of {} never sent {} changes, such as that of {}; the audit has written them",
          group.name(),
          page.missed().size(),
          Names.quote(page.missed().getFirst().id()));
    }
    return before.after(page);
  }

  @Override
  public void close() {
    task.close();
  }
}
