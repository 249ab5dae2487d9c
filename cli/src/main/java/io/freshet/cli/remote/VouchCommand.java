package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    header = "Lets a node go on that waits for peers which are gone for good.",
    description = "Example: freshet vouch --url https://c.example:7400 --disk-is-current")
public final class VouchCommand extends RemoteCommand {
  @Option(
      names = "--disk-is-current",
      description =
          "Your word that the node's disk is no old copy. If it is, acknowledged writes may be lost.")
  private boolean confirmed;

  @Override
  protected int run(FreshetClient client) {
    if (!confirmed || urls().size() != 1) {
      throw new InvalidInputException(
          "give the --url of that one node, and --disk-is-current if you are sure that its disk is no old copy");
    }
    return print(
        client.call(Request.of("POST", "/v1/node/vouch")),
        reply ->
            say("The disk of " + reply.path("vouched").asString() + " now counts as current."));
  }
}
