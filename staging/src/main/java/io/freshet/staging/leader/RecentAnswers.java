package io.freshet.staging.leader;

import io.freshet.model.ByteReader;
import io.freshet.runtime.Loop;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.NamedPart;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The answers that a leader has lately given through a write hub. A gateway that gives its hub up
 * sends the same request itself. If the hub's copy came first, the gateway gets that copy's answer,
 * so a line that was applied says so and is no {@code duplicate} of itself.
 */
final class RecentAnswers {
  /** Longer than a gateway waits for a hub. */
  private static final Duration MEMORY = Duration.ofSeconds(3);

  /** A part's decisions follow those of so many changes. */
  private record Answer(CompletableFuture<WriteReply> whole, int before, int count, long atNanos) {
    /** Whether it is known to have ended without decisions. */
    boolean hasFailed() {
      return whole.isCompletedExceptionally() || (whole.isDone() && isRefusal(whole.join()));
    }

    WriteReply within(WriteReply reply) {
      ByteReader decisions = new ByteReader(reply.getDecisions());
      int from = ChangeCodec.pastResults(decisions, before);
      int to = ChangeCodec.pastResults(decisions, count);
      return reply.toBuilder().setDecisions(reply.getDecisions().substring(from, to)).build();
    }
  }

  private final Loop loop;
  private final SequencedMap<Long, Answer> byName = new LinkedHashMap<>();

  RecentAnswers(Loop loop) {
    this.loop = loop;
  }

  /**
   * @param write takes the request, unless a copy of it has come
   */
  CompletableFuture<WriteReply> answer(
      WriteRequest request, Supplier<CompletableFuture<WriteReply>> write) {
    Answer first = byName.get(request.getRepeats());
    if (first != null && !first.hasFailed()) {
      return first.whole().thenApply(reply -> isRefusal(reply) ? reply : first.within(reply));
    }
    CompletableFuture<WriteReply> reply = write.get();
    int before = 0;
    for (NamedPart part : request.getPartsList()) {
      if (part.getName() != 0) {
        byName.putIfAbsent(
            part.getName(), new Answer(reply, before, part.getCount(), loop.nanoTime()));
      }
      before += part.getCount();
    }
    // A caller that cancels its future must not cancel the one that is kept.
    return reply.copy();
  }

  private static boolean isRefusal(WriteReply reply) {
    return reply.hasRedirect() || !reply.getThrottled().isEmpty();
  }

  void forgetOld() {
    while (!byName.isEmpty()
        && loop.nanoTime() - byName.firstEntry().getValue().atNanos() > MEMORY.toNanos()) {
      var _ = byName.pollFirstEntry();
    }
  }
}
