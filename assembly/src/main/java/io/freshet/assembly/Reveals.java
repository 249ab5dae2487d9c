package io.freshet.assembly;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.search.query.DueItems;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the items that one configuration hides and another would serve. The count only informs:
 * items go on being hidden until the switch, so {@link #needsYes} goes by the rules alone. Runs on
 * the loop.
 */
public final class Reveals {
  private static final Duration TIME_TO_COUNT = Duration.ofSeconds(10);
  private static final int SHARDS_AT_ONCE = 4;
  private static final int PAGE_ROWS = 2000;

  /**
   * @param exact false if time ran out, so that there may be more
   */
  public record Count(long items, boolean exact) {
    public static final Count NONE = new Count(0, true);

    /** What the change would do, as a clause. */
    public String describe() {
      String hidden = "%,d hidden item%s".formatted(items, items == 1 ? "" : "s");
      return "the change loosens a rule that hides items: it would reveal "
          + hidden
          + (exact ? "" : " among those counted in time")
          + ", and any that only this rule hides by the time of the switch";
    }
  }

  private final Loop loop;
  private final Staging staging;
  private final Predicate<Row> isRevealed;
  private final Deque<Integer> shardsLeft;
  private final long deadline;
  private long items;
  private boolean exact = true;

  private Reveals(
      Loop loop,
      Staging staging,
      Configuration present,
      Configuration target,
      Collection<Integer> shards) {
    this.loop = loop;
    this.staging = staging;
    isRevealed = between(present, target).or(bySchedule(present, target, loop.wallMillis()));
    shardsLeft = new ArrayDeque<>(shards);
    deadline = loop.nanoTime() + TIME_TO_COUNT.toNanos();
  }

  static CompletableFuture<Count> count(
      Loop loop,
      Staging staging,
      Configuration present,
      Configuration target,
      Collection<Integer> shards) {
    if (!loosens(present, target)) {
      return completedFuture(Count.NONE);
    }
    Reveals reveals = new Reveals(loop, staging, present, target, shards);
    return Futures.all(Stream.generate(reveals::nextShard).limit(SHARDS_AT_ONCE).toList())
        .thenApply(_ -> new Count(reveals.items, reveals.exact));
  }

  /** Whether the one hides a row's item, and the other would serve it, now or later. */
  static Predicate<Row> between(Configuration present, Configuration target) {
    RecordBuilder before = new RecordBuilder(present);
    RecordBuilder after = onceDerived(present, target);
    return row ->
        !row.isDeleted()
            && before.whyHidden(row) != null
            && (after.whyHidden(row) == null
                || (exists(row.cell(present.owner())) && onlyWaits(row, before, after)));
  }

  static Predicate<Row> bySchedule(Configuration present, Configuration target, long millis) {
    RecordBuilder before = new RecordBuilder(present);
    RecordBuilder after = onceDerived(present, target);
    DueItems wasDue = new DueItems(present.schedule(), millis);
    DueItems isDue = new DueItems(target.schedule(), millis);
    ItemId any = ItemId.of("any");
    return row ->
        present.schedule().isSet()
            && wasDue.judge(before.build(any, row)).visibility() == ItemRecord.Visibility.HIDDEN
            && isDue.judge(after.build(any, row)).visibility() == ItemRecord.Visibility.VISIBLE;
  }

  /** The row of a parent, or of a takedown that came before its item, has no owner's cell. */
  private static boolean exists(Cell owners) {
    return owners.latest() != null && !owners.isWithdrawn();
  }

  /** Whether the rule that hid an item is gone, and it is hidden only until other values come. */
  private static boolean onlyWaits(Row row, RecordBuilder before, RecordBuilder after) {
    List<GroupSpec> kept = after.takingDown(row);
    return kept.stream().allMatch(group -> isOutdated(group, row))
        && (before.takingDown(row).stream()
                .anyMatch(was -> kept.stream().noneMatch(group -> group.id() == was.id()))
            || (before.isIncomplete(row) && !after.isIncomplete(row)));
  }

  private static boolean isOutdated(GroupSpec group, Row row) {
    return row.cell(group.id()).owed() != null
        || group.inputs().stream().anyMatch(input -> row.cell(input.group()).owed() != null);
  }

  /**
   * What the target may come to serve. A derived group that it adds hides every item only until its
   * verdict is in, so it cannot be counted on to keep one hidden.
   */
  private static RecordBuilder onceDerived(Configuration present, Configuration target) {
    return new RecordBuilder(
        target.onlyWith((group, _) -> group.derive() == null || present.group(group.id()) != null));
  }

  /** Whether a plan could serve an item that the rules in force hide, now or before its switch. */
  public static boolean needsYes(Plan plan) {
    return loosens(plan.present(), plan.target());
  }

  private static boolean loosens(Configuration present, Configuration target) {
    return !target.schedule().keeps(present.schedule())
        || present.groups().stream()
            .anyMatch(was -> hidesLess(present, was, target.group(was.name())));
  }

  private static boolean hidesLess(Configuration present, GroupSpec was, @Nullable GroupSpec now) {
    if (now == null) {
      return was.required() || present.isJudged(was);
    }
    return (was.required() && !now.required())
        || (present.valueCanHide(was) && now.serveStale() && !was.serveStale())
        || was.fields().stream()
            .anyMatch(field -> !hiding(now, field.name()).containsAll(hiding(was, field.name())));
  }

  /** By name, since a derived group's next model has other ids. */
  private static Set<Object> hiding(GroupSpec group, String fieldName) {
    FieldSpec field = group.field(fieldName);
    return field == null ? Set.of() : group.hideWhen().getOrDefault(field.id(), Set.of());
  }

  private CompletableFuture<Boolean> nextShard() {
    Integer shard = shardsLeft.poll();
    return shard == null ? completedFuture(true) : scan(shard, null);
  }

  private CompletableFuture<Boolean> scan(int shard, @Nullable ItemId from) {
    if (loop.nanoTime() - deadline > 0) {
      exact = false;
      return completedFuture(false);
    }
    return staging
        .scan(shard, 0, from, PAGE_ROWS)
        .thenCompose(page -> {
          items += page.items().stream().map(Staging.Item::row).filter(isRevealed).count();
          return page.next() == null ? nextShard() : scan(shard, page.next());
        });
  }
}
