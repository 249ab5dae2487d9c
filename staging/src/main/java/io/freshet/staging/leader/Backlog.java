package io.freshet.staging.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.staging.shard.Rows;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;

/**
 * The one ledger of what a shard has admitted, and search does not show yet. A write is charged by
 * estimate when it is taken, corrected when it has been applied, and paid when the cut passes it.
 * The {@link Window}s, the {@link Floors} and the bound on large values are sums over these
 * charges.
 */
final class Backlog {
  /**
   * Only bytes beyond an ordinary change's count. The views that wait for the cut hold many times
   * their size on the heap, and this is about a quarter of a second of indexing new words.
   */
  private static final int MOST_LARGE_BYTES = 1 << 20;

  /** About 1.5 s, which outlasts a change of assembler. A pause of this node adds no ticks. */
  private static final int TICKS_UNTIL_AN_OUTAGE = 30;

  // A backlog that is both this old and this large takes only what the floors let pass.
  private static final Duration STUCK = Duration.ofSeconds(2);
  private static final int STUCK_UNITS = 10_000;

  /** A write of the entry that is in flight. */
  private record Charge(
      WriteRequest request, IndexWork work, boolean hasPassed, long takenAtNanos) {}

  /**
   * What is kept of a charge once it is corrected.
   *
   * @param held the units that it may have cost, and {@code earned} those that it likely has
   * @param rewrites whether it rewrote more large values than it brought
   */
  private record Applied(
      long sequence,
      long takenAtNanos,
      Flow flow,
      Sender sender,
      Multiset<Integer> held,
      Multiset<Integer> earned,
      long floorBytes,
      boolean hasPassed,
      long largeBytes,
      boolean rewrites) {}

  private final Deque<Charge> proposed = new ArrayDeque<>();
  private final Deque<Applied> unreleased = new ArrayDeque<>();
  private final Map<Flow, Window> windows = new EnumMap<>(Flow.class);
  private final Floors floors = new Floors();
  private final Targets targets;
  private final Multiset<String> rewritingSources = HashMultiset.create();
  private long largeBytes;
  private long cut;
  private boolean cutCanMove = true;
  private long silentTicks;

  Backlog(Limits limits, long nowNanos) {
    targets = new Targets(nowNanos);
    for (Flow flow : Flow.values()) {
      windows.put(flow, new Window(flow, limits, nowNanos));
    }
  }

  Window windowOf(Batch batch) {
    return window(Flow.of(batch));
  }

  Floors floors() {
    return floors;
  }

  Targets targets() {
    return targets;
  }

  /**
   * Charges a write of the next entry.
   *
   * @param hasPassed whether only its floor let it pass
   */
  void take(WriteRequest request, IndexWork work, boolean hasPassed, long nowNanos) {
    proposed.add(new Charge(request, work, hasPassed, nowNanos));
    windowOf(request.getBatch()).add(work);
    floors.add(Sender.of(request), Floors.bytesOf(request.getBatch()), hasPassed);
  }

  /**
   * Corrects the oldest charge that is not corrected yet. Call it for each write that was taken.
   *
   * @param head the shard's sequence after the write's entry
   * @param changes how many sequences the write took. The rest of it gives the index no work
   * @param rewrittenBytes the surplus of the large values that it rewrote
   */
  void applied(long head, long changes, long rewrittenBytes) {
    Charge charge = proposed.remove();
    Batch batch = charge.request.getBatch();
    Multiset<Integer> held = charge.work.mostOf(changes, batch.getCount());
    Multiset<Integer> freed = HashMultiset.create(charge.work.units());
    held.forEachEntry(freed::remove);
    windowOf(batch).remove(freed);
    Applied applied =
        new Applied(
            head,
            charge.takenAtNanos,
            Flow.of(batch),
            Sender.of(charge.request),
            held,
            charge.work.shareOf(changes, batch.getCount()),
            Floors.bytesOf(batch),
            charge.hasPassed,
            Math.max(surplusOf(batch), rewrittenBytes),
            rewrittenBytes > batch.getChanges().size() && !batch.hasSplit());
    // The live writes that a split must leave room for are those of the node's other shards.
    if (!batch.getBulk() || batch.hasSplit()) {
      targets.tookLive(charge.takenAtNanos);
    }
    count(applied, 1);
    if (changes == 0) {
      pay(applied);
    } else {
      unreleased.add(applied);
    }
  }

