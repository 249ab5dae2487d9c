package io.freshet.sources.kafka;

import com.google.common.collect.Lists;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Sweep} for as many ids as fit in memory. */
final class SweepPass {
  private static final int MAX_SUSPECTS = 50_000;
  private static final int FEW_ITEMS = 100;

  private interface Visitor {
    void visit(Map<ItemId, Cell> gone) throws InterruptedException;
  }

  private final Context context;
  private final Activity activity;
  private final int group;
  private final TopicScan topics;
  private final IdHashes ids;
  private final Map<TopicPartition, Long> readUpTo;
  private final Map<ItemId, Cell> suspects = new HashMap<>();
  private long streamed;
  private long streamedAndGone;
  private long othersGone;

  /** Reads the topics. */
  SweepPass(Context context, Activity activity, int group, TopicScan topics, IdHashes ids) {
    this.context = context;
    this.activity = activity;
    this.group = group;
    this.topics = topics;
    this.ids = ids;
    readUpTo = topics.read(Map.of(), ids::add);
  }

  /**
   * A value that no event is known to have written may never have been in the topics, and if most
   * are gone the mapping is more likely wrong. So both need approval.
   *
   * @return what was left for an operator to decide; null if nothing
   */
  @Nullable String run(boolean approved) throws InterruptedException {
    findGone(gone -> gone.values().forEach(this::count));
    if (!approved && streamedAndGone > FEW_ITEMS && 2 * streamedAndGone > streamed) {
      return "Most of the group's items are no longer in the topics, and were kept";
    }
    if (streamedAndGone > 0 || (approved && othersGone > 0)) {
      findGone(gone -> withdraw(gone, approved));
    }
    return approved || othersGone == 0
        ? null
        : "Some items that an import, a request or an earlier release wrote are not in the topics, and were kept";
  }

  private static boolean isStreamed(Cell cell) {
    return cell.marks().valueAt() != null;
  }

  private void count(Cell gone) {
    if (!isStreamed(gone)) {
      othersGone++;
    } else {
      streamedAndGone++;
    }
  }

  private void withdraw(Map<ItemId, Cell> gone, boolean othersToo) throws InterruptedException {
    List<Change.Withdraw> withdrawals =
        gone.entrySet().stream()
            .filter(each -> othersToo || isStreamed(each.getValue()))
            .map(each -> new Change.Withdraw(each.getKey(), group, each.getValue().version(), null))
            .toList();
    for (List<Change.Withdraw> page : Lists.partition(withdrawals, 1000)) {
      // First, since no later sweep finds a withdrawn value.
      StandingTakedowns.report(context, activity, group, page);
      context.deliver(Origin.bulk(activity.name()), page, activity);
    }
  }

  private void findGone(Visitor visitor) throws InterruptedException {
    context.scan(items -> {
      items.forEach(this::examine);
      if (suspects.size() >= MAX_SUSPECTS) {
        judgeSuspects(visitor);
      }
    });
    judgeSuspects(visitor);
  }

  /** The id by which the topics know a row that has a value of the group; null for any other. */
  static @Nullable ItemId holder(Context context, int group, Staging.Item item) {
    Cell cell = item.row().cell(group);
    GroupSpec spec = Objects.requireNonNull(context.configuration().group(group));
    return Context.claimsRow(spec, group == context.configuration().owner(), cell)
        ? nameOf(context, group, item)
        : null;
  }

  /** The same for any row that the group's events may be about. */
  static @Nullable ItemId nameOf(Context context, int group, Staging.Item item) {
    // A tombstone may keep another group's row for the id's next item.
    boolean isDeletedItem = item.row().isDeleted() && group == context.configuration().owner();
    return context.isLinked(group) == (item.parentName() != null) && !isDeletedItem
        ? Objects.requireNonNullElse(item.parentName(), item.id())
        : null;
  }

  private void examine(Staging.Item item) {
    ItemId id = holder(context, group, item);
    Cell cell = item.row().cell(group);
    if (id != null && ids.covers(id)) {
      streamed += isStreamed(cell) ? 1 : 0;
      if (!ids.contains(id)) {
        suspects.put(id, cell.withFields(null));
      }
    }
  }

  /** A suspect is gone only if it is missing too from what has come since the topics were read. */
  private void judgeSuspects(Visitor visitor) throws InterruptedException {
    if (!suspects.isEmpty()) {
      var _ = topics.read(readUpTo, suspects::remove);
      visitor.visit(suspects);
      suspects.clear();
    }
  }
}
