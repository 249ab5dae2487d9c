package io.freshet.sources.resolve;

import io.freshet.sources.resolve.Endpoint.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The questions that wait at an {@link Endpoint}, and which of them make up its next request. One
 * thread uses it at a time.
 */
final class Questions<Q, R> {
  private static final int MAX_QUEUED = 50_000;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** What was refused before may be mended by now, so it gets one request in so many at least. */
  private static final int TURN_OF_THE_REFUSED = 16;

  record Ask<Q, R>(
      Q question, int bytes, Priority priority, long expiresAt, CompletableFuture<R> answer) {}

  /** One priority's questions. The halves of its refused batches take turns with the others. */
  private final class Line {
    final Deque<Ask<Q, R>> single = new ArrayDeque<>();
    final Deque<List<Ask<Q, R>>> halves = new ArrayDeque<>();
    boolean sentHalf;

    boolean isEmpty() {
      return single.isEmpty() && halves.isEmpty();
    }
  }

  private final Map<Priority, Line> lines = new EnumMap<>(Priority.class);
  private final int batchSize;

  /** How many of those refused before go together. It grows while the server takes them. */
  private int refusedTogether = 1;

  private long turns;

  Questions(int batchSize) {
    this.batchSize = batchSize;
  }

  /** Says false if there is no room. */
  boolean offer(Ask<Q, R> ask) {
    Deque<Ask<Q, R>> queue = line(ask.priority()).single;
    return queue.size() < MAX_QUEUED && queue.add(ask);
  }

  /** Each half keeps the priority of its most urgent question, which is its first. */
  void halve(List<Ask<Q, R>> batch) {
    int middle = batch.size() / 2;
    Stream.of(batch.subList(0, middle), batch.subList(middle, batch.size()))
        .forEach(half -> line(half.getFirst().priority()).halves.add(half));
  }

  void noteAnswer(List<Ask<Q, R>> batch, boolean taken) {
    if (batch.getFirst().priority() == Priority.REFUSED_BEFORE) {
      refusedTogether = taken ? Math.min(2 * refusedTogether, batchSize) : 1;
    }
  }

  boolean isEmpty() {
    return lines.values().stream().allMatch(Line::isEmpty);
  }

  List<Ask<Q, R>> takeExpired(long nowNanos) {
    List<Ask<Q, R>> expired = new ArrayList<>();
    for (Line line : lines.values()) {
      while (!line.single.isEmpty() && line.single.getFirst().expiresAt() - nowNanos < 0) {
        expired.add(line.single.removeFirst());
      }
    }
    return expired;
  }

  /** Empty if nothing waits. Questions that were refused before share a batch with no others. */
  List<Ask<Q, R>> takeBatch() {
    Line refused = line(Priority.REFUSED_BEFORE);
    Line first =
        ++turns % TURN_OF_THE_REFUSED == 0 && !refused.isEmpty()
            ? refused
            : lines.values().stream().filter(line -> !line.isEmpty()).findFirst().orElse(refused);
    first.sentHalf = !first.halves.isEmpty() && (!first.sentHalf || first.single.isEmpty());
    if (first.sentHalf) {
      return first.halves.removeFirst();
    }
    List<Ask<Q, R>> batch = new ArrayList<>();
    int most = first == refused ? refusedTogether : batchSize;
    long bytes = 0;
    for (Line line : lines.values()) {
      while ((line == refused) == (first == refused)
          && !line.single.isEmpty()
          && batch.size() < most
          && bytes < MAX_BATCH_BYTES) {
        batch.add(line.single.removeFirst());
        bytes += batch.getLast().bytes();
      }
    }
    return batch;
  }

  private Line line(Priority priority) {
    return lines.computeIfAbsent(priority, _ -> new Line());
  }
}
