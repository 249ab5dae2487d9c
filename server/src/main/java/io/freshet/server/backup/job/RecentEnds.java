package io.freshet.server.backup.job;

import io.freshet.control.Metadata;
import io.freshet.server.jobs.Tally;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last backups that ended, newest first, for commands that look after the next began. */
record RecentEnds(List<StoredJob> jobs) {
  private static final int KEPT = 32;

  static void add(Metadata metadata, StoredJob job, StoredJob.End end) throws InterruptedException {
    StoredJob ended = job.with("", StoredJob.Said.of(new Tally()), end);
    stored(metadata)
        .update(old ->
            new RecentEnds(Stream.concat(Stream.of(ended), jobsOf(old)).limit(KEPT).toList()));
  }

  static @Nullable StoredJob find(Metadata metadata, String id) throws InterruptedException {
    return jobsOf(stored(metadata).get())
        .filter(job -> job.id().equals(id))
        .findFirst()
        .orElse(null);
  }

  private static Stream<StoredJob> jobsOf(@Nullable RecentEnds ends) {
    return ends == null ? Stream.empty() : ends.jobs.stream();
  }

  private static Stored<RecentEnds> stored(Metadata metadata) {
    return new Stored<>(metadata, "backup/ends", RecentEnds.class);
  }
}
