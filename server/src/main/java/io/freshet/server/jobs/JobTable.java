package io.freshet.server.jobs;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.server.http.Bodies;
import io.freshet.server.http.Revision;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The jobs' last reports. It forgets the oldest when there are too many. */
public final class JobTable {
  private static final int MAX_JOBS = 500;

  /** Only the tokens of a cluster with hundreds of shards come to this. */
  private static final long MAX_BYTES = 8 << 20;

  private static final int BYTES_BETWEEN_COUNTS = 4 << 10;
  private static final int MAX_ATTEMPTS = 5;
  private static final String PREFIX = "jobs/v1/";

  private final Metadata metadata;
  private CompletableFuture<Void> lastRound = CompletableFuture.allOf();

  /** The round of {@link #forgetSurplus} that has not begun yet. */
  private @Nullable CompletableFuture<Void> nextRound;

  private final TimeLeft timeLeft = new TimeLeft();

  public JobTable(Metadata metadata) {
    this.metadata = metadata;
  }

  /** It changes with each report, so none that names it can follow a later one. */
  public CompletableFuture<Long> revisionOf(String name) {
    return metadata.revisionOf(PREFIX + name);
  }

  public CompletableFuture<Optional<Job>> get(String name) {
    return metadata.get(PREFIX + name).thenApply(entry -> entry.map(JobTable::decode));
  }

  /**
   * Stores a report, and gives the job as it is then.
   *
   * @param starts whether it is a run's first, which alone may take up a cancelled job again
   * @param check throws if the caller may not touch the job, as it was or as it will be
   * @param seen null to replace whatever is stored
   */
  public CompletableFuture<Job> report(
      Job reported, boolean starts, Consumer<Job> check, @Nullable Revision seen) {
    String name = reported.name();
    if (starts) {
      timeLeft.forget(name);
    }
    if (!reported.state().equals(Job.RUNNING)) {
      return update(name, check, seen, _ -> reported);
    }
    Job running = reported.withSecondsLeft(timeLeft.seconds(name, reported.progress()));
    return update(
        name,
        check,
        seen,
        stored ->
            !starts && stored.filter(job -> job.state().equals(Job.CANCELLED)).isPresent()
                ? running.cancelled()
                : running);
  }

  public CompletableFuture<Job> update(
      String name,
      Consumer<Job> check,
      @Nullable Revision seen,
      Function<Optional<Job>, Job> change) {
    return update(check, seen, name, MAX_ATTEMPTS, change);
  }

  private CompletableFuture<Job> update(
      Consumer<Job> check,
      @Nullable Revision seen,
      String name,
      int attempts,
      Function<Optional<Job>, Job> change) {
    if (attempts == 0) {
      throw new UnavailableException(
          "the job " + name + " keeps changing; are two importers running it?");
    }
    return metadata
        .get(PREFIX + name)
        .thenCompose(entry -> {
          Optional<Job> stored = entry.map(JobTable::decode);
          stored.ifPresent(check);
          long revision = entry.map(Metadata.Entry::revision).orElse(0L);
          if (seen != null) {
            seen.require(revision);
          }
          Job next = change.apply(stored);
          check.accept(next);
          return metadata
              .compareAndSet(
                  PREFIX + name,
                  revision,
                  ByteString.copyFrom(Bodies.MAPPER.writeValueAsBytes(next)))
              .thenCompose(written -> {
                if (!written) {
                  return update(check, seen, name, attempts - 1, change);
                }
                boolean grew =
                    stored
                        .map(job ->
                            bytesOf(next) / BYTES_BETWEEN_COUNTS
                                > bytesOf(job) / BYTES_BETWEEN_COUNTS)
                        .orElse(true);
                return (grew ? forgetSurplus() : CompletableFuture.allOf()).thenApply(_ -> next);
              });
        });
  }

  /** One round at a time, so that a flood of new names does not list the jobs for each. */
  private synchronized CompletableFuture<Void> forgetSurplus() {
    if (nextRound == null) {
      CompletableFuture<Void> round = new CompletableFuture<>();
      CompletableFuture<Void> before = lastRound;
      nextRound = round;
      lastRound = round;
      before.whenComplete((_, _) -> Futures.forward(beginRound(), round));
    }
    return lastRound;
  }

  private synchronized CompletableFuture<Void> beginRound() {
    nextRound = null;
    return readAll()
        .thenCompose(jobs ->
            CompletableFuture.allOf(
                surplus(jobs).stream()
                    .map(job -> metadata.delete(PREFIX + job.name()))
                    .toArray(CompletableFuture[]::new)));
  }

  /**
   * The jobs that are past the limits: the oldest of the group that has most, so that one group's
   * writer cannot push out another's.
   */
  private static List<Job> surplus(List<Job> newestFirst) {
    Map<String, Deque<Job>> byGroup = new TreeMap<>();
    newestFirst.forEach(
        job -> byGroup.computeIfAbsent(job.group(), _ -> new ArrayDeque<>()).add(job));
    long bytes = newestFirst.stream().mapToLong(JobTable::bytesOf).sum();
    List<Job> surplus = new ArrayList<>();
    while (newestFirst.size() - surplus.size() > MAX_JOBS || bytes > MAX_BYTES) {
      surplus.add(
          Collections.max(byGroup.values(), Comparator.comparingInt(Deque::size)).removeLast());
      bytes -= bytesOf(surplus.getLast());
    }
    return surplus;
  }

  private static long bytesOf(Job job) {
    return Bodies.MAPPER.writeValueAsBytes(job).length;
  }

  /** The newest first. */
  public CompletableFuture<List<Job>> readAll() {
    return metadata
        .list(PREFIX, "", 2 * MAX_JOBS)
        .thenApplyAsync(entries ->
            entries.stream()
                .map(JobTable::decode)
                .sorted(Comparator.comparing(Job::updatedAt).reversed())
                .toList());
  }

  private static Job decode(Metadata.Entry entry) {
    return Bodies.MAPPER.readValue(entry.value().toByteArray(), Job.class).asSeenAt(Instant.now());
  }
}
