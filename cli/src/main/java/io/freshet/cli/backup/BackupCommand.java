package io.freshet.cli.backup;

import io.freshet.cli.CommandException;
import io.freshet.cli.remote.RemoteCommand;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.model.InvalidInputException;
import io.freshet.server.backup.folder.BackupFolder;
import io.freshet.server.backup.folder.Manifest;
import io.freshet.server.backup.take.BackupOrder;
import io.freshet.server.backup.take.BackupRun;
import io.freshet.server.http.Bodies;
import io.freshet.storage.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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
    BackupRun.Result taken = Calls.asCommand(() -> take(client));
    return print(
        Bodies.MAPPER.valueToTree(taken),
        _ ->
            say(
                "%s backup of %,d changes is in %s."
                    .formatted(
                        taken.incremental() ? "An incremental" : "A full", taken.lines(), folder)));
  }

  private BackupRun.Result take(FreshetClient client) throws IOException, InterruptedException {
    Path path = folder.path();
    BackupOrder order =
        new BackupOrder(
            path == null ? folder.toString() : path.toAbsolutePath().toString(), full, keepDays);
    boolean hasJobs =
        new CarriedBackup(client, order).start().formatOfRows() >= Manifest.FIRST_WITH_BLOCKS;
    try (FreshetClient patient = connect(PATIENCE);
        Narrator narrator = new Narrator(err())) {
      JobFollower job = new JobFollower(patient, order.jobName(), narrator);
      return path == null && hasJobs && nodesSeeTheFolder(job)
          ? byTheNodes(job, order)
          : new CarriedBackup(patient, order).run(folder, client, narrator);
    }
  }

  /** Under another endpoint, the same URL may be a stranger's bucket. */
  private boolean nodesSeeTheFolder(JobFollower job) throws IOException {
    Location probe = folder.resolve(".probe-" + UUID.randomUUID());
    probe.replace(new byte[1]);
    try {
      return job.nodesSee(probe);
    } finally {
      probe.delete();
    }
  }

  /** A job that began before this command may lack the writes since, so another must follow it. */
  private BackupRun.Result byTheNodes(JobFollower job, BackupOrder order)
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
