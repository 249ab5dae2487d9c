package io.freshet.sources.resolve;

import io.freshet.model.Doubt;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * A {@link LookupReload} asks only about the items that staging has. A lost event may be about one
 * that comes later, so this follows staging, and asks about each that has no value of the group.
 * That covers the writes that {@link UnaskedItems} has not seen, as those before an upgrade is
 * finished.
 */
public final class LaterItems {
  private static final Duration IDLE = Duration.ofSeconds(1);
  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final long LATE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int ROUNDS_PER_NOTE = 25;
  private static final int PAGE = 1000;
  private static final int TRIES = 4;

  /** Every item that was staged up to here has been asked about. */
  private record Reached(SortedMap<Integer, Long> sequences) {}

  private final Context context;
  private final GroupSpec group;
  private final Activity activity;
  private final Stored<Reached> reached;
  private volatile boolean isDue;
  private volatile long askedUpToNanos = System.nanoTime() - LATE_NANOS;

  public LaterItems(Context context, GroupSpec group, Activity activity) {
    this.context = context;
    this.group = group;
    this.activity = activity;
    String key = "sources/later-items/" + activity.name() + "/" + group.id();
    reached = new Stored<>(context.metadata(), key, Reached.class);
  }

  /** Call it before the scan that asks about all earlier items. */
  void beginNow() throws InterruptedException {
    Fence now = Task.await(context.staging().fence());
    reached.update(_ -> new Reached(now.sequences()));
    context
        .gaps()
        .open(
            Doubt.LATER_ITEMS,
            activity.name(),
            group.id(),
            "",
            "the lookup is asked about each new item, until `freshet import --complete --fence` has brought every row");
  }

  /** Whether items have waited so long that the source must not count as current. */
  public boolean areUnasked() {
    return isDue && System.nanoTime() - askedUpToNanos >= LATE_NANOS;
  }

  /** Runs beside the connector. */
  public void follow() throws InterruptedException {
    isDue = hasGap();
    if (group.lookup() == null) {
      // Nothing can be asked any more, so the source is named until a reload.
      for (; isDue; isDue = hasGap()) {
        activity.problem(
            "its group has lost the lookup that made up for a gap; run `freshet import --complete --fence`");
        Thread.sleep(IDLE);
      }
      return;
    }
    for (; ; isDue = hasGap()) {
      if (isDue) {
        askWhileDue();
      }
      Thread.sleep(IDLE);
    }
  }

  private boolean hasGap() throws InterruptedException {
    return context.gaps().ofGroup(group.id()).stream()
        .anyMatch(gap -> gap.kind() == Doubt.LATER_ITEMS);
  }

  private void askWhileDue() throws InterruptedException {
    Reached noted = reached.get();
    Fence from = noted == null ? Fence.NONE : new Fence(noted.sequences());
    try (LookupReload lookup = new LookupReload(context, group, activity)) {
      while (hasGap()) {
        for (int round = 0; round < ROUNDS_PER_NOTE; round++) {
          long began = System.nanoTime();
          Fence head = Task.await(context.staging().fence());
          for (int shard : head.sequences().keySet()) {
            ask(lookup, shard, context.staging().sequenceOf(from, shard), head.sequence(shard));
          }
          from = head;
          askedUpToNanos = began;
          Thread.sleep(PERIOD);
        }
        Reached now = new Reached(from.sequences());
        reached.update(_ -> now);
      }
    }
  }

  private void ask(LookupReload lookup, int shard, long from, long head)
      throws InterruptedException {
    for (long after = from; after < head; ) {
      Optional<List<Notice>> notices = Task.await(context.staging().notices(shard, after, PAGE));
      if (notices.isEmpty()) {
        scan(lookup, shard, after);
        return;
      }
      List<ItemId> ids =
          notices.get().stream().filter(this::mayBringAnItem).map(Notice::id).distinct().toList();
      lookup.fillIn(
          Task.await(context.staging().rows(ids, Row::withoutLargeValues)).entrySet().stream()
              .map(item -> new Staging.Item(item.getKey(), item.getValue()))
              .toList(),
          TRIES);
      after = notices.get().isEmpty() ? head : notices.get().getLast().sequence();
    }
  }

  private boolean mayBringAnItem(Notice notice) {
    return notice.group() == context.configuration().owner() || group.dependsOn(notice.group());
  }

  private void scan(LookupReload lookup, int shard, long changedAfter) throws InterruptedException {
    ItemId from = null;
    do {
      Staging.Page page = Task.await(context.staging().scan(shard, changedAfter, from, PAGE));
      lookup.fillIn(page.items(), TRIES);
      from = page.next();
    } while (from != null);
  }
}
