package io.freshet.server.jobs;

import java.time.Duration;
import java.time.Instant;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An import, a backup or a restore, as it was last reported.
 *
 * @param group empty for a job of the whole cluster
 * @param state {@code running}, {@code done}, {@code cancelled} or {@code failed}
 * @param rows how many rows from the start of the input have their final outcome: where a resumed
 *     job goes on
 * @param progress from 0 to 1
 * @param outcomes how many of those rows had each outcome
 * @param token what a search waits for to see those rows
 * @param reload for a complete import, what a resumed run must go on with
 * @param updatedAt when the last report came
 * @param error why it failed
 * @param step what a backup or a restore is doing
 * @param secondsLeft null if that cannot be told
 */
public record Job(
    String name,
    String group,
    String input,
    String state,
    long rows,
    double progress,
    SortedMap<String, Long> outcomes,
    @Nullable String token,
    @Nullable String reload,
    Instant updatedAt,
    @Nullable String error,
    @Nullable String step,
    @Nullable Long secondsLeft) {
  public static final String RUNNING = "running";
  public static final String DONE = "done";
  public static final String CANCELLED = "cancelled";
  public static final String FAILED = "failed";

  /** An importer reports far more often than this, also while it waits. */
  private static final Duration MAX_SILENCE = Duration.ofMinutes(1);

  /** A job whose importer has gone silent is shown as failed, until that reports again. */
  Job asSeenAt(Instant now) {
    return state.equals(RUNNING) && updatedAt.plus(MAX_SILENCE).isBefore(now)
        ? new Job(
            name,
            group,
            input,
            FAILED,
            rows,
            progress,
            outcomes,
            token,
            reload,
            updatedAt,
            group.isEmpty() ? "it no longer reports" : "its importer no longer reports",
            step,
            null)
        : this;
  }

  /** A report of a backup or a restore. */
  public static Job ofCluster(
      String name, String input, String state, Tally.Reading now, @Nullable String error) {
    return new Job(
        name,
        "",
        input,
        state,
        now.rows(),
        state.equals(DONE) ? 1 : now.progress(),
        new TreeMap<>(),
        null,
        null,
        Instant.now(),
        error,
        state.equals(DONE) ? null : now.step(),
        null);
  }

  public Job cancelled() {
    return new Job(
        name, group, input, CANCELLED, rows, progress, outcomes, token, reload, updatedAt, null,
        step, null);
  }

  Job withSecondsLeft(@Nullable Long seconds) {
    return new Job(
        name, group, input, state, rows, progress, outcomes, token, reload, updatedAt, error, step,
        seconds);
  }
}
