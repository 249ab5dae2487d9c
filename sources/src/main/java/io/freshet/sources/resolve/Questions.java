package io.freshet.sources.resolve;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.freshet.model.ItemId;
import io.freshet.runtime.Futures;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.resolve.Endpoint.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The questions that wait at an {@link Endpoint}, and which of them make up its next request. One
 * thread uses it at a time.
 */
final class Questions<Q, R> {
  private static final int MAX_QUEUED = 50_000;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** What failed before may be mended by now, so it gets one request in so many at least. */
  private static final int TURN_OF_THE_FAILED = 16;

  /**
   * Hot items and stuck debts never run out, so bulk work gets one request in so many of theirs.
   */
  static final int TURN_OF_BULK = 16;

  private static final int TURN_OF_RETRIES_AMONG_HOT = 4;

  /** The search for a bad question never has so many requests taken in a row. */
  private static final int TAKEN_BEFORE_JOINING = 6;

  /** A rate limit of one request in two seconds lets fewer trials than this fail in a row. */
  private static final int FAILED_TRIALS_TO_FORGET = 5;

  /** What became of a request. */
  enum Fate {
    TAKEN,
    REFUSED,
    UNANSWERED
  }

  record Ask<Q, R>(
      Q question,
      @Nullable ItemId subject,
      int bytes,
      Priority priority,
      long expiresAt,
      CompletableFuture<R> answer) {
    @Override
    @SuppressWarnings("ReferenceEquality") // Each question has an answer of its own.
    public boolean equals(@Nullable Object other) {
      return other instanceof Ask<?, ?> ask && answer == ask.answer;
    }

    @Override
    public int hashCode() {
      return answer.hashCode();
    }
  }

  /** One priority's questions. The halves of its refused batches take turns with the others. */
  private final class Line {
    final SequencedSet<Ask<Q, R>> single = new LinkedHashSet<>();
    final Deque<List<Ask<Q, R>>> halves = new ArrayDeque<>();
    final Priority priority;
    boolean sentHalf;
    boolean lastUnanswered;
    long lastTurn;
    long takenInARow;

    /** How many suspects go together. It doubles while the server takes them, and halves if not. */
    int trust = 1;

    /** The trust to go on with after a rest. It doubles whenever the trial is taken. */
    int trustAfterRest = 1;

    boolean rested;
    int failedTrials;

    /** Stands for the first request since the last rest. */
    @Nullable Ask<Q, R> trial;

    Line(Priority priority) {
      this.priority = priority;
    }

    /** Bulk work, and what may hang, leave the last places for requests to new questions. */
    boolean maySend(boolean crowded) {
      return !isEmpty()
          && !(crowded && lastUnanswered && !priority.isNew())
          && !(priority.isBulk() && bulkHasItsPlaces.getAsBoolean());
    }

    boolean sharesBatches() {
      return !priority.isSuspect() && !priority.isBulk();
    }

    boolean isEmpty() {
      return single.isEmpty() && halves.isEmpty();
    }
  }

  private final Map<Priority, Line> lines = new EnumMap<>(Priority.class);
  private final SetMultimap<ItemId, Ask<Q, R>> bySubject = LinkedHashMultimap.create();
  private final int batchSize;
  private final BooleanSupplier bulkHasItsPlaces;

  private long turns;
  private boolean overtook;

  Questions(int batchSize, BooleanSupplier bulkHasItsPlaces) {
    this.bulkHasItsPlaces = bulkHasItsPlaces;
    this.batchSize = batchSize;
  }

  /** Says false if there is no room. */
  boolean offer(Ask<Q, R> ask) {
    Set<Ask<Q, R>> queue = line(ask.priority()).single;
    if (queue.size() >= MAX_QUEUED) {
      return false;
    }
    if (ask.subject() != null) {
      bySubject.put(ask.subject(), ask);
    }
    return queue.add(ask);
  }

