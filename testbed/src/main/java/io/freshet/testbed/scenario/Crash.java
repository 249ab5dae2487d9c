package io.freshet.testbed.scenario;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Kills a node in the middle of a scenario. */
final class Crash {
  private static final Duration OUTAGE = Duration.ofSeconds(3);

  private Crash() {}

  /** Kills the node that leads and assembles shard 0, and returns once it serves again. */
  static void ofFirstShardsLeader(Scenario.Stage stage) {
    LocalCluster cluster = stage.cluster();
    if (cluster == null) {
      throw new CommandException("a scenario with a crash needs nodes that this command starts");
    }
    int node = firstShardsLeader(stage.driver().target().http());
    cluster.kill(node);
    Tasks.sleep(OUTAGE);
    try {
      cluster.restart(node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster.awaitServing();
  }

  private static int firstShardsLeader(Http http) {
    JsonNode leader = Fences.insist(http, "/v1/status").path("shards").path(0).path("leader");
    return IntStream.range(0, http.nodes())
        .filter(node -> http.get(node, "/v1/node").require("name a node").path("id").equals(leader))
        .findAny()
        .orElseThrow(() -> new CommandException("shard 0 has no leader to kill"));
  }
}
