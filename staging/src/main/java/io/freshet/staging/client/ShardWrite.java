package io.freshet.staging.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.ImmutableIntArray;
import io.freshet.control.ClusterMap;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Outcome;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Futures;
import io.freshet.staging.Origin;
import io.freshet.staging.StagingMethods;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.rules.Overtaking;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.rules.SenderFields;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The changes of one {@code Staging.write} that go to one shard: how they are cut into requests,
 * and which may still go once one is refused.
 */
final class ShardWrite {
  private static final int MAX_REQUEST_BYTES = 512 << 10;
  private static final int MAX_BULK_ROWS_PER_REQUEST = 256;

  /** How often the rest goes again at once, after a log entry took only the start of a request. */
  private static final int MOST_CUTS = 16;

  /** What the shards of one write share. Each fills its own places in {@code results}. */
  record Whole(
      HubRoutes sender,
      Switches switches,
      long millis,
      Configuration configuration,
      Origin origin,
      List<? extends Change> changes,
      WriteResult[] results) {}

  /** One request's changes, with their places in the whole. */
  private final class Part {
    final ByteWriter encoded = new ByteWriter(1024);

    final ImmutableIntArray.Builder places = ImmutableIntArray.builder();
    final Batch.Builder batch = Batch.newBuilder();
    final BitSet groups = new BitSet();
    int count;
    int lastPlace;
    int urgent;
    boolean repeatable = true;
    boolean compares;
    boolean hasParents;
    boolean moved;

    void add(int place, boolean isUrgent) {
      Change change = whole.changes().get(place);
      ChangeCodec.write(encoded, change);
      if (!groups.get(change.group())) {
        groups.set(change.group());
        SenderFields.note(batch, whole.configuration(), change.group());
      }

      places.add(place);
      lastPlace = place;
      hasParents |= Parents.isParent(change.id());
      count++;
      repeatable &= !(change.unplaced() instanceof Change.Expect expect && expect.once() == null);
      compares |= change.unplaced() instanceof Change.Expect;
      urgent += isUrgent ? 1 : 0;
    }

    boolean endsBefore(Change next) {
      boolean isFull =
          encoded.size() >= MAX_REQUEST_BYTES
              || (whole.origin().bulk() && count >= MAX_BULK_ROWS_PER_REQUEST);
      return isFull
          && !(whole.origin().isAtomic() && whole.changes().get(lastPlace).id().equals(next.id()));
    }
  }

  private final Whole whole;
  private final int shard;
  private final int splits;
  private final List<Part> parts = new ArrayList<>();

  /** What follows a refusal has waited enough. */
  private int awaitedShards = 1;

  private int cuts;

  /** Whether it is the last try of some takedowns, with the changes that they take along. */
  private boolean takesAlong;

  private ShardWrite(Whole whole, int shard, int splits) {
    this.whole = whole;
    this.shard = shard;
    this.splits = splits;
  }

  /** Sorts some of a write's changes by shard, and encodes them. */
  static List<ShardWrite> route(Whole whole, ClusterMap map, IntStream places) {
    ShardWrite[] byShard = new ShardWrite[map.shards().size()];
    List<ShardWrite> writes = new ArrayList<>();
    (whole.origin().isAtomic() ? itemByItem(whole, places) : places)
        .forEach(place -> {
          int shard = map.shardOf(whole.changes().get(place).id());
          if (byShard[shard] == null) {
            byShard[shard] = new ShardWrite(whole, shard, map.sharding().splitsOf(shard));
            writes.add(byShard[shard]);
          }
          byShard[shard].add(place);
        });
    return writes;
  }

  private static IntStream itemByItem(Whole whole, IntStream places) {
    Map<ItemId, List<Integer>> byItem = new LinkedHashMap<>();
    places.forEach(place ->
        byItem
            .computeIfAbsent(whole.changes().get(place).id(), _ -> new ArrayList<>(2))
            .add(place));
    return byItem.values().stream().flatMap(List::stream).mapToInt(Integer::intValue);
  }

  /**
   * Completes once each change has its result. Call it on the loop.
   *
   * @param awaited whether their source sends nothing more until then
   */
  static CompletableFuture<Void> sendAll(List<ShardWrite> writes, boolean awaited) {
    writes.forEach(write -> write.awaitedShards = awaited ? writes.size() : 0);
    return CompletableFuture.allOf(
        writes.stream().map(ShardWrite::send).toArray(CompletableFuture[]::new));
  }

