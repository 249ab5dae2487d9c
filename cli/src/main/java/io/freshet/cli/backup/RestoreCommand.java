package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.cli.remote.TextTable;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.client.Tokens;
import io.freshet.client.WriteResult;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.server.security.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "restore",
    header = "Loads a backup into a new, empty cluster, and then starts its connectors.",
    description = {
      "Example: freshet restore /backups/freshet",
      "Keep clients away until it returns. If it is interrupted, run it again.",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class RestoreCommand extends RemoteCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int KEYS_AT_ONCE = 100;

  @Parameters(paramLabel = "DIR")
  private Path folder;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Restores the newest point at or before a time such as 2026-03-01T09:30:00Z.")
  private @Nullable OffsetDateTime at;

  @Option(names = "--list", description = "Only lists the folder's restore points.")
  private boolean list;

  @Option(
      names = "--keys",
      description = "Restores the API keys too, even those that were revoked since the backup.")
  private boolean keys;

  private final Tokens tokens = new Tokens();

  @Override
  protected int run(FreshetClient client) throws IOException {
    Manifest newest =
        Manifest.read(folder)
            .orElseThrow(() -> new InvalidInputException(folder + " holds no backup"));
    if (list) {
      return listPoints();
    }
    Manifest backup = at == null ? newest : pointAt(at.toInstant());
    for (Manifest.Part part : backup.allParts()) {
      if (!Manifest.sha256(folder.resolve(part.file())).equals(part.sha256())) {
        throw new CommandException(
            folder.resolve(part.file()) + " is damaged; nothing was restored");
      }
    }
    String interim = withoutConnectors(backup);
    requireEmptyOrResumed(client, interim);
    try (FreshetClient patient = connect(PATIENCE)) {
      prepare(patient, interim, backup);
      // The first copy of a cell stays, so the newest run goes first and ends before the next.
      for (List<Manifest.Part> run : backup.runs().reversed()) {
        InParallel.run(
            run.stream()
                .<Callable<Path>>map(part -> () -> load(patient, folder.resolve(part.file())))
                .toList());
      }
      List<JsonNode> savedKeys = loadState(patient, backup);
      String token = tokens.merged();
      if (token != null) {
        patient.awaitSearchable(token);
      }
      configure(patient, backup.yaml());
      if (keys) {
        restoreKeys(patient, savedKeys);
      } else if (!savedKeys.isEmpty()) {
        err()
            .println(
                "No API key was restored, since a backup cannot know which were revoked after it. Only the first admin key works here; make others with `freshet keys create`.");
      }
    }
    JsonNode summary =
        Json.MAPPER
            .createObjectNode()
            .put("lines", backup.lines())
            .put("taken_at", backup.takenAt().toString());
    return print(
        summary,
        _ ->
            say(
                "Restored %,d changes: everything acknowledged before %s."
                    .formatted(backup.lines(), backup.takenAt())));
  }

  private int listPoints() throws IOException {
    RestorePoints points = new RestorePoints(folder);
    ObjectNode reply = Json.MAPPER.createObjectNode();
    ArrayNode rows = reply.putArray("points");
    for (Manifest point : points.list()) {
      rows.addObject()
          .put("taken_at", point.takenAt().toString())
          .put("items", point.items())
          .put("groups", points.groupsFile(point).toString());
    }
    return print(
        reply, _ -> new TextTable().properties("taken_at", "items", "groups").print(rows, out()));
  }

  private Manifest pointAt(Instant time) throws IOException {
    return new RestorePoints(folder)
        .list().reversed().stream()
            .filter(point -> !point.takenAt().isAfter(time))
            .findFirst()
            .orElseThrow(() ->
                new InvalidInputException(
                    folder + " has no restore point from " + time + " or earlier; see --list"));
  }

  /**
   * A connector that ran first would sweep too early, and miss the rows deleted since the backup.
   */
  private static String withoutConnectors(Manifest backup) {
    return "# While the backup of " + backup.takenAt() + " is restored.\n" + backup.groups();
  }

  private static void requireEmptyOrResumed(FreshetClient client, String interim) {
    JsonNode status = client.call(Request.of("GET", "/v1/status"));
    if (status.get("partial").asBoolean()) {
      throw new CommandException("the cluster is not whole yet; see `freshet status`");
    }
    if (status.get("configuration").asLong() == 0) {
      return;
    }
    String yaml = client.call(Request.of("GET", "/v1/backup")).get("yaml").asString();
    if (!yaml.equals(interim)
        && (status.get("items").asLong() > 0 || Setting.root(yaml).get("sources").isGiven())) {
      throw new InvalidInputException("this cluster has items or sources; restore into a new one");
    }
  }

  private void prepare(FreshetClient client, String interim, Manifest backup) {
    try {
      configure(client, interim);
    } catch (FreshetException e) {
      if (!e.code().equals("invalid")) {
        throw e;
      }
      throw new InvalidInputException(
          "this cluster's groups do not suit the backup; start a new one with --config "
              + new RestorePoints(folder).groupsFile(backup)
              + " ("
              + e.getMessage()
              + ")");
    }
    // Also a backup without any state must tell the connectors that this is a restore.
    restoreState(client, List.of());
    client.call(Request.of("PUT", "/v1/backup/epoch").withJson(Map.of("epoch", backup.epoch())));
  }

  private static void configure(FreshetClient client, String yaml) {
    client.call(Request.of("PUT", "/v1/config").withBody(yaml.getBytes(UTF_8)));
  }

  private Path load(FreshetClient client, Path file) throws IOException {
    PartFile.readInBatches(
        file,
        lines -> {
          for (WriteResult result : client.writeBulk("restore", null, lines)) {
            // In an earlier release's backup, an older run's value may tie with a newer one's.
            if (result.outcome().isFailure() && result.outcome() != WriteResult.Outcome.CONFLICT) {
              throw new CommandException(
                  "a change in " + file + " was not restored: " + result.reason());
            }
            tokens.add(result.token());
          }
        });
    return file;
  }

  /** Restores all but the API keys, and gives those. */
  private List<JsonNode> loadState(FreshetClient client, Manifest backup) throws IOException {
    List<JsonNode> savedKeys = new ArrayList<>();
    for (Manifest.Part part : backup.state()) {
      PartFile.readInBatches(
          folder.resolve(part.file()),
          lines -> {
            List<JsonNode> entries = new ArrayList<>();
            for (byte[] line : lines) {
              JsonNode entry = Json.MAPPER.readTree(line);
              (entry.get("kind").asString().equals("key") ? savedKeys : entries).add(entry);
            }
            restoreState(client, entries);
          });
    }
    return savedKeys;
  }

  /** A revocation of the first admin key goes last, since this restore may be running with it. */
  private void restoreKeys(FreshetClient client, List<JsonNode> savedKeys) {
    Map<Boolean, List<JsonNode>> byFirstAdmin =
        savedKeys.stream()
            .collect(
                Collectors.partitioningBy(
                    key -> key.get("name").asString().equals(Keys.FIRST_ADMIN)));
    for (List<JsonNode> batch :
        Lists.partition(requireNonNull(byFirstAdmin.get(false)), KEYS_AT_ONCE)) {
      restoreState(client, batch);
    }
    List<JsonNode> revocation = requireNonNull(byFirstAdmin.get(true));
    if (!revocation.isEmpty()) {
      restoreState(client, revocation);
      err().println("The key admin was revoked in the backup, so it is revoked here too.");
    }
  }

  private static void restoreState(FreshetClient client, List<JsonNode> entries) {
    client.call(Request.of("PUT", "/v1/backup/state").withJson(Map.of("state", entries)));
  }
}
