package io.freshet.server.backup;

import io.freshet.server.backup.job.JobRunner;
import io.freshet.server.backup.job.Movers;
import io.freshet.server.backup.restore.LoadingNodes;
import io.freshet.server.backup.restore.RestoreJob;
import io.freshet.server.backup.take.BackupJob;
import io.freshet.server.routes.Backend;

/** Lets a node run backups and restores, and move their files. */
public final class BackupService {
  private BackupService() {}

  public static JobRunner start(Backend backend) {
    Movers movers = new Movers(backend);
    BackupJob.serve(backend, movers);
    LoadingNodes.serve(backend, movers);
    movers.start();
    JobRunner runner =
        new JobRunner(
            backend,
            attempt ->
                attempt.name().equals(RestoreJob.NAME)
                    ? new RestoreJob(backend, movers, attempt).run()
                    : new BackupJob(backend, movers, attempt).run());
    runner.start();
    return runner;
  }
}
