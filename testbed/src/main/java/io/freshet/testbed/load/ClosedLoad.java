package io.freshet.testbed.load;

import io.freshet.cli.CommandException;
import java.time.Duration;

/** Keeps a cluster closed during a large first load, as docs/tasks/import.md tells users to. */
final class ClosedLoad {
  /** With fewer, copying the files takes as long as building once has saved. */
  private static final int LEAST_ITEMS_A_SHARD = 1_000_000;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
  private static final Duration PATIENCE_WITH_OTHER_PARTS = Duration.ofMinutes(1);
  private static final Duration PATIENCE_WITH_THE_COPIES = Duration.ofMinutes(30);
  private static final int ATTEMPTS_TO_BEGIN = 20;

  private final Plan plan;
  private final Target target;
  private final Http http;

  ClosedLoad(Plan plan, Target target) {
    this.plan = plan;
    this.target = target;
    http = target.http();
  }

  /** False if the load is small, the cluster has items already, or its release cannot do it. */
  boolean begin() {
    if (plan.items() / target.shards() < LEAST_ITEMS_A_SHARD) {
      return false;
    }
    Http.Reply reply = post("/v1/load/begin");
    for (int left = ATTEMPTS_TO_BEGIN; left > 1 && reply.isPassingFailure(); left--) {
      pause();
      reply = post("/v1/load/begin");
    }
    return reply.isOk();
  }

  /** Returns once the cluster is open. It stays closed for as long as other parts add items. */
  void finish() {
    long deadline = System.nanoTime() + PATIENCE_WITH_OTHER_PARTS.toNanos();
    for (long most = 0;
        plan.parts() > 1 && most < plan.items() && System.nanoTime() - deadline < 0; ) {
      long items = items();
      if (items > most) {
        most = items;
        deadline = System.nanoTime() + PATIENCE_WITH_OTHER_PARTS.toNanos();
      }
      pause();
    }
    deadline = System.nanoTime() + PATIENCE_WITH_THE_COPIES.toNanos();
    for (Http.Reply reply = post("/v1/load/finish");
        !isOpen(reply);
        reply = post("/v1/load/finish")) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException("the cluster did not open after its load: " + reply);
      }
      pause();
    }
  }

  private static boolean isOpen(Http.Reply reply) {
    return reply.isOk() && reply.json().path("state").asString().equals("open");
  }

  private long items() {
    Http.Reply status = http.get(Http.ANY, "/v1/status");
    return !status.isOk()
        ? 0
        : status
            .json()
            .path("shards")
            .valueStream()
            .mapToLong(shard -> shard.path("items").asLong(0))
            .sum();
  }

  private Http.Reply post(String path) {
    return http.call(Http.ANY, "POST", path, new byte[0]);
  }

  /** Each look asks every shard, so a fleet gets fewer. */
  private void pause() {
    Tasks.sleep(BETWEEN_LOOKS.plusMillis(5L * http.nodes()));
  }
}
