package io.freshet.sources.rows;

import com.google.common.collect.Lists;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import java.util.List;
import java.util.function.Predicate;

/** Follows the notices of all shards from the moment of its making. One thread uses it. */
final class ChangedItems {
  private static final int NOTICES_AT_ONCE = 10_000;
  private static final int ROWS_AT_ONCE = 200;

  private final Context context;
  private Fence seen;

  ChangedItems(Context context) throws InterruptedException {
    this.context = context;
    seen = Task.await(context.staging().fence());
  }

  /**
   * Visits the items that have changed in a way that matters, up to the time of this call.
   *
   * @return false if some notices were too old to be read. It goes on from now all the same
   */
  boolean visit(Predicate<Notice> matters, Context.PageVisitor visitor)
      throws InterruptedException {
    Fence now = Task.await(context.staging().fence());
    boolean isWhole = now.sequences().size() == seen.sequences().size();
    for (int shard : now.sequences().keySet()) {
      long after = context.staging().sequenceOf(seen, shard);
      while (isWhole && after < now.sequence(shard)) {
        List<Notice> notices =
            Task.await(context.staging().notices(shard, after, NOTICES_AT_ONCE)).orElse(null);
        isWhole = notices != null;
        if (notices == null || notices.isEmpty()) {
          break;
        }
        List<ItemId> ids = notices.stream().filter(matters).map(Notice::id).distinct().toList();
        for (List<ItemId> some : Lists.partition(ids, ROWS_AT_ONCE)) {
          visitor.visit(Task.await(context.staging().rows(shard, some)));
        }
        after = notices.getLast().sequence();
      }
    }
    seen = now;
    return isWhole;
  }
}
