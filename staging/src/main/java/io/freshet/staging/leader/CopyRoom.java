package io.freshet.staging.leader;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.client.ReadReplies;
import io.freshet.staging.links.ParentSpreader;
import io.freshet.staging.rules.LinkRules;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Inheritance;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.Spread;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a batch of work on linked groups down to the copies of parents that a shard has {@link Room}
 * for. A ban is urgent, and so is the answer for an item that is out of sight until it comes.
 *
 * @param isUnknown whether no search replica can tell its room. None could serve a copy either, so
 *     those that would grow the shard wait
 */
record CopyRoom(
    ShardLeader leader,
    Room.@Nullable Limit limit,
    Allowances.@Nullable Spending spending,
    boolean isUnknown) {
  /** A copy that is longer by this much grows its shard, though it may have no more values. */
  private static final int MUCH_LONGER_BYTES = 4 << 10;

  private static final long NO_COPY = -1;

  private record Cost(long heapBytes, boolean grows) {}

  CompletableFuture<WriteReply> write(WriteRequest request) {
    LinkBatch whole = request.getBatch().getLinks();
    LinkBatch.Builder kept = whole.toBuilder().clearSpreads().clearInheritances();
    kept.setItemBytes(spending == null ? 0 : spending.itemBytes());
    Map<ByteString, Long> growths = new HashMap<>();
    for (Inheritance answer : whole.getInheritancesList()) {
      long growth =
          growths.computeIfAbsent(
              answer.getValue().getRow(),
              _ -> Growth.between(Fields.EMPTY, valueIn(answer.getValue())));
      boolean isWide =
          growth > Allowances.TAKEDOWN_BYTES
              || answer.getValue().getRow().size() > MUCH_LONGER_BYTES;
      if (!(isUnknown && isWide) && (spending == null || spending.paysForAnswer(growth))) {
        kept.addInheritances(answer);
      }
    }
    BitSet held = new BitSet();
    for (int at = 0; at < whole.getSpreadsCount(); at++) {
      Spread spread = whole.getSpreads(at);
      int items = itemsWithRoom(spread);
      held.set(at, items == 0);
      if (items > 0) {
        kept.addSpreads(spread.toBuilder().setLimit(items));
      }
    }
    if (kept.getInheritancesCount() + kept.getSpreadsCount() == 0) {
      return completedFuture(
          held.isEmpty()
              ? WriteReply.newBuilder().setThrottled("there is no room for new values").build()
              : withHeld(WriteReply.getDefaultInstance(), whole, held));
    }
    return leader
        .write(request.toBuilder().setBatch(request.getBatch().toBuilder().setLinks(kept)).build())
        .thenApply(reply ->
            held.isEmpty() || reply.hasRedirect() || !reply.getThrottled().isEmpty()
                ? reply
                : withHeld(reply, whole, held));
  }

  /** The spread's own limit, if all fit. */
  private int itemsWithRoom(Spread spread) {
    Shard shard = leader.shard();
    GroupSpec group = shard.linkedGroup(spread.getValue().getGroup());
    if (group == null || spread.getOnlyHides()) {
      return spread.getLimit();
    }
    Row parent = Row.wrap(spread.getValue().getRow().toByteArray());
    Cell stated = parent.cell(group.id());
    Fields value = requireNonNullElse(stated.fields(), Fields.EMPTY);
    boolean hides = LinkRules.mayBan(group, stated);
    boolean mayGrow = !isUnknown && (hides || limit == null || !(limit.live() || stated.bulk()));
    List<ItemId> items =
        shard
            .links()
            .items(
                ItemId.fromUtf8(spread.getParent().toByteArray()),
                ReadReplies.optionalId(spread.getAfter()),
                spread.getLimit());

    // Items that last heard of the same change of their parent hold the same copy.
    Map<Long, Cost> costs = new HashMap<>();
    for (int at = 0; at < items.size(); at++) {
      Rows.Held item = shard.rows().get(items.get(at));
      Cell cell = item.row.cell(group.id());
      if (cell.latest() != null
          && !LinkRules.isUnread(cell)
          && cell.precedence() < parent.sequence()
          && shard.splits().owns(items.get(at))) {
        long copy = cell.version() == null ? NO_COPY : cell.precedence();
        Cost cost = costs.computeIfAbsent(copy, _ -> cost(cell.valueOrEmpty(item), value));
        if ((cost.grows() && !mayGrow) || !pays(cost.heapBytes(), hides)) {
          return at;
        }
      }
    }
    return spread.getLimit();
  }

  private static Cost cost(Fields before, Fields after) {
    long heapBytes = Growth.between(before, after);
    return new Cost(
        heapBytes,
        heapBytes > 0 || after.bytes().length - before.bytes().length > MUCH_LONGER_BYTES);
  }

  private boolean pays(long growth, boolean isUrgent) {
    return spending == null || spending.paysForCopy(growth, isUrgent);
  }

  private static Fields valueIn(ParentValue parent) {
    Cell cell = Row.wrap(parent.getRow().toByteArray()).cell(parent.getGroup());
    return requireNonNullElse(cell.fields(), Fields.EMPTY);
  }

  private static WriteReply withHeld(WriteReply reply, LinkBatch whole, BitSet held) {
    ByteReader places = new ByteReader(reply.getDecisions());
    ByteWriter out = new ByteWriter(64);
    for (int at = 0; at < whole.getSpreadsCount(); at++) {
      out.sized(held.get(at) ? ParentSpreader.NO_ROOM.toByteArray() : places.sized());
    }
    return reply.toBuilder().setDecisions(out.toByteString()).build();
  }
}
