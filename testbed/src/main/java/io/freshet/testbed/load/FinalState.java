package io.freshet.testbed.load;

import com.google.common.collect.Iterators;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.Target.Served;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares what searches serve, once writes have stopped, with what was acknowledged.
 *
 * @param earlierBulk the highest version that a bulk load of an earlier run may have written
 */
record FinalState(
    Plan plan,
    Target target,
    Ledger ledger,
    ReadChecker reads,
    Findings findings,
    long earlierBulk) {
  private static final int IDS_IN_A_SEARCH = 100;
  private static final String UNREAD = "could not be read";

  /**
   * @param patience how long the cluster gets to catch up
   */
  void check(IntStream items, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    try (Tasks searches = new Tasks(plan.connections())) {
      Iterators.partition(items.iterator(), IDS_IN_A_SEARCH)
          .forEachRemaining(some -> searches.start(() -> check(some, deadline)));
    }
  }

  private void check(List<Integer> items, long deadline) {
    Map<Integer, String> wrong = differences(items);
    // A search may fail long after the deadline, so a batch that was not read gets a few tries.
    for (int tries = 1;
        !wrong.isEmpty()
            && (System.nanoTime() < deadline || (wrong.containsValue(UNREAD) && tries < 5));
        tries++) {
      Tasks.sleep(Duration.ofMillis(250));
      wrong = differences(List.copyOf(wrong.keySet()));
    }
    findings.pass(Check.FINAL_STATE_IS_ACKNOWLEDGED, items.size() - wrong.size());
    wrong.forEach((item, how) ->
        findings.fail(Check.FINAL_STATE_IS_ACKNOWLEDGED, Items.id(item) + " " + how));
  }

  private Map<Integer, String> differences(List<Integer> items) {
    long began = System.nanoTime();
    Http.Reply reply = target.search(Http.ANY, items, EnumSet.allOf(Group.class));
    Map<Integer, Served> hits = reply.isOk() ? reads.check(target.hits(reply), began) : null;
    Map<Integer, String> wrong = new HashMap<>();
    for (int item : items) {
      String how = hits == null ? UNREAD : difference(item, hits.get(item));
      if (how != null) {
        wrong.put(item, how);
      }
    }
    return wrong;
  }

  private @Nullable String difference(int item, @Nullable Served served) {
    long moderation = ledger.version(item, Group.MODERATION);
    if (ledger.isDeleted(item)) {
      return served == null ? null : "is served, and was deleted";
    }
    if (ledger.version(item, Group.CATALOG) == Ledger.NONE) {
      return served == null ? null : "is served, and was never created";
    }
    if (moderation != Ledger.NONE && plan.catalogue().hides(item, moderation)) {
      return served == null ? null : "is served, and was taken down at version " + moderation;
    }
    if (served == null) {
      return "is not served";
    }
    for (Group group : Group.ALL) {
      Target.Shown shown = served.groups().get(group);
      long version = shown == null || shown.fields() == null ? Ledger.NONE : shown.version();
      long lowest = ledger.version(item, group);
      long highest = group == Group.QUALITY ? Math.max(lowest, earlierBulk) : lowest;
      if (version < lowest || version > highest) {
        return "has %s at version %d, and %d was acknowledged"
            .formatted(group.label(), version, lowest);
      }
    }
    return null;
  }
}
