package io.freshet.server.routes.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.server.routes.Backend;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds a gateway's reads of staging that are under way for clients. A row's size is not known
 * before it has come, so only their number can keep the gateway and the shards' leaders within
 * their heaps. Any thread may call.
 */
public final class ReadTurns {
  static final int MOST_OF_A_SHARD = 4;
  static final int MOST_IN_ALL = 16;

  /** A read that takes so long counts only for its shard, so that a lost one holds up no other. */
  private static final Duration STUCK_AFTER = Duration.ofSeconds(1);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final class Turn {
    final CompletableFuture<Boolean> come = new CompletableFuture<>();
  }

  private final Loop loop;
  private final Multiset<Integer> underWay = HashMultiset.create();
  private final Set<Turn> recent = new HashSet<>();

  /** By shard, and the shard that was served longest ago first. */
  private final Map<Integer, SequencedSet<Turn>> waiting = new LinkedHashMap<>();

  public ReadTurns(Loop loop) {
    this.loop = loop;
  }

  /**
   * Fails with {@link OverloadedException} if the turn does not come in time.
   *
   * @param read has reserved memory for what it read by the time that it completes
   */
  <T> CompletableFuture<T> take(int shard, Supplier<CompletableFuture<T>> read) {
    return Futures.onLoop(
        loop,
        () -> {
          Turn turn = new Turn();
          Loop.Timer patience = loop.schedule(LONGEST_WAIT, () -> giveUp(shard, turn));
          CompletableFuture<T> result =
              turn.come.thenCompose(_ -> {
                patience.cancel();
                Loop.Timer stuck =
                    loop.schedule(
                        STUCK_AFTER,
                        () -> {
                          recent.remove(turn);
                          startNext();
                        });
                CompletableFuture<T> done = completedFuture(true).thenCompose(_ -> read.get());
                done.whenCompleteAsync(
                    (_, _) -> {
                      stuck.cancel();
                      recent.remove(turn);
                      underWay.remove(shard);
                      startNext();
                    },
                    loop);
                return done;
              });
          waiting.computeIfAbsent(shard, _ -> new LinkedHashSet<>()).add(turn);
          startNext();
          return result;
        });
  }

  /** Reads one row, and holds memory for it. */
  CompletableFuture<Row> row(Backend backend, ItemId id, Reservation memory) {
    return take(
        backend.map().shardOf(id),
        () ->
            backend
                .staging()
                .read(id)
                .thenApply(row -> {
                  memory.holdForReply(row.bytes().length);
                  return row;
                }));
  }

  /** Each caller has made room for one read, or has added one. */
  private void startNext() {
    Integer shard =
        recent.size() == MOST_IN_ALL
            ? null
            : waiting.keySet().stream()
                .filter(one -> underWay.count(one) < MOST_OF_A_SHARD)
                .findFirst()
                .orElse(null);
    if (shard == null) {
      return;
    }
    SequencedSet<Turn> line = requireNonNull(waiting.remove(shard));
    Turn turn = line.removeFirst();
    if (!line.isEmpty()) {
      waiting.put(shard, line);
    }
    underWay.add(shard);
    recent.add(turn);
    turn.come.complete(true);
  }

  private void giveUp(int shard, Turn turn) {
    waiting.computeIfPresent(shard, (_, line) -> line.remove(turn) && line.isEmpty() ? null : line);
    turn.come.completeExceptionally(
        new OverloadedException(
            "too many reads of shard " + shard + " are waiting on this node; try again shortly"));
  }
}
