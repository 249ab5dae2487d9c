package io.freshet.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterView;
import io.freshet.control.Metadata;
import io.freshet.control.recovery.Inherited;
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
  private static final String CHANGED = "changed-ranking";
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final Environment environment;
  private final ClusterView cluster;
  private final Metadata metadata;
  private Function<Configuration, @Nullable CompletableFuture<?>> moveCutPast = _ -> null;

  private @Nullable Configuration noted;

  // Versions of the configuration.
  private long changed;
  private long settled;

  /** Until a node that has just started has read which change the control leader last took up. */
  private boolean lacksHistory;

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

  /** A recovery's configuration moves every cut on, and no node answers by an earlier one. */
  public static void recover(Inherited metadata, Configuration recovered) {
    metadata.put(SETTLED, encoded(recovered.version()));
  }

  /** Whether a search that was read under this configuration has final scores. */
  boolean isSettled(Configuration readUnder) {
    note(readUnder);
    return !lacksHistory && Math.min(settled, readUnder.version()) >= changed;
  }

  private void note(Configuration configuration) {
    Configuration last = noted;
    if (last != null && configuration.version() <= last.version()) {
      return;
    }
    noted = configuration;

    if (configuration.changesRanking()) {
      noteChange(configuration.version());
    } else if (last == null) {
      // The first version is no change.
      lacksHistory = configuration.version() > 2;
    } else if (configuration.ranksOtherThan(last)) {
      // A version that this node skipped has changed it. The later ones may never be settled.
      noteChange(last.version() + 1);
    }
  }

  private void noteChange(long version) {
    changed = Math.max(changed, version);
  }

  private void tick() {
    var map = cluster.map();
    Configuration present = map == null ? null : map.configuration();
    if (present == null) {
      return;
    }
    note(present);
    if ((lacksHistory || settled < changed) && !isAsking) {
      isAsking = true;
      var _ =
          (lacksHistory ? readHistory() : completedFuture(true))
              .thenCompose(_ -> metadata.get(SETTLED))
              .thenComposeAsync(
                  stored -> {
                    stored.ifPresent(entry -> settled = versionIn(entry));
                    lacksHistory = false;
                    return settle(present, stored.map(Metadata.Entry::revision).orElse(0L));
                  },
                  environment.loop())
              .whenCompleteAsync((_, _) -> isAsking = false, environment.loop());
    }
  }

  private CompletableFuture<?> readHistory() {
    return metadata
        .get(CHANGED)
        .thenAcceptAsync(
            stored -> stored.ifPresent(entry -> noteChange(versionIn(entry))), environment.loop());
  }

  private CompletableFuture<Boolean> settle(Configuration present, long revision) {
    CompletableFuture<?> moved = settled < changed ? moveCutPast.apply(present) : null;
    return moved == null
        ? completedFuture(false)
        : CompletableFuture.allOf(metadata.put(CHANGED, encoded(changed)), moved)
            .thenCompose(
                _ -> metadata.compareAndSet(SETTLED, revision, encoded(present.version())));
  }

  private static long versionIn(Metadata.Entry entry) {
    return Longs.fromByteArray(entry.value().toByteArray());
  }

  private static ByteString encoded(long version) {
    return ByteString.copyFrom(Longs.toByteArray(version));
  }
}
