package io.freshet.cli.remote;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "erase",
    header = "Takes a deleted item's or parent's values out of every node's files now.",
    description = {
      "Example: freshet erase video-17",
      "Exits with 0 once every node has confirmed it. Interrupting it leaves the work running.",
      ""
    })
public final class EraseCommand extends RemoteCommand {
  private static final Duration POLL = Duration.ofMillis(300);
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(10);

  @Parameters(
      paramLabel = "ID",
      description = "Of a deleted item, or of a deleted parent such as a creator.")
  private List<String> ids = new ArrayList<>();

  @Option(names = "--all", description = "Erases everything that has been deleted so far.")
  private boolean all;

  @Override
  protected int run(FreshetClient client) {
    if (all != ids.isEmpty()) {
      throw new InvalidInputException("name one or more ids, or else give --all");
    }
    long round = 0;
    ObjectNode result = Json.MAPPER.createObjectNode();
    for (String id : ids) {
      JsonNode begun = client.command(Request.of("POST", "/v1/erasure/%s", id).safeToRepeat());
      round = begun.path("round").asLong();
      result.withObjectProperty("erased").set(id, begun.path("erased"));
    }
    if (all) {
      client.call(Request.of("POST", "/v1/erasure").safeToRepeat());
    }
    awaitNodes(client, round);
    return print(
        result.put("done", true),
        _ -> {
          result
              .path("erased")
              .forEachEntry((id, what) ->
                  say(
                      "Erased "
                          + id
                          + " ("
                          + String.join(", ", what.valueStream().map(JsonNode::asString).toList())
                          + ")."));
          say(
              "Every node has confirmed that its files are rid of the deleted values. Backups that were taken before still hold them.");
        });
  }

  private void awaitNodes(FreshetClient client, long round) {
    Stopwatch sinceReport = Stopwatch.createStarted();
    Request request = Request.of("GET", "/v1/erasure").with("round", Long.toString(round));
    for (JsonNode state = client.call(request);
        !state.path("done").asBoolean();
        state = client.call(request)) {
      if (sinceReport.elapsed().compareTo(BETWEEN_REPORTS) > 0) {
        err()
            .println(
                "Waiting: "
                    + state.path("left").path(0).asString()
                    + (state.path("left").size() > 1
                        ? ", and " + (state.path("left").size() - 1) + " more"
                        : ""));
        sinceReport.reset().start();
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
