package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.client.Tokens;
import io.freshet.client.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.storage.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends one restore point's rows and state. A line that is refused keeps no other out. */
final class BackupLoader {
  private static final int REFUSALS_NAMED = 5;

  /** A stored value may be as deep as a line may be elsewhere. */
  private static final JsonMapper DEEP = JsonMapper.shared();

  private final FreshetClient client;
  private final Location folder;
  private final Manifest backup;
  private final Set<String> linkedGroups;
  private final Tokens tokens = new Tokens();
  private final List<String> examples = new ArrayList<>();
  private final Set<String> deletedInRun = ConcurrentHashMap.newKeySet();
  private final Set<String> deletedLater = new HashSet<>();
  private long refused;

  BackupLoader(FreshetClient client, Location folder, Manifest backup) {
    this.client = client;
    this.folder = folder;
    this.backup = backup;
    linkedGroups =
        Configuration.parse(backup.yaml()).groups().stream()
            .filter(group -> group.link() != null)
            .map(GroupSpec::name)
            .collect(Collectors.toSet());
  }

  /**
   * Loads all but the API keys, and waits until it is searchable.
   *
   * @return what the cluster refused; null if nothing
   */
  @Nullable String load() throws IOException {
    // The first copy of a cell stays, so the newest run goes first and ends before the next.
    for (List<Manifest.Part> run : backup.runs().reversed()) {
      deletedLater.addAll(deletedInRun);
      InParallel.run(
          run.stream()
              .<Callable<Location>>map(part -> () -> loadRows(folder.resolve(part.file())))
              .toList());
    }
    readState(entries -> send(entries.stream().filter(entry -> !isKey(entry)).toList()));
    String token = tokens.merged();
    if (token != null) {
      client.awaitSearchable(token);
    }
    return refusals();
  }

  List<JsonNode> savedKeys() throws IOException {
    List<JsonNode> keys = new ArrayList<>();
    readState(entries -> entries.stream().filter(BackupLoader::isKey).forEach(keys::add));
    return keys;
  }

  void send(List<JsonNode> state) {
    client.call(Request.of("PUT", "/v1/backup/state").withJson(Map.of("state", state)));
  }

  private Location loadRows(Location file) throws IOException {
    PartFile.readInBatches(
        file,
        batch -> {
          List<byte[]> lines =
              backup.hasMarks() ? batch : batch.stream().filter(this::stillCounts).toList();
          List<WriteResult> results =
              lines.isEmpty() ? List.of() : client.writeBulk("restore", null, lines);
          for (int line = 0; line < results.size(); line++) {
            WriteResult result = results.get(line);
            // In an earlier release's backup, an older run's value may tie with a newer one's.
            if (result.outcome() == WriteResult.Outcome.INVALID) {
              noteRefusal(lines.get(line), result);
            } else if (result.outcome().isFailure()
                && result.outcome() != WriteResult.Outcome.CONFLICT) {
              throw new CommandException(
                  "a change in " + file + " was not restored: " + result.reason());
            }
            tokens.add(result.token());
          }
        });
    return file;
  }

  /**
   * Without marks a tombstone came with no cells, so an older run's line would pass for a takedown
   * that came after the delete. A parent may share its name with a deleted item.
   */
  private boolean stillCounts(byte[] text) {
    JsonNode line = DEEP.readTree(text);
    String id = line.path("id").asString("");
    if (line.has("delete")) {
      deletedInRun.add(id);
      return true;
    }
    return !deletedLater.contains(id) || linkedGroups.contains(line.path("group").asString(""));
  }

  private synchronized void noteRefusal(byte[] line, WriteResult result) {
    if (refused++ < REFUSALS_NAMED) {
      examples.add(
          new String(line, 0, Math.min(line.length, 100), UTF_8) + "...: " + result.reason());
    }
  }

  private synchronized @Nullable String refusals() {
    return refused == 0
        ? null
        : "%,d changes were refused, such as %s".formatted(refused, String.join("; ", examples));
  }

  private void readState(Consumer<List<JsonNode>> action) throws IOException {
    for (Manifest.Part part : backup.state()) {
      PartFile.readInBatches(
          folder.resolve(part.file()),
          lines -> action.accept(lines.stream().map(Json.MAPPER::readTree).toList()));
    }
  }

  private static boolean isKey(JsonNode entry) {
    return entry.get("kind").asString().equals("key");
  }
}
