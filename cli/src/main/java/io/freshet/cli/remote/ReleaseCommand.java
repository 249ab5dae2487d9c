package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "release",
    header = "Frees an item from what it has inherited from a deleted item with its id.",
    description = {
      "Example: freshet release video-17 --group rights",
      "\"freshet explain\" shows what the item has inherited, and in which group.",
      ""
    })
public final class ReleaseCommand extends RemoteCommand {
  @Parameters(paramLabel = "ID", description = "The item's id.")
  private String id = "";

  @Option(names = "--group", required = true, description = "The group that has inherited it.")
  private String group = "";

  @Override
  protected int run(FreshetClient client) {
    return print(
        client.command(Request.of("POST", "/v1/release/%s", id).with("group", group)),
        reply ->
            say(
                reply.path("released").asBoolean()
                    ? "Released %s from what it had inherited in %s.".formatted(id, group)
                    : "%s has nothing in %s to be released from.".formatted(id, group)));
  }
}
