package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "status",
    header = "Shows the cluster's health, and how fresh each source is.",
    description = "Example: freshet status --url http://127.0.0.1:7400")
public final class StatusCommand extends RemoteCommand {
  @Option(names = "--check", description = "Exits with 1 if the cluster has any problem.")
  private boolean check;

  @Option(
      names = "--sizes",
      description =
          "Shows instead what nodes, shards and fields take, and how many more items fit.")
  private boolean sizes;

  @Override
  protected int run(FreshetClient client) {
    if (sizes) {
      print(client.call(Request.of("GET", "/v1/status/sizes")), this::describeSizes);
    }
    JsonNode status = client.call(Request.of("GET", "/v1/status"));
    if (!sizes) {
      print(
          status,
          _ -> {
            describe(status);
            if (!status.path("partial").asBoolean()) {
              describeWork(client);
            }
          });
    }
    return check && !status.path("healthy").asBoolean() ? 1 : 0;
  }

  private void describe(JsonNode status) {
    say(
        "%s: %s items%s, %d nodes, %d shards, configuration %d"
            .formatted(
                status.path("healthy").asBoolean() ? "Healthy" : "Not healthy",
                figure(status, status.path("items"), "%,d"),
                status.has("collections") ? " in default" : "",
                status.path("nodes").size(),
                status.path("shards").size(),
                status.path("configuration").asLong()));
    status.path("problems").forEach(problem -> say("  ! " + problem.asString()));
    status.path("warnings").forEach(warning -> say("  Warning: " + warning.asString()));
    for (JsonNode source : status.path("sources")) {
      for (JsonNode note : source.path("notes")) {
        say("  Note on source %s: %s".formatted(source.path("name").asString(), note.asString()));
      }
    }
    if (status.path("partial").asBoolean()) {
      say(
          "  ! the figures leave out the shards that did not answer, or what a new leader cannot date");
    }
    List<ObjectNode> groups =
        status
            .path("groups")
            .propertyStream()
            .map(group -> ((ObjectNode) group.getValue()).put("group", group.getKey()))
            .toList();
    section(
        groups,
        new TextTable()
            .properties("group")
            .column("behind", group -> figure(status, group.path("behind_ms"), "%d ms"))
            .column("owed", group -> figure(status, group.path("owed"), "%,d"))
            .column("oldest owed", group -> figure(status, group.path("owed_ms"), "%d ms")));
    section(
        status.path("collections"),
        new TextTable()
            .column("other collection", other -> other.path("name").asString())
            .column("state", other -> other.path("healthy").asBoolean() ? "healthy" : "not healthy")
            .column("items", other -> figure(other, other.path("items"), "%,d"))
            .properties("shards", "configuration"));
    section(status.path("sources"), SourcesCommand.table());
    section(
        status.path("source_audits"),
        new TextTable()
            .column("audit of", audit -> audit.path("group").asString())
            .properties("passes", "compared", "unchecked", "repaired")
            .column("last repaired", audit -> audit.path("last_repaired").asString(""))
            .column("problem", audit -> audit.path("problem").asString("")));
    section(
        status.path("nodes"),
        new TextTable()
            .column("node", node -> node.path("id").asString())
            .column(
                "state",
                node ->
                    liveness(status, node)
                        + (node.path("slow").asBoolean() ? ", slow" : "")
                        + drainage(node))
            .properties("url", "zone", "roles", "release"));
    section(
        status.path("shards"),
        new TextTable()
            .properties("shard", "leader", "items", "head")
            .column(
                "cut",
                shard ->
                    shard.hasNonNull("cut")
                        ? "%,d".formatted(shard.path("cut").asLong())
                        : "unknown")
            .properties("staging", "search"));
    JsonNode control = status.path("control");
    if (control.path("target_level").asInt(0) > control.path("level").asInt(0)) {
      say("An upgrade is unfinished; see 'freshet upgrade status'.");
    }
    JsonNode splitting = status.path("splitting");
    section(
        splitting.path("splits"),
        new TextTable()
            .column("splitting", split -> "shard " + split.path("parent").asInt())
            .properties("child", "stage")
            .column("done", split -> Math.round(100 * split.path("progress").asDouble()) + " %")
            .column("left", JobsCommand::timeLeft));
    if (splitting.path("shards_wanted").asInt(0) > status.path("shards").size()) {
      say(
          "Shards are being split, until there are "
              + splitting.path("shards_wanted").asInt()
              + ".");
    }
  }

