package io.freshet.staging.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * How much of one {@link Flow} may wait for the cut. Of each kind of {@link IndexWork}, that is as
 * much as the index has served within the flow's last {@linkplain Targets target} of time. All
 * kinds share a small <em>trial</em> on top. So the window grows while rounds are shorter than the
 * target, at most doubles with a round, and closes when a kind is no longer sent. See
 * journal/one-backlog.md.
 */
final class Window {
  /** So much may pass a full window in each round, so that a large write stops no small one. */
  private static final int GRACE = 16;

  /** Holding live writes back would not cure a fault that keeps the cut from moving. */
  private static final int TRIAL_IN_AN_OUTAGE = 10_000;

  /** Paced work is always there, so its whole trial would be in front of every live write. */
  private static final int MOST_PACED_TRIAL = 512;

  /** In parts, paced work keeps every stage busy, and a live write waits behind only one part. */
  private static final int ENTRIES_A_WINDOW = 3;

  private final boolean isPaced;
  private final int largestTrial;
  private final long mostOfADearKind;
  private final long most;
  private final Set<Integer> dearKinds = new HashSet<>();
  private final Multiset<Integer> waiting = HashMultiset.create();
  private final Map<Integer, Double> shown = new HashMap<>();
  private double trial;
  private long graceLeft = GRACE;
  private long shownAtNanos;
  private boolean isInAnOutage;
  private boolean isUnsearched;

  Window(Flow flow, Limits limits, long nowNanos) {
    isPaced = flow.isPaced();
    largestTrial = isPaced ? Math.min(limits.trial(), MOST_PACED_TRIAL) : limits.trial();
    // A load's rows are new items, and no takedown waits behind a load that is alone.
    mostOfADearKind = flow == Flow.BULK ? 2L * limits.dear() : limits.dear();
    most = limits.most();
    trial = largestTrial;
    shownAtNanos = nowNanos;
  }

  /** How much more of a kind may wait without using the trial. */
  long shownRoom(int kind) {
    return Math.max(0, Math.min(shownOf(kind) - waiting.count(kind), most - waiting.size()));
  }

  /** What is left of the trial. The last write may have overdrawn it. */
  long trialRoom() {
    long room = isInAnOutage && !isPaced ? TRIAL_IN_AN_OUTAGE : (long) trial;
    for (Multiset.Entry<Integer> kind : waiting.entrySet()) {
      room -= Math.max(0, kind.getCount() - shownOf(kind.getElement()));
    }
    return Math.min(room, most - waiting.size());
  }

  /** How much the next entry may take of all kinds together, if the flow is paced. */
  long roomInAnEntry() {
    long size = (long) trial;
    for (int kind : shown.keySet()) {
      size += shownOf(kind);
    }
    size = Math.min(size, most);
    return Math.clamp(size - waiting.size(), 0, Math.max(size / ENTRIES_A_WINDOW, (long) trial));
  }

  long waiting() {
    return waiting.size();
  }

  boolean fitsWhole(IndexWork work) {
    return unshown(work) <= Math.max(graceLeft, trialRoom());
  }

  /** Whether it has room for the start of the work, at least. */
  boolean admits(IndexWork work) {
    return fitsWhole(work) || trialRoom() > 0;
  }

  /** Whether each kind would fit a window that is half as large again. */
  boolean nearlyFits(IndexWork work) {
    return work.units().entrySet().stream()
        .allMatch(asked ->
            waiting.count(asked.getElement()) + asked.getCount()
                <= 1.5 * ((double) shownOf(asked.getElement()) + trial));
  }

  void add(IndexWork work) {
    dearKinds.addAll(work.dearKinds());
    long unshown = unshown(work);
    if (unshown > trialRoom() && unshown <= graceLeft) {
      graceLeft -= unshown;
    }
    work.units().forEachEntry(waiting::add);
  }

  void remove(Multiset<Integer> units) {
    units.forEachEntry(waiting::remove);
  }

  void noteOutage(boolean is) {
    isInAnOutage = is;
  }

  /** While nobody searches, a late round harms nobody, so a dear kind may earn as any other. */
  void noteUnsearched(boolean is) {
    isUnsearched = is;
  }

  /** Forgets what was shown more than a target ago. */
  void age(long targetNanos, long nowNanos) {
    double kept = Math.max(0, 1 - (double) (nowNanos - shownAtNanos) / (double) targetNanos);
    shownAtNanos = nowNanos;
    shown.replaceAll((_, units) -> kept * units);
    shown.values().removeIf(units -> units < 1);
  }

  /**
   * The index has served these units.
   *
   * @param lagNanos how long the oldest of them had waited
   */
  void served(Multiset<Integer> units, long lagNanos, long targetNanos, long nowNanos) {
    age(targetNanos, nowNanos);
    double inTime = Math.min(1, (double) targetNanos / (double) lagNanos);
    units.forEachEntry((kind, count) -> shown.merge(kind, inTime * count, Double::sum));
    graceLeft = GRACE;

    // A round has a fixed cost, so a small one that is late does not prove the index slow.
    double seconds = (double) lagNanos / (double) Targets.LIVE.toNanos();
    double inASecond = Math.clamp(units.size() / seconds, Limits.LEAST_TRIAL, largestTrial);
    trial = seconds > 1 && units.size() >= trial / 2 ? inASecond : Math.max(trial, inASecond);
  }

  private long unshown(IndexWork work) {
    long unshown = 0;
    for (Multiset.Entry<Integer> asked : work.units().entrySet()) {
      unshown += Math.max(0, asked.getCount() - shownRoom(asked.getElement()));
    }
    return unshown;
  }

  private long shownOf(int kind) {
    long units = shown.getOrDefault(kind, 0.0).longValue();
    return dearKinds.contains(kind) && !isUnsearched ? Math.min(units, mostOfADearKind) : units;
  }
}