  /** Search holds the changes up to here. Call it when that rises, and several times a second. */
  void cutIs(long sequence, long nowNanos) {
    cut = Math.max(cut, sequence);
    Map<Flow, Multiset<Integer>> served = new EnumMap<>(Flow.class);
    long lagNanos = Math.max(1, lagNanos(nowNanos));
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      Applied next = unreleased.remove();
      pay(next);
      Multiset<Integer> units = served.computeIfAbsent(next.flow(), _ -> HashMultiset.create());
      next.earned().forEachEntry(units::add);
      targets.noteRound(lagNanos);
    }
    for (Flow flow : Flow.values()) {
      Window window = window(flow);
      Multiset<Integer> units = served.get(flow);
      if (units != null) {
        window.served(units, lagNanos, targets.nanosOf(flow, nowNanos), nowNanos);
      } else if (window.waiting() == 0) {
        window.age(targets.nanosOf(flow, nowNanos), nowNanos);
      }
      window.noteOutage(!cutCanMove || silentTicks >= TICKS_UNTIL_AN_OUTAGE);
    }
  }

  /** The cut has moved, or an assembler says whether it can. */
  void heard(boolean canMove) {
    cutCanMove = canMove;
    silentTicks = 0;
  }

  /**
   * A closed load's or a restore's stages pause in turn, and a deep queue keeps the others busy.
   */
  void noteFirstLoad(boolean is) {
    window(Flow.BULK).noteUnsearched(is);
  }

  void tick() {
    silentTicks = unreleased.isEmpty() ? 0 : silentTicks + 1;
  }

  /** The age of the oldest write that is not in the cut. */
  long lagNanos(long nowNanos) {
    return unreleased.isEmpty() ? 0 : nowNanos - unreleased.element().takenAtNanos();
  }

  boolean isLate(long nowNanos) {
    return lagNanos(nowNanos) > Targets.LIVE.toNanos();
  }

  boolean isStuck(long nowNanos) {
    return lagNanos(nowNanos) >= STUCK.toNanos()
        && windows.values().stream().mapToLong(Window::waiting).sum() >= STUCK_UNITS;
  }

  /** How many rows of a paced flow the next entry may take. */
  long roomInAnEntry(Flow flow) {
    return window(flow).roomInAnEntry();
  }

  /** Whether large values are at their bound, and this write brings or may rewrite more. */
  boolean holdsAsLarge(WriteRequest request) {
    return holdsAsRewrite(request)
        || (largeBytes >= MOST_LARGE_BYTES && surplusOf(request.getBatch()) > 0);
  }

  /** What a small write rewrites is known only afterwards, so its source's next writes wait. */
  boolean holdsAsRewrite(WriteRequest request) {
    return largeBytes >= MOST_LARGE_BYTES && rewritingSources.contains(request.getSource());
  }

  private void pay(Applied applied) {
    window(applied.flow()).remove(applied.held());
    floors.add(applied.sender(), -applied.floorBytes(), applied.hasPassed());
    count(applied, -1);
  }

  private void count(Applied applied, int sign) {
    largeBytes += sign * applied.largeBytes();
    if (applied.rewrites()) {
      String source = applied.sender().source();
      rewritingSources.setCount(source, rewritingSources.count(source) + sign);
    }
  }

  private Window window(Flow flow) {
    return requireNonNull(windows.get(flow));
  }

  private static long surplusOf(Batch batch) {
    return Math.max(
        0, batch.getChanges().size() - (long) batch.getCount() * Rows.ORDINARY_CHANGE_BYTES);
  }
}
