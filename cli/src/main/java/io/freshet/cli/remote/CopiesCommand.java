package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "copies",
    header = "Sets the number of staging or search replicas of each shard.",
    description = "Example: freshet copies search 4")
public final class CopiesCommand extends RemoteCommand {
  @Parameters(index = "0", paramLabel = "KIND", description = "staging or search.")
  private String kind = "";

  @Parameters(index = "1", paramLabel = "N", description = "For search, 0 lets the cluster choose.")
  private int copies;

  @Override
  protected int run(FreshetClient client) {
    return print(
        client.command(Request.of("PUT", "/v1/copies").withJson(Map.of(kind, copies))),
        _ ->
            say(
                copies == 0
                    ? "The cluster now chooses the number of search copies."
                    : "Each shard is moving to " + copies + " " + kind + " copies."));
  }
}
