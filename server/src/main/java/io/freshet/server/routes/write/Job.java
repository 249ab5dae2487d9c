package io.freshet.server.routes.write;

import java.time.Instant;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A bulk job, as its importer last reported it.
 *
 * @param state {@code running}, {@code done} or {@code cancelled}
 * @param rows how many rows from the start of the input have their final outcome: where a resumed
 *     job goes on
 * @param progress from 0 to 1
 * @param outcomes how many of those rows had each outcome
 * @param token what a search waits for to see those rows
 * @param updatedAt when the last report came; a running job without one for long has crashed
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
    Instant updatedAt) {
  static final String RUNNING = "running";
  static final String DONE = "done";
  static final String CANCELLED = "cancelled";

  Job cancelled() {
    return new Job(name, group, input, CANCELLED, rows, progress, outcomes, token, updatedAt);
  }
}
