package io.freshet.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.testbed.bench.Scenario;
import io.freshet.testbed.load.Driver;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Http;
import io.freshet.testbed.load.Measurement;
import io.freshet.testbed.load.Tasks;
import io.freshet.testbed.load.Window;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Three nodes hold three shards, and then the other nodes join at once. The cluster splits its
 * shards and spreads them, while live changes must stay fresh. The others are there from the start,
 * but drained, so that a cluster which this command did not start will do.
 */
public final class Grow implements Scenario {
  private static final int FIRST_NODES = 3;
  private static final int LEAST_NODES = 5;

  /** A smaller cluster splits only when asked. */
  private static final int NODES_FOR_A_SPLIT = 18;

  private static final Duration PATIENCE = Duration.ofHours(2);

  /** The planner may rest between two steps, so one quiet moment is not the end. */
  private static final int QUIET_POLLS = 8;

  private static final Duration POLL = Duration.ofMillis(250);

  private List<String> joiners = List.of();

  @Override
  public String name() {
    return "grow";
  }

  @Override
  public List<String> nodeFlags() {
    return List.of("--shards=" + FIRST_NODES);
  }

  @Override
  public void prepare(Stage stage) {
    Http http = stage.driver().target().http();
    JsonNode status = Fences.insist(http, "/v1/status");
    if (status.path("nodes").size() < LEAST_NODES || status.path("shards").size() != FIRST_NODES) {
      throw new CommandException(
          "this scenario needs %d nodes or more, started with --shards=%d"
              .formatted(LEAST_NODES, FIRST_NODES));
    }
    joiners =
        status
            .path("nodes")
            .valueStream()
            .skip(FIRST_NODES)
            .map(node -> node.path("id").asString())
            .toList();
    joiners.forEach(node -> drain(http, "PUT", node));
    awaitQuiet(stage.driver());
  }

  @Override
  public void run(Driver driver, Window window) {
    Http http = driver.target().http();
    http.call(0, "PUT", "/v1/shards", "{\"automatic\":true}".getBytes(UTF_8))
        .require("turn splits on");
    joiners.forEach(node -> drain(http, "DELETE", node));
    if (FIRST_NODES + joiners.size() < NODES_FOR_A_SPLIT) {
      http.call(0, "PUT", "/v1/shards", ("{\"shards\":" + 2 * FIRST_NODES + "}").getBytes(UTF_8))
          .require("ask for a split");
    }
    window.measurement().figure("grow_seconds", awaitQuiet(driver));
    JsonNode shards = Fences.insist(http, "/v1/status").path("shards");
    window.measurement().figure("shards", shards.size());
    List<String> holders =
        shards.findValues("search").stream()
            .flatMap(JsonNode::valueStream)
            .map(JsonNode::asString)
            .toList();
    driver
        .findings()
        .require(
            Check.SCENARIO,
            shards.size() > FIRST_NODES && holders.containsAll(joiners),
            () -> "the cluster did not grow: " + shards);
  }

  private static void drain(Http http, String method, String node) {
    http.call(0, method, "/v1/nodes/" + node + "/drain", new byte[0])
        .require("change the drain of " + node);
  }

  /** Gives the seconds until nothing is moved, split or dropped any more. */
  private static double awaitQuiet(Driver driver) {
    long began = System.nanoTime();
    long busyAt = began;
    for (int quiet = 0; quiet < QUIET_POLLS; quiet++) {
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        throw new CommandException("the shards never stopped moving");
      }
      Tasks.sleep(POLL);
      JsonNode status = Fences.insist(driver.target().http(), "/v1/status");
      if (status.path("partial").asBoolean()
          || status.at("/control/moving").asInt(1) > 0
          || !status.at("/splitting/splits").isEmpty()) {
        quiet = 0;
        busyAt = System.nanoTime();
      }
    }
    return (busyAt - began) / 1e9;
  }

  @Override
  public void judge(Driver driver, Measurement measurement) {
    Scenario.requireFresh(driver, measurement, "the splits");
  }
}
