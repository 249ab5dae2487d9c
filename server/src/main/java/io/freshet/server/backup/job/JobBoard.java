package io.freshet.server.backup.job;

import com.google.protobuf.Empty;
import io.freshet.control.recovery.Inherited;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.server.jobs.Job;
import io.freshet.server.jobs.JobTable;
import io.freshet.server.jobs.Tally;
import io.freshet.server.routes.Backend;
import io.freshet.sources.support.Task;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes jobs and tells of them, on any node. */
public record JobBoard(Backend backend) {
  static final Rpc.Signal<Empty> WAKE = new Rpc.Signal<>("backup.wake", Empty.parser());

  /** A job that seems to run may have ended or been cancelled, so a recovery drops them all. */
  public static void recover(Inherited metadata) {
    metadata.deleteAll(StoredJob.PREFIX);
    metadata.deleteAll(Notebook.PREFIX);
  }

  public @Nullable StoredJob get(String name) throws InterruptedException {
    return StoredJob.named(backend.metadata(), name).get();
  }

  /** A backup by its id, also for a while after a later one has taken its name. */
  public @Nullable StoredJob get(String name, @Nullable String id) throws InterruptedException {
    StoredJob latest = get(name);
    return id == null || (latest != null && latest.id().equals(id))
        ? latest
        : RecentEnds.find(backend.metadata(), id);
  }

  /**
   * Stores a job, unless it has been. It replaces one of its name that has ended.
   *
   * @param replaces whether it also replaces this one, which still runs
   * @return the job that has the name now
   */
  public StoredJob submit(String name, StoredJob job, Predicate<StoredJob> replaces)
      throws InterruptedException {
    Function<@Nullable StoredJob, StoredJob> choice =
        old ->
            old == null || (!old.id().equals(job.id()) && (old.end() != null || replaces.test(old)))
                ? job
                : old;
    StoredJob chosen = choice.apply(get(name));
    if (chosen.end() == null) {
      // This comes first, or the cancelling of an earlier job would end the new one.
      Task.await(
          new JobTable(backend.metadata())
              .report(
                  Job.ofCluster(name, job.input(), Job.RUNNING, new Tally().read(), null),
                  true,
                  _ -> {},
                  null));
    }
    StoredJob stored = StoredJob.named(backend.metadata(), name).update(choice);
    NodeId leader = backend.admin().status().leader();
    if (leader != null) {
      backend.environment().rpc().send(leader, WAKE, Empty.getDefaultInstance());
    }
    return stored;
  }
}
