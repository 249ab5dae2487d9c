package io.freshet.testbed.simulate;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.runtime.Loop;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A steady stream of batches that spread over many shards, as a fleet's sources send them. Only the
 * replicas' digests check their rows.
 */
final class Sources {
  private static final int BATCH_ROWS = 40;
  private static final int ITEMS_A_SHARD = 50;
  private static final int MOST_OPEN_BATCHES = 500;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final World world;
  private final Cluster cluster;
  private final Consumer<Duration> served;
  private Loop.@Nullable Timer next;
  private long version;
  private int open;

  /**
   * @param served hears the time from each batch's sending until a read showed its last change
   */
  Sources(World world, Cluster cluster, Consumer<Duration> served) {
    this.world = world;
    this.cluster = cluster;
    this.served = served;
  }

  void sendAt(double changesASecond) {
    next =
        world.schedule(
            Duration.ofNanos((long) (BATCH_ROWS * 1e9 / changesASecond)),
            () -> {
              if (open < MOST_OPEN_BATCHES) {
                open++;
                send(batch(), world.now());
              }
              sendAt(changesASecond);
            });
  }

  void stop() {
    if (next != null) {
      next.cancel();
    }
  }

  int openBatches() {
    return open;
  }

  private List<Change> batch() {
    Version now = Version.of(++version);
    return world
        .random()
        .ints(BATCH_ROWS, 0, ITEMS_A_SHARD * cluster.shape().shards())
        .distinct()
        .mapToObj(number -> ItemId.of("stream" + number))
        .<Change>map(id ->
            new Change.Put(id, Schema.QUALITY, now, Schema.steadyValue(id, Schema.QUALITY, now)))
        .toList();
  }

  private void send(List<Change> changes, Duration due) {
    Consumer<List<Change>> resend = again -> world.schedule(PAUSE, () -> send(again, due));
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().write(Schema.CONFIGURATION, Origin.live("stream"), changes),
        results -> {
          List<Change> again =
              IntStream.range(0, changes.size())
                  .filter(i -> results.get(i).outcome().asksForResend())
                  .mapToObj(changes::get)
                  .toList();
          if (again.isEmpty()) {
            await(changes.getLast().id(), results.getLast(), due);
          } else {
            resend.accept(again);
          }
        },
        () -> resend.accept(changes));
  }

  private void await(ItemId id, WriteResult write, Duration due) {
    Runnable again = () -> world.schedule(PAUSE, () -> await(id, write, due));
    cluster.ask(
        cluster.anyMachine(),
        node -> node.queries().inspect(id),
        found -> {
          if (found.sequence() >= write.sequence()) {
            open--;
            served.accept(world.now().minus(due));
          } else {
            again.run();
          }
        },
        again);
  }
}
