package io.freshet.staging.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What each sender has in a shard's backlog: a write counts from its admission until its release.
 *
 * @param <S> names a sender
 */
final class Charges<S> {
  private record Charge<S>(S sender, long bytes) {}

  private record Applied<S>(long sequence, List<Charge<S>> charges) {}

  private final Deque<Applied<S>> unreleased = new ArrayDeque<>();
  private final Map<S, Long> spent = new HashMap<>();
  private List<Charge<S>> proposed = new ArrayList<>();
  private long total;

  long of(S sender) {
    return spent.getOrDefault(sender, 0L);
  }

  long total() {
    return total;
  }

  /** How many senders have a charge, once this one has. */
  int sendersWith(S sender) {
    return spent.size() + (spent.containsKey(sender) ? 0 : 1);
  }

  void add(S sender, long bytes) {
    if (bytes > 0) {
      proposed.add(new Charge<>(sender, bytes));
      spent.merge(sender, bytes, Long::sum);
      total += bytes;
    }
  }

  /** Call it while no entry is in flight. */
  void backlogIs(long cut, long head) {
    if (!proposed.isEmpty()) {
      unreleased.add(new Applied<>(head, proposed));
      proposed = new ArrayList<>();
    }
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      for (Charge<S> charge : unreleased.remove().charges()) {
        spent.computeIfPresent(
            charge.sender(), (_, bytes) -> bytes == charge.bytes() ? null : bytes - charge.bytes());
        total -= charge.bytes();
      }
    }
  }
}
