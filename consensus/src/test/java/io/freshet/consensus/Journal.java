package io.freshet.consensus;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.runtime.KeyValueStore;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A machine that stores every entry under its position, with a hash of all entries so far. Two
 * replicas agree on a position's hash only if they applied the same entries in the same order.
 */
final class Journal implements StateMachine<Journal.Position> {
  record Position(long count, long hash) {}

  private static final byte[] HEAD = {1};

  private final KeyValueStore store;
  private final Consumer<Position> observer;
  private final List<KeyValueStore.Write> unwritten = new ArrayList<>();
  private Position head;
  private long index;
  private boolean closed;
  private int room = Integer.MAX_VALUE;
  private int mostUnwritten;
  private Runnable whenFull = () -> {};
  private CompletableFuture<?> reading = completedFuture(true);

  Journal(KeyValueStore store, Consumer<Position> observer) {
    this.store = store;
    this.observer = observer;
    byte[] stored = store.get(HEAD);
    ByteBuffer bytes = ByteBuffer.wrap(stored == null ? new byte[16] : stored);
    head = new Position(bytes.getLong(), bytes.getLong());
    index = Stores.index(store, StateMachine.appliedIndexKey());
    observer.accept(head);
  }

  /** From now on it is full with so many unwritten entries, and then asks for a write-back. */
  Journal withRoom(int entries, Consumer<Runnable> later) {
    room = entries;
    whenFull =
        () ->
            later.accept(() -> {
              if (!closed) {
                writeBack();
              }
            });
    return this;
  }

  /** From now on, reading ahead lasts until this completes. */
  void readUntil(CompletableFuture<?> done) {
    reading = done;
  }

  @Override
  public CompletableFuture<?> readAhead(ByteString entry) {
    return reading;
  }

  int mostUnwritten() {
    return mostUnwritten;
  }

  @Override
  public boolean isFull() {
    if (unwritten.size() >= room) {
      whenFull.run();
    }
    return unwritten.size() >= room;
  }

  Position head() {
    return head;
  }

  @Override
  public Position apply(long entryIndex, ByteString entry) {
    verify(!closed && entryIndex > index, "entry %s after %s", entryIndex, index);
    index = entryIndex;
    head = next(head, entry.toByteArray());
    unwritten.add(
        new KeyValueStore.Write(
            ByteBuffer.allocate(9).put((byte) 2).putLong(head.count()).array(),
            entry.toByteArray()));
    mostUnwritten = Math.max(mostUnwritten, unwritten.size());
    observer.accept(head);
    return head;
  }

  private static Position next(Position from, byte[] entry) {
    return new Position(from.count() + 1, from.hash() * 1_000_003 + Arrays.hashCode(entry));
  }

  /** The position that the stored entries add up to. */
  Position recomputed() {
    writeBack();
    Position[] position = {new Position(0, 0)};
    store.scan(
        new byte[] {2},
        null,
        (_, entry) -> {
          position[0] = next(position[0], entry);
          return true;
        });
    return position[0];
  }

  @Override
  public CompletableFuture<Void> writeBack() {
    verify(!closed);
    List<KeyValueStore.Write> batch = new ArrayList<>(unwritten);
    byte[] position = ByteBuffer.allocate(16).putLong(head.count()).putLong(head.hash()).array();
    batch.add(new KeyValueStore.Write(HEAD, position));
    batch.add(new KeyValueStore.Write(StateMachine.appliedIndexKey(), Longs.toByteArray(index)));
    try {
      store.write(batch);
    } catch (UncheckedIOException e) {
      return failedFuture(e);
    }
    unwritten.clear();
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> close() {
    closed = true;
    return completedFuture(null);
  }
}