  /** The running jobs, and a second index. Only a gateway of a configured cluster knows them. */
  private void describeWork(FreshetClient client) {
    section(
        ifAnswered(client, "/v1/jobs")
            .path("jobs")
            .valueStream()
            .filter(job -> job.path("state").asString().equals("running"))
            .toList(),
        new TextTable()
            .column("job", job -> job.path("name").asString())
            .column("step", job -> job.path("step").asString("importing"))
            .column("done", job -> Math.round(100 * job.path("progress").asDouble()) + " %")
            .column("left", JobsCommand::timeLeft)
            .properties("input"));
    JsonNode change = ifAnswered(client, "/v1/config/change");
    if (change.has("building")) {
      say(ConfigCommand.Progress.describe(change));
    }
  }

  private static JsonNode ifAnswered(FreshetClient client, String path) {
    try {
      return client.call(Request.of("GET", path));
    } catch (FreshetException e) {
      return MissingNode.getInstance();
    }
  }

  private void describeSizes(JsonNode reply) {
    say(
        "%s items; %s"
            .formatted(
                figure(reply, reply.path("items"), "%,d"),
                reply.hasNonNull("more_items_fit")
                    ? "about %,d more fit".formatted(reply.path("more_items_fit").asLong())
                    : "too few to tell how many more fit"));
    if (reply.path("partial").asBoolean()) {
      say("  ! the figures leave out the nodes and shards that did not answer");
    }
    section(
        reply.path("nodes"),
        inMib(
            new TextTable().properties("id"),
            "disk_bytes",
            "disk_limit",
            "memory_bytes",
            "memory_limit"));
    section(
        reply.path("shards"),
        inMib(new TextTable().properties("shard"), "staging_bytes", "search_bytes"));
    section(reply.path("fields"), inMib(new TextTable().properties("field"), "index_bytes"));
  }

  private static TextTable inMib(TextTable start, String... properties) {
    TextTable table = start;
    for (String property : properties) {
      table =
          table.column(
              property.replace("_bytes", "").replace('_', ' '),
              row -> "%,.1f MiB".formatted(row.path(property).asDouble() / (1 << 20)));
    }
    return table;
  }

  /** A figure over all shards is a lower bound if some did not answer, and says nothing if 0. */
  private static String figure(JsonNode status, JsonNode value, String format) {
    if (!value.isNumber()) {
      return "unknown";
    }
    String text = format.formatted(value.asLong());
    if (!status.path("partial").asBoolean()) {
      return text;
    }
    return value.asLong() > 0 ? "at least " + text : "unknown";
  }

  private static String drainage(JsonNode node) {
    JsonNode duties = node.path("duties_left");
    if (!duties.isArray()) {
      return node.path("draining").asBoolean() ? ", draining" : "";
    }
    return duties.isEmpty()
        ? ", drained: safe to stop"
        : ", draining: "
            + duties.path(0).asString()
            + (duties.size() > 1 ? " and " + (duties.size() - 1) + " more" : "");
  }

  /** Only the control group finds out who is alive. */
  private static String liveness(JsonNode status, JsonNode node) {
    if (!status.path("control").has("leader")) {
      return "unknown";
    }
    return node.path("alive").asBoolean() ? "up" : "down";
  }

  private void section(Iterable<? extends JsonNode> rows, TextTable table) {
    if (rows.iterator().hasNext()) {
      out().println();
      table.print(rows, out());
    }
  }
}
