package io.freshet.cli.backup;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.freshet.cli.remote.TextTable;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/** Opens a restored cluster, once it would serve nothing that its sources have taken down since. */
record Reopening(FreshetClient client, PrintWriter progress) {
  private static final Request CATCH_UP = Request.of("GET", "/v1/backup/restore/catch-up");
  private static final Duration POLL = Duration.ofMillis(200);
  private static final long REPORT_GAP_NANOS = Duration.ofSeconds(15).toNanos();

  /** Debts that stand so long may never be paid, such as those under a parent's dead letter. */
  private static final long STALL_NANOS = Duration.ofSeconds(15).toNanos();

  /** The fewest items that have been owed a group, and since when. */
  private record Fewest(long items, long sinceNanos) {}

  /** The version of the cluster's configuration. */
  long configuration() {
    return client.call(ShardCopier.START).get("configuration").asLong();
  }

  /**
   * Each source must have reached the end of its log once, and not all at the same moment.
   *
   * @return false as soon as the cluster has another configuration than this
   */
  boolean awaitCatchUp(long configuration) {
    Set<String> behind = null;
    Map<String, Fewest> fewest = new HashMap<>();
    // Debts that arise once the sources have caught up are those of ordinary edits.
    Stopwatch caughtUp = Stopwatch.createUnstarted();
    long reportedAt = System.nanoTime();
    while (true) {
      long ageMillis = caughtUp.elapsed().toMillis();
      JsonNode state = client.call(CATCH_UP.with("age_ms", Ints.saturatedCast(ageMillis)));
      if (state.get("configuration").asLong() != configuration) {
        Uninterruptibles.sleepUninterruptibly(POLL);
        return false;
      }
      Map<String, String> waits = new TreeMap<>();
      state.get("waits").forEachEntry((name, why) -> waits.put(name, why.asString()));
      if (behind != null) {
        Set<String> stillBehind = behind;
        waits.keySet().removeIf(name -> name.startsWith("source ") && !stillBehind.contains(name));
      }
      behind = new HashSet<>(waits.keySet());
      if (!caughtUp.isRunning() && behind.stream().noneMatch(name -> name.startsWith("source "))) {
        caughtUp.start();
      }
      Set<String> stalled = stalled(state.get("hidden"), fewest);
      if (stalled.containsAll(waits.keySet())) {
        stalled.forEach(name ->
            progress.println(
                state.get("hidden").get(name)
                    + " items are still owed "
                    + name
                    + ", and may be hidden meanwhile; see `freshet status`."));
        client.awaitSearchable(state.get("token").asString());
        return configuration() == configuration;
      }
      if (System.nanoTime() - reportedAt > REPORT_GAP_NANOS) {
        reportedAt = System.nanoTime();
        waits.forEach((name, why) ->
            progress.println(TextTable.printable("Waiting for " + name + ": " + why)));
        progress.println(
            "The cluster stays closed meanwhile. To open it as it is, run this again with --open-early.");
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private static Set<String> stalled(JsonNode hidden, Map<String, Fewest> fewest) {
    long now = System.nanoTime();
    Set<String> stalled = new TreeSet<>();
    hidden.forEachEntry((name, count) -> {
      Fewest least =
          fewest.merge(
              name,
              new Fewest(count.asLong(), now),
              (old, next) -> next.items() < old.items() ? next : old);
      if (now - least.sinceNanos() > STALL_NANOS) {
        stalled.add(name);
      }
    });
    return stalled;
  }

  /** Returns once the gateway that it asks has heard of it. */
  void open() {
    client.call(Request.of("PUT", "/v1/backup/restore/open"));
    client.call(Request.of("GET", "/health/ready"));
  }
}
