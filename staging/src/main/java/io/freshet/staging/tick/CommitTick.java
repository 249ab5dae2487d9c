package io.freshet.staging.tick;

import io.freshet.runtime.Environment;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;

/**
 * Says when a shard's next entry is due. A round of commit, generation and release costs about the
 * same whatever it carries, so a busy shard makes one in each tick of its {@link Cadence}. Ticks
 * are multiples of the time of day. So a node's shards share their fsyncs and messages, and a batch
 * that spans many shards waits for one tick, and not for the latest of many.
 *
 * <p>Waiting must gather something. A shard that has been idle does not wait. Nor does one whose
 * waits end in silence, since its writes are then few, or their senders wait for the answers.
 *
 * <p>Where a hub gathers the shard's writes, the hub keeps the tick, and the leader follows it.
 */
public final class CommitTick {
  private static final long AT_ONCE = 1;
  private static final long NANOS_A_MILLI = 1_000_000;
  private static final Duration HUB_MEMORY = Duration.ofMillis(160);
  private static final int FEW_SHARDS = 4;

  /** So much work outweighs the cost of its round. */
  private static final long BYTES_WORTH_A_ROUND = 128 << 10;

  public static final long CHANGES_WORTH_A_ROUND = 512;

  /** More than a request's worth go only when the pacer has seen time to spare. */
  private static final long PACED_ROWS_WORTH_A_ROUND = 300;

  private static final int FREE_ENTRIES_PER_IDLE_TICK = 2;
  private static final int FREE_ENTRIES_OF_AN_IDLE_SHARD = 16;
  private static final int MOST_FREE_ENTRIES = 256;

  private final Environment env;

  /** How many entries may still go without waiting. */
  private long freeEntries = FREE_ENTRIES_OF_AN_IDLE_SHARD;

  /** The first silence may be chance, so it frees none. */
  private int freeAfterSilence;

  private long wallAheadNanos;
  private long proposedAtNanos;
  private long urgentAtNanos;
  private long gatheredAtNanos;

  // Of what has come for the next entry.
  private boolean isDueSet;
  private long dueNanos;
  private long stepNanos;
  private long bytes;
  private long changes;
  private int gathered;
  private long arrivedAtNanos;
  private boolean waits;
  private long waitsSinceNanos;

  public CommitTick(Environment env) {
    this.env = env;
    long nowNanos = env.loop().nanoTime();
    this.proposedAtNanos = nowNanos;
    this.urgentAtNanos = nowNanos;
    this.gatheredAtNanos = nowNanos - HUB_MEMORY.toNanos();
    this.arrivedAtNanos = nowNanos;
  }

  /** A live write has joined the queue. */
  public void arrived(WriteRequest request, long nowNanos) {
    arrivedAtNanos = nowNanos;
    bytes += request.getBatch().getSerializedSize();
    changes += request.getBatch().getCount();
    boolean isLoneUrgent = request.getUrgent() > 0 && nowNanos - urgentAtNanos >= tickNanos();
    urgentAtNanos = request.getUrgent() > 0 ? nowNanos : urgentAtNanos;
    if (request.getGathered() > 0) {
      gatheredAtNanos = nowNanos;
      // The others of its tick are right behind it, unless their rows are still being read.
      dueAtNext(++gathered >= request.getGathered() ? AT_ONCE : tickNanos() / 4, nowNanos);
    } else if (isLoneUrgent
        || request.getCompares()
        || bytes >= BYTES_WORTH_A_ROUND
        || changes >= CHANGES_WORTH_A_ROUND) {
      dueAtNext(AT_ONCE, nowNanos);
    } else {
      dueAtNext(stepOf(request), nowNanos);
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
            && (nowNanos - arrivedAtNanos < 2 * tickNanos() || followsHub(nowNanos));
    dueAtNext(!ridesAlong ? AT_ONCE : isFanOut ? tickNanos() / 4 : tickNanos(), nowNanos);
  }

  /** How long the next entry should still wait; 0 if it should go now. */
  public long remainingNanos(long nowNanos) {
    long remaining = dueNanos - nowNanos;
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
    if (waits && waited >= stepNanos / 2) {
      boolean endedInSilence = arrivedAtNanos - waitsSinceNanos < Math.min(waited, tickNanos()) / 2;
      freeEntries = endedInSilence ? freeAfterSilence : 0;
      freeAfterSilence =
          endedInSilence ? Math.clamp(8L * freeAfterSilence, 1, MOST_FREE_ENTRIES) : 0;
    }
    proposedAtNanos = nowNanos;
    isDueSet = false;
    waits = false;
    bytes = 0;
    changes = 0;
    gathered = 0;
  }

  /**
   * Takedowns, deletes and writes whose sender waits for them get a part of the tick. One that
   * spans many shards would hurry as many rounds, so it gains less. Connectors send such writes.
   */
  private long stepOf(WriteRequest request) {
    int awaited = request.getAwaitedShards();
    if ((awaited > 0 && awaited <= FEW_SHARDS) || request.getBatch().getChanges().isEmpty()) {
      return tickNanos() / 4;
    }
    return awaited > 0 || request.getUrgent() > 0 ? tickNanos() / 2 : tickNanos();
  }

  private long tickNanos() {
    return Cadence.of(env.workers()).tick().toNanos();
  }

  /** The time of day sets only the ticks' phase, so a wrong clock costs at most one tick. */
  private long untilNext(long step, long nowNanos) {
    long ahead = env.loop().wallMillis() * NANOS_A_MILLI - nowNanos;
    // A phase that followed the rounding to milliseconds would let one tick come twice.
    if (Math.abs(ahead - wallAheadNanos) > 2 * NANOS_A_MILLI) {
      wallAheadNanos = ahead;
    }
    return Math.floorMod(-(nowNanos + wallAheadNanos), step);
  }

  private boolean followsHub(long nowNanos) {
    return nowNanos - gatheredAtNanos < HUB_MEMORY.toNanos();
  }

  private void dueAtNext(long step, long nowNanos) {
    boolean followsHub = followsHub(nowNanos);
    if (followsHub) {
      freeEntries = 0;
    } else if (!isDueSet && freeEntries < FREE_ENTRIES_OF_AN_IDLE_SHARD) {
      // A busy shard's next write comes within the tick.
      long idleTicks = (nowNanos - proposedAtNanos) / tickNanos();
      freeEntries =
          Math.min(
              FREE_ENTRIES_OF_AN_IDLE_SHARD, freeEntries + FREE_ENTRIES_PER_IDLE_TICK * idleTicks);
    }
    // The hub's next requests will take it along, even if they come half a tick late.
    boolean ridesWithHub = followsHub && step == tickNanos();
    long due = nowNanos + (ridesWithHub ? 3 * step / 2 : untilNext(step, nowNanos));
    if (!isDueSet || due - dueNanos < 0) {
      isDueSet = true;
      dueNanos = due;
      stepNanos = step;
    }
  }
}
