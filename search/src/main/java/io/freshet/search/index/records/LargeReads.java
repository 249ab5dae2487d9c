package io.freshet.search.index.records;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Lets only a few query threads at a time have a large record in hand. A record is read whole
 * before a gateway can reserve room for it, and the threads grow with the cores, not with the heap.
 */
public final class LargeReads {
  /** An item may have 1/128 of the heap or 32 MiB, and is there thrice while it is unpacked. */
  private static final int LEAST_TURNS = 3;

  private static final long HEAP_A_TURN = 1 << 30;
  private static final int FREE_SHARES_OF_THE_HEAP = 2048;
  private static final int LEAST_COUNTED_BYTES = 16 << 10;
  private static final ScopedValue<Read> READ = ScopedValue.newInstance();

  private final Semaphore turns;
  private final long freeBytes;

  public LargeReads(long heapBytes) {
    turns = new Semaphore((int) Math.max(LEAST_TURNS, heapBytes / HEAP_A_TURN), /* fair= */ true);
    freeBytes = heapBytes / FREE_SHARES_OF_THE_HEAP;
  }

  /** Runs the reading of one record, which waits for a turn if the record proves large. */
  public <T> T readOne(Supplier<T> reading) {
    Read read = new Read();
    try {
      return ScopedValue.where(READ, read).call(reading::get);
    } finally {
      if (read.hasTurn) {
        turns.release();
      }
    }
  }

  /** Call it before a part of a record is allocated. Outside {@link #readOne} it does nothing. */
  static void willTake(int bytes) {
    if (bytes >= LEAST_COUNTED_BYTES && READ.isBound()) {
      READ.get().add(bytes);
    }
  }

  private final class Read {
    private long bytes;
    private boolean hasTurn;

    void add(int more) {
      bytes += more;
      if (bytes > freeBytes && !hasTurn) {
        turns.acquireUninterruptibly();
        hasTurn = true;
      }
    }
  }
}
