package io.freshet.staging.tick;

import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;

/**
 * Says when a shard's next entry is due. A round of commit, generation and release costs about the
 * same whatever it carries, so a busy shard makes one in each tick. Ticks are multiples of the
 * node's clock, so its shards share their fsyncs and messages.
 *
 * <p>Waiting must gather something. A shard that has been idle does not wait. Nor does one whose
 * waits end in silence, since its writes are then few, or their senders wait for the answers.
 *
 * <p>Where a hub gathers the shard's writes, the hub keeps the tick, and the leader follows it. In
 * a fleet it lets ticks pass while few changes wait and more are coming, up to a {@link
 * #LONG_TICK}.
 */
public final class CommitTick {
  public static final Duration TICK = Duration.ofMillis(40);

  public static final Duration LONG_TICK = TICK.multipliedBy(3);

  /** For a takedown or a delete that comes within a tick of another. A lone one does not wait. */
  private static final Duration URGENT_TICK = TICK.dividedBy(2);

  private static final Duration AWAITED_TICK = TICK.dividedBy(4);
  private static final Duration HUB_MEMORY = LONG_TICK.plus(TICK);
  private static final int FEW_SHARDS = 4;

  /** So much work outweighs the cost of its round. */
  private static final long BYTES_WORTH_A_ROUND = 128 << 10;

  public static final long CHANGES_WORTH_A_ROUND = 512;

  /** With fewer in each tick, rounds are most of what a fleet pays for its changes. */
  private static final long CHANGES_WORTH_A_TICK = 64;

  /** More than a request's worth go only when the pacer has seen time to spare. */
  private static final long PACED_ROWS_WORTH_A_ROUND = 300;

  private static final int FREE_ENTRIES_PER_IDLE_TICK = 2;
  private static final int FREE_ENTRIES_OF_AN_IDLE_SHARD = 16;
  private static final int MOST_FREE_ENTRIES = 256;

  /** How many entries may still go without waiting. */
  private long freeEntries = FREE_ENTRIES_OF_AN_IDLE_SHARD;

  private int freeAfterSilence = 1;
  private long proposedAtNanos;
  private long urgentAtNanos;
  private long gatheredAtNanos;

  // Of what has come for the next entry.
  private boolean isDueSet;
  private long dueNanos;

  /** The entry goes by this tick too, unless a further write puts it off. */
  private long lullNanos;

  private long stepNanos;
  private long bytes;
  private long changes;
  private int gathered;
  private long arrivedAtNanos;
  private boolean waits;
  private long waitsSinceNanos;

  public CommitTick(long nowNanos) {
    this.proposedAtNanos = nowNanos;
    this.urgentAtNanos = nowNanos;
    this.gatheredAtNanos = nowNanos - HUB_MEMORY.toNanos();
    this.arrivedAtNanos = nowNanos;
  }

  /** A live write has joined the queue. */
  public void arrived(WriteRequest request, long nowNanos) {
    arrived(request, TICK, nowNanos);
  }

  /**
   * @param longest {@link #TICK} or {@link #LONG_TICK}: the most that an ordinary write waits
   */
  public void arrived(WriteRequest request, Duration longest, long nowNanos) {
    arrivedAtNanos = nowNanos;
    bytes += request.getBatch().getSerializedSize();
    changes += request.getBatch().getCount();
    boolean isLoneUrgent = request.getUrgent() > 0 && nowNanos - urgentAtNanos >= TICK.toNanos();
    urgentAtNanos = request.getUrgent() > 0 ? nowNanos : urgentAtNanos;
    if (request.getGathered() > 0) {
      gatheredAtNanos = nowNanos;
      // The others of its tick are right behind it, unless their rows are still being read.
      dueAtNext(++gathered >= request.getGathered() ? Duration.ofNanos(1) : AWAITED_TICK, nowNanos);
    } else if (isLoneUrgent
        || request.getCompares()
        || bytes >= BYTES_WORTH_A_ROUND
        || changes >= CHANGES_WORTH_A_ROUND) {
      dueAtNext(Duration.ofNanos(1), nowNanos);
    } else {
      Duration step = stepOf(request);
      dueAtNext(step.equals(TICK) && changes < CHANGES_WORTH_A_TICK ? longest : step, nowNanos);
    }
  }

