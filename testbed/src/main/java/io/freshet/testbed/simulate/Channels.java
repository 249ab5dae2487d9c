package io.freshet.testbed.simulate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.model.Change;
import io.freshet.model.Fence;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The parents of the linked group: it renames and bans them, and knows what their items must show.
 * An item's quality names its channel, so items join, change and leave channels all the time.
 */
final class Channels {
  static final int COUNT = 3;

  private static final Duration RESEND_PAUSE = Duration.ofMillis(100);
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(5);

  private final World world;
  private final Referee referee;
  private final Cluster cluster;
  private final ParentHistory history;
  private final List<Fence> tokens = new ArrayList<>(Collections.nCopies(COUNT, Fence.NONE));
  private int unanswered;

  Channels(World world, Referee referee, Cluster cluster, ParentHistory history) {
    this.history = history;
    this.world = world;
    this.referee = referee;
    this.cluster = cluster;
  }

  /** Writes a channel's next version, and then reads the item with that write's token. */
  void rename(ItemId watched) {
    int channel = world.random().nextInt(COUNT);
    unanswered++;
    send(channel, history.nextVersion(channel), watched);
  }

  private void send(int channel, long version, ItemId watched) {
    Change put =
        new Change.Put(
            ItemId.of(Schema.channel(channel)),
            Schema.CHANNEL,
            Version.of(version),
            Schema.channelValue(Schema.channel(channel), version));
    Runnable resend = () -> world.schedule(RESEND_PAUSE, () -> send(channel, version, watched));
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().write(Schema.CONFIGURATION, Origin.live("channels"), List.of(put)),
        results -> {
          WriteResult result = results.getFirst();
          if (result.outcome().asksForResend()) {
            resend.run();
            return;
          }
          unanswered--;
          history.acknowledge(channel, version);
          if (version == history.issued(channel)) {
            tokens.set(channel, result.token());
          }
          watch(watched, result.token(), channel, version);
        },
        resend);
  }

  private void watch(ItemId id, Fence token, int channel, long version) {
    cluster.ask(
        cluster.anyMachine(),
        node -> node.queries().get(id, token),
        found -> {
          ItemRecord record = found.record();
          Row row = record == null ? Row.EMPTY : record.row();
          referee.require(
              !inherits(row, channel) || shownVersion(row) >= version,
              Check.SERVED_EXACTLY_AT_THE_CUT,
              "a get that waited for version %d of its channel gave %s",
              version,
              row);
        },
        () -> {});
  }

  /** Asks whether every rename has reached its items, and no item waits for its parent. */
  void askIfSettled(Consumer<Boolean> settled) {
    if (unanswered > 0) {
      settled.accept(false);
      return;
    }
    cluster.ask(
        cluster.anyMachine(),
        node -> isSettled(node.staging()),
        settled,
        () -> settled.accept(false));
  }

  private CompletableFuture<Boolean> isSettled(Staging staging) {
    CompletableFuture<Boolean> settled = completedFuture(true);
    for (Fence token : tokens) {
      settled = settled.thenCombine(staging.settle(token, SETTLE_LIMIT), (so, _) -> so);
    }
    for (int shard = 0; shard < cluster.shards(); shard++) {
      settled =
          settled.thenCombine(
              staging.status(shard),
              (so, status) -> so && status.owed().getOrDefault(Schema.CHANNEL, 0L) == 0);
    }
    return settled;
  }

  /** Once all is settled, an item shows the last version of its channel. */
  void checkSettled(ItemId id, Row row) {
    for (int channel = 0; channel < COUNT; channel++) {
      referee.require(
          !inherits(row, channel) || shownVersion(row) == history.issued(channel),
          Check.CONVERGES,
          "%s lacks version %d of its channel: %s",
          id,
          history.issued(channel),
          row);
    }
  }

  private static boolean inherits(Row row, int channel) {
    return Schema.channel(channel).equals(Schema.channelOf(row))
        && row.cell(Schema.CHANNEL).owed() == null;
  }

  private static long shownVersion(Row row) {
    return Schema.channelVersion(row.cell(Schema.CHANNEL).fields());
  }
}
