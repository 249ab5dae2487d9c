package io.freshet.consensus;

import io.freshet.consensus.wire.Entry;
import io.freshet.runtime.Loop;
import io.freshet.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a machine the committed entries that its store lacks, before Raft starts: a new leader that
 * stopped to do it would be deposed. What the machine has no room for waits until Raft says again
 * that it is committed. Entries are read ahead, so the loop does not wait for the disk.
 */
final class Replay {
  private final Loop loop;
  private final StateMachine<?> machine;
  private final Iterator<Entry> unread;
  private final Deque<Reading> reading = new ArrayDeque<>();
  private long index;

  private record Reading(Entry entry, CompletableFuture<?> read) {}

  /**
   * @param index of the last entry that the machine's store reflects
   */
  Replay(Loop loop, StoredGroup stored, StateMachine<?> machine, long index) {
    this.loop = loop;
    this.machine = machine;
    this.index = index;
    this.unread =
        stored.unapplied().stream()
            .filter(entry -> entry.hasData() && entry.getIndex() > index)
            .filter(entry -> entry.getIndex() <= stored.commit())
            .toList()
            .iterator();
  }

  /** Completes with the index that the machine has reached, or fails if its store does. */
  CompletableFuture<Long> run() {
    CompletableFuture<Long> done = new CompletableFuture<>();
    goOn(done);
    return done;
  }

  private void goOn(CompletableFuture<Long> done) {
    try {
      while ((unread.hasNext() || !reading.isEmpty()) && !machine.isFull()) {
        while (unread.hasNext() && reading.size() < CommittedEntries.MOST_READ_AHEAD) {
          Entry next = unread.next();
          reading.add(new Reading(next, machine.readAhead(next.getData())));
        }
        if (!reading.getFirst().read().isDone()) {
          Outcomes.handle(loop, reading.getFirst().read(), _ -> goOn(done), _ -> goOn(done));
          return;
        }
        Entry first = reading.removeFirst().entry();
        machine.apply(first.getIndex(), first.getData());
        index = first.getIndex();
      }
    } catch (StoreException e) {
      done.completeExceptionally(e);
      return;
    }
    done.complete(index);
  }
}
