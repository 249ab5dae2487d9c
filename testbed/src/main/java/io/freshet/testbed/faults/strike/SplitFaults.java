package io.freshet.testbed.faults.strike;

import static java.util.Objects.requireNonNull;

import io.freshet.testbed.faults.clients.Operator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import tools.jackson.databind.JsonNode;

/** Splits shards under load, and strikes in each stage of a split. */
final class SplitFaults {
  /** As the status names them, in their order. */
  private static final List<String> STAGES =
      List.of("founding", "copying", "taking_over", "dropping");

  private static final Duration POLL = Duration.ofMillis(5);

  private final Operator operator;
  private final Blows blows;
  private final Victims victims;

  SplitFaults(Operator operator, Blows blows, Victims victims) {
    this.operator = operator;
    this.blows = blows;
    this.victims = victims;
  }

  /** Adds so many shards, and returns when they serve and their parents have let go. */
  void split(int more, Runnable meanwhile) {
    int shards = shards() + more;
    operator.askForShards(shards);
    blows.note("split into " + shards + " shards");
    meanwhile.run();
    operator.await(shards + " shards to serve", () -> hasEnded(operator.status(), shards));
    blows.note("the split has ended");
  }

  /** One split for each stage. The victim is the leader of the shard that is split. */
  void strikeInEachStage(IntConsumer strike) {
    for (String stage : STAGES) {
      int shards = shards() + 1;
      split(1, () -> strike.accept(awaitStage(stage, shards)));
      blows.awaitHealth();
    }
  }

  /** A stage may be shorter than a look at the status. The blow then lands in a later one. */
  private int awaitStage(String stage, int shards) {
    AtomicReference<JsonNode> seen = new AtomicReference<>();
    operator.await(
        "a split to reach the stage " + stage,
        POLL,
        () -> {
          JsonNode status = operator.status();
          seen.set(status);
          return STAGES.indexOf(stageOf(status)) >= STAGES.indexOf(stage)
              || hasEnded(status, shards);
        });
    JsonNode status = requireNonNull(seen.get());
    blows.note("the split is at: " + stageOf(status));
    return victims.leaderOf(status.at("/splitting/splits/0/parent").asInt(0), status);
  }

  private int shards() {
    return operator.awaitAnswer("/v1/status").path("shards").size();
  }

  private static String stageOf(JsonNode status) {
    return status.at("/splitting/splits/0/stage").asString("its end");
  }

  private static boolean hasEnded(JsonNode status, int shards) {
    return status.path("shards").size() == shards && status.at("/splitting/splits").isEmpty();
  }
}
