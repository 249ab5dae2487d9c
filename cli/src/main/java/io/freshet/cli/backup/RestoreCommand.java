package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.client.Tokens;
import io.freshet.client.WriteResult;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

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
  private static final int BATCH_LINES = 8000;
  private static final int BATCH_BYTES = 1 << 20;

  @Parameters(paramLabel = "DIR")
  private Path folder;

  private final Tokens tokens = new Tokens();

  @Override
  protected int run(FreshetClient client) throws IOException {
    Manifest backup =
        Manifest.read(folder)
            .orElseThrow(() -> new InvalidInputException(folder + " holds no backup"));
    for (Manifest.Part part : backup.parts()) {
      if (!Manifest.sha256(folder.resolve(part.file())).equals(part.sha256())) {
        throw new CommandException(
            folder.resolve(part.file()) + " is damaged; nothing was restored");
      }
    }
    String interim = withoutConnectors(backup);
    requireEmptyOrResumed(client, interim);
    try (FreshetClient patient = connect(PATIENCE)) {
      prepare(patient, interim, backup);
      // The newest first, so that most older values lose without being indexed.
      InParallel.run(
          backup.parts().reversed().stream()
              .<Callable<Path>>map(part -> () -> load(patient, folder.resolve(part.file())))
              .toList());
      String token = tokens.merged();
      if (token != null) {
        patient.awaitSearchable(token);
      }
      configure(patient, backup.yaml());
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
              + folder.resolve(Manifest.GROUPS_FILE)
              + " ("
              + e.getMessage()
              + ")");
    }
    if (!backup.epoch().isEmpty()) {
      client.call(Request.of("PUT", "/v1/backup/epoch").withJson(Map.of("epoch", backup.epoch())));
    }
  }

  private static void configure(FreshetClient client, String yaml) {
    client.call(Request.of("PUT", "/v1/config").withBody(yaml.getBytes(UTF_8)));
  }

  private Path load(FreshetClient client, Path file) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file), 1 << 16), UTF_8))) {
      for (List<byte[]> lines = nextBatch(in); !lines.isEmpty(); lines = nextBatch(in)) {
        for (WriteResult result : client.writeBulk("restore", null, lines)) {
          if (result.outcome().isFailure()) {
            throw new CommandException(
                "a change in " + file + " was not restored: " + result.reason());
          }
          tokens.add(result.token());
        }
      }
    }
    return file;
  }

  private static List<byte[]> nextBatch(BufferedReader in) throws IOException {
    List<byte[]> lines = new ArrayList<>();
    int bytes = 0;
    for (String line;
        lines.size() < BATCH_LINES && bytes < BATCH_BYTES && (line = in.readLine()) != null;
        bytes += line.length()) {
      lines.add(line.getBytes(UTF_8));
    }
    return lines;
  }
}
