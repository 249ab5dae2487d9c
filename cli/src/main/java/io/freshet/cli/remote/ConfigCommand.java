package io.freshet.cli.remote;

import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.assembly.Reveals;
import io.freshet.cli.CommandException;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "config",
    header = "Shows or changes the configuration of a running cluster.",
    description = "Example: freshet config apply freshet.yaml",
    subcommands = {
      ConfigCommand.Apply.class,
      ConfigCommand.Preview.class,
      ConfigCommand.Show.class,
      ConfigCommand.Progress.class,
      ConfigCommand.Switch.class,
      ConfigCommand.Cancel.class,
      ConfigCommand.Rollback.class
    })
public final class ConfigCommand extends CommandGroup {
  private static final String CHANGE = "/v1/config/change";
  private static final Request PLAN = Request.of("POST", "/v1/config/plan").safeToRepeat();
  private static final String FILE = "The whole configuration, as YAML.";

  /** A command that speaks of plans and of the change under way. */
  abstract static class Changing extends RemoteCommand {
    final void saySteps(JsonNode plan) {
      for (JsonNode step : plan.path("steps")) {
        boolean rebuilds = step.path("needs_rebuild").asBoolean();
        say(
            "- "
                + step.path("description").asString()
                + (rebuilds ? " (builds a second index)" : ""));
      }
      if (plan.path("steps").isEmpty()) {
        say("Nothing changes.");
      }
      if (needsYes(plan)) {
        say("Take care: " + reveals(plan).describe() + ".");
      }
      if (plan.hasNonNull("question")) {
        say("Take care: " + plan.path("question").asString() + ".");
      }
    }

    static boolean needsYes(JsonNode plan) {
      return plan.path("needs_yes").asBoolean(false);
    }

    static Reveals.Count reveals(JsonNode plan) {
      JsonNode count = plan.path("reveals");
      return new Reveals.Count(count.path("items").asLong(0), count.path("exact").asBoolean(true));
    }

    final int printChange(JsonNode change) {
      return print(
          change,
          _ -> {
            say(describe(change));
            change.path("next_models").forEach(next -> say(describeModel(next)));
          });
    }

    private static String describeModel(JsonNode next) {
      return "Model %s of %s is not served yet. Items in its queue: %s. %s"
          .formatted(
              next.path("model"),
              next.path("group").asString(),
              next.hasNonNull("owed") ? next.path("owed") : "unknown",
              next.path("needs_switch").asBoolean()
                  ? "Once all are derived, run `freshet config switch`."
                  : "It takes over once all are derived.");
    }

    static String describe(JsonNode change) {
      JsonNode building = change.path("building");
      return switch (change.path("state").asString()) {
        case "building" ->
            building.has("awaits_values")
                ? "The new index is built, and waits for the new model's values of edited items. `freshet config switch --incomplete` goes on without them."
                : "Building the new index: %s%%, with %s of %s shards ready.%s"
                    .formatted(
                        building.path("percent"),
                        building.path("shards_ready"),
                        building.path("shards"),
                        building.has("seconds_left")
                            ? " About " + JobsCommand.timeLeft(building) + " left."
                            : "");
        case "switching" -> "Switching to the new index.";
        default ->
            "Configuration "
                + change.path("version")
                + " is in force."
                + (change.has("abandoned")
                    ? " The last build was given up: " + change.path("abandoned").asString() + "."
                    : "");
      };
    }
  }

  /** A command that starts a change, and follows it to its end. */
  abstract static class Applying extends Changing {
    private static final Duration POLL = Duration.ofMillis(500);

    /** A build outlasts elections and restarts, and so does the wait for it. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Option(names = "--no-wait", description = "Returns once a new index has begun to be built.")
    private boolean noWait;

    @Option(
        names = "--yes",
        description = "Confirms a change that loosens a rule that hides items.")
    private boolean yes;

    /** Shows the plan, asks for a yes if it needs one, and then makes the change. */
    final int apply(FreshetClient client, Request preview, Request change) throws IOException {
      return follow(client.command(change, _ -> confirmed(client.call(preview), change)));
    }

