package io.freshet.staging.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.Cell;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.Futures;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.LargeCopies;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Backfill;
import io.freshet.staging.wire.LinkBatch;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes an item that was too large for its parent's copy read the parent again, once the copy fits.
 * It walks one linked group's waiting items in laps, and weighs an item only if it or the limit has
 * changed since the last whole lap.
 */
final class LeftOutCopies {
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int LISTED_A_STEP = 128;

  /** Each may take megabytes to weigh. */
  private static final int WEIGHED_A_STEP = 4;

  private final LinkedShard here;
  private final Shard shard;
  private final GroupSpec group;
  private final LongSupplier limit;
  private long itemBytes;
  private @Nullable ItemId after;
  private boolean busy;
  private long dueAtNanos;

  /** The shard's sequence when the present lap began; 0 once it has missed an item. */
  private long lapFrom;

  /** An item whose row is no newer than this is still too large. */
  private long weighedThrough;

  LeftOutCopies(LinkedShard here, GroupSpec group, LongSupplier limit) {
    this.here = here;
    this.shard = here.shard();
    this.group = group;
    this.limit = limit;
    this.dueAtNanos = here.loop().nanoTime();
  }

  void step() {
    if (busy || here.loop().nanoTime() - dueAtNanos < 0) {
      return;
    }
    dueAtNanos = here.loop().nanoTime() + PAUSE.toNanos();
    long present = limit.getAsLong();
    if (present == 0) {
      return;
    }
    if (present != itemBytes) {
      itemBytes = present;
      after = null;
      weighedThrough = 0;
    }
    if (after == null) {
      if (weighedThrough == shard.sequence()) {
        return;
      }
      lapFrom = shard.sequence();
    }

    busy = true;
    Futures.guard(
        here.loop(),
        weigh(nextToWeigh())
            .whenComplete((isDone, failure) -> {
              busy = false;
              lapFrom = failure == null && isDone ? lapFrom : 0;
              weighedThrough = after == null ? Math.max(weighedThrough, lapFrom) : weighedThrough;
            }));
  }

  /** By item, its parent. */
  private Map<ItemId, ItemId> nextToWeigh() {
    Map<ItemId, ItemId> parentOf = new LinkedHashMap<>();
    List<ItemId> listed = shard.debts().waitingWithParent(group.id(), after, LISTED_A_STEP);
    for (ItemId item : listed) {
      after = item;
      Rows.Held held = shard.rows().get(item);
      ItemId parent = held.row.sequence() > weighedThrough ? parentIfLeftOut(item, held) : null;
      if (parent != null) {
        parentOf.put(item, parent);
      }
      if (parentOf.size() == WEIGHED_A_STEP) {
        return parentOf;
      }
    }
    after = listed.size() == LISTED_A_STEP ? after : null;
    return parentOf;
  }

  private @Nullable ItemId parentIfLeftOut(ItemId item, Rows.Held held) {
    Cell cell = held.row.cell(group.id());
    return cell.version() == null && LinkRules.waitsWithParent(cell) && shard.splits().owns(item)
        ? Parents.of(held.row, group, held)
        : null;
  }

  /** Says whether each item was dealt with. */
  private CompletableFuture<Boolean> weigh(Map<ItemId, ItemId> parentOf) {
    return here.parents()
        .spreadThrough(parentOf.values())
        .thenCompose(spread -> weigh(parentOf, spread));
  }

  private CompletableFuture<Boolean> weigh(
      Map<ItemId, ItemId> parentOf, Map<ItemId, Long> spreadThrough) {
    Backfill.Builder again = Backfill.newBuilder().setGroup(group.id());
    return here.parents()
        .each(
            List.copyOf(parentOf.entrySet()),
            Map.Entry::getValue,
            (link, value) -> {
              if (shard.isClosed() || !fits(link.getKey(), link.getValue(), value)) {
                return;
              }
              // A spread that waits for room holds up no later token, but a read in its place
              // would.
              if (spreadThrough.getOrDefault(link.getValue(), 0L) < value.sequence()
                  && LinkRules.mayAwaitSpread(shard.rows().get(link.getKey()).row, group, value)) {
                lapFrom = 0;
              } else {
                again.addStale(ByteString.copyFrom(link.getKey().utf8()));
              }
            })
        .thenCompose(readAll ->
            again.getStaleCount() == 0
                ? completedFuture(readAll)
                : here.apply(LinkBatch.newBuilder().setBackfill(again), 0)
                    .thenApply(isApplied -> isApplied && readAll));
  }

  private boolean fits(ItemId item, ItemId parent, Row value) {
    Rows.Held held = shard.rows().get(item);
    return parent.equals(parentIfLeftOut(item, held))
        && LargeCopies.fits(value.cell(group.id()), held, itemBytes);
  }
}