  private Ask<Q, R> remove(Ask<Q, R> ask) {
    line(ask.priority()).single.remove(ask);
    bySubject.remove(ask.subject(), ask);
    return ask;
  }

  /**
   * An item takes one turn, however many questions wait about it in whichever lines. The last of
   * them is sent, and those that differ from it fail.
   */
  private Ask<Q, R> takeWithItsLike(Ask<Q, R> first) {
    if (first.subject() == null || bySubject.get(first.subject()).size() == 1) {
      return remove(first);
    }
    List<Ask<Q, R>> all = List.copyOf(bySubject.get(first.subject()));
    Ask<Q, R> last = all.getLast();
    all.forEach(this::remove);
    for (Ask<Q, R> earlier : all.subList(0, all.size() - 1)) {
      last.answer()
          .whenComplete((answer, failure) -> {
            if (failure != null) {
              earlier.answer().completeExceptionally(Futures.cause(failure));
            } else if (earlier.question().equals(last.question())) {
              earlier.answer().complete(answer);
            } else {
              earlier
                  .answer()
                  .completeExceptionally(new UnavailableException("it has changed again"));
            }
          });
    }
    return new Ask<>(
        last.question(),
        last.subject(),
        last.bytes(),
        first.priority(),
        last.expiresAt(),
        last.answer());
  }

  /** Each half keeps the priority of its most urgent question, which is its first. */
  void halve(List<Ask<Q, R>> batch) {
    int middle = batch.size() / 2;
    Stream.of(batch.subList(0, middle), batch.subList(middle, batch.size()))
        .forEach(half -> line(half.getFirst().priority()).halves.add(half));
  }

  /**
   * The server is being spared. If the first request after such a rest is taken time and again, the
   * failures between are a rate limit's, and smaller batches would only waste what it allows.
   */
  void rest() {
    for (Line line : List.of(line(Priority.UNANSWERED_BEFORE), line(Priority.BULK_SUSPECT))) {
      line.rested = true;
      line.trust = Math.max(line.trust, line.trustAfterRest);
    }
  }

  void note(List<Ask<Q, R>> batch, Fate fate) {
    Line line = line(batch.getFirst().priority());
    if (batch.getFirst().equals(line.trial)) {
      noteTrial(line, fate);
    }
    line.lastUnanswered = fate == Fate.UNANSWERED;
    line.takenInARow = fate == Fate.TAKEN ? line.takenInARow + 1 : 0;
    line.trust =
        Math.clamp(
            fate == Fate.TAKEN ? 2L * line.trust : line.trust / 2, 1, Math.max(2, batchSize));
  }

  private void noteTrial(Line line, Fate fate) {
    line.trial = null;
    line.failedTrials = fate == Fate.TAKEN ? 0 : line.failedTrials + 1;
    if (fate == Fate.TAKEN) {
      line.trustAfterRest = Math.min(2 * line.trustAfterRest, batchSize);
    } else if (line.failedTrials >= FAILED_TRIALS_TO_FORGET) {
      line.trustAfterRest = 1;
    }
  }

  /**
   * @param crowded whether all but new questions hold most of the places for requests
   */
  boolean hasBatch(boolean crowded) {
    return lines.values().stream().anyMatch(line -> line.maySend(crowded));
  }

  /** The first priority of live work that may go; bulk if there is none. */
  Priority foremost(boolean crowded) {
    return lines.values().stream()
        .filter(line -> !line.priority.isBulk() && line.maySend(crowded))
        .map(line -> line.priority)
        .findFirst()
        .orElse(Priority.BULK);
  }

  /** Those that wait at this priority, except for the halves of refused batches. */
  List<Ask<Q, R>> takeAll(Priority priority) {
    List<Ask<Q, R>> all = List.copyOf(line(priority).single);
    all.forEach(this::remove);
    return all;
  }

