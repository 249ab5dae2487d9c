package io.freshet.staging.links;

import io.freshet.runtime.Loop;
import io.freshet.staging.Question;
import io.freshet.staging.client.StagingClient;
import io.freshet.staging.wire.LinkedQuestion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Follows the parents' changes that were slow to spread until every shard's cut has their copies.
 * Those shards date a copy by its arrival, so only the parent's shard can tell how late it is.
 */
final class UnservedCopies {
  private static final long BETWEEN_QUESTIONS_NANOS = Duration.ofMillis(200).toNanos();
  private static final long UNKNOWN = Long.MAX_VALUE;

  private record Target(int shard, int group) {}

  /** One target's copies of the parents' changes from a sequence on. */
  private static final class Copies {
    long firstChange = UNKNOWN;
    long changedAtNanos;

    /** A sequence of the target that covers them. */
    long through = UNKNOWN;

    /** Whether that sequence covers the answers to the links that they set, too. */
    boolean coversLinks;
  }

  private final Loop loop;
  private final StagingClient staging;
  private final BooleanSupplier hasSecondHops;

  /** The first of each is asked about, and a second gathers all that come meanwhile. */
  private final Map<Target, Deque<Copies>> unserved = new LinkedHashMap<>();

  private int openQuestions;
  private long askedAtNanos;

  UnservedCopies(Loop loop, StagingClient staging, BooleanSupplier hasSecondHops) {
    this.hasSecondHops = hasSecondHops;
    this.loop = loop;
    this.staging = staging;
    askedAtNanos = loop.nanoTime() - BETWEEN_QUESTIONS_NANOS;
  }

  /**
   * A new leader does not know which copies the last one followed, so it follows all that were
   * sent. One group stands for all, since a shard answers with its head.
   */
  void inherit(int group, int shards) {
    follow(group, 1, 0, shards);
  }

  /** The change of this sequence and age has reached its items in so many shards. */
  void add(int group, long sequence, long ageNanos, int shards) {
    follow(group, sequence, ageNanos, shards);
    step();
  }

  private void follow(int group, long sequence, long ageNanos, int shards) {
    for (int shard = 0; shard < shards; shard++) {
      Deque<Copies> queue =
          unserved.computeIfAbsent(new Target(shard, group), _ -> new ArrayDeque<>(2));
      if (queue.size() < 2) {
        queue.add(new Copies());
      }
      Copies newest = queue.getLast();
      if (sequence < newest.firstChange) {
        newest.firstChange = sequence;
        newest.changedAtNanos = loop.nanoTime() - ageNanos;
      }
    }
  }

  long servedThrough() {
    return unserved.values().stream()
        .flatMap(Deque::stream)
        .mapToLong(copies -> copies.firstChange - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A question that fails is put again in a later step. */
  void step() {
    long now = loop.nanoTime();
    if (unserved.isEmpty() || openQuestions > 0 || now - askedAtNanos < BETWEEN_QUESTIONS_NANOS) {
      return;
    }
    askedAtNanos = now;
    openQuestions = unserved.size();
    new LinkedHashMap<>(unserved)
        .forEach((target, queue) -> {
          var _ = ask(target, queue).whenComplete((_, _) -> openQuestions--);
        });
  }

  private CompletableFuture<?> ask(Target target, Deque<Copies> queue) {
    Copies oldest = queue.element();
    if (oldest.through == UNKNOWN) {
      return staging
          .dateCopies(target.shard(), target.group(), loop.nanoTime() - oldest.changedAtNanos)
          .thenAccept(sequence -> oldest.through = sequence);
    }
    if (!oldest.coversLinks && hasSecondHops.getAsBoolean()) {
      return staging
          .ask(
              target.shard(),
              Question.LINKED,
              LinkedQuestion.newBuilder().setSequence(oldest.through).build())
          .thenAccept(linked -> {
            oldest.coversLinks = linked.getValue() >= oldest.through;
            oldest.through = Math.max(oldest.through, linked.getValue());
          });
    }
    return staging
        .cut(target.shard())
        .thenAccept(cut -> {
          if (cut >= oldest.through) {
            queue.remove();
          }
          if (queue.isEmpty()) {
            unserved.remove(target);
          }
        });
  }
}
