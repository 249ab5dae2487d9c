package io.freshet.staging.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.model.Fence;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.rules.Parents;
import java.time.Duration;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * {@code Staging.settle}: turns a token into a fence that covers its writes' work on linked groups
 * too.
 */
final class TokenSettler {
  private static final Duration SPREAD_POLL = Duration.ofMillis(20);

  private final Loop loop;
  private final ClusterView cluster;
  private final StagingClient client;
  private final LinkWait links;

  TokenSettler(Loop loop, ClusterView cluster, StagingClient client) {
    this.loop = loop;
    this.cluster = cluster;
    this.client = client;
    this.links = new LinkWait(loop, cluster, client);
  }

  CompletableFuture<Fence> settle(Fence token, Duration timeout) {
    long deadline = loop.nanoTime() + timeout.toNanos();
    CompletableFuture<Fence> spread = settleSpreads(token, deadline);
    // A spread reaches only the items whose links are indexed.
    boolean everyLink = !token.sequences().tailMap(Parents.SPREAD_TOKEN).isEmpty();
    CompletableFuture<Fence> settled = spread;
    // The answer to a first hop sets the link of the second.
    for (int left = token.sequences().isEmpty() ? 0 : hops(); left > 0; left--) {
      settled =
          settled.thenCompose(
              fence -> Futures.onLoop(loop, () -> links.extend(fence, everyLink, deadline)));
    }
    return settled;
  }

  private int hops() {
    ClusterMap map = cluster.map();
    Configuration configuration = map == null ? null : map.configuration();
    return configuration == null
        ? 0
        : configuration.groups().stream()
            .filter(group -> group.link() != null)
            .mapToInt(group -> configuration.inputsOf(group).size())
            .max()
            .orElse(0);
  }

  private CompletableFuture<Fence> settleSpreads(Fence token, long deadline) {
    SortedMap<Integer, Long> spreads = token.sequences().tailMap(Parents.SPREAD_TOKEN);
    if (spreads.isEmpty()) {
      return completedFuture(token);
    }
    Fence ordinary = new Fence(token.sequences().headMap(Parents.SPREAD_TOKEN));
    return CompletableFuture.allOf(
            spreads.entrySet().stream()
                .map(spread ->
                    awaitSpread(
                        spread.getKey() - Parents.SPREAD_TOKEN, spread.getValue(), deadline))
                .toArray(CompletableFuture[]::new))
        .thenCompose(_ -> client.fence())
        .thenApply(ordinary::merge);
  }

  private CompletableFuture<Boolean> awaitSpread(int shard, long sequence, long deadlineNanos) {
    return client
        .spreadThrough(shard)
        .thenCompose(spread -> {
          if (spread >= sequence) {
            return completedFuture(true);
          }
          return loop.nanoTime() - deadlineNanos > 0
              ? failedFuture(
                  new UnavailableException("the change has not reached all the parent's items yet"))
              : Futures.delay(loop, SPREAD_POLL)
                  .thenCompose(_ -> awaitSpread(shard, sequence, deadlineNanos));
        });
  }
}
