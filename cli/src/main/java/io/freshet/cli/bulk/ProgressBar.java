package io.freshet.cli.bulk;

import io.freshet.cli.remote.TextTable;
import io.freshet.server.jobs.TimeLeft;
import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;

/** One line that redraws itself on a terminal. In a log it adds a line now and then. */
public final class ProgressBar {
  private static final int WIDTH = 30;
  private static final Duration LOG_PERIOD = Duration.ofSeconds(10);
  private static final String ERASE_LINE = "\r\u001b[K";

  private final PrintWriter err;
  private final Duration logPeriod;
  private final TimeLeft timeLeft = new TimeLeft();
  private final boolean terminal =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private final long startedAt = System.nanoTime();
  private long loggedAt = startedAt;

  ProgressBar(PrintWriter err) {
    this(err, LOG_PERIOD);
  }

  public ProgressBar(PrintWriter err, Duration logPeriod) {
    this.err = err;
    this.logPeriod = logPeriod;
  }

  /**
   * @param sent the rows of this run, which give the rate
   */
  void show(double progress, long rows, long sent) {
    show(progress, rows, "%,.0f rows/s".formatted(sent * 1e9 / (System.nanoTime() - startedAt)));
  }

  public void show(double progress, long rows, String remark) {
    Long seconds = timeLeft.seconds(this, progress);
    long now = System.nanoTime();
    int filled = (int) (progress * WIDTH);
    String line =
        "[%s%s] %3.0f%%  %,d rows  %s%s"
            .formatted(
                "#".repeat(filled),
                "-".repeat(WIDTH - filled),
                100 * progress,
                rows,
                remark,
                seconds == null ? "" : "  " + TimeLeft.describe(seconds) + " left");
    if (terminal) {
      err.print(ERASE_LINE + line);
      err.flush();
    } else if (now - loggedAt > logPeriod.toNanos()) {
      loggedAt = now;
      err.println(line);
    }
  }

  /** Prints a message above the bar. */
  public void note(String message) {
    clear();
    err.println(TextTable.printable(message));
  }

  public void clear() {
    if (terminal) {
      err.print(ERASE_LINE);
      err.flush();
    }
  }
}
