package io.freshet.testbed.load;

import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Write;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** The highest acknowledged version of each group of this part's items, in 48 bytes an item. */
final class Ledger {
  /** The version of a group that was never written. */
  static final long NONE = 0;

  private static final int DELETED = Integer.MAX_VALUE;
  private static final int PAGE_ITEMS = 4096;

  private final Plan plan;
  private final Map<Integer, AtomicIntegerArray> pages = new ConcurrentHashMap<>();

  Ledger(Plan plan) {
    this.plan = plan;
  }

  /**
   * Takes its memory now. A large ledger would otherwise take gigabytes in a run's first seconds.
   */
  void reserve() {
    IntStream.range(0, Math.ceilDiv(plan.items() / plan.parts(), PAGE_ITEMS))
        .parallel()
        .forEach(page -> page(page * PAGE_ITEMS * plan.parts()));
  }

  void acknowledged(Write write) {
    if (plan.owns(write.item())) {
      int version = write.kind() == Write.Kind.DELETE ? DELETED : Math.toIntExact(write.version());
      page(write.item()).accumulateAndGet(slot(write.item(), write.group()), version, Math::max);
    }
  }

  boolean isDeleted(int item) {
    return version(item, Group.CATALOG) == DELETED;
  }

  /** Whether searches must find the item. */
  boolean isServed(int item) {
    long moderation = version(item, Group.MODERATION);
    return version(item, Group.CATALOG) != NONE
        && !isDeleted(item)
        && (moderation == NONE || !plan.catalogue().hides(item, moderation));
  }

  long version(int item, Group group) {
    long loaded = item < plan.items() ? ChangeStream.FIRST_VERSION : NONE;
    return Math.max(loaded, page(item).get(slot(item, group)));
  }

  private AtomicIntegerArray page(int item) {
    return pages.computeIfAbsent(
        item / plan.parts() / PAGE_ITEMS,
        _ -> new AtomicIntegerArray(PAGE_ITEMS * Group.ALL.size()));
  }

  private int slot(int item, Group group) {
    return item / plan.parts() % PAGE_ITEMS * Group.ALL.size() + group.id();
  }
}
