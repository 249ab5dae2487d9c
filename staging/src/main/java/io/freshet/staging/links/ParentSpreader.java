package io.freshet.staging.links;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.rules.Parents;
import io.freshet.staging.shard.LinkIndex;
import io.freshet.staging.shard.Shard;
import io.freshet.staging.wire.LinkBatch;
import io.freshet.staging.wire.ParentValue;
import io.freshet.staging.wire.Spread;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Carries the changes of the parents that live in one shard to their items in every shard. It runs
 * on that shard's leader. Only the list of unspread changes is durable: a new leader starts each
 * from the beginning, and skips the items that have it.
 *
 * <p>Every round moves all open changes on a little, so a small creator never waits for a large
 * one. Rounds are paced like bulk rows. But most parents have few items, so the first of them in
 * each shard go at once, as a live write.
 */
public final class ParentSpreader {
  public static final int MAX_OPEN = 256;
  private static final int ITEMS_PER_ROUND = 1024;
  private static final int FIRST_ITEMS = 128;
  private static final int CHANGES_PER_FIRST_ROUND = 8;

  /**
   * One parent's newest value on its way, with the place reached in each shard that is not done.
   *
   * @param sending the shards that have not answered a round with it yet
   */
  private record Open(
      ItemId parent,
      long sequence,
      ParentValue value,
      Map<Integer, ByteString> places,
      Set<Integer> sending) {}

  /** Each has one round under way at most. */
  private record Lane(int target, boolean paced) {}

  private final Loop loop;
  private final Shard shard;
  private final int home;
  private final IntSupplier shardsInMap;
  private final StagingClient staging;
  private final OwedParents owedParents;
  private final Runnable wake;
  private final Map<ItemId, Open> open = new LinkedHashMap<>();
  private final Set<Lane> busy = new HashSet<>();
  private int shardCount;
  private boolean finishing;
  private boolean full;

  ParentSpreader(
      Loop loop,
      Shard shard,
      int home,
      IntSupplier shardsInMap,
      StagingClient staging,
      OwedParents owedParents,
      Runnable wake) {
    this.loop = loop;
    this.shard = shard;
    this.home = home;
    this.shardsInMap = shardsInMap;
    this.staging = staging;
    this.owedParents = owedParents;
    this.wake = wake;
  }

  /** Whether so many changes are waiting that bulk rows must not add to them. */
  boolean isFull() {
    return full;
  }

  void step() {
    if (shardCount != shardsInMap.getAsInt()) {
      // Items that were not reached may have moved to a new shard.
      shardCount = shardsInMap.getAsInt();
      open.clear();
    }
    List<LinkIndex.Unspread> unspread = shard.links().unspread(MAX_OPEN);
    full = unspread.size() == MAX_OPEN;
    Set<ItemId> parents = new HashSet<>();
    LinkBatch.Builder finished = LinkBatch.newBuilder();
    for (LinkIndex.Unspread change : unspread) {
      parents.add(change.parent());
      Open spreading = open.get(change.parent());
      if (spreading == null || spreading.sequence() < change.sequence()) {
        open.put(change.parent(), start(change.parent()));
      } else if (spreading.places().isEmpty()) {
        finished.addFinished(ByteString.copyFrom(change.key()));
      }
    }
    open.keySet().retainAll(parents);
    for (int target = 0; target < shardCount && !open.isEmpty(); target++) {
      sendRound(new Lane(target, false));
      sendRound(new Lane(target, true));
    }
    if (!finishing && finished.getFinishedCount() > 0) {
      finishing = true;
      send(home, finished, 0, _ -> finishing = false);
    }
  }

  private Open start(ItemId parent) {
    Row row = shard.wholeRow(parent);
    owedParents.saw(parent, row, true);
    Map<Integer, ByteString> places = new HashMap<>();
    IntStream.range(0, shardCount).forEach(target -> places.put(target, ByteString.EMPTY));
    return new Open(
        parent,
        row.sequence(),
        ParentValue.newBuilder()
            .setGroup(Parents.groupOf(parent))
            .setRow(ByteString.copyFrom(row.bytes()))
            .build(),
        places,
        new HashSet<>());
  }

  /** The changes that a lane's next round would carry. */
  private List<Open> due(Lane lane) {
    List<Open> first = new ArrayList<>();
    List<Open> paced = new ArrayList<>();
    for (Open spreading : open.values()) {
      ByteString place = spreading.places().get(lane.target());
      if (place != null && !spreading.sending().contains(lane.target())) {
        (place.isEmpty() && first.size() < CHANGES_PER_FIRST_ROUND ? first : paced).add(spreading);
      }
    }
    return lane.paced() ? paced : first;
  }

  private void sendRound(Lane lane) {
    List<Open> round = busy.contains(lane) ? List.of() : due(lane);
    if (round.isEmpty()) {
      return;
    }
    busy.add(lane);
    int target = lane.target();
    LinkBatch.Builder batch = LinkBatch.newBuilder();
    for (Open spreading : round) {
      spreading.sending().add(target);
      batch.addSpreads(
          Spread.newBuilder()
              .setParent(ByteString.copyFrom(spreading.parent().utf8()))
              .setValue(spreading.value())
              .setAfter(requireNonNull(spreading.places().get(target)))
              .setLimit(lane.paced() ? ITEMS_PER_ROUND / round.size() : FIRST_ITEMS));
    }
    send(
        target,
        batch,
        lane.paced() ? ITEMS_PER_ROUND : 0,
        answer -> {
          busy.remove(lane);
          round.forEach(spreading -> spreading.sending().remove(target));
          answer
              .map(ByteReader::new)
              .ifPresent(places ->
                  round.forEach(spreading -> {
                    byte[] reached = places.sized();
                    spreading
                        .places()
                        .compute(
                            target,
                            (_, _) -> reached.length == 0 ? null : ByteString.copyFrom(reached));
                  }));
        });
  }

  /** After a failure the leader's next tick tries again. */
  private void send(
      int target, LinkBatch.Builder batch, int pacedRows, Consumer<Optional<ByteString>> done) {
    Futures.guard(
        loop,
        staging
            .link(target, batch.build(), pacedRows)
            .thenAccept(answer -> {
              done.accept(answer);
              answer.ifPresent(_ -> wake.run());
            }));
  }
}
