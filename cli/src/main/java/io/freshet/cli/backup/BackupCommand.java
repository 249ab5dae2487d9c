package io.freshet.cli.backup;

import static java.util.Objects.requireNonNull;

import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.FreshetException;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.take.BackupOrder;
import io.freshet.server.backup.take.BackupRun;
import io.freshet.server.http.Bodies;
import io.freshet.storage.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "backup",
    header = "Copies a serving cluster to a folder. Each later run adds a restore point.",
    description = {
      "Example: freshet backup /backups/freshet",
      "It copies all collections, or those that --collection names.",
      ""
    })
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

  /** Here the flag names those that are copied, and without it all are. */
  @Override
  protected String collection() {
    return FolderContents.DEFAULT;
  }

  @Override
  protected int run(FreshetClient client) throws IOException {
    if (keepDays < 0) {
      throw new InvalidInputException("--keep-days cannot be negative");
    }
    Map<String, FolderContents.Present> existing = FolderContents.inCluster(client);
    List<String> names = chosenAmong(existing);
    Map<String, Location> places = FolderContents.note(folder, names, existing);
    SequencedMap<String, ObjectNode> results = new LinkedHashMap<>();
    List<String> lines = new ArrayList<>();
    for (String name : names) {
      Location into = requireNonNull(places.get(name));
      try {
        BackupRun.Result taken = Calls.asCommand(() -> take(client.collection(name), name, into));
        results.put(name, Bodies.MAPPER.valueToTree(taken));
        lines.add(
            "%s backup of %,d changes is in %s."
                .formatted(taken.incremental() ? "An incremental" : "A full", taken.lines(), into));
      } catch (CommandException | FreshetException | InvalidInputException failure) {
        if (names.size() == 1) {
          throw failure;
        }
        // One that is being restored must not keep the others from their backups.
        err()
            .println(
                "freshet: the collection " + name + " was not backed up: " + failure.getMessage());
      }
    }
    // No run prunes these, since they may be the last copies of their items.
    for (FolderContents.Held held : FolderContents.read(folder).collections()) {
      if (held.dropped() && new BackupFolder(held.in(folder)).newest().isPresent()) {
        lines.add(
            "%s still holds the dropped collection %s. Remove it once you no longer need it."
                .formatted(held.in(folder), held.name()));
      }
    }
    if (!results.isEmpty()) {
      print(FolderContents.summary(results), _ -> lines.forEach(this::say));
    }
    return results.size() == names.size() ? 0 : 1;
  }

  private List<String> chosenAmong(Map<String, FolderContents.Present> existing) {
    for (String name : namedCollections()) {
      if (!existing.containsKey(name)) {
        throw new InvalidInputException(Names.unknown("collection", name, existing.keySet()));
      }
    }
    return !namedCollections().isEmpty()
        ? namedCollections().stream().distinct().toList()
        : existing.keySet().stream()
            .filter(
                name -> existing.size() == 1 || requireNonNull(existing.get(name)).isConfigured())
            .toList();
  }

  private BackupRun.Result take(FreshetClient client, String collection, Location folder)
      throws IOException, InterruptedException {
    Path path = folder.path();
    BackupOrder order =
        new BackupOrder(
            path == null ? folder.toString() : path.toAbsolutePath().toString(), full, keepDays);
    boolean hasJobs =
        new CarriedBackup(client, order).start().formatOfRows() >= Manifest.FIRST_WITH_BLOCKS;
    try (FreshetClient patient = connect(PATIENCE).collection(collection);
        Narrator narrator = new Narrator(err())) {
      JobFollower job = new JobFollower(patient, order.jobName(), narrator);
      return path == null && hasJobs && nodesSee(folder, job)
          ? byTheNodes(job, order, folder)
          : new CarriedBackup(patient, order).run(folder, client, narrator);
    }
  }

  /** Under another endpoint, the same URL may be a stranger's bucket. */
  private static boolean nodesSee(Location folder, JobFollower job) throws IOException {
    Location probe = folder.resolve(".probe-" + UUID.randomUUID());
    probe.replace(new byte[1]);
    try {
      return job.nodesSee(probe);
    } finally {
      probe.delete();
    }
  }

  /** A job that began before this command may lack the writes since, so another must follow it. */
  private static BackupRun.Result byTheNodes(JobFollower job, BackupOrder order, Location folder)
      throws IOException, InterruptedException {
    String id = UUID.randomUUID().toString();
    Request submit = Request.of("POST", "/v1/backup/jobs");
    while (!job.submit(submit, Map.of("id", id, "order", order)).id().equals(id)) {
      job.narrator()
          .tell(
              List.of(
                  "The job "
                      + job.name()
                      + " is still writing to this folder. This run begins once that has ended."));
      job.follow(_ -> false);
    }
    BackupRun.Result taken = JobFollower.resultOf(job.followToItsEnd(id), BackupRun.Result.class);
    if (new BackupFolder(folder)
        .newest()
        .filter(point -> !point.takenAt().isBefore(taken.takenAt()))
        .isEmpty()) {
      throw new CommandException(
          folder + " lacks the new point. Do all nodes have the same S3 endpoint?");
    }
    return taken;
  }
}
