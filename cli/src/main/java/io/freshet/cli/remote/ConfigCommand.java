package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "config",
    header = "Shows or changes the configuration of a running cluster.",
    description = "Example: freshet config apply freshet.yaml",
    subcommands = {
      ConfigCommand.Apply.class,
      ConfigCommand.Preview.class,
      ConfigCommand.Show.class
    })
public final class ConfigCommand extends CommandGroup {
  /** Sends a file, and prints the steps from the present configuration to it. */
  @SuppressWarnings("NullAway.Init") // picocli sets the field
  abstract static class WithFile extends RemoteCommand {
    @Parameters(paramLabel = "FILE", description = "The whole configuration, as YAML.")
    private Path file;

    final int send(FreshetClient client, Request request) throws IOException {
      return print(
          client.call(request.withBody(Files.readAllBytes(file))),
          plan -> {
            for (JsonNode step : plan.path("steps")) {
              say(
                  "- "
                      + step.path("description").asString()
                      + (step.path("needs_rebuild").asBoolean()
                          ? " (alters existing records)"
                          : ""));
            }
            if (plan.path("steps").isEmpty()) {
              say("Nothing changes.");
            }
            if (plan.path("applied").asBoolean()) {
              say("Configuration " + plan.path("version") + " is in force.");
            }
          });
    }
  }

  @Command(
      name = "apply",
      header = "Applies a configuration, and returns when it is in force.",
      description = "Example: freshet config apply freshet.yaml")
  static final class Apply extends WithFile {
    @Override
    protected int run(FreshetClient client) throws IOException {
      return send(client, Request.of("PUT", "/v1/config"));
    }
  }

  @Command(
      name = "plan",
      header = "Says what applying a configuration would do.",
      description = "Example: freshet config plan freshet.yaml")
  static final class Preview extends WithFile {
    @Override
    protected int run(FreshetClient client) throws IOException {
      return send(client, Request.of("POST", "/v1/config/plan").safeToRepeat());
    }
  }

  @Command(
      name = "show",
      header = "Lists the groups and their fields.",
      description = "Example: freshet config show")
  static final class Show extends RemoteCommand {
    @Override
    protected int run(FreshetClient client) {
      return print(
          client.call(Request.of("GET", "/v1/config")),
          schema -> {
            say(
                "Configuration "
                    + schema.path("version")
                    + "; the owner is "
                    + schema.path("owner").asString()
                    + ".");
            schema
                .path("groups")
                .forEachEntry((name, group) ->
                    say("%-14s %s".formatted(name, TextTable.text(group.path("fields")))));
          });
    }
  }
}
