package io.freshet.server;

import io.freshet.server.backup.BackupService;
import io.freshet.server.backup.job.JobRunner;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.admin.ModelSwitch;

/**
 * The work of one collection that needs real threads: its sources, erasures, backups and restores.
 */
final class CollectionWork implements AutoCloseable {
  private final Backend backend;
  private final JobRunner jobs;

  /** Starts it. It does not block. */
  CollectionWork(Backend backend) {
    this.backend = backend;
    backend.sources().start();
    ModelSwitch.start(backend);
    backend.erasure().start();
    jobs = BackupService.start(backend);
  }

  /** It blocks until the sources have stopped. */
  @Override
  public void close() {
    jobs.close();
    backend.sources().close();
  }
}
