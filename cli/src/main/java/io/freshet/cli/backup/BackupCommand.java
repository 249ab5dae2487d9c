package io.freshet.cli.backup;

import static io.freshet.cli.backup.ShardCopier.START;
import static io.freshet.cli.backup.ShardCopier.TRIES;

import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import io.freshet.model.json.Json;
import io.freshet.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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

  @Parameters(paramLabel = "DIR", description = "A folder, or s3://bucket/path.")
  private Location folder;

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
    try (Location.Lock lock = folder.tryLock();
        FreshetClient patient = connect(PATIENCE)) {
      if (lock == null) {
        throw new CommandException("another backup is writing to " + folder);
      }
      BackupFolder backups = new BackupFolder(folder);
      backups.warnOfDamage(err());
      Optional<Manifest> whole = lastIfWhole(backups);
      for (int tries = 0; tries < TRIES; tries++) {
        // The checkpoints come first, so that the rows hold every event that they have passed.
        JsonNode before = patient.call(START);
        int format = Manifest.formatOf(before);
        ShardCopier copier = new ShardCopier(patient, backups.partsOfNext(format));
        List<Manifest.Part> state = copier.copyState();
        Instant takenAt = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        JsonNode start = patient.call(START);
        if (!start.get("configuration").equals(before.get("configuration"))
            || Manifest.formatOf(start) != format) {
          continue;
        }
        Optional<Manifest> base = whole.filter(last -> canAddTo(last, start));
        try {
          Optional<Manifest> taken = take(copier, takenAt, start, base, state);
          if (taken.isPresent()) {
            lock.confirm();
            return finish(backups, taken.get(), base);
          }
        } catch (ShardCopier.DivergedException e) {
          err()
              .println(
                  "The cluster's history is not known to lead through the last point, as after a data folder was put back. This run copies everything again.");
          whole = Optional.empty();
        } catch (FreshetException e) {
          // A cluster that was upgraded meanwhile refuses the rest, so the run starts again.
          if (!e.code().equals("invalid") || Manifest.formatOf(patient.call(START)) == format) {
            throw e;
          }
        }
      }
      throw new CommandException("the configuration keeps changing; run the backup again");
    }
  }

  /** The newest point, if a run may build on it. */
  private Optional<Manifest> lastIfWhole(BackupFolder backups) throws IOException {
    Location parts = backups.partsOfNext(Manifest.FORMAT);
    Optional<Manifest> last =
        backups.newest().filter(point -> !full && backups.partsOf(point).equals(parts));
    Optional<Location> damaged =
        Manifest.firstDamaged(parts, last.map(Manifest::rowParts).orElse(List.of()));
    damaged.ifPresent(file ->
        err()
            .println(
                file
                    + " is damaged or missing, so the points that need it cannot be restored. This run copies everything again."));
    return damaged.isPresent() ? Optional.empty() : last;
  }

  private int finish(BackupFolder backups, Manifest taken, Optional<Manifest> base)
      throws IOException {
    backups.add(taken, Instant.now().minus(Duration.ofDays(keepDays)));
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
    Optional<Manifest> last = new BackupFolder(folder).newest();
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
        && Manifest.formatOf(start) == Manifest.FORMAT
        && last.cursors() != null
        && last.yaml().equals(start.get("yaml").asString())
        && last.configuration() == start.get("configuration").asLong()
        && start.get("shards").equals(last.shards());
  }

  /** Empty if the configuration changed meanwhile. */
  private Optional<Manifest> take(
      ShardCopier copier,
      Instant takenAt,
      JsonNode start,
      Optional<Manifest> base,
      List<Manifest.Part> sourcesState)
      throws IOException {
    Optional<List<ShardCopier.Covered>> copies = copier.copyShards(start, base);
    if (copies.isEmpty()) {
      return Optional.empty();
    }
    List<Manifest.Part> parts = new ArrayList<>();
    List<Manifest.Part> state = new ArrayList<>(sourcesState);
    Map<Integer, String> cursors = new TreeMap<>();
    for (ShardCopier.Covered covered : copies.get()) {
      parts.addAll(covered.copy().rows());
      state.addAll(covered.copy().state());
      cursors.put(covered.shard(), covered.copy().cursor());
    }
    List<List<Manifest.Part>> runs = new ArrayList<>(base.map(Manifest::runs).orElse(List.of()));
    runs.add(parts);
    return Optional.of(
        new Manifest(
            Manifest.formatOf(start),
            start.get("cluster").asString(),
            start.get("configuration").asLong(),
            start.get("yaml").asString(),
            start.get("fence").asString(),
            copier.client().call(START).get("epoch").asString(),
            takenAt,
            start.get("shards"),
            cursors,
            itemsOf(copier.client()),
            runs,
            state));
  }

  private static @Nullable Long itemsOf(FreshetClient client) {
    JsonNode status = client.call(Request.of("GET", "/v1/status"));
    return status.get("partial").asBoolean() ? null : status.get("items").asLong();
  }
}