    private Request confirmed(JsonNode plan, Request change) {
      print(plan, this::saySteps);
      boolean revealing = needsYes(plan);
      if (revealing && !yes) {
        requireYes(reveals(plan).describe() + ". If that is meant, confirm it with --yes");
      }
      boolean asks = plan.hasNonNull("question");
      if (asks && !revealing && !yes) {
        requireYes(plan.path("question").asString());
      }
      return revealing || asks || yes ? change.with("reveal", true) : change;
    }

    private void requireYes(String why) {
      if (!isAnsweredYes()) {
        throw new CommandException("nothing was applied, because " + why);
      }
    }

    private int follow(JsonNode plan) throws IOException {
      try (FreshetClient client = connect(PATIENCE)) {
        String told = "";
        JsonNode change = client.call(Request.of("GET", CHANGE));
        while (!noWait && !change.path("state").asString().equals("settled")) {
          if (!told.equals(describe(change))) {
            told = describe(change);
            err().println(told);
          }
          Uninterruptibles.sleepUninterruptibly(POLL);
          change = client.call(Request.of("GET", CHANGE));
        }
        if (!noWait && change.path("index").asLong() < plan.path("index").asLong()) {
          throw new CommandException(
              "the change was not made. " + TextTable.printable(describe(change)));
        }
        return printChange(change);
      }
    }
  }

  @Command(
      name = "apply",
      header = "Shows the plan, applies it, and returns when it is in force.",
      description = "Example: freshet config apply freshet.yaml")
  @SuppressWarnings("NullAway.Init") // picocli sets the field
  static final class Apply extends Applying {
    @Parameters(paramLabel = "FILE", description = FILE)
    private Path file;

    @Override
    protected int run(FreshetClient client) throws IOException {
      byte[] yaml = Files.readAllBytes(file);
      return apply(client, PLAN.withBody(yaml), Request.of("PUT", "/v1/config").withBody(yaml));
    }
  }

  @Command(
      name = "switch",
      header = "Serves derived groups by their next models, once every item is derived.",
      description = "Example: freshet config switch")
  static final class Switch extends Applying {
    @Option(
        names = "--incomplete",
        description =
            "Switches though some items are not derived yet. Their group is pending until they are.")
    private boolean incomplete;

    @Override
    protected int run(FreshetClient client) throws IOException {
      return apply(
          client,
          Request.of("POST", "/v1/config/switch/plan")
              .with("incomplete", incomplete)
              .safeToRepeat(),
          Request.of("POST", "/v1/config/switch").with("incomplete", incomplete));
    }
  }

  @Command(
      name = "rollback",
      header = "Returns to the configuration that the present one replaced.",
      description = "Example: freshet config rollback")
  static final class Rollback extends Applying {
    @Override
    protected int run(FreshetClient client) throws IOException {
      return apply(
          client,
          Request.of("POST", "/v1/config/rollback/plan").safeToRepeat(),
          Request.of("POST", "/v1/config/rollback"));
    }
  }

  @Command(
      name = "plan",
      header = "Says what applying a configuration would do.",
      description = "Example: freshet config plan freshet.yaml")
  @SuppressWarnings("NullAway.Init") // picocli sets the field
  static final class Preview extends Changing {
    @Parameters(paramLabel = "FILE", description = FILE)
    private Path file;

    @Override
    protected int run(FreshetClient client) throws IOException {
      return print(client.call(PLAN.withBody(Files.readAllBytes(file))), this::saySteps);
    }
  }

  @Command(
      name = "progress",
      header = "Says how far a new index is.",
      description = "Example: freshet config progress")
  static final class Progress extends Changing {
    @Override
    protected int run(FreshetClient client) {
      return printChange(client.call(Request.of("GET", CHANGE)));
    }
  }

  @Command(
      name = "cancel",
      header = "Gives up the index that is being built, or else a change of model.",
      description = "Example: freshet config cancel")
  static final class Cancel extends Changing {
    @Override
    protected int run(FreshetClient client) {
      return printChange(client.command(Request.of("DELETE", CHANGE)));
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
