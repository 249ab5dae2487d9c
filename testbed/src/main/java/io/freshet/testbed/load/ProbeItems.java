package io.freshet.testbed.load;

import static java.util.Objects.requireNonNull;

import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The items that probes are written to. An item carries one probe at a time, so no later write can
 * mask a slow one. An item that was taken down goes to the probe that restores it, and back.
 */
final class ProbeItems {
  /** What is timed by itself: a group, or the half of moderation that hides an item. */
  record Source(String name, Group group) {
    static final Source TAKEDOWN = new Source("takedown", Group.MODERATION);
    static final Source RESTORE = of(Group.MODERATION);
    static final List<Source> ALL =
        Stream.concat(Group.ALL.stream().map(Source::of), Stream.of(TAKEDOWN)).toList();

    private static Source of(Group group) {
      return new Source(group.label(), group);
    }
  }

  private static final int FOR_EACH_SOURCE = 256;

  private final Map<Source, Queue<Integer>> free = new LinkedHashMap<>();

  /** Taken from the clock, so that it is above those of earlier runs on the same cluster. */
  private final AtomicLong evenVersion = new AtomicLong(System.currentTimeMillis() * 16);

  ProbeItems(Plan plan) {
    int item = -Driver.SCENARIO_ITEMS - plan.part() * FOR_EACH_SOURCE * Source.ALL.size();
    for (Source source : Source.ALL) {
      Queue<Integer> items = new ConcurrentLinkedQueue<>();
      for (int i = 0; i < Math.max(32, FOR_EACH_SOURCE / plan.parts()); i++) {
        items.add(--item);
      }
      free.put(source, items);
    }
  }

  /** The writes that make the items. Those that wait to be restored start hidden. */
  List<Write> creations() {
    long version = evenVersion.get();
    List<Write> writes = new ArrayList<>();
    free.forEach((source, items) -> {
      for (int item : items) {
        writes.add(
            Write.put(
                item, Group.MODERATION, source.equals(Source.RESTORE) ? version + 1 : version));
        writes.add(Write.put(item, Group.CATALOG, version));
      }
    });
    return writes;
  }

  /** The items that takedowns start from, which must be visible first. */
  List<Integer> toTakeDown() {
    return List.copyOf(free(Source.TAKEDOWN));
  }

  /** The source's next probe, or null if all its items still wait for earlier ones. */
  @Nullable Write take(Source source) {
    Integer item = free(source).poll();
    long version = evenVersion.addAndGet(2) + (source.equals(Source.TAKEDOWN) ? 1 : 0);
    return item == null ? null : Write.put(item, source.group(), version);
  }

  void giveBack(Source source, int item) {
    Source next =
        source.equals(Source.TAKEDOWN)
            ? Source.RESTORE
            : source.equals(Source.RESTORE) ? Source.TAKEDOWN : source;
    free(next).add(item);
  }

  private Queue<Integer> free(Source source) {
    return requireNonNull(free.get(source));
  }
}
