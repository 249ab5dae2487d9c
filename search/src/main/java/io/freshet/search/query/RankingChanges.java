package io.freshet.search.query;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterView;
import io.freshet.control.Metadata;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets only one set of weights and synonyms give unmarked answers at a cut. After a change, scores
 * are provisional until every live node has it and the cut has moved on. Use it on the loop.
 */
public final class RankingChanges {
  private static final String SETTLED = "settled-ranking";
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final Environment environment;
  private final ClusterView cluster;
  private final Metadata metadata;
  private Function<Configuration, @Nullable CompletableFuture<?>> moveCutPast = _ -> null;

  // Versions of the configuration.
  private long noted;
  private long changed;
  private long settled;

  private boolean isAsking;

  RankingChanges(Environment environment, ClusterView cluster, Metadata metadata) {
    this.environment = environment;
    this.cluster = cluster;
    this.metadata = metadata;
    environment.loop().repeat(PERIOD, this::tick);
  }

  /**
   * @param moveCutPast waits until every live node has a configuration, and then moves each shard's
   *     cut on; it gives null if that is another node's duty
   */
  public void settleBy(Function<Configuration, @Nullable CompletableFuture<?>> moveCutPast) {
    this.moveCutPast = moveCutPast;
  }

  /** Whether a search that was read under this configuration has final scores. */
  boolean isSettled(Configuration readUnder) {
    note(readUnder);
    return Math.min(settled, readUnder.version()) >= changed;
  }

  /** Before the finish of the upgrade, the control leader may be one that settles nothing. */
  private void note(Configuration configuration) {
    if (configuration.version() > noted && environment.level().isSince06()) {
      noted = configuration.version();
      changed = configuration.changesRanking() ? noted : changed;
    }
  }

  private void tick() {
    var map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    if (present == null) {
      return;
    }
    note(present);
    if (settled < changed && !isAsking) {
      isAsking = true;
      var _ =
          metadata
              .get(SETTLED)
              .thenComposeAsync(
                  stored -> {
                    stored.ifPresent(
                        entry -> settled = Longs.fromByteArray(entry.value().toByteArray()));
                    return settle(present, stored.map(Metadata.Entry::revision).orElse(0L));
                  },
                  environment.loop())
              .whenCompleteAsync((_, _) -> isAsking = false, environment.loop());
    }
  }

  private CompletableFuture<Boolean> settle(Configuration present, long revision) {
    CompletableFuture<?> moved = settled < changed ? moveCutPast.apply(present) : null;
    ByteString version = ByteString.copyFrom(Longs.toByteArray(present.version()));
    return moved == null
        ? CompletableFuture.completedFuture(false)
        : moved.thenCompose(_ -> metadata.compareAndSet(SETTLED, revision, version));
  }
}
