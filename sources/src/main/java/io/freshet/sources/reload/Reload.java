package io.freshet.sources.reload;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.WriteResult;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.Holds;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * A reading of all that a source has for one group. Each row that it finds is written or marked in
 * staging, so it keeps no ids. A row is gone if neither has happened since the fence.
 *
 * @param fence from before the reading began
 * @param isOwn whether a value came from this source, and not from another writer
 */
public record Reload(Context context, int group, Fence fence, Predicate<Cell> isOwn)
    implements Evidence {

  /** Begins the reload of a source whose own values are those that events wrote. */
  public static Reload ofEvents(Context context, int group) throws InterruptedException {
    return new Reload(
        context,
        group,
        Task.await(context.staging().fence()),
        cell -> cell.marks().rowAt() != null || Holds.stampOf(cell) != 0);
  }

  /** Returns once the marks are durable. */
  public void markSeen(Collection<ItemId> ids, Activity activity) throws InterruptedException {
    List<Change.Seen> marks = ids.stream().map(id -> new Change.Seen(id, group)).toList();
    for (WriteResult result : context.deliver(Origin.bulk(activity.name()), marks, activity)) {
      if (result.outcome().isFailure()) {
        throw new UnavailableException("staging did not mark a row: " + result.reason());
      }
    }
  }

  public boolean hasMarked(Cell cell, int shard) {
    return cell.marks().seenAt() > context.staging().sequenceOf(fence, shard);
  }

  @Override
  public Verdict judge(ItemId id, Cell cell, int shard) {
    // A split dates every cell that it moves, and an item's delete or creation its other groups'.
    // A mark may be of an export from before this fence.
    boolean changesAlone =
        (group == context.configuration().owner() || context.isLinked(group))
            && fence.sequences().containsKey(shard)
            && cell.marks().seenAt() == 0;
    long attestedAt = changesAlone ? cell.changedAt() : cell.attestedAt();
    if (attestedAt > context.staging().sequenceOf(fence, shard)) {
      return Verdict.KEPT;
    }
    return isOwn.test(cell) ? Verdict.GONE : Verdict.UNSURE;
  }
}
