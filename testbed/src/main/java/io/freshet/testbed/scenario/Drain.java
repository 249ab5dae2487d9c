package io.freshet.testbed.scenario;

import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import java.time.Duration;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A node is emptied, and then given replicas again as if it had just joined. Live changes must stay
 * fresh while the replicas move. It needs more nodes than copies.
 */
public final class Drain implements Scenario {
  private static final Duration PATIENCE = Duration.ofHours(1);

  @Override
  public String name() {
    return "drain";
  }

  @Override
  public void run(Driver driver, Window window) {
    Http http = driver.target().http();
    String node = Fences.insist(http, "/v1/status").at("/shards/0/search/0").asString();
    String path = "/v1/nodes/" + node + "/drain";
    http.call(0, "PUT", path, new byte[0]).require("drain a node");
    window.measurement().figure("drain_seconds", awaitMoves(driver, node, false));
    http.call(0, "DELETE", path, new byte[0]).require("take the drain back");
    window.measurement().figure("refill_seconds", awaitMoves(driver, node, true));
  }

  /** Gives the seconds until nothing moves and the node holds something, or nothing. */
  private static double awaitMoves(Driver driver, String node, boolean holding) {
    long began = System.nanoTime();
    boolean done = false;
    while (!done && System.nanoTime() - began < PATIENCE.toNanos()) {
      Tasks.sleep(Duration.ofMillis(250));
      JsonNode status = Fences.insist(driver.target().http(), "/v1/status");
      boolean holds =
          Stream.of("staging", "search")
              .flatMap(role -> status.path("shards").findValues(role).stream())
              .flatMap(JsonNode::valueStream)
              .anyMatch(holder -> holder.asString().equals(node));
      done = holds == holding && status.at("/control/moving").asInt() == 0;
    }
    driver.findings().require(Check.SCENARIO, done, () -> "the replicas never stopped moving");
    return (System.nanoTime() - began) / 1e9;
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    Scenario.requireFresh(driver, measurement, "the moves");
  }
}
