package io.freshet.cli.backup;

import com.google.common.base.Stopwatch;
import io.freshet.cli.bulk.ProgressBar;
import io.freshet.server.backup.job.StoredJob;
import io.freshet.server.backup.restore.RestoreJob;
import io.freshet.server.jobs.Tally;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells the operator how a backup or a restore is going. A short one says nothing in a log. */
final class Narrator implements AutoCloseable {
  private static final Duration LOG_PERIOD = Duration.ofMinutes(1);
  private static final Duration WAIT_REPORT_GAP = Duration.ofSeconds(15);

  private final ProgressBar bar;
  private final Set<String> told = new HashSet<>();
  private final Stopwatch waited = Stopwatch.createStarted();

  Narrator(PrintWriter err) {
    bar = new ProgressBar(err, LOG_PERIOD);
  }

  void show(Tally.Reading now) {
    bar.show(now.progress(), now.rows(), now.step());
  }

  /** Prints those that are new. */
  void tell(List<String> notes) {
    notes.stream().filter(told::add).forEach(bar::note);
  }

  void tell(StoredJob.Said said) {
    tell(said.notes());
    if (said.waits().isEmpty()) {
      waited.reset().start();
    } else if (waited.elapsed().compareTo(WAIT_REPORT_GAP) > 0) {
      waited.reset().start();
      said.waits().forEach((name, why) -> bar.note("Waiting for " + name + ": " + why));
      if (said.step().equals(RestoreJob.CATCHING_UP)) {
        bar.note(
            "The cluster stays closed meanwhile. To open it as it is, run this again with --open-early.");
      }
    }
  }

  @Override
  public void close() {
    bar.clear();
  }
}
