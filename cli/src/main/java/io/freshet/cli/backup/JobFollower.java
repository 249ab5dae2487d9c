package io.freshet.cli.backup;

import static java.util.Objects.requireNonNull;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.json.Json;
import io.freshet.server.backup.job.StoredJob;
import io.freshet.server.jobs.Tally;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Hands a job to the cluster, and follows it. The job goes on if the command ends. */
record JobFollower(FreshetClient client, String name, Narrator narrator) {
  private static final Duration POLL = Duration.ofMillis(100);

  /** Gives the job that has the name then, which may be an earlier one. */
  StoredJob submit(Request request, Map<String, Object> submission) {
    return Calls.command(client, request.safeToRepeat(), submission, StoredJob.class);
  }

  /** Gives the job that has the name, once that has ended or passes the test. */
  StoredJob follow(Predicate<StoredJob> isFarEnough) throws InterruptedException {
    while (true) {
      StoredJob job = read(null);
      narrator.tell(job.said());
      if (job.end() != null || isFarEnough.test(job)) {
        return job;
      }
      client
          .find(Request.of("GET", "/v1/jobs/%s", name))
          .ifPresent(shown ->
              narrator.show(
                  new Tally.Reading(
                      job.said().step(),
                      shown.path("rows").asLong(),
                      shown.path("progress").asDouble())));
      Thread.sleep(POLL);
    }
  }

  /** Gives that very job once it has ended, even if a later one has its name by then. */
  StoredJob followToItsEnd(String id) throws InterruptedException {
    StoredJob latest = follow(now -> !now.id().equals(id));
    return latest.id().equals(id) ? latest : read(id);
  }

  private StoredJob read(@Nullable String id) {
    return Calls.read(
        client, Request.of("GET", "/v1/backup/jobs/%s", name).with("id", id), StoredJob.class);
  }

  /** Throws what a job that has ended failed with. */
  static <T> T resultOf(StoredJob job, Class<T> type) throws IOException {
    StoredJob.End end = requireNonNull(job.end());
    if (end.failure() != null) {
      end.failure().raise();
    }
    return Json.MAPPER.treeToValue(end.result(), type);
  }

  /**
   * Whether the nodes can move the bytes themselves. If not, it tells the operator why.
   *
   * @param file in S3, with a name that no other bucket has
   */
  boolean nodesSee(Location file) {
    JsonNode sight = client.call(Request.of("GET", "/v1/backup/sight").with("file", file));
    if (!sight.path("seen").asBoolean()) {
      narrator.tell(
          List.of(
              "The bytes pass through this command, since the nodes cannot reach the folder: "
                  + sight.path("problem").asString()
                  + "."));
    }
    return sight.path("seen").asBoolean();
  }
}
