package io.freshet.control.cut;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.Cuts;
import io.freshet.control.group.Callbacks;
import io.freshet.control.layout.KeeperPlanner;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.KeeperCall;
import io.freshet.control.wire.KeeperReply;
import io.freshet.control.wire.KeeperReply.Standing;
import io.freshet.runtime.Environment;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Ends an epoch, and finds a floor for the next: at or above every cut that it gave out. */
public final class Sealing {
  /** Stands for a shard, to ask for the last time that was committed. */
  public static final int CLOCK = -1;

  // The heads are ahead of what search holds, so a floor from the keepers is worth a short wait.
  private static final Duration WAIT_FOR_THE_REST = Duration.ofMillis(100);

  private final Environment env;
  private final Epoch epoch;
  private final IntFunction<CompletableFuture<Long>> heads;
  private final int majority;
  private final CompletableFuture<List<Long>> result = new CompletableFuture<>();
  private List<Long> floor;
  private int intact;
  private int restarted;
  private int silent;

  private Sealing(Environment env, Epoch epoch, IntFunction<CompletableFuture<Long>> heads) {
    this.env = env;
    this.epoch = epoch;
    this.heads = heads;
    majority = epoch.getKeepersCount() / 2 + 1;
    floor = Sequences.floorOf(epoch);
  }

  /**
   * @param heads reads a shard's last committed sequence, or the {@link #CLOCK}, linearizably
   * @return the floor, with {@link Cuts#UNKNOWN} where none was found, or an {@link
   *     UnavailableException} after which it may be tried again
   */
  public static CompletableFuture<List<Long>> seal(
      Environment env, Epoch epoch, IntFunction<CompletableFuture<Long>> heads) {
    Sealing sealing = new Sealing(env, epoch, heads);
    for (Keeper keeper : epoch.getKeepersList()) {
      Callbacks.whenDone(
          env.loop(),
          KeeperService.call(env.rpc(), epoch, keeper, KeeperCall.newBuilder().setSeal(true)),
          sealing::answered,
          sealing::unanswered);
    }
    return sealing.result;
  }

  private void answered(KeeperReply reply) {
    if (reply.getStanding() == Standing.STANDING_INTACT) {
      intact++;
      floor = Sequences.max(floor, reply.getSequencesList());
    } else {
      restarted++;
    }
    if (intact == majority) {
      takeHeads(epoch.getRecoveringList(), epoch.getUnknownList());
    } else if (intact + restarted == majority) {
      env.loop()
          .schedule(
              WAIT_FOR_THE_REST,
              () -> {
                if (intact < majority) {
                  takeAllHeads();
                }
              });
    }
  }

  private void takeAllHeads() {
    List<Integer> all = IntStream.range(0, epoch.getFloorCount()).boxed().toList();
    Callbacks.whenDone(
        env.loop(),
        epoch.getRange() == 0 ? heads.apply(CLOCK) : completedFuture(0L),
        millis -> {
          floor =
              millis == 0
                  ? floor
                  : Sequences.max(floor, Sequences.only(KeeperPlanner.TIME_PLACE, millis));
          takeHeads(all, all);
        },
        result::completeExceptionally);
  }

  private void unanswered(UnavailableException failure) {
    if (epoch.getKeepersCount() - ++silent < majority) {
      result.completeExceptionally(failure);
    }
  }

  /**
   * Only now, with a majority sealed or gone, can no later change get into this epoch's cut. A
   * shard without a leader must not keep the others from being queried, so its cut stays unknown.
   *
   * @param unknown the places of which the keepers know too little
   */
  private void takeHeads(List<Integer> asked, List<Integer> unknown) {
    int first = epoch.getRange() * KeeperPlanner.SHARDS_A_RANGE;
    List<Long> next = new ArrayList<>(floor);
    unknown.forEach(place -> next.set(place, Cuts.UNKNOWN));
    List<CompletableFuture<Long>> reads =
        asked.stream()
            .map(place ->
                heads
                    .apply(first + place)
                    .thenApply(head -> next.set(place, Math.max(head, floor.get(place))))
                    .exceptionally(_ -> Cuts.UNKNOWN))
            .toList();
    Futures.guard(env.loop(), Futures.all(reads).thenApply(_ -> result.complete(next)));
  }
}
