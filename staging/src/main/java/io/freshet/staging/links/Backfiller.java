package io.freshet.staging.links;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.wire.Backfill;
import io.freshet.staging.wire.LinkBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a shard's items, for a linked group that was added or has come back. It indexes
 * each link, and then compares the item with its parent. So a change of the parent is either seen
 * here or spread to the item afterwards. An item that is right stays as it is, which lets the pass
 * run while the group is served, and begin again under a new leader.
 */
final class Backfiller {
  private static final int ROWS_PER_PAGE = 2048;

  private record Linked(ItemId item, Row row, ItemId parent) {}

  final ByteString mark;
  private final LinkedShard here;
  private final GroupSpec group;
  private @Nullable ItemId from;

  Backfiller(LinkedShard here, GroupSpec group, ByteString mark) {
    this.here = here;
    this.group = group;
    this.mark = mark;
  }

  /** Works on the next page, and says whether that is done. */
  CompletableFuture<Boolean> step(Configuration configuration) {
    return here.staging()
        .scan(here.number(), 0, from, ROWS_PER_PAGE)
        .thenCompose(page -> work(configuration, page));
  }

  private CompletableFuture<Boolean> work(Configuration configuration, Staging.Page page) {
    List<Change> indexing = new ArrayList<>();
    List<Linked> doubtful = new ArrayList<>();
    for (Staging.Item item : page.items()) {
      Row row = item.row();
      ItemId parent = Parents.of(row, group, id -> requireNonNull(row.cell(id).fields()));
      boolean hasCell = !row.isDeleted() && row.cell(group.id()).latest() != null;
      if (parent != null || hasCell) {
        indexing.add(new Change.Rederive(item.id(), group.id()));
      }
      if (parent != null && hasCell) {
        doubtful.add(new Linked(item.id(), row, parent));
      }
    }

    Backfill.Builder step = Backfill.newBuilder().setGroup(group.id());
    return here.staging()
        .write(configuration, Origin.bulk("links"), indexing)
        .thenCompose(results ->
            results.stream().anyMatch(result -> result.outcome().asksForResend())
                ? completedFuture(false)
                : compare(doubtful, step))
        .thenCompose(compared -> compared ? finish(page, step) : completedFuture(false));
  }

  /** Notes those that are stale, and says whether every parent could be read. */
  private CompletableFuture<Boolean> compare(List<Linked> items, Backfill.Builder step) {
    return here.parents()
        .each(
            items,
            Linked::parent,
            (linked, parent) -> {
              if (!LinkRules.hasValueOf(linked.row(), group, parent)) {
                step.addStale(ByteString.copyFrom(linked.item().utf8()));
              }
            });
  }

  private CompletableFuture<Boolean> finish(Staging.Page page, Backfill.Builder step) {
    if (page.next() == null) {
      step.setEnded(mark);
    }
    CompletableFuture<Boolean> applied =
        step.getStaleCount() == 0 && !step.hasEnded()
            ? completedFuture(true)
            : here.apply(LinkBatch.newBuilder().setBackfill(step), step.getStaleCount());
    return applied.thenApply(so -> {
      from = so && page.next() != null ? page.next() : from;
      return so;
    });
  }
}
