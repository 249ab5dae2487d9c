package io.freshet.runtime.memory;

import io.freshet.runtime.OverloadedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that a node holds for its clients, from a request's first byte until the reply's
 * last has left. When a share is full, requests whose clients have stalled give way.
 */
@SuppressWarnings("EnumOrdinal") // Counts by share, for every request; they are never stored.
public final class MemoryBudget {
  /** A client has stalled once it is so far behind a pace of {@link #LEAST_BYTES_A_SECOND}. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Among so many waiting clients one has a tenth of that, or a steady stream would hold it all.
   */
  private static final int CROWD = 256;

  private static final long LEAST_BYTES_A_SECOND = 1 << 20;
  private static final long SMALL_REPLY_BYTES = 256 << 10;
  private static final long REFUSAL_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Looking for stalled clients walks them all, so it rests after a walk that made no room. */
  private static final long REST_NANOS = Duration.ofMillis(20).toNanos();

  private static final List<HeapShare> ALL = List.of(HeapShare.values());
  private static final int SHARES = ALL.size();

  private record Refused(Object shape, long bytes, long atNanos) {}

  private final long heapBytes;
  private final LongSupplier nanoClock;
  private final long[] used = new long[SHARES];

  private final long[] restsUntilNanos = new long[SHARES];

  /** The last reply that found no room, for each hash of a shape. */
  private final @Nullable Refused[] refused = new Refused[64];

  /** The longest waiting first. */
  private final Set<Reservation> awaitingClients = new LinkedHashSet<>();

  public MemoryBudget(long heapBytes, LongSupplier nanoClock) {
    this.heapBytes = heapBytes;
    this.nanoClock = nanoClock;
    Arrays.fill(restsUntilNanos, nanoClock.getAsLong());
  }

  public long heapBytes() {
    return heapBytes;
  }

  public synchronized long usedBytes() {
    long sum = 0;
    for (long bytes : used) {
      sum += bytes;
    }
    return sum;
  }

  /** An empty reservation, for one request. */
  public Reservation open() {
    return new Reservation();
  }

  /** For a pooled share whose user bounds it. Counts the bytes if the pool has room for them. */
  public synchronized boolean tryBorrow(HeapShare share, long bytes) {
    boolean fits = poolHasRoom(share, bytes);
    used[share.ordinal()] += fits ? bytes : 0;
    return fits;
  }

  /** The same whether they fit or not. */
  public synchronized void borrow(HeapShare share, long bytes) {
    used[share.ordinal()] += bytes;
  }

  public synchronized void repay(HeapShare share, long bytes) {
    used[share.ordinal()] -= bytes;
  }

  private boolean fits(HeapShare share, long bytes) {
    return shareHasRoom(share, bytes) && poolHasRoom(share, bytes);
  }

  private boolean shareHasRoom(HeapShare share, long bytes) {
    return used[share.ordinal()] + bytes <= share.of(heapBytes);
  }

  private boolean poolHasRoom(HeapShare share, long bytes) {
    if (bytes == 0 || fromPool(share, bytes) == 0) {
      return true;
    }
    long pooled = 0;
    for (HeapShare each : ALL) {
      pooled += fromPool(each, each == share ? bytes : 0);
    }
    return pooled <= HeapShare.POOL.of(heapBytes);
  }

  private long fromPool(HeapShare share, long moreBytes) {
    return Math.max(0, used[share.ordinal()] + moreBytes - share.sureOf(heapBytes));
  }

  private boolean isInTheWay(Reservation other, HeapShare share, long bytes) {
    return other.held[share.ordinal()] > 0
        || (shareHasRoom(share, bytes)
            && ALL.stream()
                .anyMatch(each -> other.held[each.ordinal()] > 0 && fromPool(each, 0) > 0));
  }

  private void makeRoom(HeapShare share, long bytes, Reservation asker, boolean onlyStalled) {
    if (fits(share, bytes)) {
      return;
    }
    long now = nanoClock.getAsLong();
    if (onlyStalled && now - restsUntilNanos[share.ordinal()] < 0) {
      return;
    }
    List<Reservation> candidates = new ArrayList<>(awaitingClients);
    long impatience = candidates.size() > CROWD ? PATIENCE_NANOS * 9 / 10 : 0;
    for (int i = 0; i < candidates.size() && !fits(share, bytes); i++) {
      Reservation other = candidates.get(i);
      boolean stalled = now + impatience - other.stallsAtNanos > 0;
      if (!other.equals(asker) && (stalled || !onlyStalled) && isInTheWay(other, share, bytes)) {
        other.cutOff();
      }
    }
    if (!fits(share, bytes)) {
      restsUntilNanos[share.ordinal()] = now + REST_NANOS;
    }
  }

  private int slotOf(Object shape) {
    return Math.floorMod(shape.hashCode(), refused.length);
  }

  /** What one request holds. Once it is closed, it takes no more. */
  public final class Reservation implements AutoCloseable {
    private final long[] held = new long[SHARES];
    private @Nullable Runnable dropClient;
    private @Nullable Object shape;
    private long stallsAtNanos;
    private long patienceNanos = PATIENCE_NANOS;
    private boolean closed;

