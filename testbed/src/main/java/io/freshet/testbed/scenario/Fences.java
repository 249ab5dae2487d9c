package io.freshet.testbed.scenario;

import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** Points in a cluster's history. */
final class Fences {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Fences() {}

  /** A fence that covers every write acknowledged so far. */
  static String take(Http http) {
    return insist(http, "/v1/fence").path("fence").asString();
  }

  /** Returns when searches show every write acknowledged so far. */
  static void awaitSearchable(Http http) {
    insist(http, "/v1/cut?wait_for=" + take(http));
  }

  static JsonNode insist(Http http, String path) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      Http.Reply reply = http.get(Http.ANY, path);
      if (reply.isOk()) {
        return reply.json();
      }
      if (!reply.isPassingFailure() || System.nanoTime() > deadline) {
        throw new CommandException(path + " failed: " + reply);
      }
      Tasks.sleep(Duration.ofMillis(100));
    }
  }
}
