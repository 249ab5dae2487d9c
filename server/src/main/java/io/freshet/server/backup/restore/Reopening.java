package io.freshet.server.backup.restore;

import com.google.common.base.Stopwatch;
import io.freshet.server.backup.job.JobAttempt;
import io.freshet.server.routes.Backend;
import io.freshet.server.routes.Fences;
import io.freshet.sources.support.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Waits until a restored cluster would serve nothing that its sources have taken down since. */
record Reopening(Backend backend, JobAttempt attempt) {
  static final Duration POLL = Duration.ofMillis(200);
  private static final Duration CUT_WAIT = Duration.ofSeconds(5);

  /** Debts that stand so long may never be paid, such as those under a parent's dead letter. */
  private static final long STALL_NANOS = Duration.ofSeconds(15).toNanos();

  /** The fewest items that have been owed a group, and since when. */
  private record Fewest(long items, long sinceNanos) {}

  /**
   * Each source must have reached the end of its log once, and not all at the same moment.
   *
   * @return false as soon as the cluster has another configuration than this
   */
  boolean awaitCatchUp(long configuration) throws IOException, InterruptedException {
    Set<String> behind = null;
    Map<String, Fewest> fewest = new HashMap<>();
    // Debts that arise once the sources have caught up are those of ordinary edits.
    Stopwatch caughtUp = Stopwatch.createUnstarted();
    while (true) {
      CatchUp.Waits waits = attempt.patiently(() -> new CatchUp(backend).waits(caughtUp.elapsed()));
      if (waits.configuration() != configuration) {
        return false;
      }
      if (behind != null) {
        waits.sources().keySet().retainAll(behind);
      }
      behind = waits.sources().keySet();
      if (behind.isEmpty() && !caughtUp.isRunning()) {
        caughtUp.start();
      }
      Set<String> stalled = stalled(waits.hidden(), fewest);
      if (behind.isEmpty() && stalled.containsAll(waits.groups().keySet())) {
        attempt.tally().waitFor(Map.of());
        stalled.forEach(name ->
            attempt
                .tally()
                .note(
                    waits.hidden().get(name)
                        + " items are still owed group "
                        + name
                        + ", and may be hidden meanwhile; see `freshet status`."));
        awaitSearchable();
        return Task.await(backend.admin().configuration()).version() == configuration;
      }
      attempt.tally().waitFor(waits.describe());
      Thread.sleep(POLL);
    }
  }

  /** Returns once queries would reflect every write so far. */
  void awaitSearchable() throws IOException, InterruptedException {
    String token = attempt.patiently(new CatchUp(backend)::token);
    attempt.patiently(
        () -> Task.await(backend.queries().await(Fences.read(backend.map(), token), CUT_WAIT)));
  }

  /** A large shard was built on one search replica, and the others are taking its files. */
  void awaitSecondCopies() throws IOException, InterruptedException {
    while (true) {
      List<Integer> shards =
          attempt.patiently(() -> Task.await(backend.rebuilds().largeShardsOnOneCopy()));
      attempt
          .tally()
          .waitFor(
              shards.isEmpty()
                  ? Map.of()
                  : Map.of("the search copies", "shards with only one so far: " + shards.size()));
      if (shards.isEmpty()) {
        return;
      }
      Thread.sleep(POLL);
    }
  }

  private static Set<String> stalled(Map<String, Long> hidden, Map<String, Fewest> fewest) {
    long now = System.nanoTime();
    Set<String> stalled = new TreeSet<>();
    hidden.forEach((name, count) -> {
      Fewest least =
          fewest.merge(
              name, new Fewest(count, now), (old, next) -> next.items() < old.items() ? next : old);
      if (now - least.sinceNanos() > STALL_NANOS) {
        stalled.add(name);
      }
    });
    return stalled;
  }
}
