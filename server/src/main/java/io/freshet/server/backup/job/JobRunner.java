package io.freshet.server.backup.job;

import io.freshet.control.Metadata;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.jobs.JobTable;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the control leader, keeps an attempt at each job running. */
public final class JobRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JobRunner.class);
  private static final Duration POLL = Duration.ofSeconds(1);

  /**
   * No common period of backups, so that a job is hardly ever removed just as its successor comes.
   */
  private static final Duration KEPT = Duration.ofMinutes(2501);

  private static final int PAGE = 100;

  /** Does a job, from wherever earlier attempts left it, and gives its result. */
  public interface Work {
    Object run(JobAttempt attempt) throws IOException, InterruptedException;
  }

  private final Backend backend;
  private final JobTable table;
  private final Work work;
  private final Semaphore wakeUps = new Semaphore(0);
  private final Set<String> running = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  public JobRunner(Backend backend, Work work) {
    this.backend = backend;
    this.work = work;
    table = new JobTable(backend.metadata());
  }

  public void start() {
    Environment env = backend.environment();
    env.loop().execute(() -> env.rpc().listen(JobBoard.WAKE, (_, _) -> wakeUps.release()));
    threads.execute(this::supervise);
  }

  private void supervise() {
    try {
      while (true) {
        var _ = wakeUps.tryAcquire(POLL.toMillis(), TimeUnit.MILLISECONDS);
        try {
          if (JobAttempt.leads(backend)) {
            attendAll();
          }
        } catch (UnavailableException | RejectedExecutionException e) {
          LOG.debug("The jobs are left for now", e);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("The node stops, and leaves its jobs to the next leader");
    }
  }

  private void attendAll() throws InterruptedException {
    for (String after = ""; ; ) {
      List<Metadata.Entry> page =
          Task.await(backend.metadata().list(StoredJob.PREFIX, after, PAGE));
      for (Metadata.Entry entry : page) {
        attend(entry);
        after = entry.key();
      }
      if (page.size() < PAGE) {
        return;
      }
    }
  }

  private void attend(Metadata.Entry entry) throws InterruptedException {
    String name = entry.key().substring(StoredJob.PREFIX.length());
    StoredJob job = Stored.decode(entry, StoredJob.class);
    if (job.end() != null) {
      if (job.end().at().plus(KEPT).isBefore(Instant.now())) {
        Task.await(backend.metadata().delete(entry.key()));
      }
    } else if (running.add(name)) {
      threads.execute(() -> {
        try {
          new JobAttempt(backend, table, name, job).run(work);
        } finally {
          running.remove(name);
        }
      });
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
