package io.freshet.staging.room;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.Overtaking;
import io.freshet.staging.rules.WriteRules;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.Atomicity;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.Claim;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts one batch of changes down to those that a shard's {@link Account} has room for. */
final class ChangeGate {
  private final Shard shard;
  private final Configuration configuration;
  private final Account account;
  private final ItemSizes sizes;
  private final long millis;
  private boolean mayOverdraw;

  /**
   * @param inFlight of the batches that were admitted and are not answered yet
   */
  ChangeGate(Shard shard, Account account, Set<ItemSizes> inFlight, long millis) {
    this.millis = millis;
    this.shard = shard;
    this.configuration = requireNonNull(shard.configuration());
    this.account = account;
    this.sizes = new ItemSizes(inFlight, account.itemBytes());
  }

  CompletableFuture<WriteReply> admit(
      WriteRequest request,
      List<Change> changes,
      Function<WriteRequest, CompletableFuture<WriteReply>> leader) {
    Batch batch = request.getBatch();
    boolean allFit =
        account.isOpen(batch.getBulk() ? Claim.CLAIM_BULK_ROWS : Claim.CLAIM_ITEMS)
            && account.takeRoughly(ItemSlots.atMost(batch, configuration));
    if (allFit && !sizes.mayMatterTo(batch, changes)) {
      return leader.apply(request);
    }
    // A connector cannot leave a takedown for later, and those of served items stand behind it.
    mayOverdraw =
        configuration.sources().containsKey(request.getSource()) && account.hasOverdraft();
    Overtaking<String> order = new Overtaking<>(configuration, changes, this::lifeOf, millis);
    boolean isAtomic = batch.getAtomicity() != Atomicity.EACH_ALONE;
    BitSet withTakedown =
        isAtomic ? Overtaking.urgentItems(configuration, changes, millis) : new BitSet();
    BitSet urgent = allFit ? new BitSet() : Overtaking.urgentPlaces(configuration, changes, millis);
    for (int place = 0; place < changes.size(); place++) {
      Change change = changes.get(place);
      String why = isAtomic ? null : order.heldBack(place);
      why = why != null ? why : whyTooLarge(change);
      why =
          why != null || allFit || addsNoValue(change, order.startsAnItem(place))
              ? why
              : take(change, batch.getBulk(), urgent.get(place), withTakedown.get(place));
      if (why != null) {
        order.waits(place, why);
      } else {
        sizes.keepLast();
      }
    }
    Map<Integer, String> refused =
        isAtomic ? wholeItems(changes, order.refusals()) : order.refusals();
    CompletableFuture<WriteReply> reply =
        refused.isEmpty() ? leader.apply(request) : writeSome(request, changes, refused, leader);
    sizes.holdUntil(reply);
    return reply;
  }

  private static Map<Integer, String> wholeItems(
      List<Change> changes, Map<Integer, String> refused) {
    Set<ItemId> items = new HashSet<>();
    refused.keySet().forEach(place -> items.add(changes.get(place).id()));
    for (int place = 0; place < changes.size(); place++) {
      if (items.contains(changes.get(place).id())) {
        refused.putIfAbsent(place, "another change of the same atomic write found no room");
      }
    }
    return refused;
  }

  private @Nullable Life lifeOf(ItemId id) {
    return shard.rows().get(id).row.cell(configuration.owner()).life();
  }

  private boolean addsNoValue(Change change, boolean startsAnItem) {
    return change.deletes() || (!startsAnItem && shard.rows().get(change.id()).row.isDeleted());
  }

  private @Nullable String whyTooLarge(Change change) {
    return switch (sizes.check(change, shard.rows())) {
      case FITS -> null;
      case CROWDED -> "other large writes to the item are on their way";
      case TOO_LARGE -> account.whyTooLarge();
    };
  }