    private Reservation() {}

    /** Takes bytes if they fit. A request that is alone in a share always fits. */
    public boolean tryTake(HeapShare share, long bytes) {
      synchronized (MemoryBudget.this) {
        if (closed) {
          return false;
        }
        makeRoom(share, bytes, this, true);
        boolean taken = fits(share, bytes) || used[share.ordinal()] == held[share.ordinal()];
        if (taken) {
          count(share, bytes);
        }
        return taken;
      }
    }

    /** Makes sure that so many bytes are held for the reply's hits or rows in all, if they fit. */
    public boolean tryHoldForReply(long totalBytes) {
      synchronized (MemoryBudget.this) {
        long more =
            totalBytes
                - held[HeapShare.SMALL_REPLIES.ordinal()]
                - held[HeapShare.LARGE_REPLIES.ordinal()];
        return more <= 0
            || (totalBytes <= SMALL_REPLY_BYTES && tryTake(HeapShare.SMALL_REPLIES, more))
            || tryTake(HeapShare.LARGE_REPLIES, more);
      }
    }

    /**
     * @throws OverloadedException where {@link #tryHoldForReply} would refuse
     */
    public void holdForReply(long totalBytes) {
      synchronized (MemoryBudget.this) {
        if (!tryHoldForReply(totalBytes)) {
          if (shape != null && !closed) {
            refused[slotOf(shape)] = new Refused(shape, totalBytes, nanoClock.getAsLong());
          }
          throw noRoomForReply();
        }
      }
    }

    /**
     * Call it before the work that finds a reply's size. If a reply of the same shape has just been
     * refused, this one must hold as much now, so that a flood of them is refused before that work.
     *
     * @param shape equal for requests whose replies tend to be equally large
     * @throws OverloadedException if that much does not fit
     */
    public void expectReply(Object shape) {
      synchronized (MemoryBudget.this) {
        this.shape = shape;
        Refused last = refused[slotOf(shape)];
        if (last != null
            && last.shape().equals(shape)
            && nanoClock.getAsLong() - last.atNanos() < REFUSAL_MEMORY_NANOS
            && !tryHoldForReply(last.bytes())) {
          throw noRoomForReply();
        }
      }
    }

    private OverloadedException noRoomForReply() {
      return new OverloadedException(
          "the %d MiB that this node has for large replies are in use; try again, or ask for less"
              .formatted(HeapShare.LARGE_REPLIES.of(heapBytes) >> 20));
    }

    /** Counts bytes that exist already. The clients that have waited longest make room for them. */
    public void take(HeapShare share, long bytes) {
      synchronized (MemoryBudget.this) {
        if (!closed) {
          makeRoom(share, bytes, this, false);
          count(share, bytes);
        }
      }
    }

    public void giveBack(HeapShare share) {
      synchronized (MemoryBudget.this) {
        count(share, -held[share.ordinal()]);
      }
    }

    /**
     * Says that the request now depends on its client, to send or to read.
     *
     * @param drop ends the request if it must give way. It runs under a lock, on any thread.
     */
    public void awaitClient(Runnable drop) {
      synchronized (MemoryBudget.this) {
        if (!closed && awaitingClients.add(this)) {
          dropClient = drop;
          stallsAtNanos = nanoClock.getAsLong() + patienceNanos;
        }
      }
    }

    /** The client has sent or read so many more bytes. */
    public void clientMoved(long bytes) {
      synchronized (MemoryBudget.this) {
        long earned = bytes * Duration.ofSeconds(1).toNanos() / LEAST_BYTES_A_SECOND;
        long now = nanoClock.getAsLong();
        stallsAtNanos = now + Math.min(PATIENCE_NANOS, stallsAtNanos - now + earned);
      }
    }

    /**
     * The client has read a piece, and the next is the node's to make. That time is not held
     * against the client, which is as far behind at the next {@link #awaitClient} as it is now.
     */
    public void clientRead(long bytes) {
      synchronized (MemoryBudget.this) {
        if (dropClient == null) {
          stallsAtNanos = nanoClock.getAsLong() + patienceNanos;
        }
        clientMoved(bytes);
        patienceNanos = stallsAtNanos - nanoClock.getAsLong();
        clientIsDone();
      }
    }

    /** The request no longer depends on its client. */
    public void clientIsDone() {
      synchronized (MemoryBudget.this) {
        if (dropClient != null) {
          awaitingClients.remove(this);
          dropClient = null;
        }
      }
    }

    @Override
    public void close() {
      synchronized (MemoryBudget.this) {
        closed = true;
        clientIsDone();
        for (int share = 0; share < SHARES; share++) {
          used[share] -= held[share];
          held[share] = 0;
        }
      }
    }

    private void cutOff() {
      Runnable drop = dropClient;
      close();
      if (drop != null) {
        drop.run();
      }
    }

    private void count(HeapShare share, long bytes) {
      held[share.ordinal()] += bytes;
      used[share.ordinal()] += bytes;
    }
  }
}
