package io.freshet.cli.remote;

import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "audit",
    header = "Compares every search replica with staging, and rebuilds those that differ.",
    description = {
      "Example: freshet audit --url http://127.0.0.1:7400",
      "Exits with 0 only if every replica was compared and is equal.",
      ""
    })
public final class AuditCommand extends RemoteCommand {
  private static final int EXAMPLES = 10;

  @Option(
      names = "--sources",
      description =
          "Compares staging with the lookups and PostgreSQL tables instead, and writes the changes that were never sent. It asks them about every item.")
  private boolean sources;

  @Override
  protected int run(FreshetClient client) {
    return sources ? auditSources(client) : auditReplicas(client);
  }

  private int auditSources(FreshetClient client) {
    long compared = 0;
    long unchecked = 0;
    long missed = 0;
    ArrayNode examples = JsonNodeFactory.instance.arrayNode();
    Set<String> problems = new LinkedHashSet<>();
    String cursor = null;
    do {
      JsonNode page =
          client.call(
              Request.of("POST", "/v1/audit/sources").with("cursor", cursor).safeToRepeat());
      compared += page.path("compared").asLong();
      unchecked += page.path("unchecked").asLong();
      if (page.has("problem") && problems.size() < EXAMPLES) {
        problems.add(page.get("problem").asString());
      }
      missed += page.path("missed").size();
      page.path("missed")
          .valueStream()
          .limit(EXAMPLES - (long) examples.size())
          .forEach(examples::add);
      cursor = page.path("cursor").stringValue(null);
    } while (cursor != null);

    boolean equal = missed == 0 && unchecked == 0;
    String summary =
        "Compared %,d values: %,d had a change that was never sent, and are now repaired. %,d could not be checked."
            .formatted(compared, missed, unchecked);
    print(
        object()
            .put("equal", equal)
            .put("compared", compared)
            .put("unchecked", unchecked)
            .put("missed", missed)
            .set("examples", examples)
            .putPOJO("problems", problems),
        _ -> {
          say(summary);
          examples.forEach(example -> say("  " + TextTable.text(example)));
          problems.forEach(problem -> say("  ! " + problem));
        });
    return equal ? 0 : 1;
  }

  private int auditReplicas(FreshetClient client) {
    Map<String, ObjectNode> replicas = new LinkedHashMap<>();
    long rows = 0;
    String cursor = null;
    do {
      JsonNode page =
          client.call(Request.of("POST", "/v1/audit").with("cursor", cursor).safeToRepeat());
      int shard = page.path("shard").asInt();
      rows += page.path("rows").asLong();
      for (JsonNode verdict : page.path("replicas")) {
        String node = verdict.path("node").asString();
        add(
            replicas.computeIfAbsent(
                shard + " " + node,
                _ -> object().put("shard", shard).put("node", node).put("state", "equal")),
            verdict);
      }
      cursor = page.path("cursor").stringValue(null);
    } while (cursor != null);

    boolean equal =
        replicas.values().stream()
            .allMatch(replica -> replica.path("state").asString().equals("equal"));
    ObjectNode report = object().put("equal", equal).put("rows", rows);
    report.putArray("replicas").addAll(replicas.values());
    print(report, this::describe);
    return equal ? 0 : 1;
  }

  private static void add(ObjectNode replica, JsonNode verdict) {
    replica.put("compared", replica.path("compared").asLong(0) + verdict.path("compared").asLong());
    if (verdict.has("unchecked")) {
      replica.put("state", "unchecked").set("why", verdict.get("unchecked"));
    } else if (!verdict.path("differences").isEmpty()) {
      ArrayNode examples = replica.put("state", "differs").putArray("examples");
      verdict.path("differences").valueStream().limit(EXAMPLES).forEach(examples::add);
    }
  }

  private void describe(JsonNode report) {
    new TextTable()
        .properties("shard", "node", "state", "compared")
        .column(
            "detail",
            replica -> TextTable.text(replica.path(replica.has("why") ? "why" : "examples")))
        .print(report.path("replicas"), out());
    out().println();
    say(
        report.path("equal").asBoolean()
            ? "Every search replica equals staging (%,d rows)."
                .formatted(report.path("rows").asLong())
            : "Not every search replica was found equal. `freshet status` follows the rebuilding of those that differ.");
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }
}
