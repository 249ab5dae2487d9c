package io.freshet.client;

import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/**
 * A writer's name and the seqs used under it. One call has it at a time. After a change that got no
 * final answer it begins a new round of seqs, so that no copy of that change can follow a later
 * one.
 */
final class Identity {
  private static final long ROUND = 1_000_000_000_000L;

  private final String name = "in-rounds:" + UUID.randomUUID();
  private long seq;

  List<WriteResult> send(List<Change> changes, Function<List<byte[]>, List<WriteResult>> write) {
    long before = seq;
    boolean isAnswered = false;
    try {
      List<WriteResult> results =
          write.apply(changes.stream().map(change -> change.toLine(name, () -> ++seq)).toList());
      isAnswered =
          results.stream().noneMatch(one -> one.outcome() == WriteResult.Outcome.UNAVAILABLE);
      return results;
    } finally {
      if (!isAnswered && seq != before) {
        seq += ROUND - seq % ROUND;
      }
    }
  }
}
