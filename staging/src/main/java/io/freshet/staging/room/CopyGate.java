package io.freshet.staging.room;

import static java.util.Objects.requireNonNull;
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
import io.freshet.staging.wire.Claim;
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
import java.util.function.Function;

/**
 * Cuts a batch of work on linked groups down to the copies of parents that a shard's {@link
 * Account} has room for. A ban draws on the reserve, and so does the answer for an item that is out
 * of sight until it comes.
 */
record CopyGate(Shard shard, Account account, long millis) {
  /** A copy that is longer by this much grows its shard, though it may have no more values. */
  private static final int MUCH_LONGER_BYTES = 4 << 10;

  private static final long NO_COPY = -1;

  private record Cost(long slots, boolean grows) {}

  CompletableFuture<WriteReply> admit(
      WriteRequest request, Function<WriteRequest, CompletableFuture<WriteReply>> leader) {
    LinkBatch whole = request.getBatch().getLinks();
    LinkBatch.Builder kept = whole.toBuilder().clearSpreads().clearInheritances();
    kept.setItemBytes(account.itemBytes());
    Map<ByteString, Cost> costs = new HashMap<>();
    for (Inheritance answer : whole.getInheritancesList()) {
      ParentValue parent = answer.getValue();
      if (takeForAnswer(
          costs.computeIfAbsent(parent.getRow(), _ -> cost(Fields.EMPTY, valueIn(parent))),
          parent.getRow().size())) {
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
        .apply(request.toBuilder().setBatch(request.getBatch().toBuilder().setLinks(kept)).build())
        .thenApply(reply ->
            held.isEmpty() || reply.hasRedirect() || !reply.getThrottled().isEmpty()
                ? reply
                : withHeld(reply, whole, held));
  }

  /** The spread's own limit, if all fit. */
  private int itemsWithRoom(Spread spread) {

    GroupSpec group = shard.linkedGroup(spread.getValue().getGroup());
    if (group == null || spread.getOnlyHides()) {
      return spread.getLimit();
    }
    Row parent = Row.wrap(spread.getValue().getRow().toByteArray());
    Cell stated = parent.cell(group.id());
    Fields value = requireNonNullElse(stated.fields(), Fields.EMPTY);
    Claim claim =
        LinkRules.mayBan(group, stated)
                || LinkRules.isUndue(requireNonNull(shard.configuration()), stated, millis)
            ? Claim.CLAIM_RESERVE
            : stated.bulk() ? Claim.CLAIM_BULK_ROWS : Claim.CLAIM_ITEMS;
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
        if (!take(claim, cost)) {
          return at;
        }
      }
    }
    return spread.getLimit();
  }

  private static Cost cost(Fields before, Fields after) {
    long slots = ItemSlots.between(before, after);
    return new Cost(
        slots, slots > 0 || after.bytes().length - before.bytes().length > MUCH_LONGER_BYTES);
  }

  /** While no search replica can tell its room, none could serve the copy either. */
  private boolean take(Claim claim, Cost cost) {
    return !cost.grows() || (account.isMeasured() && account.take(claim, cost.slots()) == null);
  }

  /** Setting the link took a write, so a small answer counts as a write that can hide. */
  private boolean takeForAnswer(Cost cost, int bytes) {
    if (cost.slots() > ItemSlots.OF_A_TAKEDOWN
        || bytes > MUCH_LONGER_BYTES
        || !account.isOpen(Claim.CLAIM_RESERVE)) {
      return take(Claim.CLAIM_RESERVE, cost);
    }
    account.fill(cost.slots());
    return true;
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