  /**
   * Paced rows may go. A few of them ride with the live writes, if there are any.
   *
   * @param isFanOut whether they carry a live change of a parent
   */
  public void mayTakePaced(long rows, boolean isFanOut, long nowNanos) {
    boolean ridesAlong =
        rows < PACED_ROWS_WORTH_A_ROUND
            && (nowNanos - arrivedAtNanos < 2 * TICK.toNanos() || followsHub(nowNanos));
    dueAtNext(!ridesAlong ? Duration.ofNanos(1) : isFanOut ? AWAITED_TICK : TICK, nowNanos);
  }

  /** How long the next entry should still wait; 0 if it should go now. */
  public long remainingNanos(long nowNanos) {
    long remaining = Math.min(dueNanos - nowNanos, lullNanos - nowNanos);
    if (!isDueSet || freeEntries > 0 || remaining <= 0) {
      return 0;
    }
    if (!waits) {
      waits = true;
      waitsSinceNanos = nowNanos;
    }
    return remaining;
  }

  /** An entry has gone. Whatever it left behind is due already. */
  public void proposed(long nowNanos) {
    freeEntries = Math.max(0, freeEntries - 1);
    long waited = waits ? nowNanos - waitsSinceNanos : 0;
    if (waits && waited >= Math.min(stepNanos, TICK.toNanos()) / 2) {
      boolean endedInSilence =
          arrivedAtNanos - waitsSinceNanos < Math.min(waited, TICK.toNanos()) / 2;
      freeEntries = endedInSilence ? freeAfterSilence : 0;
      freeAfterSilence = endedInSilence ? Math.min(MOST_FREE_ENTRIES, 4 * freeAfterSilence) : 1;
    }
    proposedAtNanos = nowNanos;
    isDueSet = false;
    waits = false;
    bytes = 0;
    changes = 0;
    gathered = 0;
  }

  /** A write that spans many shards would hurry as many rounds. Connectors send such writes. */
  private static Duration stepOf(WriteRequest request) {
    int awaited = request.getAwaitedShards();
    if ((awaited > 0 && awaited <= FEW_SHARDS) || request.getBatch().getChanges().isEmpty()) {
      return AWAITED_TICK;
    }
    return awaited > 0 || request.getUrgent() > 0 ? URGENT_TICK : TICK;
  }

  private boolean followsHub(long nowNanos) {
    return nowNanos - gatheredAtNanos < HUB_MEMORY.toNanos();
  }

  private static long next(Duration step, long nanos) {
    return nanos + Math.floorMod(-nanos, step.toNanos());
  }

  private void dueAtNext(Duration step, long nowNanos) {
    boolean followsHub = followsHub(nowNanos);
    if (followsHub) {
      freeEntries = 0;
    } else if (!isDueSet && freeEntries < FREE_ENTRIES_OF_AN_IDLE_SHARD) {
      // A busy shard's next write comes within the tick.
      long idleTicks = (nowNanos - proposedAtNanos) / TICK.toNanos();
      freeEntries =
          Math.min(
              FREE_ENTRIES_OF_AN_IDLE_SHARD, freeEntries + FREE_ENTRIES_PER_IDLE_TICK * idleTicks);
    }
    long due = followsHub && step.equals(TICK) ? nowNanos + TICK.toNanos() : next(step, nowNanos);
    if (!isDueSet || due - dueNanos < 0) {
      isDueSet = true;
      dueNanos = due;
      stepNanos = step.toNanos();
    }
    lullNanos = step.equals(LONG_TICK) ? next(TICK, nowNanos + TICK.toNanos() / 2) : dueNanos;
  }
}
