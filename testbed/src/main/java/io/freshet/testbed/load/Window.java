package io.freshet.testbed.load;

import java.util.concurrent.TimeUnit;

/**
 * The times of one phase, as readings of {@link System#nanoTime}: load starts, the window opens
 * after the warm-up, and it closes once its time is up and whatever runs beside the load is done.
 * Only what was due while it was open is measured.
 */
public final class Window {
  private final long start = System.nanoTime();
  private final long opens;
  private volatile long plannedEnd;
  private final Measurement measurement = new Measurement();
  private volatile long closed = Long.MAX_VALUE;

  Window(Phase phase) {
    opens = start + phase.warmUp().toNanos();
    plannedEnd = opens + phase.length().toNanos();
  }

  public Measurement measurement() {
    return measurement;
  }

  /** Whether the planned time has passed. */
  public boolean timeIsUp() {
    return System.nanoTime() >= plannedEnd;
  }

  /** Declares the time up. */
  public void endEarly() {
    plannedEnd = System.nanoTime();
  }

  /** Adds to a counter, if the window is open. */
  public void count(String name, long amount) {
    long now = System.nanoTime();
    if (holds(now)) {
      measurement.count(name, amount);
    }
  }

  /**
   * Counts failures in all and by their cause, and keeps one example of each cause. What was due in
   * the warm-up is counted apart.
   */
  void countFailure(String name, String cause, long amount, long due, String example) {
    String counter = due < opens ? "in_warm_up." + name : name;
    if (due < closed) {
      measurement.count(counter, amount);
      measurement.count(counter + "." + cause, amount);
      measurement.example(counter + "." + cause, example);
      if (counter.equals(Measurement.FAILED_QUERIES)) {
        measurement.countFailedQueries(secondOf(due), amount);
      }
    }
  }

  /**
   * Counts a batch that has just been answered, by the share of its time in flight that the window
   * was open. A slow system has seconds of work in flight, which must not fall off the window's
   * end.
   */
  void countSince(String name, long amount, long sent) {
    long now = System.nanoTime();
    long inside = Math.min(now, closed) - Math.max(sent, opens);
    if (inside > 0) {
      measurement.count(name, Math.round((double) amount * inside / (now - sent)));
    }
  }

  /** Records how long ago something was due, if that was while the window was open. */
  public void timeSince(String name, long due) {
    time(name, due, System.nanoTime() - due);
  }

  /** Records a time of something, if that was due while the window was open. */
  void time(String name, long due, long nanos) {
    if (holds(due)) {
      measurement.time(name, secondOf(due), nanos);
    }
  }

  private int secondOf(long time) {
    return (int) TimeUnit.NANOSECONDS.toSeconds(time - opens);
  }

  private boolean holds(long time) {
    return time >= opens && time < closed;
  }

  long start() {
    return start;
  }

  long opens() {
    return opens;
  }

  /** When it closed; far in the future until then. */
  long closed() {
    return closed;
  }

  boolean isClosed() {
    return closed != Long.MAX_VALUE;
  }

  synchronized void close() {
    closed = Math.min(closed, System.nanoTime());
  }
}
