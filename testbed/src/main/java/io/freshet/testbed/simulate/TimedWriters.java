package io.freshet.testbed.simulate;

import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.simulation.World;
import io.freshet.staging.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One load machine of {@code bench}. It sends what has fallen due, as one batch through any
 * gateway, whenever it has a connection free. Only the replicas' digests check its rows.
 */
final class TimedWriters {
  private static final int LARGEST_BATCH = 2000;
  private static final int CHANGES_A_TAKEDOWN = 300;
  private static final int ITEMS_A_SHARD = 200;
  private static final Duration PAUSE = Duration.ofMillis(10);

  /** A change that has its answer. */
  record Written(Duration due, Duration acknowledged, int shard, long sequence) {}

  /**
   * @param gap the least time between two batches that are not full
   */
  record Plan(Origin origin, double changesASecond, int connections, Duration gap) {}

  private record Line(Change change, Duration due) {}

  private final World world;
  private final Cluster cluster;
  private final Plan plan;
  private final String prefix;
  private final int items;
  private final Duration start;
  private final List<Written> written = new ArrayList<>();
  private long sent;
  private int open;
  private boolean stopped;

  /**
   * @param prefix of its items' ids, which no other writer may have
   */
  TimedWriters(World world, Cluster cluster, String prefix, Plan plan) {
    this.world = world;
    this.cluster = cluster;
    this.prefix = prefix;
    this.plan = plan;
    items = ITEMS_A_SHARD * cluster.shards();
    start = world.now();
    world.schedule(Duration.ofNanos(world.random().nextLong(plan.gap().toNanos())), this::offer);
  }

  List<Written> written() {
    return written;
  }

  void stop() {
    stopped = true;
  }

  boolean isDone() {
    return stopped && open == 0;
  }

  private void offer() {
    if (stopped) {
      return;
    }
    long due = (long) (world.now().minus(start).toNanos() * plan.changesASecond() / 1e9);
    long least = plan.origin().bulk() ? LARGEST_BATCH : 1;
    for (; due - sent >= least && open < plan.connections(); least = LARGEST_BATCH) {
      List<Line> batch = new ArrayList<>();
      while (sent < due && batch.size() < LARGEST_BATCH) {
        batch.add(line(++sent));
      }
      open++;
      send(batch);
    }
    world.schedule(plan.gap(), this::offer);
  }

  private Line line(long number) {
    ItemId id = ItemId.of(prefix + world.random().nextInt(items));
    boolean takesDown = !plan.origin().bulk() && number % CHANGES_A_TAKEDOWN == 0;
    int group = takesDown ? Schema.MODERATION : Schema.QUALITY;
    // Such a version of QUALITY names no parent, and such a one of MODERATION hides.
    Version version = Version.of(4 * number + (takesDown ? 0 : 2));
    return new Line(
        new Change.Put(id, group, version, Schema.steadyValue(id, group, version)),
        start.plusNanos((long) (number * 1e9 / plan.changesASecond())));
  }

  private void send(List<Line> batch) {
    List<Change> changes = batch.stream().map(Line::change).toList();
    cluster.ask(
        cluster.anyMachine(),
        node -> node.staging().write(Schema.CONFIGURATION, plan.origin(), changes),
        results -> settle(batch, results),
        () -> world.schedule(PAUSE, () -> send(batch)));
  }

  private void settle(List<Line> batch, List<WriteResult> results) {
    List<Line> again = new ArrayList<>();
    for (int at = 0; at < batch.size(); at++) {
      WriteResult result = results.get(at);
      if (result.outcome().asksForResend()) {
        again.add(batch.get(at));
      } else {
        written.add(
            new Written(batch.get(at).due(), world.now(), result.shard(), result.sequence()));
      }
    }
    if (again.isEmpty()) {
      open--;
    } else {
      world.schedule(PAUSE, () -> send(again));
    }
  }
}
