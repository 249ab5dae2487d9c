package io.freshet.testbed.load;

import io.freshet.cli.CommandException;
import java.time.Duration;

/** Keeps a cluster closed during a large first load, as docs/tasks/import.md tells users to. */
final class ClosedLoad {
  /** With fewer, copying the files takes as long as building once has saved. */
  private static final int LEAST_ITEMS_A_SHARD = 1_000_000;

  private static final Duration PATIENCE_WITH_OTHER_PARTS = Duration.ofMinutes(1);
  private static final Duration PATIENCE_WITH_THE_COPIES = Duration.ofMinutes(30);
  private static final int ATTEMPTS_TO_BEGIN = 20;

  private final Plan plan;
  private final Target target;

  ClosedLoad(Plan plan, Target target) {
    this.plan = plan;
    this.target = target;
  }

  /** False if the load is small, the cluster has items already, or its release cannot do it. */
  boolean begin() {
    if (plan.items() / target.shards() < LEAST_ITEMS_A_SHARD) {
      return false;
    }
    Observer observer = new Observer(target.http());
    Http.Reply reply = observer.post("/v1/load/begin");
    for (int left = ATTEMPTS_TO_BEGIN; left > 1 && reply.isPassingFailure(); left--) {
      observer.pause();
      reply = observer.post("/v1/load/begin");
    }
    return reply.isOk();
  }

  /** Returns once the cluster is open. It stays closed for as long as other parts add items. */
  void finish() {
    Observer observer = new Observer(target.http());
    long deadline = System.nanoTime() + PATIENCE_WITH_OTHER_PARTS.toNanos();
    for (long most = 0;
        plan.parts() > 1 && most < plan.items() && System.nanoTime() - deadline < 0; ) {
      long items = itemsIn(observer.status());
      if (items > most) {
        most = items;
        deadline = System.nanoTime() + PATIENCE_WITH_OTHER_PARTS.toNanos();
      }
      observer.pause();
    }
    deadline = System.nanoTime() + PATIENCE_WITH_THE_COPIES.toNanos();
    for (Http.Reply reply = observer.post("/v1/load/finish");
        !isOpen(reply);
        reply = observer.post("/v1/load/finish")) {
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException("the cluster did not open after its load: " + reply);
      }
      observer.pause();
    }
  }

  private static boolean isOpen(Http.Reply reply) {
    return reply.isOk() && reply.json().path("state").asString().equals("open");
  }

  private static long itemsIn(Http.Reply status) {
    return !status.isOk()
        ? 0
        : status
            .json()
            .path("shards")
            .valueStream()
            .mapToLong(shard -> shard.path("items").asLong(0))
            .sum();
  }
}
