package io.freshet.server.routes.status;

import static java.util.Objects.requireNonNull;

import io.freshet.control.ClusterMap;
import io.freshet.control.ControlStatus;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.runtime.Futures;
import io.freshet.server.jobs.TimeLeft;
import io.freshet.server.routes.Backend;
import io.freshet.staging.Staging;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The splits in the reply of {@code /v1/status}.
 *
 * @param shardsWanted how many shards there will be once those begun or asked for have ended
 */
record Splitting(boolean automatic, int shardsWanted, List<Progress> splits) {
  /**
   * @param stage {@code founding}, {@code copying}, {@code taking_over} or {@code dropping}
   * @param progress about the share of the child's items that have been copied, or dropped
   * @param secondsLeft of the stage; null until this node has seen it move
   */
  record Progress(
      int parent, int child, String stage, double progress, @Nullable Long secondsLeft) {
    Progress(int parent, int child, String stage, double progress) {
      this(parent, child, stage, progress, null);
    }

    Progress timed(TimeLeft timeLeft) {
      return new Progress(
          parent, child, stage, progress, timeLeft.seconds(List.of(child, stage), progress));
    }
  }

  static CompletableFuture<Splitting> of(
      Backend backend,
      ClusterMap map,
      ControlStatus control,
      TimeLeft timeLeft,
      CompletableFuture<List<Optional<Staging.ShardStatus>>> serving) {
    List<Placement> filling =
        map.placements().subList(map.shards().size(), map.placements().size());
    return Futures.all(
            filling.stream()
                .map(child -> backend.attempt(backend.staging().status(child.shard())))
                .toList())
        .thenCombine(
            serving,
            (children, parents) -> {
              List<Optional<Staging.ShardStatus>> statuses =
                  Stream.concat(parents.stream(), children.stream()).toList();
              // A shard takes part in one split at a time, which is that of its newest child.
              Map<Integer, Placement> newest = new TreeMap<>();
              map.placements().stream()
                  .filter(shard -> shard.split() != null)
                  .forEach(child -> newest.put(splitOf(child).getParent(), child));
              return new Splitting(
                  control.automaticSplits(),
                  control.shardsWanted(),
                  newest.values().stream()
                      .flatMap(child -> progress(child, statuses).stream())
                      .map(split -> split.timed(timeLeft))
                      .toList());
            });
  }

  private static Optional<Progress> progress(
      Placement child, List<Optional<Staging.ShardStatus>> statuses) {
    Split split = splitOf(child);
    Optional<Staging.ShardStatus> parent = statuses.get(split.getParent());
    long items = items(statuses.get(child.shard()));
    if (child.serves()) {
      return parent
          .map(Staging.ShardStatus::leftoverItems)
          .map(left ->
              new Progress(split.getParent(), child.shard(), "dropping", 1 - share(left, items)));
    }
    String stage = split.getStage().name().substring("STAGE_".length()).toLowerCase(Locale.ROOT);
    return Optional.of(
        new Progress(split.getParent(), child.shard(), stage, share(2 * items, items(parent))));
  }

  private static Split splitOf(Placement child) {
    return requireNonNull(child.split());
  }

  private static long items(Optional<Staging.ShardStatus> status) {
    return status.map(Staging.ShardStatus::items).orElse(0L);
  }

  private static double share(long part, long whole) {
    return Math.min(1, (double) part / Math.max(1, whole));
  }
}
