package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

@Command(
    name = "explain",
    header = "Shows why an item looks as it does.",
    description = "Example: freshet explain video-17")
public final class ExplainCommand extends RemoteCommand {
  private static final int MOST_CHILDREN = 20;

  @Parameters(paramLabel = "ID", description = "The item's id.")
  private String id = "";

  @Override
  protected int run(FreshetClient client) {
    return print(client.call(Request.of("GET", "/v1/explain/%s", id)), this::describe);
  }

  private void describe(JsonNode item) {
    say(
        "%s is %s in staging (shard %d, sequence %d), and %s in search (cut %d)."
            .formatted(
                id,
                item.path("staged").asString(),
                item.path("shard").asInt(),
                item.path("sequence").asLong(),
                item.path("served").asString(),
                item.path("cut").asLong()));
    if (item.has("hidden_because")) {
      say("It is hidden because " + item.path("hidden_because").asString() + ".");
    }
    if (item.has("deleted_at")) {
      say("It was deleted at version " + TextTable.text(item.path("deleted_at")) + ".");
    }
    item.path("groups").forEachEntry(this::describePast);
    out().println();
    new TextTable()
        .properties(
            "group",
            "announced",
            "staged",
            "served",
            "arrived",
            "sequence",
            "changed_at",
            "waits_for")
        .print(
            item.path("groups")
                .propertyStream()
                .map(group -> ((ObjectNode) group.getValue()).put("group", group.getKey()))
                .toList(),
            out());
  }

  private void describePast(String name, JsonNode group) {
    if (group.has("source_version")) {
      say(
          "The source gave %s version %s. It is served at a higher one, so that no read goes back."
              .formatted(name, TextTable.text(group.path("source_version"))));
    }
    if (group.has("withdrawn")) {
      say("The source of %s was found to have no row for it.".formatted(name));
    }
    if (group.has("children")) {
      describeChildren(name, group.path("children"));
    }
    if (group.has("floor")) {
      say(
          "A deleted item left %s at version %s, so only a higher one counts."
              .formatted(name, TextTable.text(group.path("floor"))));
    }
    describeInherited(name, group.path("inherited"));
  }

  private void describeInherited(String name, JsonNode inherited) {
    if (inherited.has("takedown")) {
      say(
          "An earlier item with this id was taken down in %s. To lift that, write %s at a version above %s."
              .formatted(name, name, TextTable.text(inherited.path("takedown"))));
    }
    if (inherited.has("fields")) {
      say("It has inherited %s in %s.".formatted(TextTable.text(inherited.path("fields")), name));
    }
    if (inherited.has("unread")) {
      say("An earlier value of %s was never read, and could hide it.".formatted(name));
    }
    if (inherited.has("fields") || inherited.has("unread")) {
      say(
          "To end that, write %s for this item, or run \"freshet release\" with its id and --group %s."
              .formatted(name, name));
    }
  }

  private void describeChildren(String group, JsonNode children) {
    say("The children in %s, in staging:".formatted(group));
    children
        .propertyStream()
        .limit(MOST_CHILDREN)
        .forEach(child -> {
          JsonNode state = child.getValue();
          say(
              "  %s  v%s  %s"
                  .formatted(
                      TextTable.text(StringNode.valueOf(child.getKey())),
                      TextTable.text(state.path("version")),
                      state.has("fields")
                          ? TextTable.text(state.path("fields"))
                          : state.has("owed") ? "owed" : "removed"));
        });
    if (children.size() > MOST_CHILDREN) {
      say("  and %d more, which --json lists".formatted(children.size() - MOST_CHILDREN));
    }
  }
}