  /**
   * Null if there is room for the change.
   *
   * @param goesWithTakedown whether it is urgent, or an urgent one must take it along
   * @param isBound whether an atomic write binds it to an urgent one
   */
  private @Nullable String take(
      Change change, boolean bulk, boolean goesWithTakedown, boolean isBound) {
    Rows.Held held = shard.rows().get(change.id());
    Row row = held.row;
    boolean isOwner = change.group() == configuration.owner();
    boolean isNewId = row.isDeleted() || row.sequence() == 0;
    boolean isNewGroup = isNewId || row.cell(change.group()).latest() == null;
    boolean mayHide = mayHide(change);
    boolean isTakedown =
        (isBound || Overtaking.isUrgent(configuration, change, millis)) && !(isOwner && isNewGroup);
    long slots = ItemSlots.addedBy(change, held);
    if (slots <= ItemSlots.OF_A_TAKEDOWN && (isTakedown || mayHide)) {
      // The takedown of an unknown id hides nothing yet. It is the last thing to be refused, and is
      // taken again long before its item could be.
      String why =
          isTakedown
              ? (isNewId && !mayOverdraw ? account.whyClosed(Claim.CLAIM_EDITS) : null)
              : (slots > 0 ? account.whyClosed(Claim.CLAIM_RESERVE) : null);
      account.fill(why == null ? slots : 0);
      return why;
    }
    if (isTakedown) {
      return account.take(Claim.CLAIM_RESERVE, slots);
    }
    if (bulk && (isNewGroup || slots > 0)) {
      return account.take(Claim.CLAIM_BULK_ROWS, slots);
    }
    if (isNewId || (isOwner && isNewGroup)) {
      return account.take(Claim.CLAIM_ITEMS, slots);
    }
    if (slots > 0) {
      return account.take(Claim.CLAIM_VALUES, slots);
    }
    String noEdits = goesWithTakedown ? null : account.whyClosed(Claim.CLAIM_EDITS);
    return noEdits != null && isPlainEdit(change) ? noEdits : null;
  }

  private boolean mayHide(Change change) {
    GroupSpec group = configuration.group(change.group());
    return change instanceof Change.Withdraw
        || (group != null && configuration.isJudged(group) && group.id() != configuration.owner());
  }

  /** Whether the change brings values, and is sure not to hide its item. */
  private boolean isPlainEdit(Change change) {
    GroupSpec group = configuration.group(change.group());
    Fields values = ItemSlots.valuesOf(change);
    if (group == null || values.equals(Fields.EMPTY)) {
      return false;
    }
    return change.unplaced() instanceof Change.Valued
        ? !configuration.hidesAt(group, values, millis)
        : configuration.judgedFields(group).stream().allMatch(field -> values.get(field) == null);
  }

  /**
   * @param refused the reasons, by the changes' places in the batch
   */
  private static CompletableFuture<WriteReply> writeSome(
      WriteRequest request,
      List<Change> changes,
      Map<Integer, String> refused,
      Function<WriteRequest, CompletableFuture<WriteReply>> leader) {
    Batch batch = request.getBatch();
    ByteWriter kept = new ByteWriter(batch.getChanges().size());
    IntStream.range(0, changes.size())
        .filter(place -> !refused.containsKey(place))
        .forEach(place -> ChangeCodec.write(kept, changes.get(place)));
    int count = changes.size() - refused.size();
    CompletableFuture<WriteReply> reply =
        count == 0
            ? completedFuture(WriteReply.getDefaultInstance())
            : leader.apply(
                request.toBuilder()
                    .setUrgent(Math.min(request.getUrgent(), count))
                    .setBatch(batch.toBuilder().setCount(count).setChanges(kept.toByteString()))
                    .build());
    return reply.thenApply(answer ->
        answer.hasRedirect() || !answer.getThrottled().isEmpty()
            ? answer
            : withRefusals(answer, batch.getCount(), refused));
  }

  private static WriteReply withRefusals(
      WriteReply answer, int count, Map<Integer, String> refused) {
    ByteReader decided = new ByteReader(answer.getDecisions());
    ByteWriter out = new ByteWriter(8 * count);
    for (int place = 0; place < count; place++) {
      WriteResult result =
          refused.containsKey(place)
              ? WriteResult.refused(Outcome.THROTTLED, refused.get(place))
              : ChangeCodec.readResult(decided, 0, 0);
      ChangeCodec.write(
          out,
          new WriteRules.Decision(
              result.outcome(),
              result.version(),
              null,
              List.of(),
              result.current(),
              result.reason()));
    }
    return answer.toBuilder().setDecisions(out.toByteString()).build();
  }
}
