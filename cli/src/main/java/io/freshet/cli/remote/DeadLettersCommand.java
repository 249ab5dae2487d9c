package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "dead-letters",
    header = "Lists, replays and discards the events that could not be used.",
    description = "Example: freshet dead-letters list moderation-events",
    subcommands = {
      DeadLettersCommand.ListAll.class,
      DeadLettersCommand.Replay.class,
      DeadLettersCommand.Discard.class
    })
public final class DeadLettersCommand extends CommandGroup {
  private static final String PATH = "/v1/sources/%s/dead-letters";
  private static final int LETTERS_A_CALL = 10_000;

  /** Works through any number of letters in calls that each end soon, and adds up their counts. */
  private static JsonNode inSteps(
      FreshetClient client, Request request, @Nullable String position) {
    if (position != null) {
      return client.command(request.with("position", position));
    }
    ObjectNode total = Json.MAPPER.createObjectNode();
    for (String after = ""; after != null; ) {
      JsonNode step = client.command(request.with("after", after).with("limit", LETTERS_A_CALL));
      step.forEachEntry((name, count) -> {
        if (count.isNumber()) {
          total.put(name, total.path(name).asLong(0) + count.asLong());
        }
      });
      after = step.path("next").isString() ? step.path("next").stringValue() : null;
    }
    return total;
  }

  @Command(
      name = "list",
      header = "Lists a source's dead letters with their reasons.",
      description = "Example: freshet dead-letters list moderation-events --json")
  static final class ListAll extends RemoteCommand {
    @Parameters(paramLabel = "SOURCE")
    private String source = "";

    @Option(names = "--after", paramLabel = "POSITION", description = "Starts after this letter.")
    private @Nullable String after;

    @Option(names = "--limit", paramLabel = "N", description = "The most letters (default: 100).")
    private @Nullable Integer limit;

    @Override
    protected int run(FreshetClient client) {
      JsonNode letters =
          client.call(Request.of("GET", PATH, source).with("after", after).with("limit", limit));
      return print(
          letters,
          reply ->
              new TextTable()
                  .properties("position", "item", "at", "reason")
                  .print(reply.path("dead_letters"), out()));
    }
  }

  @Command(
      name = "replay",
      header = "Tries dead letters again, under the present configuration.",
      description = "Example: freshet dead-letters replay moderation-events")
  static final class Replay extends RemoteCommand {
    @Parameters(paramLabel = "SOURCE")
    private String source = "";

    @Option(names = "--position", description = "Only this letter (default: all).")
    private @Nullable String position;

    @Option(
        names = "--as-new",
        description = "Makes new items of the rows that were refused as deleted.")
    private boolean asNew;

    @Override
    protected int run(FreshetClient client) {
      Request request = Request.of("POST", PATH + "/replay", source).with("as_new", asNew);
      JsonNode replay = untilNoneGoes(client, request);
      print(
          replay,
          _ ->
              say(
                  "Replayed "
                      + replay.path("replayed")
                      + "; "
                      + replay.path("remaining")
                      + " still cannot be used."));
      return replay.path("remaining").asLong() == 0 ? 0 : 1;
    }

    /** A letter may wait for another of its item's, which a later step replays. */
    private JsonNode untilNoneGoes(FreshetClient client, Request request) {
      long replayed = 0;
      while (true) {
        JsonNode pass = inSteps(client, request, position);
        long gone = pass.path("replayed").asLong();
        replayed += gone;
        if (gone == 0 || pass.path("remaining").asLong() == 0) {
          return pass.asObject().put("replayed", replayed);
        }
      }
    }
  }

  @Command(
      name = "discard",
      header = "Throws dead letters away for good.",
      description = "Example: freshet dead-letters discard moderation-events --all")
  static final class Discard extends RemoteCommand {
    @Parameters(paramLabel = "SOURCE")
    private String source = "";

    @Option(names = "--position", description = "Only this letter.")
    private @Nullable String position;

    @Option(names = "--all", description = "Every letter of the source.")
    private boolean all;

    @Override
    protected int run(FreshetClient client) {
      if (all == (position != null)) {
        throw new InvalidInputException("give either --position or --all");
      }
      return print(
          inSteps(client, Request.of("DELETE", PATH, source), position),
          reply -> say("Discarded " + reply.path("discarded") + "."));
    }
  }
}
