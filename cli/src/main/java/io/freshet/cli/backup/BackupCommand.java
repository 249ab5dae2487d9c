package io.freshet.cli.backup;

import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "backup",
    header = "Copies a serving cluster to a folder. Each later run adds a restore point.",
    description = "Example: freshet backup /backups/freshet")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class BackupCommand extends RemoteCommand {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Request START = Request.of("GET", "/v1/backup");
  private static final int TRIES = 5;

  private record Copy(List<Manifest.Part> rows, List<Manifest.Part> state) {}

  @Parameters(paramLabel = "DIR")
  private Path folder;

  @Option(names = "--full", description = "Copies everything again, not only what changed.")
  private boolean full;

  @Option(
      names = "--keep-days",
      paramLabel = "N",
      description = "Keeps the restore points that cover the last N days (default: 14).")
  private int keepDays = 14;

  @Override
  protected int run(FreshetClient client) throws IOException {
    if (keepDays < 0) {
      throw new InvalidInputException("--keep-days cannot be negative");
    }
    requireOwnFolder(client.call(START));
    Files.createDirectories(folder);
    try (FileChannel lock =
            FileChannel.open(
                folder.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FreshetClient patient = connect(PATIENCE)) {
      if (lock.tryLock() == null) {
        throw new CommandException("another backup is writing to " + folder);
      }
      Optional<Manifest> whole = lastIfWhole();
      for (int tries = 0; tries < TRIES; tries++) {
        // The checkpoints come first, so that the rows hold every event that they have passed.
        JsonNode configuration = patient.call(START).get("configuration");
        List<Manifest.Part> state = copyState(patient);
        Instant takenAt = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        JsonNode start = patient.call(START);
        if (!start.get("configuration").equals(configuration)) {
          continue;
        }
        Optional<Manifest> base = whole.filter(last -> canAddTo(last, start));
        Optional<Manifest> taken = take(patient, takenAt, start, base, state);
        if (taken.isPresent()) {
          return finish(taken.get(), base);
        }
      }
      throw new CommandException(
          "the configuration or the shards keep changing; run the backup again");
    }
  }

  /** The newest point, if a run may build on it. */
  private Optional<Manifest> lastIfWhole() throws IOException {
    Optional<Manifest> last = full ? Optional.empty() : Manifest.read(folder);
    Optional<Path> damaged =
        Manifest.firstDamaged(folder, last.map(Manifest::rowParts).orElse(List.of()));
    damaged.ifPresent(file ->
        err()
            .println(
                file
                    + " is damaged or missing, so the points that need it cannot be restored. This run copies everything again."));
    return damaged.isPresent() ? Optional.empty() : last;
  }

  private int finish(Manifest taken, Optional<Manifest> base) throws IOException {
    RestorePoints points = new RestorePoints(folder);
    points.add(taken);
    points.dropBefore(Instant.now().minus(Duration.ofDays(keepDays)));
    long added = taken.lines() - base.map(Manifest::lines).orElse(0L);
    JsonNode summary =
        Json.MAPPER
            .createObjectNode()
            .put("incremental", base.isPresent())
            .put("lines", added)
            .put("fence", taken.fence())
            .put("taken_at", taken.takenAt().toString());
    return print(
        summary,
        _ ->
            say(
                "%s backup of %,d changes is in %s."
                    .formatted(base.isPresent() ? "An incremental" : "A full", added, folder)));
  }

  private void requireOwnFolder(JsonNode start) throws IOException {
    Optional<Manifest> last = Manifest.read(folder);
    if (last.isPresent() && !last.get().cluster().equals(start.get("cluster").asString())) {
      throw new InvalidInputException(
          folder + " holds the backup of another cluster; use a new folder");
    }
  }

  /**
   * Lines of another format or configuration might not load under this one, and a fence of other
   * shards says nothing about these.
   */
  private boolean canAddTo(Manifest last, JsonNode start) {
    return last.format() == Manifest.FORMAT
        && last.configuration() == start.get("configuration").asLong()
        && start.get("shards").equals(last.shards());
  }

  /** Empty if the configuration or the shards changed meanwhile. */
  private Optional<Manifest> take(
      FreshetClient client,
      Instant takenAt,
      JsonNode start,
      Optional<Manifest> base,
      List<Manifest.Part> sourcesState)
      throws IOException {
    Fence through = Fence.parse(start.get("fence").asString());
    Fence after = base.map(manifest -> Fence.parse(manifest.fence())).orElse(Fence.NONE);
    List<Callable<Copy>> copies = new ArrayList<>();
    for (int shard = 0; shard < start.get("shards").size(); shard++) {
      Request rows =
          Request.of("GET", "/v1/backup/rows")
              .with("shard", shard)
              .with("after", Fence.of(shard, after.sequence(shard)))
              .with("through", Fence.of(shard, through.sequence(shard)));
      copies.add(() -> copyShard(client, rows));
    }
    List<Manifest.Part> parts = new ArrayList<>();
    List<Manifest.Part> state = new ArrayList<>(sourcesState);
    for (Copy copy : InParallel.run(copies)) {
      parts.addAll(copy.rows());
      state.addAll(copy.state());
    }
    List<List<Manifest.Part>> runs = new ArrayList<>(base.map(Manifest::runs).orElse(List.of()));
    runs.add(parts);
    JsonNode end = client.call(START);
    if (!end.get("configuration").equals(start.get("configuration"))
        || !end.get("shards").equals(start.get("shards"))) {
      return Optional.empty();
    }
    return Optional.of(
        new Manifest(
            Manifest.FORMAT,
            start.get("cluster").asString(),
            start.get("configuration").asLong(),
            start.get("yaml").asString(),
            through.toString(),
            end.get("epoch").asString(),
            takenAt,
            start.get("shards"),
            itemsOf(client),
            runs,
            state));
  }

  private static @Nullable Long itemsOf(FreshetClient client) {
    JsonNode status = client.call(Request.of("GET", "/v1/status"));
    return status.get("partial").asBoolean() ? null : status.get("items").asLong();
  }

  private List<Manifest.Part> copyState(FreshetClient client) throws IOException {
    return copy(client, Request.of("GET", "/v1/backup/state")).state();
  }

  /** A shard's snapshot goes when its leader does. */
  private Copy copyShard(FreshetClient client, Request rows) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return copy(client, rows);
      } catch (FreshetException e) {
        if (!e.code().equals("conflict") || tries == TRIES) {
          throw e;
        }
      }
    }
  }

  private Copy copy(FreshetClient client, Request pages) throws IOException {
    try (PartFile rows = new PartFile(folder);
        PartFile state = new PartFile(folder)) {
      String from = null;
      do {
        JsonNode page = client.call(pages.with("from", from));
        for (JsonNode line : page.path("lines")) {
          rows.add(line.stringValue());
        }
        for (JsonNode entry : page.get("state")) {
          state.add(entry.toString());
        }
        from = page.path("next").stringValue(null);
      } while (from != null);
      return new Copy(rows.finish(), state.finish());
    }
  }
}
