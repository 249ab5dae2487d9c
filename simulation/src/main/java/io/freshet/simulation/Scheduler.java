package io.freshet.simulation;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.Loop;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Simulated time, and the events that wait for it. Ties run in the order they were made. */
final class Scheduler {
  private static final int MAX_EVENTS_IN_AN_INSTANT = 500_000;

  /** Something that will happen. */
  static final class Event implements Comparable<Event>, Loop.Timer {
    private final long time;
    private final long order;
    private @Nullable Consumer<Event> action;

    private Event(long time, long order, Consumer<Event> action) {
      this.time = time;
      this.order = order;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    boolean isCancelled() {
      return action == null;
    }

    @Override
    public int compareTo(Event other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long now;
  private long made;
  private long steps;
  private long stepsWhenTimeMoved;
  private @Nullable AssertionError spinning;

  long now() {
    return now;
  }

  long steps() {
    return steps;
  }

  /** The action is given its own event, which it may {@link #putBack}. */
  Event at(long time, Consumer<Event> action) {
    if (steps - stepsWhenTimeMoved > MAX_EVENTS_IN_AN_INSTANT) {
      // Made here, so that its stack trace shows one of the tasks.
      spinning = new AssertionError("tasks keep queueing each other without ever waiting");
    }
    Event event = new Event(time, made++, action);
    events.add(event);
    return event;
  }

  /** Queues an event that was held up, ahead of all that became due after it. */
  void putBack(Event event) {
    events.add(event);
  }

  /** Runs the next event that is due by the deadline; if there is none, moves time there. */
  boolean step(long deadline) {
    for (Event next; (next = events.peek()) != null && next.time <= deadline; ) {
      events.remove();
      if (next.action != null) {
        advanceTo(next.time);
        steps++;
        if (spinning != null) {
          throw spinning;
        }
        requireNonNull(next.action).accept(next);
        return true;
      }
    }
    advanceTo(deadline);
    return false;
  }

  private void advanceTo(long time) {
    if (time > now) {
      now = time;
      stepsWhenTimeMoved = steps;
    }
  }
}
