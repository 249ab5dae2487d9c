package io.freshet.staging.split;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.leader.ShardLeader;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.MovingKeys;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Drop;
import io.freshet.staging.wire.Handover;
import io.freshet.staging.wire.SplitStep;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Drops what a shard has handed to a child, as bulk work, on its leader. A new leader starts over.
 */
final class Leftovers {
  private static final int ROWS_PER_STEP = 512;

  private final Loop loop;
  private final Executor worker;
  private final ShardLeader leader;
  private final Shard shard;
  private final Handover handover;
  private byte[] from;
  private boolean onlyRowsAreLeft;
  private boolean keepsParents;
  private boolean onlyParentsAreLeft;

  Leftovers(Loop loop, Executor worker, ShardLeader leader, Handover handover) {
    this.loop = loop;
    this.worker = worker;
    this.leader = leader;
    this.shard = leader.shard();
    this.handover = handover;
    this.from = firstKey();
  }

  private byte[] firstKey() {
    return RowKeys.firstWithHash(RowKeys.firstRow(), handover.getFirstHash());
  }

  boolean isFor(Handover other) {
    return handover.equals(other);
  }

  /** Call it only once the child serves. Says whether the next step should follow at once. */
  CompletableFuture<Boolean> step() {
    // A parent's change from before the seal is spread from here, and that reads the parent's row.
    // The items go meanwhile, since the spread may be waiting for the room that they take.
    boolean spreads =
        shard.links().unspread(0, 1).stream()
            .anyMatch(oldest -> oldest.sequence() <= handover.getSealedAt());
    if (keepsParents && !spreads) {
      from = firstKey();
      onlyParentsAreLeft = false;
    }
    keepsParents = spreads;
    if (onlyParentsAreLeft) {
      return completedFuture(false);
    }
    if (onlyRowsAreLeft) {
      return Futures.supply(loop, worker, this::storedIds)
          .exceptionally(Leftovers::unreadable)
          .thenCompose(this::dropRows);
    }
    // Debts and dead letters go first, since `status` counts them.
    Drop.Builder drop = dropping(shard.debts().owingFrom(handover.getFirstHash(), ROWS_PER_STEP));
    MovingKeys.leftovers(shard, handover.getFirstHash())
        .forEach(key -> drop.addKeys(ByteString.copyFrom(key)));
    if (drop.getIdsCount() + drop.getKeysCount() > 0) {
      return propose(drop);
    }
    return shard.writeBack().handle((_, failure) -> onlyRowsAreLeft = failure == null);
  }

  private List<ItemId> storedIds() {
    List<ItemId> ids = new ArrayList<>();
    shard
        .store()
        .scan(
            from,
            RowKeys.pastLastRow(),
            (key, _) -> ids.add(RowKeys.idOfRow(key)) && ids.size() < ROWS_PER_STEP);
    return ids;
  }

  /** The store may have been closed meanwhile. */
  private static List<ItemId> unreadable(Throwable failure) {
    throw new UnavailableException("the shard's store cannot be read: " + Futures.cause(failure));
  }

  private CompletableFuture<Boolean> dropRows(List<ItemId> ids) {
    boolean isLast = ids.size() < ROWS_PER_STEP;
    List<ItemId> unneeded =
        ids.stream().filter(id -> !(keepsParents && Parents.isParent(id))).toList();
    return propose(dropping(unneeded).setLast(isLast && !keepsParents))
        .thenApply(dropped -> {
          onlyParentsAreLeft = dropped && isLast && keepsParents;
          if (dropped && !ids.isEmpty()) {
            from = RowKeys.row(ids.getLast());
          }
          return dropped;
        });
  }

  private Drop.Builder dropping(List<ItemId> ids) {
    Drop.Builder drop = Drop.newBuilder().setChild(handover.getChild());
    ids.forEach(id -> drop.addIds(ByteString.copyFrom(id.utf8())));
    return drop;
  }

  private CompletableFuture<Boolean> propose(Drop.Builder drop) {
    return Splits.propose(
        leader, SplitStep.newBuilder().setDrop(drop), Math.max(1, drop.getIdsCount()));
  }
}
