package io.freshet.staging.leader;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a backlog to what the index has shown that it can serve soon. Of each kind of {@link
 * IndexWork}, as much may wait as was served in the last span. All kinds share a small
 * <em>trial</em> on top. So the window at most doubles with a release, and closes again when a kind
 * is no longer sent. See journal/hard-window.md.
 */
final class IndexWindow {
  static final int LARGEST_TRIAL = 1000;
  private static final int SMALLEST_TRIAL = 100;

  /**
   * So much may pass a full window between two releases, so that a large write stops no small one.
   */
  private static final int GRACE = 16;

  /** Holding writes back would not cure a fault that keeps the cut from moving. */
  private static final int TAKEN_IN_AN_OUTAGE = 10_000;

  /**
   * A log entry that is not in the cut.
   *
   * @param share how much of it changed anything, since the rest shows nothing of the index
   */
  private record Entry(long sequence, Multiset<Integer> units, double share, long atNanos) {}

  private final double spanNanos;
  private final int largestTrial;
  private final long mostOfADearKind;
  private final Set<Integer> dearKinds = new HashSet<>();
  private final Deque<Entry> unreleased = new ArrayDeque<>();
  private final Multiset<Integer> backlog = HashMultiset.create();
  private final Map<Integer, Double> shown = new HashMap<>();
  private Multiset<Integer> proposed = HashMultiset.create();
  private double trial;
  private long graceLeft = GRACE;
  private long shownAtNanos;
  private boolean cutCanMove = true;
  private boolean isLate;

  /**
   * @param mostOfADearKind bounds what such a kind has shown
   */
  IndexWindow(Duration span, int trial, long mostOfADearKind, long nowNanos) {
    this.spanNanos = (double) span.toNanos();
    this.largestTrial = Math.clamp(trial, SMALLEST_TRIAL, LARGEST_TRIAL);
    this.mostOfADearKind = mostOfADearKind;
    this.trial = largestTrial;
    this.shownAtNanos = nowNanos;
  }

  /** How much more of a kind may wait without using the trial. */
  long shownRoom(int kind) {
    return Math.max(0, shownOf(kind) - backlog.count(kind));
  }

  /** What is left of the trial. The last write may have overdrawn it. */
  long trialRoom() {
    long room = cutCanMove ? (long) trial : TAKEN_IN_AN_OUTAGE;
    for (Multiset.Entry<Integer> waiting : backlog.entrySet()) {
      room -= Math.max(0, waiting.getCount() - shownOf(waiting.getElement()));
    }
    return room;
  }

  boolean fitsWhole(IndexWork work) {
    return unshown(work) <= Math.max(graceLeft, trialRoom());
  }

  private long unshown(IndexWork work) {
    long unshown = 0;
    for (Multiset.Entry<Integer> asked : work.units().entrySet()) {
      unshown += Math.max(0, asked.getCount() - shownRoom(asked.getElement()));
    }
    return unshown;
  }

  /** Whether it has room for the start of the work, at least. */
  boolean admits(IndexWork work) {
    return fitsWhole(work) || trialRoom() > 0;
  }

  /** Whether each kind would fit a window that is half as large again. */
  boolean nearlyFits(IndexWork work) {
    return work.units().entrySet().stream()
        .allMatch(asked ->
            backlog.count(asked.getElement()) + asked.getCount()
                <= 1.5 * ((double) shownOf(asked.getElement()) + trial));
  }

  /** Whether something has waited for longer than the span. */
  boolean isLate() {
    return isLate;
  }

  void took(IndexWork work) {
    dearKinds.addAll(work.dearKinds());
    long unshown = unshown(work);
    if (unshown > trialRoom() && unshown <= graceLeft) {
      graceLeft -= unshown;
    }
    proposed.addAll(work.units());
    backlog.addAll(work.units());
  }

  /**
   * What was taken has been decided.
   *
   * @param share of its changes that moved the head
   */
  void applied(long head, double share, long nowNanos) {
    if (share == 0) {
      proposed.forEachEntry(backlog::remove);
    } else if (!proposed.isEmpty()) {
      unreleased.add(new Entry(head, proposed, share, nowNanos));
    }
    proposed = HashMultiset.create();
  }

  /** Call it when the cut moves, and several times a second. */
  void cutIs(long cut, boolean canMove, long nowNanos) {
    cutCanMove = canMove;
    if (unreleased.isEmpty() || unreleased.element().sequence() <= cut) {
      double kept = Math.max(0, 1 - spans(shownAtNanos, nowNanos));
      shownAtNanos = nowNanos;
      shown.replaceAll((_, units) -> kept * units);
      shown.values().removeIf(units -> units < 1);
      if (!unreleased.isEmpty()) {
        release(cut, nowNanos);
      }
    }
    isLate = !unreleased.isEmpty() && spans(unreleased.element().atNanos(), nowNanos) > 1;
  }

  private void release(long cut, long nowNanos) {
    double spans = spans(unreleased.element().atNanos(), nowNanos);
    double served = 0;
    graceLeft = GRACE;
    while (!unreleased.isEmpty() && unreleased.element().sequence() <= cut) {
      Entry entry = unreleased.remove();
      served += entry.share() * entry.units().size();
      for (Multiset.Entry<Integer> units : entry.units().entrySet()) {
        backlog.remove(units.getElement(), units.getCount());
        shown.merge(
            units.getElement(), entry.share() * units.getCount() / Math.max(1, spans), Double::sum);
      }
    }
    // A release has a fixed cost, so a small one that is late does not prove the index slow.
    double perSpan = Math.clamp(served / spans, SMALLEST_TRIAL, largestTrial);
    trial = spans > 1 && served >= trial / 2 ? perSpan : Math.max(trial, perSpan);
  }

  private long shownOf(int kind) {
    long units = shown.getOrDefault(kind, 0.0).longValue();
    return dearKinds.contains(kind) ? Math.min(units, mostOfADearKind) : units;
  }

  private double spans(long sinceNanos, long nowNanos) {
    return (double) Math.max(1, nowNanos - sinceNanos) / spanNanos;
  }
}
