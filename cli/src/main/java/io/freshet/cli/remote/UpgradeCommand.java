package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

@Command(
    name = "upgrade",
    header = "Follows and finishes a rolling upgrade.",
    description = "Example: freshet upgrade status",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finish.class})
public final class UpgradeCommand extends CommandGroup {
  @Command(
      name = "status",
      header = "Shows each node's release, and whether the upgrade can be finished.",
      description = "Example: freshet upgrade status")
  static final class Status extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      return print(client.call(Request.of("GET", "/v1/upgrade")), this::describe);
    }

    private void describe(JsonNode upgrade) {
      int level = upgrade.path("level").asInt();
      int target = upgrade.path("target_level").asInt();
      if (target == level) {
        say("The cluster is at level %d, and there is nothing to finish.".formatted(level));
      } else {
        say(
            "The upgrade from level %d to %d is unfinished, so any node may still go back."
                .formatted(level, target));
        upgrade.path("obstacles").forEach(obstacle -> say("  ! " + obstacle.asString()));
        if (upgrade.path("obstacles").isEmpty()) {
          say("Every node is ready for 'freshet upgrade finish'.");
        }
      }
      out().println();
      new TextTable()
          .column("node", node -> node.path("id").asString())
          .column("state", node -> node.path("alive").asBoolean() ? "up" : "down")
          .properties("release", "oldest_level", "newest_level")
          .print(upgrade.path("nodes"), out());
    }
  }

  @Command(
      name = "finish",
      header = "Turns on the new release's formats. No node can go back afterwards.",
      description = "Example: freshet upgrade finish")
  static final class Finish extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      return print(
          client.command(Request.of("POST", "/v1/upgrade/finish").safeToRepeat()),
          upgrade -> say("The cluster is at level " + upgrade.path("level").asInt() + "."));
    }
  }
}
