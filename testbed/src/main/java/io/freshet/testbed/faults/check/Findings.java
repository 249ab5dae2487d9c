package io.freshet.testbed.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The broken promises of one history: how often each, with its first examples. */
public final class Findings {
  public enum Promise {
    DURABLE("an acknowledged write is never lost"),
    BULK_LOSES("a bulk row never replaces a newer value"),
    MONOTONIC("reads never go back"),
    EXACT_CUT("a search answers at exactly the cut that it names"),
    SAME_HITS("at one cut, every node gives the same hits in the same order"),
    TRUE_ANSWERS("an answer holds only what was written, and agrees with its query"),
    NOT_OLDER_THAN_ANNOUNCED("a value is never older than announced"),
    STAYS_DELETED("a deleted item never returns"),
    LIVES("a withdrawn item keeps its groups, and a reused id only its takedown"),
    CORRECTIONS("a correction replaces only what it names, and is served at a higher version"),
    SWEEPS("a sweep withdraws just the rows that are gone, and they return with their groups"),
    TOGETHER("an item shows its groups and its children as one transaction left them"),
    LINKS("an item shows its own creator, and is hidden by a ban"),
    WAIT_FOR("a read with a token sees that write"),
    LINEARIZABLE("expect is linearizable"),
    EXACT_COUNTERS("each add counts exactly once"),
    DERIVED("a derived value is never served beside other inputs"),
    NEIGHBOURS("a vector search scores and orders by the vectors that it shows"),
    DEAD_LETTERS("each bad event is kept as one dead letter"),
    PAGING("an unchanged item is on exactly one page"),
    FEED("the feed is current, and skips no item's last change"),
    IMPORT("an import is searchable when it returns"),
    CLIENT_ORDER("the Java client keeps the order of one item's changes"),
    BACKUP("a restore holds all that was acknowledged before the backup"),
    KEYS("a key does what its role allows, until it is revoked"),
    SIGHT("a key sees just its items and fields, and hidden items only if it may"),
    TIMES("an item is served just within its times, by a time that never goes back"),
    ERASED("a confirmed erasure leaves nothing on any disk, and the delete or the ban in force"),
    FINAL_ANSWERS("no request takes effect after its final answer"),
    FRESH("an acknowledged change is searchable within 5 s"),
    NOT_SILENTLY_STALE("a reply that lacks an overdue change says that it may"),
    CONVERGES("the final state is what was acknowledged"),
    RECOVERS("the cluster recovers, and refuses only with a reason to retry");

    final String text;

    Promise(String text) {
      this.text = text;
    }
  }

  private static final int EXAMPLES = 4;

  private final Map<Promise, Integer> counts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

  public void add(Promise promise, String evidence) {
    if (counts.merge(promise, 1, Integer::sum) <= EXAMPLES) {
      examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(evidence);
    }
  }

  public Set<Promise> broken() {
    return counts.keySet();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    examples.forEach((promise, some) -> {
      text.append("BROKEN %d times: %s\n".formatted(counts.get(promise), promise.text));
      some.forEach(example -> text.append("    ").append(example).append('\n'));
    });
    return text.toString();
  }
}
