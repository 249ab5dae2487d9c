package io.freshet.staging.leader;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/**
 * Dates the copies that reached a shard late by their parents' changes, until they are in the cut.
 */
final class LateCopies {
  private record Late(int group, long through, long sinceNanos) {}

  private final Deque<Late> unreleased = new ArrayDeque<>();

  /**
   * @param through a sequence that covers the copies, and never falls
   */
  void add(int group, long through, long sinceNanos) {
    Late last = unreleased.peekLast();
    boolean isImplied =
        last != null
            && last.group() == group
            && last.through() == through
            && last.sinceNanos() - sinceNanos <= 0;
    if (!isImplied) {
      unreleased.add(new Late(group, through, sinceNanos));
    }
  }

  void released(long cut) {
    while (!unreleased.isEmpty() && unreleased.element().through() <= cut) {
      unreleased.remove();
    }
  }

  /** Raises the ages of the groups that have unserved changes. */
  void age(Map<Integer, Long> unservedNanos, long nowNanos) {
    for (Late late : unreleased) {
      unservedNanos.computeIfPresent(
          late.group(), (_, age) -> Math.max(age, nowNanos - late.sinceNanos()));
    }
  }
}
