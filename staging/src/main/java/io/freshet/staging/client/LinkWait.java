package io.freshet.staging.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.freshet.control.ClusterView;
import io.freshet.control.Placement;
import io.freshet.control.wire.Split;
import io.freshet.model.Fence;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.UnavailableException;
import io.freshet.staging.Question;
import io.freshet.staging.wire.LinkedQuestion;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Extends a fence over the answers to the links that its writes set. An item is pending, and may be
 * hidden, from the write that sets its link until its parent has been read. Whoever waits for that
 * write must not see this, so the wait fails if staging cannot say in time. On the loop only.
 */
final class LinkWait {
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Comparator<Answered> LATEST = Comparator.comparingLong(Answered::sequence);

  /** The links set up to {@code sequence} were answered by {@code through}. */
  private record Answered(long sequence, long through) {}

  /**
   * @param everyLink whether the links that await a backfill count too
   */
  private record Wait(boolean everyLink, long deadlineNanos) {}

  private final Loop loop;
  private final ClusterView cluster;
  private final StagingClient client;

  /** By shard, so that a token that is used again needs no leader. */
  private final Map<Integer, Answered> known = new HashMap<>();

  LinkWait(Loop loop, ClusterView cluster, StagingClient client) {
    this.loop = loop;
    this.cluster = cluster;
    this.client = client;
  }

  /**
   * @param everyLink whether the links that await a backfill count too
   */
  CompletableFuture<Fence> extend(Fence fence, boolean everyLink, long deadlineNanos) {
    Wait wait = new Wait(everyLink, deadlineNanos);
    int shards = requireNonNull(cluster.map()).placements().size();
    CompletableFuture<Fence> extended = completedFuture(fence);
    // The query refuses a token that names a shard which the cluster lacks.
    for (Map.Entry<Integer, Long> at : fence.sequences().headMap(shards).entrySet()) {
      extended = extended.thenCombine(cover(at.getKey(), at.getValue(), wait), Fence::merge);
    }
    return extended;
  }

  /** A child that took an item before its parent was read has to answer for it. */
  private CompletableFuture<Fence> cover(int shard, long sequence, Wait wait) {
    return linkedThrough(shard, sequence, wait)
        .thenCompose(through -> {
          CompletableFuture<Fence> covered = completedFuture(Fence.of(shard, through));
          for (Placement child : requireNonNull(cluster.map()).shards()) {
            Split split = child.split();
            if (split != null && split.getParent() == shard && split.getSealedAt() >= sequence) {
              covered =
                  covered.thenCombine(
                      cover(child.shard(), split.getOpenedAt(), wait), Fence::merge);
            }
          }
          return covered;
        });
  }

  private CompletableFuture<Long> linkedThrough(int shard, long sequence, Wait wait) {
    Answered answered = known.get(shard);
    if (answered != null && answered.sequence() >= sequence && !wait.everyLink()) {
      return completedFuture(answered.through());
    }
    return client
        .ask(
            shard,
            Question.LINKED,
            LinkedQuestion.newBuilder()
                .setSequence(sequence)
                .setEveryLink(wait.everyLink())
                .build())
        .handle((answer, failure) -> failure == null ? answer.getValue() : 0)
        .thenCompose(through -> {
          if (through >= sequence) {
            known.merge(shard, new Answered(sequence, through), BinaryOperator.maxBy(LATEST));
            return completedFuture(through);
          }
          return loop.nanoTime() - wait.deadlineNanos() > 0
              ? failedFuture(
                  new UnavailableException(
                      "the items of shard " + shard + " have not all read their parents yet"))
              : Futures.delay(loop, POLL).thenCompose(_ -> linkedThrough(shard, sequence, wait));
        });
  }
}
