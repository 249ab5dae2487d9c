package io.freshet.control.cut;

import io.freshet.control.group.Callbacks;
import io.freshet.control.layout.KeeperPlanner;
import io.freshet.control.wire.Epoch;
import io.freshet.control.wire.Keeper;
import io.freshet.control.wire.KeeperCall;
import io.freshet.control.wire.KeeperReply;
import io.freshet.control.wire.KeeperReply.Standing;
import io.freshet.model.Fence;
import io.freshet.runtime.Environment;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Ends an epoch, and finds a floor for the next: at or above every cut that it gave out. */
public final class Sealing {
  // The heads are ahead of what search holds, so a floor from the keepers is worth a short wait.
  private static final Duration WAIT_FOR_THE_REST = Duration.ofMillis(100);

  private final Environment env;
  private final Epoch epoch;
  private final Supplier<CompletableFuture<Fence>> heads;
  private final int majority;
  private final CompletableFuture<List<Long>> result = new CompletableFuture<>();
  private List<Long> floor;
  private int intact;
  private int restarted;
  private int silent;

  private Sealing(Environment env, Epoch epoch, Supplier<CompletableFuture<Fence>> heads) {
    this.env = env;
    this.epoch = epoch;
    this.heads = heads;
    majority = epoch.getKeepersCount() / 2 + 1;
    floor = epoch.getFloorList();
  }

  /**
   * @param heads reads each shard's last committed sequence, linearizably
   * @return the floor, or an {@link UnavailableException} after which it may be tried again
   */
  public static CompletableFuture<List<Long>> seal(
      Environment env, Epoch epoch, Supplier<CompletableFuture<Fence>> heads) {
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
      result.complete(floor);
    } else if (intact + restarted == majority) {
      env.loop().schedule(WAIT_FOR_THE_REST, this::takeHeads);
    }
  }

  private void unanswered(UnavailableException failure) {
    if (epoch.getKeepersCount() - ++silent < majority) {
      result.completeExceptionally(failure);
    }
  }

  /** Only now, with a majority sealed or gone, can no later change get into this epoch's cut. */
  private void takeHeads() {
    if (result.isDone()) {
      return;
    }
    int first = epoch.getRange() * KeeperPlanner.SHARDS_A_RANGE;
    Callbacks.whenDone(
        env.loop(),
        heads.get(),
        fence ->
            result.complete(
                Sequences.max(
                    floor,
                    IntStream.range(first, first + floor.size())
                        .mapToObj(fence::sequence)
                        .toList())),
        result::completeExceptionally);
  }
}
