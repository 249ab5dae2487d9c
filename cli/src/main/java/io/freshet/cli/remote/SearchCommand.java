package io.freshet.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.json.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "search",
    header = "Searches, and shows each hit's groups with their versions.",
    description =
        "Example: freshet search sourdough starter --filter '{\"quality.score\":{\"gte\":0.5}}'")
public final class SearchCommand extends RemoteCommand {
  private static final int MAX_GROUP_CHARS = 110;

  @Parameters(paramLabel = "WORD", description = "Words that each hit must have. None: every item.")
  private List<String> words = new ArrayList<>();

  @Option(
      names = "--filter",
      paramLabel = "JSON",
      description = "The filter, as /v1/search takes it.")
  private @Nullable String filter;

  @Option(
      names = "--sort",
      paramLabel = "FIELD:ORDER",
      description = "Such as engagement.views:desc.")
  private List<String> sort = new ArrayList<>();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most hits (default: ${DEFAULT-VALUE}).")
  private int limit = 10;

  @Option(
      names = "--wait-for",
      paramLabel = "TOKEN",
      description = "Waits until this write is searchable.")
  private @Nullable String token;

  @Option(names = "--include-hidden", description = "Finds hidden items too, if the key may.")
  private boolean includeHidden;

  @Override
  protected int run(FreshetClient client) {
    ObjectNode query = Json.MAPPER.createObjectNode().put("limit", limit);
    if (!words.isEmpty()) {
      query.put("q", String.join(" ", words));
    }
    if (filter != null) {
      query.set("filter", Json.readTree(filter.getBytes(UTF_8)));
    }
    if (!sort.isEmpty()) {
      query.putPOJO("sort", sort);
    }
    if (includeHidden) {
      query.put("include_hidden", true);
    }
    if (token != null) {
      query.put("wait_for", token);
    }
    return print(
        client.call(Request.of("POST", "/v1/search").withJson(query).safeToRepeat()),
        this::describe);
  }

  private void describe(JsonNode reply) {
    if (reply.path("lagging").asBoolean(false)) {
      err().println("freshet: some shards lag, so these results may lack changes");
    }
    reply
        .path("stale_sources")
        .forEach(source ->
            err()
                .println("freshet: these results may lack changes of source " + source.asString()));
    if (reply.path("hits").isEmpty()) {
      say("No hits.");
    }
    for (JsonNode hit : reply.path("hits")) {
      say(
          "%s  (score %.3f%s)"
              .formatted(
                  hit.path("id").asString(),
                  hit.path("score").asDouble(),
                  hit.has("hidden") ? ", hidden" : ""));
      hit.path("groups")
          .forEachEntry((name, group) -> say("  %-14s %s".formatted(name, describeGroup(group))));
    }
  }

  private static String describeGroup(JsonNode group) {
    String pending = group.has("pending") ? "(v" + group.get("pending") + " pending) " : "";
    String value =
        group.has("version")
            ? "v" + group.get("version") + "  " + TextTable.text(group.path("fields"))
            : "";
    return pending + Ascii.truncate(value, MAX_GROUP_CHARS, "...");
  }
}
