package io.freshet.server.routes.write;

import java.time.Duration;
import java.time.Instant;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A bulk job, as its importer last reported it.
 *
 * @param state {@code running}, {@code done}, {@code cancelled} or {@code failed}
 * @param rows how many rows from the start of the input have their final outcome: where a resumed
 *     job goes on
 * @param progress from 0 to 1
 * @param outcomes how many of those rows had each outcome
 * @param token what a search waits for to see those rows
 * @param reload for a complete import, what a resumed run must go on with
 * @param updatedAt when the last report came
 * @param error why it failed
 */
record Job(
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
    @Nullable String error) {
  static final String RUNNING = "running";
  static final String DONE = "done";
  static final String CANCELLED = "cancelled";
  static final String FAILED = "failed";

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
            "its importer no longer reports")
        : this;
  }

  Job cancelled() {
    return new Job(
        name, group, input, CANCELLED, rows, progress, outcomes, token, reload, updatedAt, null);
  }
}
