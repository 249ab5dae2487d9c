package io.freshet.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "backup",
    header = "Copies a serving cluster to a folder. A later run adds only what changed.",
    description = "Example: freshet backup /backups/freshet")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class BackupCommand extends RemoteCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Request START = Request.of("GET", "/v1/backup");
  private static final String PART_PREFIX = "freshet-part-";

  @Parameters(paramLabel = "DIR")
  private Path folder;

  @Option(
      names = "--full",
      description = "Copies everything again, and then drops the earlier parts.")
  private boolean full;

  @Override
  protected int run(FreshetClient client) throws IOException {
    JsonNode start = client.call(START);
    Files.createDirectories(folder);
    try (FileChannel lock =
            FileChannel.open(
                folder.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FreshetClient patient = connect(PATIENCE)) {
      if (lock.tryLock() == null) {
        throw new CommandException("another backup is writing to " + folder);
      }
      Optional<Manifest> base = base(start);
      Manifest taken = take(patient, start, base);
      taken.write(folder);
      deletePartsNotIn(taken);
      long added = taken.lines() - base.map(Manifest::lines).orElse(0L);
      JsonNode summary =
          Json.MAPPER
              .createObjectNode()
              .put("incremental", base.isPresent())
              .put("lines", added)
              .put("fence", taken.fence());
      return print(
          summary,
          _ ->
              say(
                  "%s backup of %,d changes is in %s."
                      .formatted(base.isPresent() ? "An incremental" : "A full", added, folder)));
    }
  }

  /**
   * The backup to add to. Lines written under another configuration might not load under this one.
   */
  private Optional<Manifest> base(JsonNode start) throws IOException {
    Optional<Manifest> last = Manifest.read(folder);
    if (last.isPresent() && !last.get().cluster().equals(start.get("cluster").asString())) {
      throw new InvalidInputException(
          folder + " holds the backup of another cluster; use a new folder");
    }
    return last.filter(
        manifest -> !full && manifest.configuration() == start.get("configuration").asLong());
  }

  private Manifest take(FreshetClient client, JsonNode start, Optional<Manifest> base)
      throws IOException {
    Instant takenAt = Instant.now();
    Fence through = Fence.parse(start.get("fence").asString());
    Fence after = base.map(manifest -> Fence.parse(manifest.fence())).orElse(Fence.NONE);
    List<Callable<Manifest.Part>> copies = new ArrayList<>();
    through
        .sequences()
        .forEach((shard, head) -> {
          if (head > after.sequence(shard)) {
            Request rows =
                Request.of("GET", "/v1/backup/rows")
                    .with("shard", shard)
                    .with("after", Fence.of(shard, after.sequence(shard)))
                    .with("through", Fence.of(shard, head));
            copies.add(() -> copy(client, rows));
          }
        });
    List<Manifest.Part> parts = new ArrayList<>(base.map(Manifest::parts).orElse(List.of()));
    parts.addAll(InParallel.run(copies));
    JsonNode end = client.call(START);
    if (!end.get("configuration").equals(start.get("configuration"))) {
      throw new CommandException("the configuration changed meanwhile; run the backup again");
    }
    return new Manifest(
        Manifest.FORMAT,
        start.get("cluster").asString(),
        start.get("configuration").asLong(),
        start.get("yaml").asString(),
        through.toString(),
        end.get("epoch").asString(),
        takenAt,
        parts);
  }

  private Manifest.Part copy(FreshetClient client, Request rows) throws IOException {
    // Like the manifest it is made as a temporary file, which only its owner can read.
    Path file = Files.createTempFile(folder, PART_PREFIX, ".jsonl.gz");
    long lines = 0;
    try (Writer out =
        new BufferedWriter(
            new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file), 1 << 16), UTF_8))) {
      String from = null;
      do {
        JsonNode page = client.call(rows.with("from", from));
        for (JsonNode line : page.get("lines")) {
          out.append(line.stringValue()).append('\n');
          lines++;
        }
        from = page.path("next").stringValue(null);
      } while (from != null);
    }
    Manifest.sync(file);
    return new Manifest.Part(file.getFileName().toString(), lines, Manifest.sha256(file));
  }

  /** Those of an earlier full backup, and of runs that failed. */
  private void deletePartsNotIn(Manifest manifest) throws IOException {
    Set<String> kept =
        manifest.parts().stream().map(Manifest.Part::file).collect(Collectors.toSet());
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(folder, PART_PREFIX + "*.jsonl.gz")) {
      for (Path file : files) {
        if (!kept.contains(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
  }
}
