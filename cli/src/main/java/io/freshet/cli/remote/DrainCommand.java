package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    header = "Starts to move every replica off a node.",
    description = "Example: freshet drain c.example:7500")
public final class DrainCommand extends RemoteCommand {
  @Parameters(paramLabel = "NODE", description = "Its address, as 'freshet status' shows it.")
  private String node = "";

  @Option(names = "--undo", description = "Lets the node take replicas again.")
  private boolean undo;

  @Override
  protected int run(FreshetClient client) {
    return print(
        client.command(Request.of(undo ? "DELETE" : "PUT", "/v1/nodes/%s/drain", node)),
        _ ->
            say(
                undo
                    ? node + " takes replicas again."
                    : "Draining "
                        + node
                        + ". Stop it once 'freshet status' says that it is drained."));
  }
}