  private void add(int place) {
    add(
        place,
        !whole.origin().bulk()
            && Overtaking.isUrgent(
                whole.configuration(), whole.changes().get(place), whole.millis()));
  }

  private void add(int place, boolean urgent) {
    if (parts.isEmpty() || parts.getLast().endsBefore(whole.changes().get(place))) {
      parts.add(new Part());
    }
    parts.getLast().add(place, urgent);
  }

  private CompletableFuture<Boolean> send() {
    if (parts.isEmpty()) {
      return completedFuture(true);
    }
    CompletableFuture<?> sent =
        whole.origin().bulk()
            ? CompletableFuture.allOf(
                parts.stream().map(this::send).toArray(CompletableFuture[]::new))
            : sendInOrder(0);
    return sent.thenCompose(
        _ -> parts.stream().anyMatch(part -> part.moved) ? followSplit() : completedFuture(true));
  }

  /** Sends what a sealed shard refused again, by the next map. Without one, it stays throttled. */
  private CompletableFuture<Boolean> followSplit() {
    IntStream places = placesOf(parts.stream().filter(part -> part.moved).toList());
    return whole
        .switches()
        .after(shard, splits)
        .thenCompose(map -> sendAll(route(whole, map, places), true))
        .handle((_, _) -> true);
  }

  /** Once a part is refused, so are the later ones, or a change could overtake an earlier one. */
  private CompletableFuture<Boolean> sendInOrder(int index) {
    return send(parts.get(index))
        .thenCompose(refusal -> {
          if (refusal.isEmpty()) {
            return sendAfter(index);
          }
          List<Part> refused = parts.subList(index, parts.size());
          refused.stream().skip(1).forEach(part -> refuse(part, refusal.get()));
          boolean moved = refused.getFirst().moved;
          refused.forEach(part -> part.moved = moved);
          return refusal.get().outcome() == Outcome.THROTTLED && !moved
              ? sendUrgentOnly(refused)
              : completedFuture(true);
        });
  }

  /**
   * A change that the leader had no {@code Room} for holds back the later ones of its item. Those
   * that only found their log entry full go again, ahead of the later parts.
   */
  private CompletableFuture<Boolean> sendAfter(int index) {
    int[] throttled =
        placesOf(List.of(parts.get(index)))
            .filter(place -> whole.results()[place].outcome() == Outcome.THROTTLED)
            .toArray();
    if (throttled.length == 0) {
      return index + 1 == parts.size() ? completedFuture(true) : sendInOrder(index + 1);
    }
    boolean wasCut = Arrays.stream(throttled).anyMatch(this::wasCutOff);
    // A sender that repeats a whole request must get past the lines that it has sent before.
    boolean appliedAny =
        placesOf(List.of(parts.get(index)))
            .anyMatch(place -> whole.results()[place].outcome() == Outcome.APPLIED);
    boolean onlyRepeats = !appliedAny && throttled.length < parts.get(index).count;
    ShardWrite rest = followUp(wasCut && !onlyRepeats ? 1 : 0);
    int[] places =
        IntStream.concat(Arrays.stream(throttled), placesOf(parts.subList(index + 1, parts.size())))
            .toArray();
    // Only the shard knows the rows, so here any life may be a newer one.
    Overtaking<WriteResult> order =
        new Overtaking<>(
            whole.configuration(), changesAt(places), _ -> Life.UNNAMED, whole.millis());
    for (int at = 0; at < places.length; at++) {
      boolean wasRefused = at < throttled.length && !wasCutOff(places[at]);
      WriteResult refusal = wasRefused ? whole.results()[places[at]] : order.heldBack(at);
      if (refusal != null) {
        order.waits(at, refusal);
      }
    }
    Map<Integer, WriteResult> refusals = order.refusals();
    for (int at = 0; at < places.length; at++) {
      if (refusals.containsKey(at)) {
        whole.results()[places[at]] = refusals.get(at);
      } else {
        rest.add(places[at]);
      }
    }
    if (!wasCut || rest.cuts <= MOST_CUTS) {
      return rest.send().thenCompose(_ -> sendHeldTakedowns(index));
    }
    rest.parts.forEach(part -> rest.refuse(part, busy("the index is catching up")));
    return rest.sendUrgentOnly(rest.parts);
  }