  List<Ask<Q, R>> takeExpired(long nowNanos) {
    List<Ask<Q, R>> expired = new ArrayList<>();
    for (Line line : lines.values()) {
      while (!line.single.isEmpty() && line.single.getFirst().expiresAt() - nowNanos < 0) {
        expired.add(remove(line.single.getFirst()));
      }
    }
    return expired;
  }

  /** Empty if nothing may go. Suspects and bulk work share a batch only with their like. */
  List<Ask<Q, R>> takeBatch(boolean crowded) {
    List<Line> ready = lines.values().stream().filter(line -> line.maySend(crowded)).toList();
    if (ready.isEmpty()) {
      return List.of();
    }
    turns++;
    Line first =
        ready.stream()
            .skip(1)
            .filter(line -> mayOvertake(line, ready.getFirst()))
            .min(Comparator.comparingLong(line -> line.lastTurn))
            .orElse(ready.getFirst());
    first.lastTurn = turns;
    overtook = first != ready.getFirst();
    boolean cameForHalves = overtook && !first.priority.isSuspect();
    first.sentHalf =
        !first.halves.isEmpty() && (!first.sentHalf || first.single.isEmpty() || cameForHalves);
    if (first.sentHalf) {
      return takeHalves(first);
    }
    List<Ask<Q, R>> batch = new ArrayList<>();
    boolean suspects = first.priority.isSuspect();
    int most = suspects ? Math.min(first.trust, batchSize) : batchSize;
    long bytes = 0;
    for (Line line : Iterables.concat(List.of(first), lines.values())) {
      while ((line == first || (first.sharesBatches() && line.sharesBatches()))
          && !line.single.isEmpty()
          && batch.size() < most
          && bytes < MAX_BATCH_BYTES) {
        batch.add(takeWithItsLike(line.single.getFirst()));
        bytes += batch.getLast().bytes();
      }
    }
    if (first.rested) {
      first.rested = false;
      first.trial = batch.getFirst();
    }
    return batch;
  }

  /** An outage leaves many small halves. Ever more of them go together while they are taken. */
  private List<Ask<Q, R>> takeHalves(Line line) {
    List<Ask<Q, R>> batch = new ArrayList<>(line.halves.removeFirst());
    long most = 1L << Math.clamp(line.takenInARow - TAKEN_BEFORE_JOINING + 1, 0, 20);
    long bytes = bytesOf(batch);
    for (int joined = 1; joined < most && !line.halves.isEmpty(); joined++) {
      bytes += bytesOf(line.halves.getFirst());
      if (batch.size() + line.halves.getFirst().size() > batchSize || bytes > MAX_BATCH_BYTES) {
        break;
      }
      batch.addAll(line.halves.removeFirst());
    }
    return batch;
  }

  private long bytesOf(List<Ask<Q, R>> asks) {
    return asks.stream().mapToLong(Ask::bytes).sum();
  }

  /**
   * Suspects and halves cannot fill up others' batches, so they need turns. While the server takes
   * them they are an outage's backlog, and get every other request. New questions give up so many
   * only if they can make up for it with larger batches.
   */
  private boolean mayOvertake(Line line, Line foremost) {
    if (overtook) {
      return false;
    }
    long waited = turns - line.lastTurn;
    if (line.priority.isBulk() && !foremost.priority.isBulk()) {
      return waited >= TURN_OF_BULK && !foremost.priority.isNew();
    }
    if (line.priority == Priority.RETRY
        && foremost.priority == Priority.HOT
        && waited >= TURN_OF_RETRIES_AMONG_HOT) {
      return true;
    }
    boolean needsOwnTurns = line.priority.isSuspect() || !line.halves.isEmpty();
    return waited >= TURN_OF_THE_FAILED
        || (needsOwnTurns && line.trust > 1 && (batchSize > 1 || foremost.priority.isRetry()));
  }

  private Line line(Priority priority) {
    return lines.computeIfAbsent(priority, Line::new);
  }
}
