package io.freshet.server.backup.job;

import io.freshet.model.json.Json;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.restore.RestoreJob;
import io.freshet.server.jobs.InParallel;
import io.freshet.server.jobs.Job;
import io.freshet.server.jobs.JobTable;
import io.freshet.server.jobs.Tally;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One control leader's work on a job. It reports the progress, and stops once the job is not its
 * own.
 */
public final class JobAttempt {
  private static final Logger LOG = LoggerFactory.getLogger(JobAttempt.class);
  private static final long REPORT_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Another leader has the job, or another job its name. */
  private static final class SupersededException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A step that may be repeated. */
  public interface Step<T> {
    T run() throws IOException, InterruptedException;
  }

  private final Backend backend;
  private final JobTable table;
  private final String name;
  private final StoredJob job;
  private final Stored<StoredJob> stored;
  private final String runner = UUID.randomUUID().toString();
  private final Tally tally = new Tally();
  private long reportedAtNanos = System.nanoTime();
  private volatile boolean isCancelled;

  JobAttempt(Backend backend, JobTable table, String name, StoredJob job) {
    this.backend = backend;
    this.table = table;
    this.name = name;
    this.job = job;
    stored = StoredJob.named(backend.metadata(), name);
    job.said().notes().forEach(tally::note);
  }

  static boolean leads(Backend backend) {
    return backend.environment().self().equals(backend.admin().status().leader());
  }

  public String name() {
    return name;
  }

  /** As it was before this attempt. */
  public StoredJob job() {
    return job;
  }

  public Tally tally() {
    return tally;
  }

  public Notebook notebook() {
    return new Notebook(backend.metadata(), name, job.id());
  }

  /** Throws unless this attempt may still act for the job. */
  public void confirm() throws InterruptedException {
    requireOwn(stored.get(), runner);
    Task.await(table.get(name)).ifPresent(this::requireWanted);
  }

  /** Repeats a step for as long as a part of the cluster is away, and says so meanwhile. */
  public <T> T patiently(Step<T> step) throws IOException, InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));
    for (boolean hasWaited = false; ; hasWaited = true) {
      try {
        T result = step.run();
        if (hasWaited) {
          tally.waitFor(Map.of());
        }
        return result;
      } catch (UnavailableException e) {
        tally.waitFor(Map.of("the cluster", Activity.describe(e)));
      }
      backoff.sleep();
    }
  }

  void run(JobRunner.Work work) {
    try {
      stored.update(
          now -> requireOwn(now, job.runner()).with(runner, StoredJob.Said.of(tally), null));
      LOG.info("Running the job {}", name);
      StoredJob.End end = endOf(work);
      if (!isCancelled) {
        // Monitors see the table, and a failure's text may quote an item.
        report(
            end.failure() == null ? Job.DONE : Job.FAILED,
            end.failure() == null ? null : "an admin reads why at /v1/backup/jobs/" + name);
      }
      // A restore's command ends once another has its name, and its failure may quote an item.
      if (!name.equals(RestoreJob.NAME)) {
        RecentEnds.add(backend.metadata(), job, end);
      }
      say(end);
      notebook().clear();
      LOG.info("The job {} has {}", name, end.failure() == null ? "ended" : "failed");
    } catch (SupersededException | UnavailableException | InterruptedException e) {
      LOG.info("The job {} is left to a later attempt", name);
    }
  }

  private StoredJob.End endOf(JobRunner.Work work) throws InterruptedException {
    try {
      Object result = InParallel.watched(() -> patiently(() -> work.run(this)), this::tick);
      return new StoredJob.End(Instant.now(), Json.MAPPER.valueToTree(result), null);
    } catch (SupersededException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      return new StoredJob.End(Instant.now(), Json.MAPPER.createObjectNode(), JobFailure.of(e));
    }
  }

  private void tick() throws InterruptedException {
    if (!leads(backend)) {
      throw new SupersededException();
    }
    try {
      say(null);
      if (System.nanoTime() - reportedAtNanos > REPORT_GAP_NANOS) {
        reportedAtNanos = System.nanoTime();
        requireWanted(report(Job.RUNNING, null));
      }
    } catch (UnavailableException e) {
      LOG.debug("The job {} could not report", name, e);
    }
  }

  private void say(StoredJob.@Nullable End end) throws InterruptedException {
    stored.update(now -> requireOwn(now, runner).with(runner, StoredJob.Said.of(tally), end));
  }

  private Job report(String state, @Nullable String error) throws InterruptedException {
    return Task.await(
        table.report(
            Job.ofCluster(name, job.input(), state, tally.read(), error), false, _ -> {}, null));
  }

  private void requireWanted(Job shown) {
    if (shown.state().equals(Job.CANCELLED)) {
      isCancelled = true;
      throw new BackupException("the job " + name + " was cancelled");
    }
  }

  private StoredJob requireOwn(@Nullable StoredJob now, String expectedRunner) {
    if (now == null
        || now.end() != null
        || !now.id().equals(job.id())
        || !now.runner().equals(expectedRunner)) {
      throw new SupersededException();
    }
    return now;
  }
}