  /** A takedown in a later part may yet take along what holds it back. */
  private CompletableFuture<Boolean> sendHeldTakedowns(int index) {
    int[] left =
        placesOf(parts.subList(index, parts.size()))
            .filter(place -> whole.results()[place].outcome().asksForResend())
            .toArray();
    boolean mayHaveLanded =
        Arrays.stream(left)
            .anyMatch(place -> whole.results()[place].outcome() != Outcome.THROTTLED);
    return takesAlong || index + 1 == parts.size() || mayHaveLanded
        ? completedFuture(true)
        : sendUrgentOf(left);
  }

  private boolean wasCutOff(int place) {
    return StagingMethods.ENTRY_IS_FULL.equals(whole.results()[place].reason());
  }

  private ShardWrite followUp(int moreCuts) {
    ShardWrite next = new ShardWrite(whole, shard, splits);
    next.cuts = cuts + moreCuts;
    next.takesAlong = takesAlong;
    return next;
  }

  /** Takedowns and deletes go through even when the changes beside them are throttled. */
  private CompletableFuture<Boolean> sendUrgentOnly(List<Part> refused) {
    if (refused.stream().allMatch(part -> part.urgent == part.count)) {
      return completedFuture(true);
    }
    return sendUrgentOf(placesOf(refused).toArray());
  }

  private CompletableFuture<Boolean> sendUrgentOf(int[] places) {
    ShardWrite urgent = followUp(0);
    urgent.takesAlong = true;
    BitSet going =
        whole.origin().isAtomic()
            ? Overtaking.urgentItems(whole.configuration(), changesAt(places), whole.millis())
            : Overtaking.urgentPlaces(whole.configuration(), changesAt(places), whole.millis());
    going.stream().forEach(at -> urgent.add(places[at], true));
    return urgent.send();
  }

  private List<? extends Change> changesAt(int[] places) {
    return Arrays.stream(places).mapToObj(whole.changes()::get).toList();
  }

  private static IntStream placesOf(List<Part> some) {
    return some.stream().flatMapToInt(part -> part.places.build().stream());
  }

  /** Gives the refusal, if the part as a whole was refused. */
  private CompletableFuture<Optional<WriteResult>> send(Part part) {
    WriteRequest request =
        WriteRequest.newBuilder()
            .setShard(shard)
            .setConfiguration(whole.configuration().version())
            .setSource(whole.origin().source())
            .setUrgent(part.urgent)
            .setPaysDebts(whole.origin().fetched() && !whole.origin().bulk())
            .setCompares(part.compares)
            .setAwaitedShards(awaitedShards)
            .setBatch(
                part.batch
                    .setBulk(whole.origin().bulk())
                    .setRanksAsStream(whole.origin().fetched() && whole.origin().bulk())
                    .setAtomicity(whole.origin().atomicity())
                    .setCount(part.count)
                    .setSplits(splits)
                    .setChanges(part.encoded.toByteString()))
            .build();
    return whole
        .sender()
        .send(request, part.repeatable)
        .handle((reply, failure) -> {
          if (failure != null) {
            return refuse(
                part,
                WriteResult.refused(
                    Outcome.UNAVAILABLE, String.valueOf(Futures.cause(failure).getMessage())));
          }
          if (!reply.getThrottled().isEmpty()) {
            part.moved = reply.getMoved();
            return refuse(part, busy(reply.getThrottled()));
          }
          ByteReader decisions = new ByteReader(reply.getDecisions());
          part.places
              .build()
              .forEach(place ->
                  whole.results()[place] =
                      ChangeCodec.readResult(
                          decisions,
                          part.hasParents ? tokenShard(place) : shard,
                          reply.getSequence()));
          return Optional.empty();
        });
  }

  private WriteResult busy(String why) {
    return WriteResult.refused(Outcome.THROTTLED, "shard " + shard + " is busy: " + why);
  }

  private int tokenShard(int place) {
    return Parents.isParent(whole.changes().get(place).id()) ? shard + Parents.SPREAD_TOKEN : shard;
  }

  private Optional<WriteResult> refuse(Part part, WriteResult refusal) {
    part.places.build().forEach(place -> whole.results()[place] = refusal);
    return Optional.of(refusal);
  }
}
